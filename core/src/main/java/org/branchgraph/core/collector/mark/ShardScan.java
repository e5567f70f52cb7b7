package org.branchgraph.core.collector.mark;

import static org.branchgraph.core.collector.scan.Walk.ID_OFFSET;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import org.branchgraph.core.collector.scan.Walk;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.shard.StoredValues;

/**
 * Boils one page of a shard down to fingerprints. It looks at a record's newest version only,
 * unless that is a tombstone, and passes over incoming links: each has its twin at the source.
 */
final class ShardScan {
  private static final int STEPS_PER_PAGE = 30_000;

  private final Walk walk;
  private final Lineage lineage;
  private final ScanRequest request;
  private final ScanPage.Builder page = ScanPage.newBuilder();
  private LayerSummary.Builder summary = LayerSummary.newBuilder();
  private boolean layerIsLive;

  // Of the entity under the cursor.
  private long entity;
  private int traits;
  private boolean deleted;
  private boolean kept;
  private long newest;
  private long sweptAt;

  ShardScan(Walk walk, Lineage lineage, ScanRequest request) {
    this.walk = walk;
    this.lineage = lineage;
    this.request = request;
  }

  /** The walk ends at that position. */
  ScanPage page(long end) {
    long firstHash = Fingerprints.firstHash(request.getSlice(), request.getSlices());
    long endHash = Fingerprints.firstHash(request.getSlice() + 1, request.getSlices());
    while (walk.valid() && walk.steps() < STEPS_PER_PAGE) {
      int layer = Keys.layerAt(walk.position());
      long hash = walk.position() - Keys.firstPosition(layer);
      if (hash >= endHash || (layer != summary.getLayer() && !lineage.contains(layer))) {
        walk.skipTo(Keys.firstPosition(layer + 1) + firstHash);
      } else if (hash < firstHash) {
        walk.skipTo(Keys.firstPosition(layer) + firstHash);
      } else {
        enter(layer);
        readEntity();
      }
    }
    enter(0);
    byte[] resume = walk.valid() ? walk.recordStart() : Longs.toByteArray(end);
    return page.setResume(ByteString.copyFrom(resume)).build();
  }

  private void enter(int layer) {
    if (layer != summary.getLayer()) {
      if (summary.getLayer() != 0) {
        page.addLayers(summary);
      }
      summary = LayerSummary.newBuilder().setLayer(layer);
      layerIsLive = lineage.isLive(layer);
    }
  }

  /** An entity with very many links may go on in the next page, as a second vertex. */
  private void readEntity() {
    byte[] first = walk.key();
    entity = Fingerprints.of(first, ID_OFFSET, Walk.textLength(first, ID_OFFSET));
    traits = 0;
    deleted = false;
    kept = false;
    newest = 0;
    sweptAt = 0;
    int linksBefore = summary.getTargetsCount();
    do {
      readRecord();
    } while (walk.isInEntityOf(first) && (walk.steps() < 2 * STEPS_PER_PAGE || !isAtLink()));
    boolean root = kept || isYoung(newest);
    if (root) {
      summary.addRoots(entity);
    }
    int reported = deleted || root ? traits & ~Traits.WRITTEN : traits;
    int degree = summary.getTargetsCount() - linksBefore;
    if (reported != 0 || degree > 0) {
      summary.addEntities(entity).addTraits(reported).addDegrees(degree);
    }
  }

  private boolean isAtLink() {
    return walk.part() == Part.OUT;
  }

  /** The commit that swept the entity is the one commit that is no user's. */
  private boolean isYoung(long stamp) {
    return stamp > request.getOld() && stamp != sweptAt;
  }

  private void readRecord() {
    Part part = walk.part();
    if (part.isCollectors()) {
      readFlag(part);
      return;
    }
    traits |= Traits.WRITTEN;
    if (part == Part.IN) {
      walk.skipPart();
      return;
    }
    newest = Math.max(newest, walk.stamp());
    switch (part) {
      case HEADER -> readHeader();
      case PROP -> readProp();
      case OUT -> readLink();
      default -> walk.skipRecord();
    }
  }

  private void readFlag(Part part) {
    byte[] value = walk.value();
    if (part != Part.PARDON && StoredValues.isLive(value)) {
      if (StoredValues.value(value).equals(Condemned.SWEPT)) {
        sweptAt = walk.stamp();
      } else {
        traits |= Traits.FLAGGED;
      }
    }
    walk.skipRecord();
  }

  private void readHeader() {
    byte[] first = walk.key();
    for (; walk.isInRecordOf(first); walk.next()) {
      if (StoredValues.isLive(walk.value())) {
        traits |= Traits.CREATED;
        walk.skipRecord();
        return;
      }
      deleted = true;
    }
  }

  /** Forks inherit an entity's being kept, and give it up, as they would a link from nowhere. */
  private void readProp() {
    byte[] key = walk.key();
    if (Walk.textLength(key, Walk.partOffset(key) + 3) > 0) {
      walk.skipRecord();
    } else if (layerIsLive && StoredValues.isLive(walk.value())) {
      kept = true;
      walk.skipRecord();
    } else {
      readBequests(BequeathedLink.newBuilder().setTarget(entity));
    }
  }

  private void readLink() {
    byte[] key = walk.key();
    int type = Walk.partOffset(key) + 3;
    int targetId = type + Walk.textLength(key, type) + 2;
    long target = Fingerprints.of(key, targetId, Walk.textLength(key, targetId));
    boolean live = StoredValues.isLive(walk.value());
    if (live && layerIsLive) {
      summary.addTargets(target);
      walk.skipRecord();
      return;
    }
    if (!live && isYoung(walk.stamp())) {
      summary.addRoots(target);
    }
    readBequests(BequeathedLink.newBuilder().setSource(entity).setTarget(target));
  }

  private void readBequests(BequeathedLink.Builder link) {
    byte[] first = walk.key();
    link.setLink(Keys.wideHash(first, Long.BYTES, first.length - Long.BYTES - Keys.STAMP_BYTES));
    if (!StoredValues.isLive(walk.value()) && lineage.parent(summary.getLayer()) != 0) {
      summary.addCuts(CutLink.newBuilder().setLink(link.getLink()).setStamp(walk.stamp()));
    }
    for (long until = Long.MAX_VALUE; walk.isInRecordOf(first); walk.next()) {
      if (lineage.forks(summary.getLayer(), 0, until).isEmpty()) {
        walk.skipRecord();
        return;
      }
      long from = walk.stamp();
      if (StoredValues.isLive(walk.value())
          && !lineage.forks(summary.getLayer(), from, until).isEmpty()) {
        summary.addBequeathed(link.setFrom(from).setUntil(until));
      }
      until = from;
    }
  }
}
