package org.branchgraph.core.shard.read;

import java.util.Arrays;
import java.util.List;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.shard.Skips;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * One cursor for many small ranges that come in order. A seek costs as much as dozens of steps, so
 * where the ranges lie close together, or the layer has little between them, it steps instead.
 */
final class SpanWalk implements AutoCloseable {
  private static final int SPANS_MIN = 64;
  private static final int STEPS_MAX = 24;

  /** After so many walks in vain, only one range in so many is walked to. */
  private static final int MISSES_MAX = 8;

  private final Cursor cursor;
  private int misses;

  private SpanWalk(Cursor cursor) {
    this.cursor = cursor;
  }

  /** Null unless there are many spans, each after the one before. */
  static @Nullable SpanWalk over(Store store, int layer, List<Span> spans) {
    if (spans.size() < SPANS_MIN) {
      return null;
    }
    for (int i = 1; i < spans.size(); i++) {
      if (Spans.ORDER.compare(spans.get(i - 1).getTo(), spans.get(i).getFrom()) > 0) {
        return null;
      }
    }
    Span all = Spans.between(spans.getFirst().getFrom(), spans.getLast().getTo());
    return new SpanWalk(store.scan(Spans.stored(layer, all)));
  }

  /** As {@link Store#scan}, for the next range. */
  Cursor scan(KeyRange range) {
    if (cursor.valid() && Arrays.mismatch(cursor.key(), range.from()) >= Long.BYTES) {
      // Within one position, which says nothing of how far apart the entities lie.
      Skips.to(cursor, range.from(), STEPS_MAX);
    } else {
      int steps = misses < MISSES_MAX || misses % MISSES_MAX == 0 ? STEPS_MAX : 0;
      misses = Skips.to(cursor, range.from(), steps) > steps ? misses + 1 : 0;
    }
    return new Window(range.to());
  }

  @Override
  public void close() {
    cursor.close();
  }

  /** The shared cursor, up to one range's end. */
  private final class Window implements Cursor {
    private final byte[] end;

    Window(byte[] end) {
      this.end = end;
    }

    @Override
    public boolean valid() {
      return Skips.isBefore(cursor, end);
    }

    @Override
    public byte[] key() {
      return cursor.key();
    }

    @Override
    public byte[] value() {
      return cursor.value();
    }

    @Override
    public int valueBytes() {
      return cursor.valueBytes();
    }

    @Override
    public void next() {
      cursor.next();
    }

    @Override
    public void seek(byte[] key) {
      cursor.seek(key);
    }

    @Override
    public void close() {}
  }
}
