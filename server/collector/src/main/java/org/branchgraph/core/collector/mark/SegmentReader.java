package org.branchgraph.core.collector.mark;

import static org.branchgraph.core.collector.scan.VersionCursor.ID_OFFSET;

import org.branchgraph.core.collector.mark.LayerSegment.Past;
import org.branchgraph.core.collector.scan.VersionCursor;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.shard.StoredValues;

/**
 * Reads one {@link LayerSegment} from the store. It looks at a record's newest version only, unless
 * that is a tombstone. Incoming links have their twins at the sources, so it notes only the oldest,
 * for {@link SkipLinks}. {@link LinkTypes} chooses among those of one age.
 */
final class SegmentReader {
  static final int STEPS_MAX = 30_000;

  /** Of a link with a longer history, only what the present forks see is taken. */
  private static final int VERSIONS_MAX = 16;

  /** Of a hub's incoming links, the others are passed over. */
  private static final int SOURCES_MAX = 512;

  private static final int NO_TYPE = -1;

  private final VersionCursor walk;
  private final Lineage lineage;
  private final LinkTypes types;
  private final int layer;
  private final int stepsBefore;
  private final LayerSegment.Builder segment = new LayerSegment.Builder();
  private final boolean layerIsLive;
  private boolean reusable;
  private boolean endsInEntity;

  // Of the entity under the cursor.
  private long entity;
  private int traits;
  private long newest;
  private long born;
  private long sweptAt;
  private long oldestSource;

  SegmentReader(VersionCursor walk, Lineage lineage, LinkTypes types, int layer) {
    this.types = types;
    this.walk = walk;
    this.lineage = lineage;
    this.layer = layer;
    stepsBefore = walk.steps();
    layerIsLive = lineage.isLive(layer);
    // A mirror's writes are in no journal.
    reusable = lineage.isSwept(layer);
  }

  /** Whether a later mark can use what was read. */
  boolean isReusable() {
    return reusable && !endsInEntity;
  }

  /** An entity with very many links goes on in the next page, as a second vertex. */
  boolean endsInEntity() {
    return endsInEntity;
  }

  /** The range, or as much of it as is a page's work. */
  LayerSegment read(long from, long to) {
    return segment.build(from, readRange(from, to), lineage.createdIn(layer));
  }

  /** As the other, for an earlier segment's range, of which only these positions have changed. */
  LayerSegment update(LayerSegment earlier, long[] changed) {
    int copied = 0;
    for (long position : changed) {
      int offset = earlier.find(copied, position);
      segment.copy(earlier, copied, offset);
      long reached = isSpent(1) ? position : readRange(position, position + 1);
      if (reached == position || endsInEntity) {
        return segment.build(earlier.from, reached, earlier.createdIn);
      }
      copied = earlier.find(offset, reached);
    }
    segment.copy(earlier, copied, earlier.size());
    return segment.build(earlier.from, earlier.to, earlier.createdIn);
  }

  /** Returns the first position that it has not begun. */
  private long readRange(long from, long to) {
    walk.skipTo(from);
    for (long last = from; walk.valid() && walk.position() < to; ) {
      if (walk.position() > last && isSpent(1)) {
        return walk.position();
      }
      last = walk.position();
      readEntity();
      if (endsInEntity) {
        return last + 1;
      }
    }
    return to;
  }

  private boolean isSpent(int times) {
    return walk.steps() - stepsBefore >= times * STEPS_MAX;
  }

  private void readEntity() {
    byte[] first = walk.key();
    entity = Fingerprints.of(first, ID_OFFSET, VersionCursor.textLength(first, ID_OFFSET));
    traits = 0;
    newest = 0;
    born = 0;
    sweptAt = 0;
    oldestSource = 0;
    do {
      readRecord();
    } while (walk.isInEntityOf(first) && (!isSpent(2) || walk.part() != Part.OUT));
    endsInEntity = walk.isInEntityOf(first);
    if (traits != 0) {
      // The commit that swept the entity is the one commit that is no user's.
      segment.endEntity(
          entity, newest == sweptAt ? LayerSegment.NEVER : newest, born, traits, oldestSource);
    }
  }

  private void readRecord() {
    Part part = walk.part();
    if (part.isCollectors()) {
      readFlag(part);
      return;
    }
    traits |= Traits.WRITTEN;
    if (part == Part.IN) {
      readSources();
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

  private void readSources() {
    boolean wanted = layerIsLive && (traits & (Traits.CREATED | Traits.KEPT)) == Traits.CREATED;
    byte[] first = walk.key();
    long oldest = Long.MAX_VALUE;
    int oldestType = 0;
    int ofType = 0;
    for (int count = 0, type = linkType(); wanted && count < SOURCES_MAX; count++) {
      boolean better =
          walk.stamp() < oldest
              || (walk.stamp() == oldest && types.isMoreTreeLike(type, oldestType));
      if (better && StoredValues.isLive(walk.value()) && farEnd() != entity) {
        oldestSource = farEnd();
        oldest = walk.stamp();
        oldestType = type;
      }
      walk.skipRecord();
      boolean last = !walk.isInEntityOf(first) || walk.part() != Part.IN;
      int nextType = last ? NO_TYPE : linkType();
      if (ofType == 0 && nextType != type) {
        types.noteSoleLink(type);
      }
      if (last) {
        return;
      }
      ofType = nextType == type ? ofType + 1 : 0;
      type = nextType;
    }
    walk.skipPart();
  }

  /** Of the link under the cursor. An entity's links of one type are adjacent. */
  private int linkType() {
    byte[] key = walk.key();
    int type = VersionCursor.partOffset(key) + 3;
    return LinkTypes.numberOf(key, type, VersionCursor.textLength(key, type));
  }

  /** Of the link under the cursor. */
  private long farEnd() {
    byte[] key = walk.key();
    int type = VersionCursor.partOffset(key) + 3;
    int id = type + VersionCursor.textLength(key, type) + 2;
    return Fingerprints.of(key, id, VersionCursor.textLength(key, id));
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

  /** Before its newest few versions, an entity counts as having always been there. */
  private void readHeader() {
    byte[] first = walk.key();
    traits |= StoredValues.isLive(walk.value()) ? 0 : Traits.DELETED;
    long until = Long.MAX_VALUE;
    for (int versions = 1; walk.isInRecordOf(first); walk.next(), versions++) {
      if (versions > VERSIONS_MAX && born != 0) {
        born = 0;
        walk.skipRecord();
        return;
      } else if (StoredValues.isLive(walk.value())) {
        traits |= Traits.CREATED;
        born = walk.stamp();
      } else {
        segment.addPast(Past.ABSENT, 0, entity, walk.stamp(), until);
      }
      until = walk.stamp();
    }
  }

  /** Forks inherit an entity's being kept, and give it up, as they would a link from nowhere. */
  private void readProp() {
    byte[] key = walk.key();
    if (VersionCursor.textLength(key, VersionCursor.partOffset(key) + 3) > 0) {
      walk.skipRecord();
    } else if (layerIsLive && StoredValues.isLive(walk.value())) {
      traits |= Traits.KEPT;
      walk.skipRecord();
    } else {
      readPast(Past.KEPT, entity);
    }
  }

  private void readLink() {
    long target = farEnd();
    if (layerIsLive && StoredValues.isLive(walk.value())) {
      segment.addTarget(target);
      walk.skipRecord();
    } else {
      readPast(Past.LINKED, target);
    }
  }

  /** A fork may yet be taken at any stamp within retention, and see any of these versions. */
  private void readPast(Past kind, long target) {
    byte[] first = walk.key();
    long link = Keys.wideHash(first, Long.BYTES, first.length - Long.BYTES - Keys.STAMP_BYTES);
    if (!StoredValues.isLive(walk.value())) {
      Past end = walk.stamp() == sweptAt ? Past.SWEPT : Past.REMOVED;
      segment.addPast(end, link, target, walk.stamp(), 0);
    }
    long until = Long.MAX_VALUE;
    for (int versions = 1; walk.isInRecordOf(first); walk.next(), versions++) {
      reusable &= versions <= VERSIONS_MAX;
      if (!reusable && lineage.forks(layer, 0, until).isEmpty()) {
        walk.skipRecord();
        return;
      }
      long from = walk.stamp();
      if (StoredValues.isLive(walk.value())
          && (reusable || !lineage.forks(layer, from, until).isEmpty())) {
        segment.addPast(kind, link, target, from, until);
      }
      until = from;
    }
  }
}
