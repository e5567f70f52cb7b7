package org.branchgraph.core.collector.mark;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.collector.scan.VersionCursor;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.shard.Skips;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Boils one page of a shard down to fingerprints. It reads from the store only what the last mark
 * did not leave, or what has changed since. It runs off the lane.
 */
final class ShardScan implements AutoCloseable {
  private static final int WORDS_PER_PAGE = 60_000;

  private final Store store;
  private final Lineage lineage;
  private final LinkTypes types;
  private final EarlierScan earlier;
  private final ScanRequest request;
  private final long end;
  private final List<LayerSegment> reusable = new ArrayList<>();
  private final ScanPage.Builder page = ScanPage.newBuilder();
  private @Nullable VersionCursor walk;
  private byte[] resume;
  private int words;

  /** It ends at that position. */
  ShardScan(
      Store store,
      Lineage lineage,
      LinkTypes types,
      EarlierScan earlier,
      ScanRequest request,
      long end) {
    this.types = types;
    this.store = store;
    this.lineage = lineage;
    this.earlier = earlier;
    this.request = request;
    this.end = end;
    resume = request.getFrom().toByteArray();
  }

  /** What the page leaves for the next mark. */
  List<LayerSegment> reusable() {
    return reusable;
  }

  ScanPage page() {
    long firstHash = Fingerprints.firstHash(request.getSlice(), request.getSlices());
    long endHash = Fingerprints.firstHash(request.getSlice() + 1, request.getSlices());
    for (long position = VersionCursor.position(resume); position < end && !isFull(); ) {
      int layer = lineage.firstLayerFrom(Keys.layerAt(position));
      long from = Math.max(position, Keys.firstPosition(layer) + firstHash);
      long to = Math.min(end, Keys.firstPosition(layer) + endHash);
      if (layer == 0 || from >= end) {
        resumeAt(end);
      } else if (from >= to) {
        resumeAt(Keys.firstPosition(layer + 1));
      } else {
        add(layer, from, to);
      }
      position = VersionCursor.position(resume);
    }
    return page.setResume(ByteString.copyFrom(resume)).build();
  }

  private boolean isFull() {
    return words >= WORDS_PER_PAGE || (walk != null && walk.steps() >= SegmentReader.STEPS_MAX);
  }

  private void resumeAt(long position) {
    resume = Longs.toByteArray(Math.min(position, end));
  }

  /** Adds the first segment of the range. */
  private void add(int layer, long from, long to) {
    LayerSegment segment;
    if (resume.length > Long.BYTES) {
      SegmentReader reader = reader(layer, resume);
      segment = reader.read(from, from + 1);
      moveOn(segment, reader);
    } else {
      segment = segment(layer, from, to);
    }
    if (segment.size() > 0) {
      segment.summarize(lineage, request.getPlan(), page.addLayersBuilder().setLayer(layer));
      words += segment.size();
    }
  }

  private LayerSegment segment(int layer, long from, long to) {
    LayerSegment known = lineage.isSwept(layer) ? earlier.at(from, lineage.createdIn(layer)) : null;
    known = known == null ? null : known.within(from, to);
    long[] changed = known == null ? new long[0] : earlier.changedIn(known);
    if (known != null && changed.length == 0) {
      reusable.add(known);
      resumeAt(known.to);
      return known;
    }
    SegmentReader reader = reader(layer, Longs.toByteArray(from));
    LayerSegment segment =
        known != null && isWorthUpdating(known, changed.length)
            ? reader.update(known, changed)
            : reader.read(from, Math.min(to, earlier.nextStart(from)));
    if (reader.isReusable()) {
      reusable.add(segment);
    }
    moveOn(segment, reader);
    return segment;
  }

  /** A scan takes about a step for each word. It also cuts up a segment that has grown. */
  private static boolean isWorthUpdating(LayerSegment segment, int changes) {
    return (long) changes * Skips.STEPS_PER_SEEK < segment.size()
        && segment.size() < 2 * WORDS_PER_PAGE;
  }

  private SegmentReader reader(int layer, byte[] from) {
    return new SegmentReader(walk(from), lineage, types, layer);
  }

  private VersionCursor walk(byte[] from) {
    if (walk == null) {
      walk = new VersionCursor(store.scanOnce(VersionCursor.range(from, end)));
    }
    return walk;
  }

  private void moveOn(LayerSegment read, SegmentReader reader) {
    if (reader.endsInEntity()) {
      resume = walk(resume).recordStart();
    } else {
      resumeAt(read.to);
    }
  }

  @Override
  public void close() {
    if (walk != null) {
      walk.close();
    }
  }
}
