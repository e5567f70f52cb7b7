package org.branchgraph.core.collector.prune;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;

/**
 * Where a leader's pruning has left versions for the sake of a fork or pin, so that letting that go
 * needs no scan. It is in memory only, and a scan of the shard fills it. Mirrors are left out.
 */
final class HeldVersions {
  /** About 2 MB. With more, a scan is hardly the dearer way. */
  private static final int POSITIONS_MAX = 100_000;

  /** A version lies at the position that this stamp of its layer sees, and no later held one. */
  record Held(long position, long stamp, boolean abroad) {}

  private record Hold(int layer, long stamp, boolean abroad) {}

  /** The last round's {@link Holds#untrackedDigest}. */
  long untracked;

  private final Map<Hold, LongSet> positions = new HashMap<>();

  /** Where the last round has left the traces of commits. */
  private final LongSet traces = new LongOpenHashSet();

  private int count;
  private boolean overflowed;
  private long filledInTerm;
  private long filledUpTo;

  /** Whether it knows of every such version. Another leader may have left some meanwhile. */
  boolean isComplete(long term, Shard shard) {
    return !overflowed && term == filledInTerm && shard.getTo() == filledUpTo;
  }

  void refill(long term, Shard shard, Runnable scan) {
    positions.clear();
    traces.clear();
    count = 0;
    overflowed = false;
    filledUpTo = 0;
    scan.run();
    filledInTerm = term;
    filledUpTo = shard.getTo();
  }

  void addAll(List<Held> versions, Holds holds) {
    for (Held version : versions) {
      int layer = Keys.layerAt(version.position());
      if (!overflowed && !holds.isMirror(layer)) {
        Hold hold = new Hold(layer, version.stamp(), version.abroad());
        LongSet known = positions.computeIfAbsent(hold, unused -> new LongOpenHashSet(1));
        count += known.add(version.position()) ? 1 : 0;
        overflowed = count > POSITIONS_MAX;
      }
    }
    if (overflowed) {
      positions.clear();
    }
  }

  void addTrace(long position) {
    traces.add(position);
  }

  /** The sorted positions of the traces, which the caller is to look at again. */
  long[] takeTraces() {
    long[] sorted = traces.longStream().sorted().toArray();
    traces.clear();
    return sorted;
  }

  /** The sorted positions whose holds are gone. */
  long[] released(Holds holds) {
    return positions.entrySet().stream()
        .filter(each -> isReleased(each.getKey(), holds))
        .flatMapToLong(each -> each.getValue().longStream())
        .sorted()
        .distinct()
        .toArray();
  }

  void forgetReleased(Holds holds) {
    positions.keySet().removeIf(hold -> isReleased(hold, holds));
    count = positions.values().stream().mapToInt(LongSet::size).sum();
  }

  private static boolean isReleased(Hold hold, Holds holds) {
    return hold.abroad()
        ? !holds.isAbroad(hold.layer(), hold.stamp())
        : !holds.isHeld(hold.layer(), hold.stamp());
  }
}
