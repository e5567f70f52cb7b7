package org.branchgraph.core.image;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.UnsignedBytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lists of some entities, in the order of their hashes. A replica writes it, and a holder keeps
 * it as it is. Only the marks ever change.
 *
 * <pre>
 * chunk = start of words(4) start of index(4) list... word... block...
 * list  = mark(1) stem number bytes-of-edges edge...
 * edge  = (2 * type + 1 if a stem follows) [stem] (far number - own number, in zigzag)
 * word  = length UTF-8
 * block = hash(4) start(4) of every 16th list
 * </pre>
 *
 * Fields without a size are varints. Stems and types are offsets among the words. A mark is the
 * first window in which the list no longer holds, or 0.
 */
final class Chunk {
  static final int HEADER_BYTES = 2 * Integer.BYTES;
  static final int LISTS_PER_BLOCK = 16;
  static final int WINDOWS_MAX = 256;
  private static final int BLOCK_BYTES = 2 * Integer.BYTES;

  private final ByteBuffer bytes;
  private final int words;
  private final int index;

  private Chunk(ByteBuffer bytes) {
    this.bytes = bytes;
    words = bytes.getInt(0);
    index = bytes.getInt(Integer.BYTES);
  }

  static Chunk readOnly(ByteString packed) {
    return new Chunk(packed.asReadOnlyByteBuffer().slice());
  }

  static Chunk copiedTo(Arena arena, ByteString packed) {
    ByteBuffer copy = arena.allocate(packed.size()).asByteBuffer();
    packed.copyTo(copy);
    return new Chunk(copy);
  }

  /** Starts before the first list. */
  Reader reader() {
    return new Reader(HEADER_BYTES, words);
  }

  /** Null if it lacks the entity, or its list does not hold in the window. */
  @Nullable List<Edge> edgesOf(SplitId id, long hash, int window) {
    for (Reader list = around(hash); list.next(); ) {
      if (list.number == id.number() && list.id().equals(id)) {
        return list.mark() == 0 || window < list.mark() ? list.edges() : null;
      }
    }
    return null;
  }

  void markChanged(long hash, int window) {
    for (Reader list = around(hash); list.next(); ) {
      if (list.mark() == 0 && list.id().hash() == hash) {
        bytes.put(list.start, UnsignedBytes.checkedCast(window));
      }
    }
  }

  /** The blocks that may have the hash. Several entities can share one. */
  private Reader around(long hash) {
    int blocks = (bytes.limit() - index) / BLOCK_BYTES;
    int below = 0;
    for (int high = blocks; below < high; ) {
      int middle = (below + high) >>> 1;
      if (hashOf(middle) < hash) {
        below = middle + 1;
      } else {
        high = middle;
      }
    }
    int end = below;
    while (end < blocks && hashOf(end) == hash) {
      end++;
    }
    return new Reader(
        below == 0 ? HEADER_BYTES : startOf(below - 1), end == blocks ? words : startOf(end));
  }

  private long hashOf(int block) {
    return Integer.toUnsignedLong(bytes.getInt(index + block * BLOCK_BYTES));
  }

  private int startOf(int block) {
    return bytes.getInt(index + block * BLOCK_BYTES + Integer.BYTES);
  }

  /** Steps through lists. */
  final class Reader {
    private final int limit;
    private int start;
    private int edgesStart;
    private int end;
    private int at;
    private int stem;
    private long number;

    private Reader(int from, int limit) {
      this.limit = limit;
      end = from;
    }

    boolean next() {
      if (end >= limit) {
        return false;
      }
      start = end;
      at = start + 1;
      stem = (int) varint();
      number = varint();
      int edgeBytes = (int) varint();
      edgesStart = at;
      end = at + edgeBytes;
      return true;
    }

    SplitId id() {
      return new SplitId(word(stem), number);
    }

    List<Edge> edges() {
      List<Edge> edges = new ArrayList<>();
      String ownStem = word(stem);
      for (at = edgesStart; at < end; ) {
        int type = (int) varint();
        String farStem = type % 2 == 0 ? ownStem : word((int) varint());
        long far = number + CodedInputStream.decodeZigZag64(varint());
        edges.add(new Edge(word(type / 2), new SplitId(farStem, far)));
      }
      return edges;
    }

    private int mark() {
      return Byte.toUnsignedInt(bytes.get(start));
    }

    private String word(int offset) {
      int resume = at;
      at = words + offset;
      byte[] text = new byte[(int) varint()];
      bytes.get(at, text);
      at = resume;
      return new String(text, UTF_8);
    }

    private long varint() {
      long value = 0;
      for (int shift = 0; ; shift += 7) {
        byte next = bytes.get(at++);
        value |= (next & 0x7fL) << shift;
        if (next >= 0) {
          return value;
        }
      }
    }
  }
}
