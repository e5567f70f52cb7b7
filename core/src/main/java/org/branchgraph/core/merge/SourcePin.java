package org.branchgraph.core.merge;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.base.Splitter;
import java.util.HexFormat;
import java.util.List;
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

/** The snapshot that is merged, pinned so that it can be the base of the next merge. */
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
  private boolean pinned;

  /** With every commit acknowledged so far. */
  SourcePin(Gateway gateway, Branch source, Branch target, Deadline deadline) {
    this.gateway = gateway;
    this.source = source;
    snapshot = new Snapshots(gateway).latest(List.of(source), deadline).getFirst().getSnapshot();
    this.target = target.getId();
    key =
        source.getId()
            + OWNER
            + target.getId()
            + "/"
            + HexFormat.of().toHexDigits(snapshot.getStamp());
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

  void pin(Deadline deadline) {
    long stamp = snapshot.getStamp();
    Trial trial =
        Trial.newBuilder()
            .setSource(source.getId())
            .setTarget(target)
            .setStamp(stamp)
            .setUntil(
                gateway.clock().now() + deadline.millisLeft() * Stamps.MILLISECOND + TRIAL_SLACK)
            .build();
    gateway
        .catalog()
        .change(
            deadline,
            update -> {
              if (!new Retained(update).holds(Snapshots.branch(update, source.getId()), stamp)) {
                throw UNAVAILABLE.because(
                    "the merge took longer than retention to begin; try again");
              }
              update.put(Table.PINS, key, Pins.of(source.getId(), stamp));
              update.put(TRIALS, key, trial);
            });
    pinned = true;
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
