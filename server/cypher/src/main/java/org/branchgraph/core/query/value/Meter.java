package org.branchgraph.core.query.value;

import com.google.protobuf.ByteString;
import java.time.temporal.Temporal;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.branchgraph.core.query.error.QueryError;

/** Holds one query to its memory, its time, and its share of the lane. */
public final class Meter {
  /** Of lists and maps within each other. It bounds every recursion over a value. */
  public static final int DEPTH_MAX = 64;

  /** A small object, with the reference to it. */
  public static final int OBJECT_BYTES = 32;

  /** An entry of a hash table, without its key and value. */
  public static final int ENTRY_BYTES = 64;

  /** About a millisecond. Work is counted, not timed, so that a simulation gives way too. */
  public static final int TICKS_PER_TURN = 8192;

  /** What a list or map takes before it holds anything, with the spare room of a short one. */
  private static final int CONTAINER_BYTES = 64;

  /** A date, a time and an offset with its name are objects of their own. */
  private static final int TEMPORAL_BYTES = 128;

  private static final int BYTES_PER_TICK = 64;
  private static final int DRAW_BYTES = 8 << 10;

  private final HeapRegions regions;
  private final Runnable giveWay;
  private final LongConsumer draw;
  private final QueryMemory memory = new QueryMemory(this::use, null);
  private final QueryMemory scratch = memory.part();
  private long ticks;
  private long used;
  private long drawn;

  /**
   * @param giveWay lets other work run, and throws if the query is no longer wanted
   * @param draw takes more of the heap's budget until the query ends, or throws
   */
  public Meter(long heapBytes, Runnable giveWay, LongConsumer draw) {
    regions = HeapRegions.of(heapBytes);
    this.giveWay = giveWay;
    this.draw = draw;
  }

  /** Counts work, in units of about 100 ns. */
  public void tick(long count) {
    ticks += count;
    if (ticks >= TICKS_PER_TURN) {
      ticks = 0;
      giveWay.run();
    }
  }

  /** Counts the work of passing over so many bytes or characters. */
  public void pass(long bytes) {
    tick(1 + bytes / BYTES_PER_TICK);
  }

  /** The whole query's. */
  public QueryMemory memory() {
    return memory;
  }

  /** For the values of the expression that is being evaluated. It shrinks back after each. */
  public QueryMemory scratch() {
    return scratch;
  }

  /** Call it before building a value of this size. */
  public void allocate(long bytes) {
    scratch.add(regions.footprint(bytes));
    pass(bytes);
  }

  public void allocateItems(long count) {
    allocate(OBJECT_BYTES * count);
  }

  public void allocateChars(long count) {
    allocate(Character.BYTES * count);
  }

  /** About what a value takes, as if it shared nothing. Refuses one that nests too deeply. */
  public long weigh(Object value) {
    return weigh(value, 0);
  }

  private long weigh(Object value, int depth) {
    requireDepth(depth);
    tick(1);
    long bytes = OBJECT_BYTES;
    switch (value) {
      case String text ->
          bytes += regions.footprint(OBJECT_BYTES + (long) Character.BYTES * text.length());
      case ByteString data -> bytes += regions.footprint((long) OBJECT_BYTES + data.size());
      case NodeValue node ->
          bytes +=
              weigh(node.id(), 0) + (node.carried() == null ? 0 : weigh(node.carried().props(), 0));
      case Relationship link -> bytes += regions.footprint(link.bytes());
      case Path path -> bytes += weigh(path.start(), 0) + weigh(path.links(), 0);
      case IntegerRange _, CalendarDuration _ -> bytes += OBJECT_BYTES;
      case Temporal _ -> bytes += TEMPORAL_BYTES;
      case LinkList links -> bytes += links.bytes();
      case List<?> list -> {
        bytes += CONTAINER_BYTES;
        for (Object item : list) {
          bytes += weigh(item, depth + 1);
        }
      }
      case Map<?, ?> map -> {
        bytes += CONTAINER_BYTES;
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          bytes += ENTRY_BYTES + weigh(entry.getKey(), 0) + weigh(entry.getValue(), depth + 1);
        }
      }
      default -> {}
    }
    return bytes;
  }

  public static void requireDepth(int depth) {
    if (depth > DEPTH_MAX) {
      throw new QueryError("lists and maps may nest " + DEPTH_MAX + " deep at most");
    }
  }

  private void use(long bytes) {
    used += bytes;
    if (used > drawn) {
      long more = Math.max(DRAW_BYTES, used - drawn);
      draw.accept(more);
      drawn += more;
    }
  }
}
