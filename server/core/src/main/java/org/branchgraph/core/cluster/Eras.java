package org.branchgraph.core.cluster;

import java.util.Objects;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.Resumption;
import org.branchgraph.core.catalog.Resumptions;
import org.branchgraph.core.runtime.Clock;

/** Keeps the catalog's {@link Resumptions} up to date. */
final class Eras {
  private Eras() {}

  static void plan(Census census, Plan plan, Clock clock) {
    Resumption last = Resumptions.last(census.view);
    long era = clock.era();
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
    Resumption resumption = next.build();
    // The first record waits for all, since a new cluster has nothing from an earlier era.
    if (era != 0 && (last == null ? next.getAwaitedCount() == 0 : !resumption.equals(last))) {
      plan.note(
          "%s shards have yet to enter the clock's era".formatted(next.getAwaitedCount()),
          view -> Objects.equals(Resumptions.last(view), last),
          update -> Resumptions.record(update, resumption));
    }
  }
}
