package org.branchgraph.core.merge;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.base.Splitter;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.transaction.Gateway;

/** The snapshot that is merged, pinned so that it can be the base of the next merge. */
final class SourcePin {
  private static final String OWNER = "/merge/";

  private final Gateway gateway;
  private final Branch source;
  private final Snapshot snapshot;
  private final String pair;
  private final String key;
  private boolean pinned;

  /** With every commit acknowledged so far. */
  SourcePin(Gateway gateway, Branch source, Branch target, Deadline deadline) {
    this.gateway = gateway;
    this.source = source;
    snapshot = new Snapshots(gateway).latest(List.of(source), deadline).getFirst().getSnapshot();
    pair = source.getId() + OWNER + target.getId() + "/";
    key = pair + HexFormat.of().toHexDigits(snapshot.getStamp());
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

  Snapshot snapshot() {
    return snapshot;
  }

  void pin(Deadline deadline) {
    long stamp = snapshot.getStamp();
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
    // A mirror's stamp may be an earlier merge's base too, so its pin stays until superseded.
    if (!pinned || (!isBase && source.getMirror())) {
      return;
    }
    Predicate<String> spare = isBase ? old -> old.compareTo(key) < 0 : key::equals;
    Consumer<Catalog.Update> removal =
        update ->
            update.rows(Table.PINS, pair).keySet().stream()
                .filter(spare)
                .forEach(each -> update.remove(Table.PINS, each));
    gateway.lane().start(() -> gateway.catalog().change(deadline, removal)).settle();
  }
}
