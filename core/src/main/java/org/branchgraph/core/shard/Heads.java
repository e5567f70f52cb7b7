package org.branchgraph.core.shard;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * A replica's cache of the present state of its layers, kept exact by every write that it applies.
 * A seek in the store costs more than all the rest of a commit, and this spares a leader nearly all
 * of them.
 */
final class Heads {
  private static final int SURVEY_STEPS_PER_TURN = 128;
  private static final int SURVEY_STEPS_MAX = 1 << 20;
  private static final long SURVEY_PAUSE_MILLIS = 5;

  /** The budget is checked each time that the rows have grown by this part of it. */
  private static final int CHECKS_PER_BUDGET = 16;

  private static final Side[] SIDES = Side.values();

  final Presence presence;
  final RecentPast past;

  private final Lane lane;
  private final Store store;
  private final @Nullable Shard surveyed;
  private final LongSupplier budgetBytes;
  private final Int2ObjectMap<LayerHead[]> layers = new Int2ObjectOpenHashMap<>();
  private long nextSurveyTurnNanos;
  private long bytesBeforeCheck;
  private boolean ageing;

  /**
   * @param surveyed the shard whose empty hashes are worth knowing; without one, only the rows that
   *     are read are kept
   */
  Heads(Lane lane, Store store, @Nullable Shard surveyed, LongSupplier budgetBytes) {
    presence = new Presence(lane, budgetBytes);
    past = new RecentPast(budgetBytes);
    this.lane = lane;
    this.store = store;
    this.surveyed = surveyed;
    this.budgetBytes = budgetBytes;
    nextSurveyTurnNanos = lane.nanos();
  }

  /**
   * The present versions of some records.
   *
   * @param newest none is above this stamp, though all may be below
   * @param among how many records their rows have
   */
  record Present(Page page, long newest, int among) {
    static final Present NOTHING = new Present(Pages.EMPTY, 0, 0);

    Present followedBy(Present next) {
      return among == 0
          ? next
          : new Present(
              Pages.join(page, next.page), Math.max(newest, next.newest), among + next.among);
    }
  }

  /** The span's records above the stamp, up to the limit; null if they are not kept here. */
  @Nullable Present read(int layer, Span span, long since, int limit) {
    if (!Spans.isWithinEntity(span)) {
      return null;
    }
    keepBudget();
    LayerHead[] sides = sides(layer);
    int hash = (int) Keys.hash(span.getFrom());
    int parts = Spans.parts(span);
    Present all = Present.NOTHING;
    for (int i = 0; i < SIDES.length && all.page().getResume().isEmpty(); i++) {
      if ((parts & SIDES[i].parts()) != 0) {
        Present side = sides[i].read(hash, span, since, limit - all.page().getCount());
        if (side == null) {
          return null;
        }
        all = side.among() == 0 ? all : all.followedBy(side);
      }
    }
    return all;
  }

  /** To be told of everything that the replica writes. */
  void written(Batch batch) {
    presence.written(batch);
    for (Batch.Change change : batch.changes()) {
      switch (change) {
        case Batch.Put(Column column, byte[] key, byte[] value) -> {
          LayerHead[] sides = column == Column.GRAPH ? layers.get(Keys.layer(key)) : null;
          if (sides != null) {
            put(head(sides, Side.of(key)), key, value, batch);
          }
        }
        case Batch.Delete(Column column, byte[] key) -> {
          LayerHead[] sides = column == Column.GRAPH ? layers.get(Keys.layer(key)) : null;
          if (sides != null) {
            past.delete(key);
            head(sides, Side.of(key)).delete(hashOf(key), key);
          }
        }
        case Batch.Clear(KeyRange range) -> {
          if (range.column() == Column.GRAPH) {
            int first = Keys.layer(range.from());
            int last = Keys.layerAt(ByteBuffer.wrap(range.to()).getLong() - 1);
            layers.keySet().removeIf(layer -> layer >= first && layer <= last);
            past.clear();
          }
        }
      }
    }
    keepBudget();
  }

  private void put(LayerHead head, byte[] key, byte[] value, Batch batch) {
    past.put(key, value, head);
    if (presence.isLoad(Keys.layer(key), batch)) {
      head.putWithoutAdding(hashOf(key), key, value);
    } else {
      head.put(hashOf(key), key, value);
    }
  }

  /** Frees the memory and ends the surveys. */
  void close() {
    layers.clear();
    past.clear();
  }

  private LayerHead[] sides(int layer) {
    LayerHead[] sides = layers.get(layer);
    if (sides == null) {
      sides =
          Arrays.stream(SIDES)
              .map(side -> new LayerHead(store, layer, side, this::grew))
              .toArray(LayerHead[]::new);
      layers.put(layer, sides);
      if (surveyed == null) {
        Arrays.stream(sides).forEach(head -> head.endSurvey(false));
      } else {
        long from = Math.max(surveyed.getFrom(), Keys.firstPosition(layer));
        long to = Math.min(surveyed.getTo(), Keys.firstPosition(layer + 1));
        survey(layer, sides, KeyRange.ofPositions(Column.GRAPH, from, to), 0);
      }
    }
    return sides;
  }

  /** Notes which hashes have records, a few at a time. A new fork is done at once. */
  private void survey(int layer, LayerHead[] sides, KeyRange rest, int stepsSoFar) {
    if (sides != layers.get(layer)) {
      return;
    }
    byte[] resume = null;
    try (Cursor cursor = store.scan(rest)) {
      int steps = stepsSoFar == 0 ? 1 : SURVEY_STEPS_PER_TURN;
      for (int step = 0; cursor.valid() && step < steps; step++) {
        byte[] key = cursor.key();
        head(sides, Side.of(key)).found(hashOf(key));
        cursor.seek(Side.past(key));
      }
      resume = cursor.valid() ? cursor.key() : null;
    }
    if (resume == null || stepsSoFar > SURVEY_STEPS_MAX) {
      for (LayerHead head : sides) {
        head.endSurvey(resume == null);
      }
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

  private void grew(int bytes) {
    bytesBeforeCheck -= bytes;
  }

  private void keepBudget() {
    if (bytesBeforeCheck > 0 || ageing) {
      return;
    }
    long budget = budgetBytes.getAsLong();
    bytesBeforeCheck = budget / CHECKS_PER_BUDGET;
    long left = budget - tables().mapToLong(RowTable::droppedBytes).sum();
    if (left < budget / 2) {
      heads().forEach(LayerHead::clear);
    } else if (tables().mapToLong(RowTable::youngBytes).sum() > left / 2) {
      age();
    }
  }

  private void age() {
    ageing = true;
    List<Supplier<Runnable>> steps = tables().map(RowTable::age).toList();
    lane.offload(() -> steps.stream().map(Supplier::get).toList())
        .onDone(
            done -> {
              done.await().forEach(Runnable::run);
              ageing = false;
            });
  }

  private Stream<RowTable> tables() {
    return heads().map(LayerHead::rows);
  }

  private Stream<LayerHead> heads() {
    return layers.values().stream().flatMap(Arrays::stream);
  }

  @SuppressWarnings("EnumOrdinal") // The array is made from the same values.
  private static LayerHead head(LayerHead[] sides, Side side) {
    return sides[side.ordinal()];
  }

  private static int hashOf(byte[] stored) {
    return ByteBuffer.wrap(stored).getInt(Keys.LAYER_BYTES);
  }
}
