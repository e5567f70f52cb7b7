package org.branchgraph.core.shard.leader;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.Function;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.shard.Check;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.read.Watches;
import org.jspecify.annotations.Nullable;

/**
 * Looks up whether the entities of a large commit's checks exist, ahead of time and over several
 * turns of the lane. The step that admits the commit then looks again only at those that have been
 * written since.
 */
final class Presences implements Watches.Watcher, AutoCloseable {
  /** Writers could otherwise keep a commit looking for ever. */
  private static final int ROUNDS_MAX = 3;

  /**
   * @param bodyBytes of the layer's own header and props, if the check asks for room
   */
  record Presence(boolean exists, long bodyBytes) {}

  private final Replica replica;
  private final Watches watches;
  private final List<Check> checks;
  private final int layer;
  private final Function<Check, Presence> lookUp;
  private final @Nullable Presence[] known;
  private LongSet written = new LongOpenHashSet();
  private List<Long> stages = List.of();
  private boolean isWhole;

  Presences(
      Replica replica, Watches watches, CommitRequest request, Function<Check, Presence> lookUp) {
    this.replica = replica;
    this.watches = watches;
    this.lookUp = lookUp;
    checks = request.getChecksList();
    layer = request.getLayer();
    known = new Presence[checks.size()];
    watches.add(layer, this);
  }

  /** Looks up what is not known. It gives way, so there may be more of that afterwards. */
  void catchUp() {
    for (int round = 0; round < ROUNDS_MAX && !isUpToDate(); round++) {
      boolean all = !isWhole || hasMissedAStage();
      LongSet stale = written;
      written = new LongOpenHashSet();
      stages = watches.committedStages(layer);
      for (int i = 0; i < known.length; i++) {
        long position = positionOf(i);
        if (all || stale.contains(position)) {
          Fiber.giveWayIfDue();
          // The cache must hold only this shard's rows.
          replica.requireHolds(position);
          known[i] = lookUp.apply(checks.get(i));
        }
      }
      isWhole = true;
    }
  }

  /** As of all that the replica has applied. It does not wait. */
  Presence of(int check) {
    Presence ahead = known[check];
    return ahead == null || hasMissedAStage() || written.contains(positionOf(check))
        ? lookUp.apply(checks.get(check))
        : ahead;
  }

  @Override
  public void written(byte[] stored, byte[] value) {
    Part part = Keys.storedPart(stored);
    if (part == Part.HEADER || part == Part.PROP) {
      written.add(Longs.fromByteArray(stored));
    }
  }

  @Override
  public void close() {
    watches.remove(layer, this);
  }

  private boolean isUpToDate() {
    return isWhole && written.isEmpty() && !hasMissedAStage();
  }

  private boolean hasMissedAStage() {
    return !stages.containsAll(watches.committedStages(layer));
  }

  private long positionOf(int check) {
    return Keys.position(layer, checks.get(check).getKey());
  }
}
