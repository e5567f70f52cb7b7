package org.branchgraph.pump;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.branchgraph.api.Entity;
import org.branchgraph.api.IdHash;
import org.branchgraph.api.Link;
import org.branchgraph.api.LoadRows;

/**
 * Deals rows of any order into ranges of their ids' hashes, so that each call of a {@link BulkLoad}
 * concerns few shards. It holds one block of each range in memory. Any thread may add.
 */
public final class LoadSpool {
  private static final int RANGE_BITS = 10;
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int RUN_BYTES = 16 << 20;

  /** Short rows take a node many times their bytes. */
  private static final int RUN_ROWS = 200_000;

  /** Keeps the full blocks. Any thread may call it. */
  @FunctionalInterface
  public interface Storage {
    /** For few rows. */
    Storage MEMORY =
        (bytes, length) -> {
          byte[] copy = Arrays.copyOf(bytes, length);
          return (target, at) -> System.arraycopy(copy, 0, target, at, length);
        };

    /** The bytes are valid only during the call. Returns what fills in the same bytes again. */
    Stored put(byte[] bytes, int length);
  }

  /** One block. */
  @FunctionalInterface
  public interface Stored {
    void copyTo(byte[] target, int offset);
  }

  private record Block(Stored stored, int bytes, int rows) {}

  private static final class Range {
    final List<Block> blocks = new ArrayList<>();
    byte[] pending = {};
    int bytes;
    int rows;
  }

  private final Storage storage;
  private final int runBytes;
  private final Range[] ranges = new Range[1 << RANGE_BITS];
  private final LongAdder entities = new LongAdder();
  private final LongAdder links = new LongAdder();
  private final LongAdder bytes = new LongAdder();

  public LoadSpool(Storage storage) {
    this(storage, RUN_BYTES);
  }

  /** With about so many bytes in a call. */
  public LoadSpool(Storage storage, int runBytes) {
    this.storage = storage;
    this.runBytes = runBytes;
    Arrays.setAll(ranges, unused -> new Range());
  }

  public void add(Entity entity) {
    entities.increment();
    add(entity.getId(), LoadRows.ENTITIES_FIELD_NUMBER, entity);
  }

  public void add(Link link) {
    addAtSource(link);
    addAtTarget(link);
  }

  /** For a sender that has only some hashes. Another must add the link at its target. */
  public void addAtSource(Link link) {
    links.increment();
    add(link.getSource(), LoadRows.OUTGOING_FIELD_NUMBER, link);
  }

  public void addAtTarget(Link link) {
    add(link.getTarget(), LoadRows.INCOMING_FIELD_NUMBER, link);
  }

  public long entities() {
    return entities.sum();
  }

  public long links() {
    return links.sum();
  }

  /** What all calls will carry. */
  public long bytes() {
    return bytes.sum();
  }

  private void add(String id, int field, MessageLite row) {
    int size = CodedOutputStream.computeMessageSize(field, row);
    bytes.add(size);
    Range range = ranges[IdHash.of(id.getBytes(UTF_8)) >>> (Integer.SIZE - RANGE_BITS)];
    synchronized (range) {
      if (range.bytes + size > BLOCK_BYTES) {
        store(range);
      }
      if (range.bytes + size > range.pending.length) {
        int doubled = Math.min(BLOCK_BYTES, 2 * range.pending.length);
        range.pending = Arrays.copyOf(range.pending, Math.max(doubled, range.bytes + size));
      }
      try {
        CodedOutputStream.newInstance(range.pending, range.bytes, size).writeMessage(field, row);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      range.bytes += size;
      range.rows++;
      if (size > BLOCK_BYTES) {
        store(range);
        range.pending = new byte[0];
      }
    }
  }

  private void store(Range range) {
    if (range.bytes > 0) {
      range.blocks.add(new Block(storage.put(range.pending, range.bytes), range.bytes, range.rows));
      range.bytes = 0;
      range.rows = 0;
    }
  }

  /** The calls' rows, once all have been added. */
  List<Supplier<ByteString>> runs() {
    List<List<Block>> runs = new ArrayList<>();
    long runSize = runBytes;
    long runRows = 0;
    for (Range range : ranges) {
      List<Block> blocks = new ArrayList<>(range.blocks);
      if (range.bytes > 0) {
        Stored rest = (target, at) -> System.arraycopy(range.pending, 0, target, at, range.bytes);
        blocks.add(new Block(rest, range.bytes, range.rows));
      }
      // A range stays whole if it can, so that a repeated row is named, and no two runs overlap.
      long ahead = blocks.stream().mapToLong(Block::bytes).sum();
      for (Block block : blocks) {
        if (runSize + Math.max(ahead, block.bytes()) > runBytes || runRows > RUN_ROWS) {
          runs.add(new ArrayList<>());
          runSize = 0;
          runRows = 0;
        }
        runs.get(runs.size() - 1).add(block);
        runSize += block.bytes();
        runRows += block.rows();
        ahead = 0;
      }
    }
    // Else all processes of a load would be at the same few nodes at any time.
    Collections.rotate(runs, runs.isEmpty() ? 0 : (int) (bytes() % runs.size()));
    return runs.stream().<Supplier<ByteString>>map(run -> () -> join(run)).toList();
  }

  private static ByteString join(List<Block> blocks) {
    byte[] all = new byte[blocks.stream().mapToInt(Block::bytes).sum()];
    int at = 0;
    for (Block block : blocks) {
      block.stored().copyTo(all, at);
      at += block.bytes();
    }
    return UnsafeByteOperations.unsafeWrap(all);
  }
}
