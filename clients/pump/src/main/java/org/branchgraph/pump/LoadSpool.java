package org.branchgraph.pump;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.branchgraph.api.Entity;
import org.branchgraph.api.IdHash;
import org.branchgraph.api.Link;
import org.branchgraph.api.LoadRows;

/**
 * Deals rows of any order into ranges of their ids' hashes, so that each call of a {@link BulkLoad}
 * concerns few shards. It holds one block of each range, however many rows come, since each stored
 * block names the one before it. Any thread may add.
 *
 * <pre>
 * block = handle of the range's previous block(8) rows(4) an encoded LoadRows
 * </pre>
 */
public final class LoadSpool {
  private static final int RANGE_BITS = 10;
  private static final int RANGES = 1 << RANGE_BITS;
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int RUN_BYTES = 16 << 20;
  private static final int RUNS_PER_SLICE = 32;
  private static final int SLICES_MAX = 64;

  /** Short rows take a node many times their bytes. */
  private static final int RUN_ROWS = 200_000;

  /** Keeps the full blocks. Any thread may call it. */
  public interface Storage {
    /** The bytes are valid only during the call. Returns a handle. */
    long put(byte[] bytes, int length);

    byte[] get(long handle);
  }

  /** For few rows. */
  public static final class InMemory implements Storage {
    private final List<byte[]> blocks = new ArrayList<>();

    @Override
    public synchronized long put(byte[] bytes, int length) {
      blocks.add(Arrays.copyOf(bytes, length));
      return blocks.size() - 1;
    }

    @Override
    public synchronized byte[] get(long handle) {
      return blocks.get((int) handle);
    }
  }

  private static final class Range {
    byte[] pending = new byte[HEADER_BYTES];
    int end = HEADER_BYTES;
    int rows;
    long lastHandle;
    long storedBlocks;
    long bytes;

    byte[] withHeader() {
      return ByteBuffer.wrap(pending).putLong(lastHandle).putInt(rows).array();
    }
  }

  private final Storage storage;
  private final int runBytes;
  private final Range[] ranges = new Range[RANGES];
  private final LongAdder entities = new LongAdder();
  private final LongAdder links = new LongAdder();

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
    return Arrays.stream(ranges).mapToLong(range -> range.bytes).sum();
  }

  /**
   * The rows are sent in so many slices. Which rows a slice has does not depend on the order in
   * which they were added, so a sender that starts again can leave out those that it has sent.
   */
  public int slices() {
    return (int) Math.max(1, Math.min(SLICES_MAX, bytes() / runBytes / RUNS_PER_SLICE));
  }

  private void add(String id, int field, MessageLite row) {
    int size = CodedOutputStream.computeMessageSize(field, row);
    Range range = ranges[IdHash.of(id.getBytes(UTF_8)) >>> (Integer.SIZE - RANGE_BITS)];
    synchronized (range) {
      if (range.rows > 0 && range.end + size > BLOCK_BYTES) {
        store(range);
      }
      if (range.end + size > range.pending.length) {
        int doubled = Math.min(BLOCK_BYTES, 2 * range.pending.length);
        range.pending = Arrays.copyOf(range.pending, Math.max(doubled, range.end + size));
      }
      try {
        CodedOutputStream.newInstance(range.pending, range.end, size).writeMessage(field, row);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      range.end += size;
      range.bytes += size;
      range.rows++;
      if (range.end > BLOCK_BYTES) {
        store(range);
        range.pending = new byte[HEADER_BYTES];
      }
    }
  }

  private void store(Range range) {
    range.lastHandle = storage.put(range.withHeader(), range.end);
    range.storedBlocks++;
    range.end = HEADER_BYTES;
    range.rows = 0;
  }

  /** The calls of one slice, once all rows have been added. Any thread may take the next. */
  final class Runs {
    private final int end;
    private int next;
    private long handle;
    private long blocksLeft;

    Runs(int slice) {
      // Else all processes of a load would be at the same few nodes at any time.
      int first = bytes() <= runBytes ? 0 : (int) (bytes() % RANGES);
      next = first + slice * RANGES / slices();
      end = first + (slice + 1) * RANGES / slices();
    }

    /** Empty after the last. */
    synchronized ByteString take() {
      List<ByteString> blocks = new ArrayList<>();
      long size = 0;
      for (int rows = 0; size < runBytes && rows < RUN_ROWS; ) {
        ByteBuffer block;
        if (blocksLeft > 0) {
          block = ByteBuffer.wrap(storage.get(handle));
          blocksLeft--;
        } else if (next == end || (size > 0 && size + ranges[next % RANGES].bytes > runBytes)) {
          // A range stays whole if it can, so that a repeated row is named, and no runs overlap.
          break;
        } else {
          Range range = ranges[next++ % RANGES];
          block = ByteBuffer.wrap(range.withHeader(), 0, range.end);
          blocksLeft = range.storedBlocks;
        }
        handle = block.getLong();
        rows += block.getInt();
        size += block.remaining();
        blocks.add(UnsafeByteOperations.unsafeWrap(block.array(), HEADER_BYTES, block.remaining()));
        if (blocksLeft == 0 && size > 0 && next % RANGES == 0) {
          // A run that went on at the first range would span all others.
          break;
        }
      }
      return ByteString.copyFrom(blocks);
    }
  }
}
