package org.branchgraph.core.sync.lineage;

import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.HeldBranch;
import org.branchgraph.api.Holdings;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.UnfinishedRun;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.sync.MirrorExports.Export;

/**
 * The snapshots that direct syncs have sent, kept for as long as a partner's mirror ends at one.
 * They outlast their branches, and so show that a branch which is gone was deleted and not lost.
 */
public final class SyncedGoals {
  /** Keyed by {@code partner/time}. */
  private static final CatalogTable<Export> TABLE = new CatalogTable<>("synced", Export.parser());

  /** So many of a partner's newest plans stay without a mirror, since they may still be running. */
  private static final int PLANS_RUNNING_MAX = 32;

  private SyncedGoals() {}

  public static void add(
      Catalog.Update update, Holdings partner, List<NamedSnapshot> goals, long ownStamp, long now) {

    Set<Snapshot> ends = ends(partner);
    String prefix = SyncPins.partnerId(partner) + "/";
    List.copyOf(update.unguarded().rows(TABLE, prefix).entrySet()).reversed().stream()
        .skip(PLANS_RUNNING_MAX)
        .filter(plan -> snapshots(plan.getValue()).noneMatch(ends::contains))
        .forEach(plan -> update.remove(TABLE, plan.getKey()));
    Export.Builder plan = Export.newBuilder().setOwnStamp(ownStamp);
    goals.forEach(
        goal -> plan.putGoals(goal.getSnapshot().getBranch(), goal.getSnapshot().getStamp()));
    update.put(TABLE, prefix + HexFormat.of().toHexDigits(now), plan.build());
  }

  public static Set<Snapshot> of(CatalogView catalog, Holdings partner) {
    return catalog.rows(TABLE, SyncPins.partnerId(partner) + "/").values().stream()
        .flatMap(SyncedGoals::snapshots)
        .collect(Collectors.toSet());
  }

  /** Those of all partners, apart from what was only passed on. */
  static Stream<Long> ownStamps(CatalogView catalog) {
    return catalog.rows(TABLE, "").values().stream()
        .map(Export::getOwnStamp)
        .filter(stamp -> stamp != 0);
  }

  public static void forget(Catalog.Update update, String partner) {
    update
        .unguarded()
        .rows(TABLE, partner + "/")
        .keySet()
        .forEach(key -> update.remove(TABLE, key));
  }

  /** Where the partner's mirrors stand, or will once their runs are finished. */
  private static Set<Snapshot> ends(Holdings partner) {
    Set<Snapshot> ends = new HashSet<>();
    for (HeldBranch held : partner.getBranchesList()) {
      if (!held.getName().isEmpty() && held.getPublishedCount() > 0) {
        ends.add(Snapshots.of(held.getBranch().getId(), held.getPublishedList().getLast()));
      }
    }
    for (UnfinishedRun each : partner.getUnfinishedList()) {
      each.getRun()
          .getStopsList()
          .forEach(stop -> ends.add(Snapshots.of(each.getRun().getBranch().getId(), stop)));
    }
    return ends;
  }

  private static Stream<Snapshot> snapshots(Export plan) {
    return plan.getGoalsMap().entrySet().stream()
        .map(goal -> Snapshots.of(goal.getKey(), goal.getValue()));
  }
}
