package org.branchgraph.core.shard;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;

/**
 * A leader's cache of the present state of its layers, kept exact by every write that it applies. A
 * seek in the store costs more than all the rest of a commit, and this spares nearly all of them.
 */
final class Heads {
  private static final int OWNED_PARTS = (1 << Part.IN.code()) - 1;
  private static final int SURVEY_STEPS_PER_TURN = 128;
  private static final int SURVEY_STEPS_MAX = 1 << 20;
  private static final long SURVEY_PAUSE_MILLIS = 5;
  private static final int CHANGES_PER_BUDGET_CHECK = 4096;

  private record Sides(LayerHead owned, LayerHead incoming) {
    LayerHead of(byte[] stored) {
      return LayerHead.isIncoming(Keys.storedPart(stored)) ? incoming : owned;
    }
  }

  private final Lane lane;
  private final Store store;
  private final Shard shard;
  private final LongSupplier budgetBytes;
  private final Int2ObjectMap<Sides> layers = new Int2ObjectOpenHashMap<>();
  private long nextSurveyTurnNanos;
  private int changes;
  private int sheddings;

  Heads(Lane lane, Store store, Shard shard, LongSupplier budgetBytes) {
    this.lane = lane;
    this.store = store;
    this.shard = shard;
    this.budgetBytes = budgetBytes;
    nextSurveyTurnNanos = lane.nanos();
  }

  /** A cursor that has at least the versions of the span that count at the stamp or above it. */
  Cursor scan(int layer, Span span, long stamp) {
    KeyRange range = Spans.stored(layer, span);
    int parts = Spans.isWithinEntity(span) ? Spans.parts(span) : -1;
    if ((parts & OWNED_PARTS) == 0 || (parts & ~OWNED_PARTS) == 0) {
      noteChanges(1);
      Sides sides = sides(layer);
      LayerHead head = (parts & OWNED_PARTS) == 0 ? sides.incoming() : sides.owned();
      byte[] row = head.row(hashOf(range.from()));
      if (row != null && Row.newest(row) <= stamp) {
        return new Row(row, range);
      }
    }
    return store.scan(range);
  }

  /** To be told of everything that the replica writes. */
  void written(Batch batch) {
    for (Batch.Change change : batch.changes()) {
      switch (change) {
        case Batch.Put(Column column, byte[] key, byte[] value) -> {
          Sides sides = column == Column.GRAPH ? layers.get(Keys.layer(key)) : null;
          if (sides != null) {
            sides.of(key).put(hashOf(key), key, value);
          }
        }
        case Batch.Delete(Column column, byte[] key) -> {
          Sides sides = column == Column.GRAPH ? layers.get(Keys.layer(key)) : null;
          if (sides != null) {
            sides.of(key).delete(hashOf(key), key);
          }
        }
        case Batch.Clear(KeyRange range) -> {
          if (range.column() == Column.GRAPH) {
            int first = Keys.layer(range.from());
            int last = Keys.layerAt(ByteBuffer.wrap(range.to()).getLong() - 1);
            layers.keySet().removeIf(layer -> layer >= first && layer <= last);
          }
        }
      }
    }
    noteChanges(batch.changes().size());
  }

  /** Frees the memory and ends the surveys. */
  void close() {
    layers.clear();
  }

  private Sides sides(int layer) {
    Sides sides = layers.get(layer);
    if (sides == null) {
      sides = new Sides(new LayerHead(store, layer, false), new LayerHead(store, layer, true));
      layers.put(layer, sides);
      long from = Math.max(shard.getFrom(), Keys.firstPosition(layer));
      long to = Math.min(shard.getTo(), Keys.firstPosition(layer + 1));
      survey(layer, sides, KeyRange.ofPositions(Column.GRAPH, from, to), 0);
    }
    return sides;
  }

  /** Notes which hashes have records, a few at a time. A new fork is done at once. */
  private void survey(int layer, Sides sides, KeyRange rest, int stepsSoFar) {
    if (!sides.equals(layers.get(layer))) {
      return;
    }
    byte[] resume = null;
    try (Cursor cursor = store.scan(rest)) {
      int steps = stepsSoFar == 0 ? 1 : SURVEY_STEPS_PER_TURN;
      for (int step = 0; cursor.valid() && step < steps; step++) {
        byte[] key = cursor.key();
        sides.of(key).found(hashOf(key));
        cursor.seek(LayerHead.pastSide(key));
      }
      resume = cursor.valid() ? cursor.key() : null;
    }
    if (resume == null || stepsSoFar > SURVEY_STEPS_MAX) {
      sides.owned().endSurvey(resume == null);
      sides.incoming().endSurvey(resume == null);
      return;
    }
    // All of a leader's surveys take turns, so that together they use a small part of the lane.
    long now = lane.nanos();
    nextSurveyTurnNanos = Math.max(nextSurveyTurnNanos, now) + SURVEY_PAUSE_MILLIS * 1_000_000;
    KeyRange left = new KeyRange(Column.GRAPH, resume, rest.to());
    lane.schedule(
        (nextSurveyTurnNanos - now) / 1_000_000,
        () -> survey(layer, sides, left, stepsSoFar + SURVEY_STEPS_PER_TURN));
  }

  private void noteChanges(int count) {
    changes += count;
    if (changes < CHANGES_PER_BUDGET_CHECK) {
      return;
    }
    changes = 0;
    long budget = budgetBytes.getAsLong();
    long before = bytes();
    if (before <= budget) {
      return;
    }
    int quarter = sheddings++ & 3;
    forEachHead(head -> head.shed(quarter));
    // If that freed little, then the bare hashes are what fills the budget.
    if (bytes() > budget - budget / 16) {
      forEachHead(LayerHead::clear);
    }
  }

  private long bytes() {
    long bytes = 0;
    for (Sides sides : layers.values()) {
      bytes += sides.owned().bytes() + sides.incoming().bytes();
    }
    return bytes;
  }

  private void forEachHead(Consumer<LayerHead> action) {
    for (Sides sides : layers.values()) {
      action.accept(sides.owned());
      action.accept(sides.incoming());
    }
  }

  private static int hashOf(byte[] stored) {
    return ByteBuffer.wrap(stored).getInt(Keys.LAYER_BYTES);
  }
}
