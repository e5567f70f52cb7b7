package org.branchgraph.core.image;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Fiber;

/** The first entities of a layer. Ids are hashed, so they are a fair sample of all. */
final class Sample {
  private static final int ENTITIES_WANTED = 16_384;
  private static final int BYTES_MAX = 4 << 20;

  private static final int SHARE_SEEN_MIN = 256;
  private static final int CAUTION = 2;

  /** A few entities that a sample may have missed by chance. */
  private static final int UNSEEN_BYTES = 1024;

  /** For the sample's error. */
  private static final double HEADROOM_OF_ENTITIES = 1.04;

  /** The bounds between parts add an error of their own. */
  private static final double HEADROOM_OF_LINKS = 1.15;

  /** For the headers and words of chunks that have few entities. */
  private static final int PART_SLACK_BYTES = 1024;

  /**
   * How an image is divided. See {@link ImageLayout}.
   *
   * @param entities about so many in all
   * @param listsPerPart 0 unless it is depth-first
   */
  record Cut(int parts, List<String> bounds, long partBytes, long listsPerPart, long entities) {
    static Cut of(ReservePart part) {
      return new Cut(
          part.getParts(),
          part.getBoundsList(),
          part.getBytes(),
          part.getLists(),
          part.getEntities());
    }

    ReservePart.Builder toReservation() {
      return ReservePart.newBuilder()
          .setParts(parts)
          .addAllBounds(bounds)
          .setBytes(partBytes)
          .setLists(listsPerPart)
          .setEntities(entities);
    }

    /** For the same lists, in as few parts as will fit. */
    Cut depthFirst(long partBytesMax) {
      long lists = (long) (entities * HEADROOM_OF_ENTITIES);
      long bytes = parts * (partBytes - PART_SLACK_BYTES) + DepthFirstPart.tableBytes(lists);
      int count = (int) Math.ceilDiv(bytes, Math.max(1, partBytesMax - PART_SLACK_BYTES));
      return new Cut(
          count, List.of(), bytes / count + PART_SLACK_BYTES, Math.ceilDiv(lists, count), entities);
    }
  }

  private final boolean ofEntities;

  /** What each list adds to a chunk. */
  private final SortedMap<SplitId, Integer> weights = new TreeMap<>();

  private long entities;
  private long bytes;
  private long recordBytes;
  private long next;

  Sample(ImageKind kind) {
    ofEntities = kind == ImageKind.ENTITIES;
  }

  /** The hash to go on from. */
  long next() {
    return next;
  }

  boolean isEnough() {
    return next == Spans.HASHES || entities >= ENTITIES_WANTED || bytes >= BYTES_MAX;
  }

  /**
   * Whether the layer has at most so many bytes, even if the rest is far denser. The shards read
   * all that they have, also for a stamp at which they had next to nothing.
   */
  boolean showsAtMost(long layerBytesMax) {
    return next >= Spans.HASHES / SHARE_SEEN_MIN
        && CAUTION * scaled(recordBytes + UNSEEN_BYTES) <= layerBytesMax;
  }

  void add(Extract extract) {
    next = extract.getNext();
    recordBytes += extract.getRecordBytes();
    bytes += extract.getSample().size();
    ByteBuffer chunk = extract.getSample().asReadOnlyByteBuffer().slice();
    if (ofEntities) {
      entities += new RowChunk(chunk).rows;
      return;
    }
    ChunkWriter scale = new ChunkWriter();
    for (LinkChunk.Reader list = new LinkChunk(chunk).reader(); list.next(); entities++) {
      int before = scale.bytes();
      scale.add(list.id(), list.edges());
      weights.put(list.id(), scale.bytes() - before);
      Fiber.countRecords(1);
      Fiber.giveWayIfDue();
    }
  }

  long layerEntities() {
    return scaled(entities);
  }

  long layerBytes() {
    return scaled(recordBytes);
  }

  long imageBytes() {
    return scaled(bytes);
  }

  private long scaled(long sampled) {
    return (long) ((double) sampled * Spans.HASHES / next);
  }

  long partsWithin(long partBytesMax) {
    return Math.ceilDiv(bytesToReserve(), Math.max(1, partBytesMax - PART_SLACK_BYTES));
  }

  /** Into at most so many parts of about one size. */
  Cut cut(int parts) {
    List<String> bounds = new ArrayList<>();
    long passed = 0;
    for (Map.Entry<SplitId, Integer> list : weights.entrySet()) {
      if (passed * parts >= bytes * (bounds.size() + 1)) {
        bounds.add(list.getKey().text());
      }
      passed += list.getValue();
    }
    return new Cut(
        ofEntities ? parts : bounds.size() + 1,
        bounds,
        bytesToReserve() / parts + PART_SLACK_BYTES,
        0,
        layerEntities());
  }

  private long bytesToReserve() {
    return (long) (imageBytes() * (ofEntities ? HEADROOM_OF_ENTITIES : HEADROOM_OF_LINKS));
  }
}
