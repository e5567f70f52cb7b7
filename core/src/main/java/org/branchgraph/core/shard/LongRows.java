package org.branchgraph.core.shard;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.Supplier;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.store.Batch;
import org.jspecify.annotations.Nullable;

/**
 * A follower's rows, kept only for the entities that it has found long. A follower gets a hot
 * entity's reads when the leader is slow or away. From the store they would fill its lane, which
 * slows its leader's commits too, and so the overload would outlast its cause.
 */
final class LongRows {
  private static final int RECORDS_MIN = 128;

  /** Starting afresh costs one more scan of each entity that is still read, and frees the rest. */
  private static final long KEPT_MILLIS = 60_000;

  private final Lane lane;
  private final Supplier<Heads> emptyHeads;
  private LongSet positions = new LongOpenHashSet(0);
  private @Nullable Heads heads;

  LongRows(Lane lane, Supplier<Heads> emptyHeads) {
    this.lane = lane;
    this.emptyHeads = emptyHeads;
  }

  /** The cache that serves the span, if there is one. */
  @Nullable Heads holding(int layer, Span span) {
    return heads != null
            && Spans.isWithinEntity(span)
            && positions.contains(Keys.position(layer, span.getFrom()))
        ? heads
        : null;
  }

  /** To be told how many records a read of the store has visited. */
  void scanned(int layer, Span span, int records) {
    if (records < RECORDS_MIN || !Spans.isWithinEntity(span)) {
      return;
    }
    positions.add(Keys.position(layer, span.getFrom()));
    if (heads == null) {
      heads = emptyHeads.get();
      lane.schedule(KEPT_MILLIS, this::forget);
    }
  }

  /** To be told of everything that the replica writes. */
  void written(Batch batch) {
    if (heads != null) {
      heads.written(batch);
    }
  }

  boolean isInUse() {
    return heads != null;
  }

  void forget() {
    heads = null;
    positions = new LongOpenHashSet(0);
  }
}
