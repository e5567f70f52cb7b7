package org.branchgraph.core.sync.lineage;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Run;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.SyncPlan;
import org.branchgraph.api.UnfinishedRun;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.LostCommits;
import org.branchgraph.core.sync.Sending;

/** What the last syncs, exports and backups were planned to send, for `--since` to go on from. */
public final class SentLog {
  /** Keyed by the plan's stamp. */
  private static final CatalogTable<Sending> TABLE = new CatalogTable<>("sent", Sending.parser());

  private static final int PLANS_KEPT = 128;

  private final CatalogView catalog;
  private final SortedMap<String, Sending> plans;
  private final Supplier<Set<Long>> exports;

  /** Every plan with a later stamp is on record. */
  private final long completeAfter;

  public SentLog(CatalogView catalog) {
    this.catalog = catalog;
    plans = catalog.rows(TABLE, "");
    exports =
        Suppliers.memoize(
            () ->
                SyncPins.exported(catalog).stream()
                    .map(Snapshot::getStamp)
                    .collect(Collectors.toSet()));
    // The record began with the same data format as remains did.
    long upgradedAt = CatalogScalar.REMAINS_SINCE.in(catalog);
    completeAfter =
        Math.max(
            upgradedAt == 0 ? Long.MAX_VALUE : upgradedAt,
            plans.size() < PLANS_KEPT ? 0 : HexFormat.fromHexDigitsToLong(plans.firstKey()));
  }

  public static void add(Catalog.Update update, long stamp, SyncPlan plan) {
    Sending same = update.get(TABLE, key(stamp));
    Sending.Builder sending = same == null ? Sending.newBuilder() : same.toBuilder();
    for (SyncPlan.Wave wave : plan.getWavesList()) {
      for (Run run : Lists.transform(wave.getRunsList(), UnfinishedRun::getRun)) {
        for (Manifest.Base base : run.getDirect() ? List.<Manifest.Base>of() : run.getBasesList()) {
          sending
              .addBasesBuilder()
              .setGoal(run.getBranch().getId())
              .setBranch(base.getSource().getId())
              .setStamp(base.getStamp());
        }
      }
    }
    plan.getGoalsList().forEach(goal -> sending.addBranches(goal.getSnapshot().getBranch()));
    List.copyOf(update.unguarded().rows(TABLE, "").keySet()).reversed().stream()
        .skip(PLANS_KEPT)
        .forEach(old -> update.remove(TABLE, old));
    update.put(TABLE, key(stamp), sending.build());
    LostCommits.noteSent(update, stamp);
  }

  /** Whether the plan with this stamp is known to have sent the branch. */
  public boolean sent(Branch branch, long stamp) {
    Sending plan = catalog.get(TABLE, key(stamp));
    return plan == null
        ? SyncPins.holdAsLastStop(catalog, branch, stamp)
        : plan.getBranchesList().contains(branch.getId());
  }

  /** Whether a plan on record has this stamp and sent this branch, which may be gone by now. */
  public boolean lists(int branch, long stamp) {
    return plans
        .getOrDefault(key(stamp), Sending.getDefaultInstance())
        .getBranchesList()
        .contains(branch);
  }

  /** Whether the export with this stamp is still kept, and did not send the branch. */
  public boolean leftOut(Branch branch, long stamp) {
    return !sent(branch, stamp) && exports.get().contains(stamp);
  }

  /** The merge bases that a partner has once it has the export with this stamp. */
  public List<Sending.Base> basesOf(long stamp) {
    Sending plan = catalog.get(TABLE, key(stamp));
    return plan == null ? List.of() : plan.getBasesList();
  }

  /** Whether the record shows that no plan of this history had the stamp. */
  public boolean denies(long stamp) {
    return stamp > completeAfter && !plans.containsKey(key(stamp));
  }

  /** The stamps of the plans on record, in order. */
  List<Long> stamps() {
    return plans.keySet().stream().map(HexFormat::fromHexDigitsToLong).toList();
  }

  /** Whether a plan of this history is known to have had the stamp, and has lost nothing since. */
  public boolean knows(Branch branch, long stamp) {
    return !LostCommits.mayBeIn(catalog, stamp)
        && (plans.containsKey(key(stamp))
            || exports.get().contains(stamp)
            || (!denies(stamp) && SyncPins.holdAsLastStop(catalog, branch, stamp)));
  }

  private static String key(long stamp) {
    return HexFormat.of().toHexDigits(stamp);
  }
}
