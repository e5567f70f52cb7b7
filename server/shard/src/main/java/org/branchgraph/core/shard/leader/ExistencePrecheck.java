package org.branchgraph.core.shard.leader;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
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
 * turns of the lane. The step that admits the commit then looks again only at those that have since
 * been created or deleted, or may have grown too large.
 */
final class ExistencePrecheck implements Watches.Watcher, AutoCloseable {
  /** Writers could otherwise keep a commit looking for ever. */
  private static final int ROUNDS_MAX = 3;

  /** What a record takes in a page beyond its stored form, at most. */
  private static final int RECORD_OVERHEAD_BYTES = 16;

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

  /** The positions of the entities whose headers have been written since they were looked up. */
  private LongSet written = new LongOpenHashSet();

  /** By position, at least what has been written to props since the first look-up. */
  private final Long2LongOpenHashMap grown = new Long2LongOpenHashMap();

  private List<Long> stages = List.of();
  private int restores;
  private boolean isWhole;

  ExistencePrecheck(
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
      boolean all = !isWhole || hasMissedChanges();
      LongSet stale = written;
      written = new LongOpenHashSet();
      stages = watches.committedStages(layer);
      restores = replica.restores();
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

  /**
   * As of all that the replica has applied. It does not wait. A size that is within the room may be
   * too high.
   */
  Presence of(int check, long room) {
    Presence ahead = known[check];
    long position = positionOf(check);
    if (ahead == null || hasMissedChanges() || written.contains(position)) {
      return lookUp.apply(checks.get(check));
    }
    long most = LongMath.saturatedAdd(ahead.bodyBytes(), grown.get(position));
    return most > room && grown.containsKey(position)
        ? lookUp.apply(checks.get(check))
        : new Presence(ahead.exists(), most);
  }

  @Override
  public void written(byte[] stored, byte[] value) {
    Part part = Keys.storedPart(stored);
    if (part == Part.HEADER) {
      written.add(Longs.fromByteArray(stored));
    } else if (part == Part.PROP) {
      grown.addTo(
          Longs.fromByteArray(stored), (long) RECORD_OVERHEAD_BYTES + stored.length + value.length);
    }
  }

  @Override
  public void close() {
    watches.remove(layer, this);
  }

  private boolean isUpToDate() {
    return isWhole && written.isEmpty() && !hasMissedChanges();
  }

  /** No watcher hears of a stage's commit, or of the end of a load. */
  private boolean hasMissedChanges() {
    return restores != replica.restores() || !stages.containsAll(watches.committedStages(layer));
  }

  private long positionOf(int check) {
    return Keys.position(layer, checks.get(check).getKey());
  }
}
