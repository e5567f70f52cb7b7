package org.branchgraph.core.image;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lists of some entities, which a holder keeps as they arrive. The blocks serve only in the
 * chunks that replicas write, whose lists are in the order of their hashes.
 *
 * <pre>
 * chunk = start of words(4) start of index(4) list... word... block...
 * list  =  stem number bytes-of-edges edge...
 * edge  = (2 * type + 1 if a stem follows) [stem] (far number - own number, in zigzag)
 * word  = length UTF-8
 * block = hash(4) start(4) of every eighth list
 * </pre>
 *
 * Fields without a size are varints. Stems and types are offsets among the words.
 */
final class LinkChunk {
  static final int HEADER_BYTES = 2 * Integer.BYTES;
  static final int LISTS_PER_BLOCK = 8;

  private final ByteBuffer bytes;
  private final int words;
  private final BlockIndex blocks;

  /** By offset. The commonest words come first. Threads may race, which costs a decoding. */
  private final @Nullable String[] firstWords = new String[32];

  LinkChunk(ByteBuffer bytes) {
    this.bytes = bytes;
    words = bytes.getInt(0);
    blocks = new BlockIndex(bytes, bytes.getInt(Integer.BYTES), bytes.limit(), words);
  }

  static LinkChunk readOnly(ByteString packed) {
    return new LinkChunk(packed.asReadOnlyByteBuffer().slice());
  }

  /** Starts before the first list. */
  Reader reader() {
    return new Reader(HEADER_BYTES, words, 0);
  }

  /** Stands on the list at this {@link Reader#offset}, and counts lists from there. */
  Reader listAt(int offset) {
    Reader list = new Reader(offset, words, 0);
    list.next();
    return list;
  }

  /** Stands on the entity's list. Null if there is none. */
  @Nullable Reader find(SplitId id, long hash) {
    int block = blocks.blockOf(hash);
    Reader list =
        new Reader(blocks.startOf(block), blocks.endOf(hash, block), block * LISTS_PER_BLOCK);
    while (list.next()) {
      if (list.isOf(id)) {
        return list;
      }
    }
    return null;
  }

  /** Steps through lists. */
  final class Reader {
    private final int limit;

    private int ordinal;
    private int start;
    private int edgesStart;
    private int end;
    private int at;
    private int stem;
    private long number;

    private Reader(int from, int limit, int firstOrdinal) {
      this.limit = limit;
      ordinal = firstOrdinal - 1;
      end = from;
    }

    boolean next() {
      if (end >= limit) {
        return false;
      }
      ordinal++;
      start = end;
      at = start;
      stem = (int) varint();
      number = varint();
      int edgeBytes = (int) varint();
      edgesStart = at;
      end = at + edgeBytes;
      return true;
    }

    /** How many lists come before this one. */
    int ordinal() {
      return ordinal;
    }

    int offset() {
      return start;
    }

    boolean isOf(SplitId id) {
      return number == id.number() && word(stem).equals(id.stem());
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

    private String word(int offset) {
      if (offset >= firstWords.length) {
        return decodeWord(offset);
      }
      String word = firstWords[offset];
      if (word == null) {
        word = decodeWord(offset).intern();
        firstWords[offset] = word;
      }
      return word;
    }

    private String decodeWord(int offset) {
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
