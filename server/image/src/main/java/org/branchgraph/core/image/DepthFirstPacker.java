package org.branchgraph.core.image;

import java.util.ArrayList;
import java.util.List;

/**
 * Fills the parts of a depth-first image one after the other, with lists in the order in which they
 * come. What fits none is left out, and so is read from the shards.
 */
final class DepthFirstPacker {
  /** A holder's lane indexes a chunk in one go. */
  private static final int CHUNK_BYTES = 64 << 10;

  /** A list that might take more of a part could leave as much of it empty. */
  private static final int LISTS_PER_PART_MIN = 8;

  private final ImageLayout layout;
  private final long listsMax;
  private final long bytesMax;
  private final long[] chunksByPart;
  private List<PutChunk> finished = new ArrayList<>();
  private ChunkWriter chunk = new ChunkWriter();
  private int part;

  // Of that part.
  private long lists;
  private long finishedBytes;

  DepthFirstPacker(ImageLayout layout, Sample.Cut cut) {
    this.layout = layout;
    listsMax = cut.listsPerPart();
    bytesMax = cut.partBytes() - DepthFirstPart.tableBytes(listsMax);
    chunksByPart = new long[cut.parts()];
  }

  void add(SplitId id, List<Edge> edges) {
    long bytes = ChunkWriter.bytesAtMost(id, edges);
    if (bytes > bytesMax / LISTS_PER_PART_MIN) {
      return;
    } else if (lists == listsMax || finishedBytes + chunk.bytes() + bytes > bytesMax) {
      finishChunk();
      part++;
      lists = 0;
      finishedBytes = 0;
    }
    if (part < chunksByPart.length) {
      chunk.add(id, edges);
      lists++;
    }
    if (chunk.bytes() >= CHUNK_BYTES) {
      finishChunk();
    }
  }

  void finishChunk() {
    if (!chunk.isEmpty()) {
      PutChunk.Builder put = PutChunk.newBuilder().setName(ImageCalls.partOf(layout, part));
      put.setFrom(chunksByPart[part]++).setTo(chunksByPart[part]);
      finished.add(put.setChunk(chunk.build()).build());
      finishedBytes += chunk.bytes();
      chunk = new ChunkWriter();
    }
  }

  /** The chunks that were finished since the last call. */
  List<PutChunk> drain() {
    List<PutChunk> puts = finished;
    finished = new ArrayList<>();
    return puts;
  }

  long chunksOf(int number) {
    return chunksByPart[number];
  }
}
