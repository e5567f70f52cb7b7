package org.branchgraph.core.merge;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.transaction.Gateway;

/**
 * The snapshot that is merged, pinned so that it can be the base of the next merge. It must hold
 * every merge in the opposite direction: two that crossed would leave two bases, and neither right.
 */
final class SourcePin {
  private static final String OWNER = "/merge/";

  private static final Table<Trial> TRIALS = new Table<>("merge-trials", Trial.parser());

  /** A commit whose caller has given up is decided long before this. */
  private static final long TRIAL_SLACK = 120 * Stamps.SECOND;

  private final Gateway gateway;
  private final Branch source;
  private final Snapshot snapshot;
  private final int target;
  private final String key;
  private final String opposite;
  private final Set<String> oppositeEndedBefore;
  private boolean pinned;

  /** With every commit acknowledged so far. */
  SourcePin(Gateway gateway, Branch source, Branch target, Deadline deadline) {
    this.gateway = gateway;
    this.source = source;
    opposite = pair(target, source);
    CatalogView before = gateway.catalog().refresh(deadline);
    oppositeEndedBefore =
        Sets.difference(
            before.rows(Table.PINS, opposite).keySet(), before.rows(TRIALS, opposite).keySet());
    snapshot = new Snapshots(gateway).latest(List.of(source), deadline).getFirst().getSnapshot();
    this.target = target.getId();
    key = pair(source, target) + HexFormat.of().toHexDigits(snapshot.getStamp());
  }

  private static String pair(Branch source, Branch target) {
    return source.getId() + OWNER + target.getId() + "/";
  }

  /** Releases the bases of merges into branches that are gone. */
  static void releaseOrphans(Catalog.Update update) {
    for (String key : update.unguarded().rows(Table.PINS, "").keySet()) {
      if (Pins.isOwnedBy(key, OWNER)
          && update.unguarded().branch(Integer.parseInt(Splitter.on('/').splitToList(key).get(2)))
              == null) {
        update.remove(Table.PINS, key);
      }
    }
  }

  /** Asks the targets about the pins of merges that failed, or lost their nodes. */
  static void settleAbandoned(Gateway gateway, Deadline deadline) {
    CatalogView catalog = gateway.catalog().view();
    catalog
        .rows(TRIALS, "")
        .forEach(
            (key, trial) -> {
              if (trial.getUntil() < gateway.clock().now()
                  && Driver.jobOn(catalog, trial.getTarget()) == null) {
                gateway.lane().start(() -> settle(gateway, key, trial, deadline)).settle();
              }
            });
  }

  private static void settle(Gateway gateway, String key, Trial trial, Deadline deadline) {
    boolean isBase =
        gateway.catalog().view().branch(trial.getTarget()) != null
            && gateway
                .transactions()
                .run(
                    trial.getTarget(),
                    true,
                    deadline,
                    tx -> MergeBase.isMarked(Side.of(tx), trial.getSource(), trial.getStamp()));
    gateway
        .catalog()
        .change(
            deadline,
            update -> {
              if (trial.equals(update.get(TRIALS, key))) {
                release(update, key, isBase);
              }
            });
  }

  Snapshot snapshot() {
    return snapshot;
  }

  /** False if the merge has to wait for another, and then take a new snapshot. */
  boolean pin(Deadline deadline) {
    long stamp = snapshot.getStamp();
    Trial trial =
        Trial.newBuilder()
            .setSource(source.getId())
            .setTarget(target)
            .setStamp(stamp)
            .setUntil(
                gateway.clock().now() + deadline.millisLeft() * Stamps.MILLISECOND + TRIAL_SLACK)
            .build();
    pinned = gateway.catalog().update(deadline, update -> pin(update, trial));
    return pinned;
  }

  private boolean pin(Catalog.Update update, Trial trial) {
    if (!new Retained(update).holds(Snapshots.branch(update, source.getId()), trial.getStamp())) {
      throw UNAVAILABLE.because("the merge took longer than retention to begin; try again");
    }
    // Of two merges that shared a pin, the one that found nothing to do would release it.
    boolean taken = !source.getMirror() && update.get(Table.PINS, key) != null;
    if (taken || !oppositeEndedBefore.containsAll(update.rows(Table.PINS, opposite).keySet())) {
      return false;
    }
    update.put(Table.PINS, key, Pins.of(source.getId(), trial.getStamp()));
    update.put(TRIALS, key, trial);
    return true;
  }

  /** Keeps a snapshot that is not pinned for a little longer. */
  void lease() {
    if (!source.getMirror()) {
      gateway.transactions().lease(snapshot.getStamp());
    }
  }

  /**
   * Lets go of the earlier bases if this snapshot has replaced them, and else of this one. It does
   * not fail, since the merge stands either way.
   */
  void release(boolean isBase, Deadline deadline) {
    // A mirror's stamp may be an earlier merge's base too, which only the target can tell.
    if (!pinned || (!isBase && source.getMirror())) {
      return;
    }
    gateway
        .lane()
        .start(() -> gateway.catalog().change(deadline, update -> release(update, key, isBase)))
        .settle();
  }

  private static void release(Catalog.Update update, String key, boolean isBase) {
    String pair = key.substring(0, key.lastIndexOf('/') + 1);
    Predicate<String> spare = isBase ? old -> old.compareTo(key) < 0 : key::equals;
    update.rows(Table.PINS, pair).keySet().stream()
        .filter(spare)
        .forEach(each -> update.remove(Table.PINS, each));
    update.remove(TRIALS, key);
  }
}
