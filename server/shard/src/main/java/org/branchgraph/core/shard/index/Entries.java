package org.branchgraph.core.shard.index;

import com.google.common.primitives.Shorts;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.branchgraph.core.graph.Keys;
import org.jspecify.annotations.Nullable;

/**
 * A sorted set of pairs of an {@linkplain IndexKeys index key} and an entity's id. They are packed
 * into small blocks, so a million of them are some 30,000 objects. Not thread-safe.
 *
 * <pre>
 * block = (length(2) key id)*
 * </pre>
 */
public final class Entries {
  private static final int BLOCK_BYTES_MAX = 1024;

  /** A node of the tree, its key, and the array's header. */
  private static final int BLOCK_OVERHEAD_BYTES = 128;

  /** Each under a bound that is above all entries of the block before it. */
  private final NavigableMap<byte[], byte[]> blocks = new TreeMap<>(Arrays::compareUnsigned);

  private long packedBytes;

  public Entries() {
    blocks.put(new byte[0], new byte[0]);
  }

  /** What it takes of the heap. */
  public long bytes() {
    return packedBytes + (long) BLOCK_OVERHEAD_BYTES * blocks.size();
  }

  /** Adds the value, if any, that a live record gives the prop. */
  public void addRecord(String prop, ByteString recordKey, ByteString value) {
    ByteString key = IndexKeys.inRecord(prop, recordKey, value);
    if (key != null) {
      add(key, Keys.entity(recordKey));
    }
  }

  public void add(ByteString key, String id) {
    byte[] entry = key.concat(ByteString.copyFromUtf8(id)).toByteArray();
    Map.Entry<byte[], byte[]> place = blocks.floorEntry(entry);
    byte[] block = place.getValue();
    int at = offsetOf(entry, block);
    if (at < block.length && compare(block, at, entry) == 0) {
      return;
    }
    packedBytes += Short.BYTES + entry.length;
    ByteBuffer grown = ByteBuffer.allocate(block.length + Short.BYTES + entry.length);
    grown.put(block, 0, at).putShort((short) entry.length).put(entry);
    store(place.getKey(), grown.put(block, at, block.length - at).array());
  }

  private void store(byte[] bound, byte[] block) {
    int cut = block.length <= BLOCK_BYTES_MAX ? block.length : after(block, 0);
    while (cut < block.length && after(block, cut) <= block.length / 2) {
      cut = after(block, cut);
    }
    if (cut == block.length) {
      blocks.put(bound, block);
      return;
    }
    blocks.put(bound, Arrays.copyOf(block, cut));
    blocks.put(
        Arrays.copyOfRange(block, cut + Short.BYTES, after(block, cut)),
        Arrays.copyOfRange(block, cut, block.length));
  }

  /** Those whose keys lie in the intervals, packed; null if they take more than the room. */
  public @Nullable ByteString within(List<KeyInterval> intervals, int room) {
    ByteString.Output found = ByteString.newOutput();
    for (KeyInterval interval : intervals) {
      byte[] from = interval.getLow().toByteArray();
      byte[] to = interval.getHigh().concat(IndexKeys.PAST_TEXT).toByteArray();
      for (byte[] block : blocks.tailMap(blocks.floorKey(from)).values()) {
        int start = offsetOf(from, block);
        int end = offsetOf(to, block);
        found.write(block, start, Math.max(0, end - start));
        if (found.size() > room) {
          return null;
        } else if (end < block.length) {
          break;
        }
      }
    }
    return found.toByteString();
  }

  void addAll(Entries others) {
    others
        .blocks
        .values()
        .forEach(block -> unpack(UnsafeByteOperations.unsafeWrap(block), this::add));
  }

  /** Hands over the key and the id of each packed entry. */
  public static void unpack(ByteString packed, BiConsumer<ByteString, String> visitor) {
    for (ByteBuffer rest = packed.asReadOnlyByteBuffer(); rest.hasRemaining(); ) {
      ByteString entry = ByteString.copyFrom(rest, rest.getShort());
      int keyBytes = IndexKeys.lengthIn(entry);
      visitor.accept(entry.substring(0, keyBytes), entry.substring(keyBytes).toStringUtf8());
    }
  }

  /** Where the block's first entry begins that is not below these bytes. */
  private static int offsetOf(byte[] bytes, byte[] block) {
    int at = 0;
    while (at < block.length && compare(block, at, bytes) < 0) {
      at = after(block, at);
    }
    return at;
  }

  private static int compare(byte[] block, int at, byte[] bytes) {
    return Arrays.compareUnsigned(
        block, at + Short.BYTES, after(block, at), bytes, 0, bytes.length);
  }

  private static int after(byte[] block, int at) {
    return at + Short.BYTES + Shorts.fromBytes(block[at], block[at + 1]);
  }
}
