package org.branchgraph.core.image;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.store.Scratch;

/** Packs lists as {@link LinkChunk} reads them. */
final class ChunkWriter {
  /** What a list or an edge takes at most, apart from its words' letters. */
  private static final int FRAMING_BYTES_MAX = 26;

  private final Scratch lists = new Scratch();
  private final Scratch edgeBytes = new Scratch();
  private final Scratch words = new Scratch();
  private final Map<String, Integer> wordOffsets = new HashMap<>();
  private final IntArrayList index = new IntArrayList();
  private int count;

  void add(SplitId id, List<Edge> edges) {
    if (count++ % LinkChunk.LISTS_PER_BLOCK == 0) {
      index.add((int) id.hash());
      index.add(LinkChunk.HEADER_BYTES + lists.size());
    }
    edgeBytes.clear();
    for (Edge edge : edges) {
      boolean sameStem = edge.far().stem().equals(id.stem());
      edgeBytes.appendVarint(2L * offsetOf(edge.type()) + (sameStem ? 0 : 1));
      if (!sameStem) {
        edgeBytes.appendVarint(offsetOf(edge.far().stem()));
      }
      edgeBytes.appendVarint(CodedOutputStream.encodeZigZag64(edge.far().number() - id.number()));
    }

    lists.appendVarint(offsetOf(id.stem()));
    lists.appendVarint(id.number());
    lists.appendVarint(edgeBytes.size());
    lists.append(edgeBytes.array(), 0, edgeBytes.size());
  }

  /** What a list adds if all of its words are new. */
  static long bytesAtMost(SplitId id, List<Edge> edges) {
    long bytes = FRAMING_BYTES_MAX + Utf8.encodedLength(id.stem());
    for (Edge edge : edges) {
      bytes +=
          FRAMING_BYTES_MAX
              + Utf8.encodedLength(edge.type())
              + Utf8.encodedLength(edge.far().stem());
    }
    return bytes;
  }

  boolean isEmpty() {
    return count == 0;
  }

  int bytes() {
    return LinkChunk.HEADER_BYTES + lists.size() + words.size() + Integer.BYTES * index.size();
  }

  ByteString build() {
    int wordsStart = LinkChunk.HEADER_BYTES + lists.size();
    ByteBuffer chunk = ByteBuffer.allocate(bytes());
    chunk.putInt(wordsStart).putInt(wordsStart + words.size());
    chunk.put(lists.array(), 0, lists.size()).put(words.array(), 0, words.size());
    chunk.asIntBuffer().put(index.elements(), 0, index.size());
    return UnsafeByteOperations.unsafeWrap(chunk.array());
  }

  private int offsetOf(String word) {
    Integer offset = wordOffsets.get(word);
    if (offset == null) {
      offset = words.size();
      wordOffsets.put(word, offset);
      byte[] text = word.getBytes(UTF_8);
      words.appendVarint(text.length);
      words.append(text, 0, text.length);
    }
    return offset;
  }
}
