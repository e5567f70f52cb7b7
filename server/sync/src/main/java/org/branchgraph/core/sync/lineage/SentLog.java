package org.branchgraph.core.sync.lineage;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Run;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.SyncPlan;
import org.branchgraph.api.UnfinishedRun;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Figure;
import org.branchgraph.core.catalog.LostCommits;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.log.Epochs;
import org.branchgraph.core.sync.Sending;
import org.jspecify.annotations.Nullable;

/**
 * The stamps that this cluster has sent. If its folders were put back from a copy, a partner may
 * hold others. They can be read here too, but show another graph, so nothing may be built on them.
 */
public final class SentLog {
  /** Keyed by the plan's stamp. */
  private static final Table<Sending> TABLE = new Table<>("sent", Sending.parser());

  private static final int PLANS_KEPT = 128;

  private final CatalogView catalog;
  private final Retained retained;
  private final SortedMap<String, Sending> plans;
  private final Supplier<Set<Long>> stops;
  private final Supplier<Set<Long>> exports;

  /** Every plan with a later stamp is on record. */
  private final long completeAfter;

  public SentLog(CatalogView catalog) {
    this.catalog = catalog;
    retained = new Retained(catalog);
    plans = catalog.rows(TABLE, "");
    stops =
        Suppliers.memoize(
            () ->
                plans.values().stream()
                    .flatMap(plan -> plan.getStopsList().stream())
                    .collect(Collectors.toSet()));
    exports =
        Suppliers.memoize(
            () ->
                SyncPins.exported(catalog).stream()
                    .map(Snapshot::getStamp)
                    .collect(Collectors.toSet()));
    // The record began with the same data format as remains did.
    long upgradedAt = Figure.REMAINS_SINCE.in(catalog);
    completeAfter =
        Math.max(
            upgradedAt == 0 ? Long.MAX_VALUE : upgradedAt,
            plans.size() < PLANS_KEPT ? 0 : HexFormat.fromHexDigitsToLong(plans.firstKey()));
  }

  public static void add(
      Catalog.Update update, long stamp, long era, SyncPlan plan, Pauses pauses) {
    Sending same = update.get(TABLE, key(stamp));
    Sending.Builder sending = same == null ? Sending.newBuilder() : same.toBuilder();
    Set<Long> stops = new TreeSet<>(Set.of(stamp));
    Retained retained = new Retained(update.unguarded());
    for (SyncPlan.Wave wave : plan.getWavesList()) {
      for (Run run : Lists.transform(wave.getRunsList(), UnfinishedRun::getRun)) {
        // Copies have another history's stamps, and so may a backup's tags.
        Branch branch = Snapshots.branch(update.unguarded(), run.getBranch().getId());
        if (!branch.getMirror()) {
          run.getStopsList().stream()
              .filter(
                  stop ->
                      !run.getOfBackup()
                          || !pauses.includes(stop)
                          || retained.forkPoints(branch).contains(stop))
              .forEach(stops::add);
        }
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
    update.put(
        TABLE,
        key(stamp),
        sending.addAllStops(stops).setEra(era).setVersion(update.version()).build());
    LostCommits.noteSent(update, stamp);
  }

  /** That of the last plan. Before there was a record, plans left only their pins. */
  long lastStamp() {
    return plans.isEmpty()
        ? SyncPins.newestOwnStamp(catalog)
        : HexFormat.fromHexDigitsToLong(plans.lastKey());
  }

  /** The stamp of the last plan on record before this one; 0 for none. */
  long lastBefore(long stamp) {
    SortedMap<String, Sending> earlier = plans.headMap(key(stamp));
    return earlier.isEmpty() ? 0 : HexFormat.fromHexDigitsToLong(earlier.lastKey());
  }

  /** Whether the last plan was made in this era of the clock, and this epoch of the catalog. */
  boolean endsIn(long era) {
    Sending last = plans.isEmpty() ? null : plans.lastEntry().getValue();
    return last != null
        && last.getEra() == era
        && !Epochs.isOfLater(catalog.version(), last.getVersion());
  }

  /** Whether a partner's copy of the branch at this stamp is known to be what this cluster has. */
  public boolean vouchesFor(Branch branch, SentStamp sent, Pauses pauses) {
    return branch.getMirror()
        || (!denies(sent, pauses) && (isOnRecord(sent) || retained.isPinned(branch, sent.stamp())));
  }

  private boolean isOnRecord(SentStamp sent) {
    return plans.containsKey(key(sent.plannedAt())) || stops.get().contains(sent.stamp());
  }

  /** Whether the plan with this stamp is known to have sent the branch. */
  public boolean sent(Branch branch, long stamp) {
    Sending plan = catalog.get(TABLE, key(stamp));
    return plan == null
        ? SyncPins.holdAsLastStop(catalog, branch, stamp)
        : plan.getBranchesList().contains(branch.getId());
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

  /** Whether what was sent at this stamp is of a history that has been given up. */
  public boolean denies(SentStamp sent, Pauses pauses) {
    long stamp = sent.stamp();
    return LostCommits.mayBeIn(catalog, stamp)
        || (stamp > completeAfter && !isOnRecord(sent))
        || isOfUnknownPlan(sent)
        || (sent.rangeIn(pauses.givenUp()).isPresent()
            && (sent.plannedAt() != 0 || !stops.get().contains(stamp)));
  }

  /** Up to the last plan before that one, the two histories are the same. */
  private boolean isOfUnknownPlan(SentStamp sent) {
    String plan = key(sent.plannedAt());
    return sent.plannedAt() > Math.max(completeAfter, sent.stamp() - 1)
        && !plans.containsKey(plan)
        && plans.subMap(key(sent.stamp()), plan).isEmpty();
  }

  /**
   * As {@link #denies}. Folders from before there was a record may have been put back too, and then
   * only the branch's pins vouch for a stamp.
   */
  boolean disowns(@Nullable Branch branch, SentStamp sent, Pauses pauses) {
    LongPredicate unseen = stamp -> pauses.includes(stamp) || stamp > lastStamp();
    return denies(sent, pauses)
        || (branch != null
            && unseen.test(sent.stamp())
            && (sent.plannedAt() == 0 || unseen.test(sent.plannedAt()))
            && !vouchesFor(branch, sent, pauses));
  }

  private static String key(long stamp) {
    return HexFormat.of().toHexDigits(stamp);
  }
}
