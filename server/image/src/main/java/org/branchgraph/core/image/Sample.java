package org.branchgraph.core.image;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Fiber;

/** The first lists of a layer. Ids are hashed, so they are a fair sample of all. */
final class Sample {
  private static final int LISTS_WANTED = 16_384;
  private static final int BYTES_MAX = 4 << 20;

  /** What each list adds to a chunk. */
  private final SortedMap<SplitId, Integer> weights = new TreeMap<>();

  private long bytes;
  private long recordBytes;
  private long next;

  /** The hash to go on from. */
  long next() {
    return next;
  }

  boolean isEnough() {
    return next == Spans.HASHES || weights.size() >= LISTS_WANTED || bytes >= BYTES_MAX;
  }

  void add(Extract extract) {
    next = extract.getNext();
    recordBytes += extract.getRecordBytes();
    ChunkWriter scale = new ChunkWriter();
    for (Chunk.Reader list = Chunk.readOnly(extract.getChunks(0)).reader(); list.next(); ) {
      int before = scale.bytes();
      scale.add(list.id(), list.edges());
      weights.put(list.id(), scale.bytes() - before);
      Fiber.countRecords(1);
      Fiber.giveWayIfDue();
    }
    bytes += scale.bytes();
  }

  long layerEntities() {
    return weights.size() * Spans.HASHES / next;
  }

  long layerBytes() {
    return (long) ((double) recordBytes * Spans.HASHES / next);
  }

  long imageBytes() {
    return bytes * Spans.HASHES / next;
  }

  /** Ids that cut the image into at most so many parts of about one size. */
  List<String> bounds(int parts) {
    List<String> bounds = new ArrayList<>();
    long passed = 0;
    for (Map.Entry<SplitId, Integer> list : weights.entrySet()) {
      if (passed * parts >= bytes * (bounds.size() + 1)) {
        bounds.add(list.getKey().text());
      }
      passed += list.getValue();
    }
    return bounds;
  }
}
