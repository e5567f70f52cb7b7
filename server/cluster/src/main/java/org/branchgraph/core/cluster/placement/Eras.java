package org.branchgraph.core.cluster.placement;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.Resumption;
import org.branchgraph.core.catalog.Resumptions;
import org.branchgraph.core.catalog.Timelines;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.ReplicaReport;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.cluster.status.NodeSurvey;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;

/** Keeps the catalog's {@link Resumptions} and {@link Timelines} up to date. */
final class Eras {
  private final Lane lane;
  private final Clock clock;
  private final NodeSurvey survey;

  /** From nodes behind a broken link. It is used a round later, so that no round waits for it. */
  private Promise<List<NodeReport>> hearsay = Promise.of(List.of());

  Eras(Lane lane, Clock clock, NodeSurvey survey) {
    this.lane = lane;
    this.clock = clock;
    this.survey = survey;
  }

  void plan(Census direct, Plan plan) {
    Census census = hearsay.isDone() ? direct.with(hearsay.await()) : direct;
    Resumption last = Resumptions.last(census.view);
    long era = clock.era();
    planTimelines(census, era, plan);
    Resumption known = last != null && last.getEra() == era ? last : null;
    Resumption.Builder next = Resumption.newBuilder().setEra(era);
    next.setStart(known == null ? 0 : known.getStart());
    for (Census.Group group : census.groups()) {
      ReplicaReport report = group.leading();
      if (group.id() == CatalogMachine.GROUP
          || (known != null && !known.getAwaitedList().contains(group.id()))) {
        continue;
      }
      // A leader of an earlier release does not say, and must not hold up reads.
      boolean entered = group.leader() != null && (!report.hasEra() || report.getEra() == era);
      if (entered && report.getEraStart() <= clock.now()) {
        next.setStart(Math.max(next.getStart(), report.getEraStart()));
      } else {
        next.addAwaited(group.id());
      }
    }
    if (hearsay.isDone()) {
      hearsay =
          next.getAwaitedCount() == 0
              ? Promise.of(List.of())
              : lane.spawn(() -> survey.hearsay(direct));
    }
    Resumption resumption = next.build();
    // The first record waits for all, since a new cluster has nothing from an earlier era.
    if (era != 0 && (last == null ? next.getAwaitedCount() == 0 : !resumption.equals(last))) {
      plan.note(
          "%s shards have yet to enter the clock's era".formatted(next.getAwaitedCount()),
          view -> Objects.equals(Resumptions.last(view), last),
          update -> {
            Resumptions.record(update, resumption);
            if (last == null) {
              CatalogScalar.ERA_CHECKED.set(update, era);
            }
          });
    }
  }

  private void planTimelines(Census census, long era, Plan plan) {
    Timelines timelines = new Timelines(census.view).enter(era, clock.now(), lane.random());
    Map<Long, Long> lastCommits = new TreeMap<>();
    Map<Integer, Long> inherited = new TreeMap<>();
    Map<Integer, Long> latest = new TreeMap<>();
    boolean allTold = true;
    for (Census.Group group : census.groups()) {
      ReplicaReport report = group.leading();
      if (era != 0 && report.getEra() == era) {
        lastCommits.merge(report.getInheritedEra(), report.getInherited(), Math::max);
        inherited.put(group.id(), report.getInherited());
        latest.put(group.id(), report.getLastCommit());
      } else if (group.id() != CatalogMachine.GROUP) {
        allTold = false;
      }
    }
    lastCommits.forEach((madeIn, stamp) -> timelines.inherit(stamp, madeIn));
    if (allTold) {
      timelines.noteStarts(inherited, latest);
    }
    if (timelines.isChanged()) {
      plan.note(
          "the cluster is in timeline " + Long.toHexString(timelines.present()),
          timelines::isCurrentIn,
          timelines::store);
    }
  }
}
