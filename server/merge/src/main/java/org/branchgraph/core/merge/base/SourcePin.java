package org.branchgraph.core.merge.base;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Picked;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.compare.BasePin;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.merge.Trial;
import org.branchgraph.core.merge.job.JobLease;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot that is merged, pinned so that it can be the base of the next merge. It must hold
 * every merge in the opposite direction: two that crossed would leave two bases, and needless
 * conflicts.
 */
public final class SourcePin {
  private static final CatalogTable<Trial> TRIALS =
      new CatalogTable<>("merge-trials", Trial.parser());

  /** A commit whose caller has given up is decided long before this. */
  private static final long TRIAL_SLACK = 120 * Stamps.SECOND;

  /** By then a merge that is alive has ended, or has become a job. */
  private static final long PATIENCE = 10 * Stamps.SECOND;

  private enum Pinning {
    MADE,
    /** An earlier merge has made the same snapshot a base. */
    PRESENT,
    BUSY
  }

  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final Views views;
  private final ViewReader reader;
  private final Transactions transactions;
  private final Branch source;
  private final Snapshot snapshot;
  private final @Nullable Replay replay;
  private final int target;
  private final String key;
  private final String opposite;
  private final Set<String> oppositeEndedBefore;
  private final long revivals;
  private boolean pinned;
  private long beganAt;
  private boolean picks;

  /** With every commit acknowledged so far, unless it is a replay's, which needs no pin. */
  public SourcePin(
      Catalog catalog,
      Clock clock,
      Router router,
      Views views,
      ViewReader reader,
      Transactions transactions,
      Branch source,
      Supplier<Snapshot> latest,
      Branch target,
      @Nullable Replay replay,
      Deadline deadline) {
    this.replay = replay;
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    this.views = views;
    this.reader = reader;
    this.transactions = transactions;
    this.source = source;
    opposite = BasePin.pair(target.getId(), source.getId());
    CatalogView before = catalog.refresh(deadline);
    revivals = CatalogScalar.REVIVALS.in(before);
    oppositeEndedBefore =
        Sets.difference(
            before.rows(CatalogTable.PINS, opposite).keySet(),
            before.rows(TRIALS, opposite).keySet());
    snapshot = replay != null ? replay.source() : latest.get();
    this.target = target.getId();
    key = new BasePin(source.getId(), snapshot.getStamp(), target.getId(), 0).key();
  }

  /** Whether the pin's merge is known to have been committed. */
  static boolean isDecided(CatalogView catalog, BasePin pin) {
    return pin.mergedAt() != 0 || catalog.get(TRIALS, pin.key()) == null;
  }

  /** Asks the targets about the pins of merges that failed, or lost their nodes. */
  public static void settleAbandoned(
      Catalog catalog,
      Clock clock,
      Router router,
      Views views,
      ViewReader reader,
      Transactions transactions,
      Deadline deadline) {
    CatalogView catalogView = catalog.view();
    catalogView
        .rows(TRIALS, "")
        .forEach(
            (key, trial) -> {
              if (trial.getUntil() < clock.now()
                  && JobLease.jobOn(catalogView, trial.getTarget()) == null) {
                router
                    .lane()
                    .start(
                        () ->
                            settle(
                                catalog, router, views, reader, transactions, key, trial, deadline))
                    .settle();
              }
            });
  }

  private static void settle(
      Catalog catalog,
      Router router,
      Views views,
      ViewReader reader,
      Transactions transactions,
      String key,
      Trial trial,
      Deadline deadline) {
    long mergedAt =
        catalog.view().branch(trial.getTarget()) == null
            ? 0
            : transactions.run(
                trial.getTarget(),
                true,
                deadline,
                tx -> {
                  long markedAt =
                      new Ancestry(catalog, router, views, reader, () -> deadline)
                          .markedAt(MergeSide.of(tx), trial.getSource(), trial.getStamp());
                  if (trial.getRevoked() && markedAt == 0) {
                    tx.write(MergeReceipts.fence(trial.getSource()));
                  }
                  return markedAt;
                });
    catalog.change(
        deadline,
        update -> {
          if (Objects.equals(trial, update.get(TRIALS, key))) {
            release(update, key, mergedAt);
          }
        });
  }

  public Snapshot snapshot() {
    return snapshot;
  }

  public @Nullable Replay replay() {
    return replay;
  }

  /** False if the merge has to wait for another, and then take a new snapshot. */
  public boolean pin(Deadline deadline) {
    long stamp = snapshot.getStamp();
    beganAt = clock.now();
    Trial trial =
        Trial.newBuilder()
            .setSource(source.getId())
            .setTarget(target)
            .setStamp(stamp)
            .setBeganAt(beganAt)
            .setUntil(decidedBy(deadline))
            .build();
    Pinning pinning = catalog.update(deadline, update -> pin(update, trial));
    pinned = pinning == Pinning.MADE;
    if (pinning == Pinning.BUSY) {
      for (String rivals : source.getMirror() ? List.of(opposite) : List.of(opposite, key)) {
        catalog
            .view()
            .rows(TRIALS, rivals)
            .forEach((other, its) -> revokeIfSilent(other, its, deadline));
      }
    }
    return pinning != Pinning.BUSY;
  }

  private long decidedBy(Deadline deadline) {
    return clock.now() + deadline.millisLeft() * Stamps.MILLISECOND + TRIAL_SLACK;
  }

  /** Before a pick commits, since its node may die right after. See {@link Picked}. */
  public void notePick(Deadline deadline) {
    picks = true;
    notePick(decidedBy(deadline), deadline);
  }

  private void notePick(long until, Deadline deadline) {
    catalog.change(
        deadline,
        update -> List.of(source.getId(), target).forEach(end -> Picked.note(update, end, until)));
  }

  /** Ends the wait for a merge whose node may have died. */
  private void revokeIfSilent(String other, Trial trial, Deadline deadline) {
    if (clock.now() - trial.getBeganAt() < PATIENCE) {
      return;
    }
    Trial revoked = trial.toBuilder().setRevoked(true).build();
    boolean isRevoked =
        catalog.update(
            deadline,
            update -> {
              boolean silent =
                  Objects.equals(trial, update.get(TRIALS, other))
                      && JobLease.jobOn(update, trial.getTarget()) == null;
              if (silent) {
                update.put(TRIALS, other, revoked);
              }
              return silent;
            });
    if (isRevoked) {
      settle(catalog, router, views, reader, transactions, other, revoked, deadline);
    }
  }

  /** False once another merge has given up waiting for this one. */
  public boolean stands(CatalogView catalog) {
    Trial trial = catalog.get(TRIALS, key);
    return !pinned
        || source.getMirror()
        || (trial != null && !trial.getRevoked() && !isAnothers(trial));
  }

  /** A later merge of the same named snapshot has the same key. */
  private boolean isAnothers(@Nullable Trial trial) {
    return trial != null && trial.getBeganAt() != beganAt;
  }

  /** The node's catalog must have been refreshed since the merge read its {@link MergeReceipts}. */
  public void requireStanding() {
    requireNoRevival(catalog.view());
    if (!stands(catalog.view())) {
      throw UNAVAILABLE.because("another merge of the two branches has gone first; try again");
    }
  }

  /** A revival may take records from what the merge has read, spooled or staged so far. */
  public void requireNoRevival(CatalogView catalog) {
    if (CatalogScalar.REVIVALS.in(catalog) != revivals) {
      throw UNAVAILABLE.because("a shard was revived during the merge; try again");
    }
  }

  private Pinning pin(Catalog.Update update, Trial trial) {
    if (!new Retained(update).holds(Snapshots.branch(update, source.getId()), trial.getStamp())) {
      throw UNAVAILABLE.because("the merge took longer than retention to begin; try again");
    }
    // Of two merges that shared a pin, the one that found nothing to do would release it.
    boolean taken = update.get(CatalogTable.PINS, key) != null && !source.getMirror();
    if ((taken && update.get(TRIALS, key) != null)
        || !oppositeEndedBefore.containsAll(update.rows(CatalogTable.PINS, opposite).keySet())) {
      return Pinning.BUSY;
    } else if (taken) {
      return Pinning.PRESENT;
    }
    update.put(CatalogTable.PINS, key, Pins.of(source.getId(), trial.getStamp()));
    update.put(TRIALS, key, trial);
    return Pinning.MADE;
  }

  /** Keeps a snapshot that is not pinned for a little longer. */
  public void lease() {
    if (!source.getMirror()) {
      Stream.of(snapshot, replay == null ? null : replay.base())
          .filter(each -> each != null && each.getStamp() >= catalog.view().horizon())
          .forEach(each -> transactions.lease(each.getStamp()));
    }
  }

  /**
   * Keeps the pin as a base from the target's given stamp on, or lets go of it if that is 0. It
   * does not fail, since the merge stands either way.
   */
  public void release(long mergedAt, Deadline deadline) {
    if (picks && mergedAt > Picked.until(catalog.view(), target)) {
      router.lane().start(() -> notePick(mergedAt, deadline)).settle();
    }
    // A mirror's stamp may be an earlier merge's base too, which only the target can tell.
    if (!pinned || (mergedAt == 0 && source.getMirror())) {
      return;
    }
    Consumer<Catalog.Update> release =
        update -> {
          if (mergedAt != 0 || !isAnothers(update.get(TRIALS, key))) {
            release(update, key, mergedAt);
          }
        };
    router.lane().start(() -> catalog.change(deadline, release)).settle();
  }

  private static void release(Catalog.Update update, String key, long mergedAt) {
    update.remove(TRIALS, key);
    BasePin tried = BasePin.in(update, key);
    if (tried == null || tried.mergedAt() != 0) {
      return;
    } else if (mergedAt == 0) {
      tried.remove(update);
      return;
    }
    BasePin pin = new BasePin(tried.source(), tried.stamp(), tried.target(), mergedAt);
    pin.put(update);
    if (update.unguarded().branch(pin.target()) != null) {
      pinInherited(update, pin);
    }
  }

  /** The source's fork points came along, and may be bases after the source is gone. */
  private static void pinInherited(Catalog.Update update, BasePin merged) {
    CatalogView catalog = update.unguarded();
    View target = Snapshots.view(catalog, Snapshots.of(merged.target(), Long.MAX_VALUE));
    for (Layer layer :
        Snapshots.inherited(catalog, Snapshots.branch(catalog, merged.source())).layers()) {
      Layer own = ViewDiff.layerOf(target, layer.id());
      if (own == null || own.stamp() < layer.stamp()) {
        BasePin pin = new BasePin(layer.id(), layer.stamp(), merged.target(), merged.mergedAt());
        if (update.get(CatalogTable.PINS, pin.key()) == null) {
          pin.put(update);
        }
      }
    }
  }
}
