package org.branchgraph.core.sync.lineage;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.branchgraph.api.Losses;
import org.branchgraph.api.Run;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.sync.Copy;

/** Finds {@link LostCopies} by what the runs of one catalog update say of their source's past. */
public final class LossReports {
  /** What one cluster may have sent above a stamp, up to another. */
  private record Gap(String origin, long cluster, long from, long to) {}

  private final KnownLosses known;
  private final boolean trusted;
  private final CatalogView catalog;

  /** The runs of a plan mostly name the same gaps. */
  private final Map<Gap, List<Copies.Held>> mirrors = new HashMap<>();

  private final Map<String, List<Copies.Held>> copies = new HashMap<>();
  private final Set<Gap> noted = new HashSet<>();

  public LossReports(Catalog.Update update, Caller caller) {
    known = new KnownLosses(update);
    trusted = caller.role() == Caller.Role.ADMIN;
    catalog = update.unguarded();
  }

  public void hear(String origin, Run run) {
    long cluster = run.getBranch().getCluster();
    hear(origin, Losses.newBuilder().setCluster(cluster).putAllPlans(run.getGivenUpMap()).build());
    run.getLossesList().forEach(losses -> hear(origin, losses));
    // Any other mirror may be of a branch that was deleted since, and whose pins went with it.
    run.getUnrecordedMap()
        .forEach(
            (from, to) ->
                note(new Gap(origin, cluster, from, to), each -> showsBranch(each, run, from)));
  }

  /** A partner's word counts only for its own copies. */
  private void hear(String origin, Losses losses) {
    known.add(trusted ? KnownLosses.ANY_ORIGIN : origin, losses);
    losses
        .getPlansMap()
        .forEach((from, to) -> note(new Gap(origin, losses.getCluster(), from, to), any -> true));
  }

  /** For the copies whose plans are not known. */
  private void note(Gap gap, Predicate<Copies.Held> provesLoss) {
    List<Copies.Held> within = mirrors.computeIfAbsent(gap, this::mirrorsIn);
    if (!noted.contains(gap) && within.stream().anyMatch(provesLoss)) {
      long last = within.stream().mapToLong(Copies.Held::last).max().orElseThrow();
      noted.add(gap);
      known.add(
          gap.origin(),
          Losses.newBuilder().setCluster(gap.cluster()).putStamps(gap.from(), last).build());
    }
  }

  /** A mirror ends at the stamp of a plan. Hidden copies end at fork points, which lie anywhere. */
  private List<Copies.Held> mirrorsIn(Gap gap) {
    return copies
        .computeIfAbsent(gap.origin(), origin -> Copies.withDeleted(catalog, origin))
        .stream()
        .filter(held -> held.isFrom(gap.cluster()) && !held.isHidden())
        .filter(held -> held.copy().getMirroredAt() == 0)
        .filter(held -> gap.from() < held.last() && held.last() <= gap.to())
        .toList();
  }

  /** Whether the mirror is, or stands on, a copy of the run's branch from after the stamp. */
  private boolean showsBranch(Copies.Held mirror, Run run, long after) {
    return Snapshots.view(catalog, mirror.branch(), mirror.last()).layers().stream()
        .anyMatch(
            layer ->
                layer.stamp() > after
                    && catalog.get(Copies.TABLE, Integer.toString(layer.id())) instanceof Copy copy
                    && copy.getSource().equals(run.getBranch()));
  }
}
