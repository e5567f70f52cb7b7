package org.branchgraph.core.shard.read;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.state.ChangedPositions;
import org.jspecify.annotations.Nullable;

/**
 * Finds in a shard's journal which entities of a layer were written between a stamp and the moment
 * when this was made. Each stretch that it reads is twice as long as the one before, so a caller
 * that scans a page in between is done with a short scan before it has paid for a long journal.
 */
final class WrittenHashes {
  private static final long FIRST_STRETCH = 8 * Stamps.SECOND;
  private static final int POSITIONS_PER_STRETCH = 65_536;

  /** With more, a scan costs about as much as looking each one up. */
  private static final int HASHES_MAX = 262_144;

  private final Replica replica;
  private final Lane lane;
  private final int layer;
  private final long since;
  private final long until;
  private long reached;
  private long stretch = FIRST_STRETCH;
  private long[] hashes = {};
  private boolean useless;

  WrittenHashes(Replica replica, Lane lane, int layer, long since, long until) {
    this.replica = replica;
    this.lane = lane;
    this.layer = layer;
    this.since = since;
    this.until = until;
    reached = since;
    // Staged records enter the journal only as they are drained.
    useless = replica.isDraining(layer, since) || !isJournaled();
  }

  /** Reads the next stretch. Returns the sorted hashes once it has them all, and else null. */
  long @Nullable [] readOn() {
    if (!useless && reached < until) {
      ChangedPositions changes =
          replica.changes(reached, Math.min(until, reached + stretch), POSITIONS_PER_STRETCH);
      stretch *= changes.until() == reached + stretch ? 2 : 1;
      reached = changes.until();
      long[] before = hashes;
      hashes = lane.offload(() -> union(before, changes.positions())).await();
      useless = hashes.length > HASHES_MAX || !isJournaled();
    }
    return useless || reached < until ? null : hashes;
  }

  private long[] union(long[] known, long[] positions) {
    LongStream more =
        Arrays.stream(positions).filter(each -> Keys.layerAt(each) == layer).map(Keys::hashAt);
    return LongStream.concat(Arrays.stream(known), more).sorted().distinct().toArray();
  }

  /** A shard that was split off starts with an empty journal. */
  private boolean isJournaled() {
    return since >= Math.max(replica.shard().getBornAt(), replica.journaledAbove());
  }
}
