package org.branchgraph.core.shard.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.branchgraph.core.graph.ContentRef;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.shard.Reads;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.Skips;
import org.branchgraph.core.shard.StoredValues;
import org.branchgraph.core.shard.cache.ReplicaRows;
import org.branchgraph.core.shard.state.StagedRecords;
import org.branchgraph.core.shard.state.Stages;
import org.branchgraph.core.store.CacheMiss;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;

/** Reads the pages of one request from the store, at one stamp. */
public final class LayerScan {
  /** Of the versions above the stamp, so many are looked at to see how long a read stays valid. */
  private static final int LATER_VERSIONS_MAX = 3;

  /** So many records are looked up one by one, however short the page. */
  private static final int FEW_REWOUND = 16;

  /** Looking one up opens a cursor, which costs about as much as this many steps of a scan. */
  private static final int STEPS_PER_LOOK_UP = 32;

  private static final int REPLY_BYTES = 2 << 20;
  private static final int REPLY_RECORDS_VISITED = 16_384;
  private static final int VERSION_OVERHEAD_BYTES = 200;
  private static final int SPANS_CHECKED_AT_ONCE = 512;

  /** On a lane, a reply ends after so many steps through rows and the store. */
  public static final int LANE_STEPS_MAX = 8192;

  private static final long HISTORY_BYTES_MAX =
      Math.min(Network.FRAME_BYTES_MAX / 2, Runtime.getRuntime().maxMemory() / 8);

  private final ReplicaRecords source;
  private final ScanSpec spec;
  private final long stamp;
  private final List<StagedRecords> staged;

  /** If set, the stored entities at other positions are passed over. */
  private final long @Nullable [] positions;

  /** While stages drain: for each record whose history was cut short, the oldest stamp taken. */
  private final Map<ByteString, Long> cutAt = new HashMap<>(0);

  private boolean usesRows;
  private boolean mayWait = true;
  private long stepsMax = Long.MAX_VALUE;
  private @Nullable SpanWalk walk;
  private long since;
  private long newest;
  private long validUntil = Long.MAX_VALUE;
  private int bytes;
  private int visited;

  /** In rows and in the store, since {@link #pages} was last called. */
  private long steps;

  private int roomNeeded;

  LayerScan(ReplicaRecords source, ScanSpec spec, long stamp, long @Nullable [] positions) {
    this.source = source;
    this.spec = spec;
    this.stamp = stamp;
    staged = source.state().stages.committed(spec.getLayer());
    this.positions = positions;
    usesRows = canUseRows(spec);
  }

  /** Rows have only the newest version of each record. */
  static boolean canUseRows(ScanSpec spec) {
    return !spec.getHistory() && !spec.getSuperseded() && !spec.getUncached();
  }

  /**
   * Whether the layer has a version of these reads above their stamp and up to another. Throws
   * {@link CacheMiss} unless that can be told at once, and a {@link ReadWatch} must then tell.
   */
  public static boolean changed(
      ReplicaRecords source, int layer, Reads reads, long until, Predicate<PageCursor> matters) {
    if (!isShort(reads)) {
      throw new CacheMiss();
    }
    ScanSpec spec = ScanSpec.newBuilder().setLayer(layer).setSince(reads.getSince()).build();
    LayerScan scan = new LayerScan(source, spec, until, null);
    scan.forbidWaiting();
    for (Span span : Span.of(reads.getSpansList())) {
      if (!span.isWithinEntity()) {
        throw new CacheMiss();
      }
      Page newer = scan.page(span);
      for (PageCursor record = PageCursor.of(newer); record.valid(); record.next()) {
        if (Watches.counts(record, reads) && matters.test(record)) {
          return true;
        }
      }
      if (!newer.isLast()) {
        throw new CacheMiss();
      }
    }
    return false;
  }

  /** Whether it is worth trying to check these reads in one step, from their rows. */
  public static boolean isShort(Reads reads) {
    return reads.getSpansCount() <= SPANS_CHECKED_AT_ONCE;
  }

  /**
   * One entity's records between two stamps, straight from its rows. Throws {@link CacheMiss} if
   * that takes a scan: for the disk, for staged records, or for versions that have been replaced.
   */
  public static Page get(
      ReplicaRecords source,
      int layer,
      Span span,
      long since,
      long stamp,
      int limit,
      int bytesMax) {
    int most = limit > 0 ? Math.min(limit, REPLY_RECORDS_VISITED) : REPLY_RECORDS_VISITED;
    ReplicaRows.Present present =
        source.state().stages.committed(layer).isEmpty()
            ? source
                .rows()
                .read(layer, span, since, most, bytesMax, source.store()::scanWithoutWaiting)
            : null;
    if (present == null || present.newest() > stamp) {
      throw new CacheMiss();
    }
    return present.page();
  }

  /** The span's first page, as of everything applied. */
  public static Page present(ReplicaRecords source, int layer, Span span) {
    ScanSpec spec = ScanSpec.newBuilder().setLayer(layer).build();
    LayerScan scan = new LayerScan(source, spec, Long.MAX_VALUE, null);
    scan.stepsMax = LANE_STEPS_MAX;
    return scan.page(span);
  }

  /** The newest version met above the stamp, or 0. */
  long newest() {
    return newest;
  }

  /** Up to this stamp, the store holds no later version of what was read. */
  long validUntil() {
    return validUntil;
  }

  /** For a lane: it throws {@link CacheMiss} where it might wait, and keeps its replies short. */
  void forbidWaiting() {
    mayWait = false;
    stepsMax = LANE_STEPS_MAX;
  }

  /** The same scan from its start, safe on a worker thread. */
  LayerScan forWorker() {
    LayerScan scan = new LayerScan(source, spec, stamp, positions);
    scan.usesRows = false;
    return scan;
  }

  /** One page for each span, cut at the position where the shard ends. */
  List<Page> pages(List<Span> spans, long end) {
    steps = 0;
    List<Page> pages = new ArrayList<>(spans.size());
    try (SpanWalk opened =
        usesRows || !staged.isEmpty()
            ? null
            : SpanWalk.over(source.store(), spec.getLayer(), spans)) {
      walk = opened;
      for (Span span : spans) {
        Span held = Spans.before(span, spec.getLayer(), end);
        Page page = pageWithinRoom(held);
        boolean cut = page.isLast() && !held.equals(span);
        pages.add(cut ? page.resumingAt(held.getTo()) : page);
      }
    }
    return pages;
  }

  /** See {@link LayerPages#roomNeeded}. */
  int roomNeeded() {
    return roomNeeded;
  }

  private Page pageWithinRoom(Span span) {
    boolean first = visited == 0;
    try {
      return page(span);
    } catch (NoRoom record) {
      roomNeeded = first ? record.bytes : 0;
      visited = REPLY_RECORDS_VISITED;
      return Pages.unread(span);
    }
  }

  /** A record is larger than the reader has drawn memory for. */
  private static final class NoRoom extends RuntimeException {
    private static final long serialVersionUID = 1;
    final int bytes;

    NoRoom(int bytes) {
      super(null, null, false, false);
      this.bytes = bytes;
    }
  }

  private void requireRoom(long recordBytes) {
    if (spec.getRoom() > 0 && recordBytes > spec.getRoom()) {
      throw new NoRoom(Math.toIntExact(recordBytes));
    }
  }

  private Page page(Span span) {
    return page(span, 0);
  }

  /** The stored records, with those of the stages from this one on. */
  private Page page(Span span, int stage) {
    if (stage == staged.size() || isSpent()) {
      return storedPage(span);
    }
    requireLeaveToWait();
    StagedRecords records = staged.get(stage);
    long at = records.stage().getStamp();
    if (spec.getSuperseded() && at <= stamp) {
      // What a version supersedes may lie in the one place, and the version in the other.
      throw Stages.draining();
    }
    Page pending =
        at <= Math.max(spec.getSince(), span.since())
            ? Pages.EMPTY
            : at > stamp
                ? records.page(span, 1, record -> record)
                : records.page(span, spec.getLimit(), record -> asRead(records, record));
    if (pending.getCount() == 0) {
      return page(span, stage + 1);
    } else if (at > stamp) {
      newest = Math.max(newest, at);
      validUntil = Math.min(validUntil, at - 1);
      return page(span, stage + 1);
    }
    Page stored = page(Spans.covered(span, pending), stage + 1);
    // A reader goes on below the oldest version that it gets, so there must be no gap above that.
    Page adjoining = Pages.retain(pending, record -> cutAt.getOrDefault(record.key(), 0L) <= at);
    Page page = StagedRecords.merge(adjoining, stored, spec.getHistory());
    visited += pending.getCount();
    bytes += pending.bytes();
    return page;
  }

  private Version asRead(StagedRecords records, Version record) {
    requireRoom(record.getValue().size() + record.getRemains().size());
    if (!wantsContent(Keys.part(record.getKey())) || !hasContent(record)) {
      return record;
    }
    Version whole = records.withContent(record);
    return whole.getContent().isEmpty() ? withContent(record.getKey(), record) : whole;
  }

  private Page storedPage(Span span) {
    if (isSpent()) {
      return Pages.unread(span);
    }
    since = Math.max(spec.getSince(), span.since());
    long counted = Fiber.recordsCounted();
    ReplicaRows.Present present =
        usesRows
            ? source.rows().read(spec.getLayer(), span, since, room(), bytesLeft(), this::scan)
            : null;
    steps += Fiber.recordsCounted() - counted;
    if (present == null
        || overruns(present.page())
        || (present.newest() > stamp && !isWorthRewinding(present))) {
      return readStore(span);
    }
    boolean asItIs = present.newest() <= stamp && !spec.getContent();
    Page page = asItIs ? present.page() : completed(present.page());
    visited += page.getCount();
    bytes += page.bytes();
    return page;
  }

  /** Rows end a page only between chunks. A scan ends it at any record, or asks for more room. */
  private boolean overruns(Page page) {
    return spec.getRoom() > 0 && page.bytes() > 2L * spec.getRoom();
  }

  /**
   * Whether looking up the newer records beats a scan. With a fixed bound, reads of a long and busy
   * entity would all become scans once they ran late, and so stay late.
   */
  private boolean isWorthRewinding(ReplicaRows.Present present) {
    if (spec.getPinned()) {
      // Only the store can say for how long the answer holds, and gateways cache it by that.
      return false;
    }
    Page page = present.page();
    int lookUps = 0;
    for (PageCursor record = PageCursor.of(page); record.valid(); record.next()) {
      lookUps += record.stamp() > stamp && remembered(record) == null ? 1 : 0;
    }
    int scanned = since == 0 ? page.getCount() : present.among();
    return lookUps <= Math.max(FEW_REWOUND, scanned / STEPS_PER_LOOK_UP);
  }

  /** What a newer record was at the stamp, if memory has that, or if it cannot be wanted. */
  private @Nullable Version remembered(PageCursor record) {
    return since >= stamp
        ? Version.getDefaultInstance()
        : source.rows().at(spec.getLayer(), record.key(), stamp);
  }

  /** Takes from the store only the content, and what the records above the stamp have replaced. */
  private Page completed(Page present) {
    PageWriter page = new PageWriter(present.bytes());
    for (PageCursor record = PageCursor.of(present); record.valid(); record.next()) {
      if (record.stamp() > stamp) {
        newest = Math.max(newest, record.stamp());
        validUntil = stamp;
        rewind(record, page);
      } else if (wantsContent(record.part())) {
        addWithContent(page, record.key(), record.version());
      } else {
        page.add(record);
      }
    }
    return page.build(present.getResume());
  }

  private void rewind(PageCursor record, PageWriter page) {
    Version then = remembered(record);
    if (then == null) {
      lookUp(record.key(), page);
    } else if (then.getStamp() <= since) {
      return;
    } else if (wantsContent(record.part())) {
      addWithContent(page, record.key(), then);
    } else {
      page.add(record.key(), then);
    }
  }

  /** One seek, however often the record has been written. */
  private void lookUp(ByteString key, PageWriter page) {
    int layer = spec.getLayer();
    KeyRange wanted =
        new KeyRange(Column.GRAPH, Keys.stored(layer, key, stamp), Keys.stored(layer, key, since));
    try (Cursor cursor = scan(wanted)) {
      if (cursor.valid()) {
        add(page, cursor.key(), cursor);
      }
    }
  }

  private Page readStore(Span span) {
    PageWriter page = new PageWriter();
    int before = visited;
    KeyRange range = Spans.stored(spec.getLayer(), span);
    try (Cursor cursor = walk == null ? scan(range) : walk.scan(range)) {
      for (byte[] key = keyAt(cursor); key.length > 0; key = keyAt(cursor)) {
        // Whatever the row has cost, the page must move on.
        if ((visited > before && isSpent()) || isFull(page.count())) {
          return page.build(Keys.recordKey(key));
        }
        visited++;
        readRecord(cursor, key, page);
      }
    }
    return page.build();
  }

  /** Takes what is wanted of the record under the cursor, and moves on to the next record. */
  private void readRecord(Cursor cursor, byte[] first, PageWriter page) {
    int taken = 0;
    int later = 0;
    long takenBytes = 0;
    for (byte[] key = first; Skips.isSameRecord(key, first); key = keyAt(cursor)) {
      long version = Keys.stamp(key);
      if (version > stamp) {
        newest = Math.max(newest, version);
        boolean leap = ++later > LATER_VERSIONS_MAX;
        validUntil = Math.min(validUntil, leap ? stamp : version - 1);
        count(Skips.downTo(cursor, key, leap ? stamp : version - 1));
        continue;
      }
      boolean recent = version > since;
      boolean wanted =
          recent
              ? taken == 0 || (spec.getHistory() && !isFull(taken))
              : taken > 0 && spec.getSuperseded();
      if (wanted) {
        taken++;
        takenBytes += add(page, key, cursor);
      }
      boolean enough =
          taken > 1 && spec.getHistoryBytes() > 0 && takenBytes >= spec.getHistoryBytes();
      if (recent && spec.getHistory() && !isFull(taken) && !enough) {
        requireRoomForHistory(taken);
        count(Skips.downTo(cursor, key, stopBelow(version)));
      } else if (recent && spec.getSuperseded()) {
        count(Skips.downTo(cursor, key, since));
      } else {
        if (recent && spec.getHistory() && !staged.isEmpty()) {
          cutAt.put(Keys.recordKey(key), version);
        }
        count(Skips.record(cursor, key));
        return;
      }
    }
  }

  private void count(int more) {
    steps += more;
    Fiber.countRecords(more);
    if (!mayWait && steps > 2 * stepsMax) {
      // A page cannot end inside a record, so a long history is left to a worker.
      throw new CacheMiss();
    }
  }

  private long stopBelow(long version) {
    if (spec.getStopsCount() == 0) {
      return version - 1;
    }
    int found = Collections.binarySearch(spec.getStopsList(), version);
    int below = (found < 0 ? -found - 1 : found) - 1;
    return below < 0 ? 0 : spec.getStops(below);
  }

  /** A page cannot end inside a record, so one with a vast history must not fill the heap. */
  private void requireRoomForHistory(int versions) {
    if (versions > 1 && bytes + (long) versions * VERSION_OVERHEAD_BYTES > HISTORY_BYTES_MAX) {
      throw Failure.Kind.INVALID_ARGUMENT.because(
          "one record's versions take over %s MiB, more than this node can send; give it a larger heap"
              .formatted(HISTORY_BYTES_MAX >> 20));
    }
  }

  /** Returns the bytes by which the page has grown. */
  private int add(PageWriter page, byte[] key, Cursor cursor) {
    requireRoom(cursor.valueBytes());
    byte[] value = cursor.value();
    int before = page.bytes();
    if (wantsContent(Keys.storedPart(key))) {
      addWithContent(page, Keys.recordKey(key), StoredValues.version(Keys.stamp(key), value));
    } else {
      page.add(key, value, StoredValues.VALUE_OFFSET);
    }
    bytes += page.bytes() - before;
    return page.bytes() - before;
  }

  private boolean wantsContent(Part part) {
    return part == Part.CONTENT && spec.getContent();
  }

  private void addWithContent(PageWriter page, ByteString key, Version version) {
    page.add(key, withContent(key, version));
  }

  private Version withContent(ByteString key, Version version) {
    return version.toBuilder()
        .setContent(UnsafeByteOperations.unsafeWrap(content(key, version)))
        .build();
  }

  /** Also makes sure that there is room for it. */
  private boolean hasContent(Version version) {
    if (!version.hasValue() && !Remains.areIn(version)) {
      return false;
    } else if (spec.getRoom() > 0) {
      requireRoom(
          Protos.parse(ContentRef.parser(), Remains.uncollected(version).getValue()).getSize());
    }
    return true;
  }

  /** A sweep leaves content where it is, so that of remains may lie under an earlier version. */
  private byte[] content(ByteString key, Version version) {
    if (!hasContent(version)) {
      return new byte[0];
    }
    requireLeaveToWait();
    byte[] stored = Keys.stored(spec.getLayer(), key, version.getStamp());
    if (Remains.areIn(version)) {
      KeyRange earlier = new KeyRange(Column.CONTENT, stored, Keys.stored(spec.getLayer(), key, 0));
      try (Cursor cursor = source.store().scan(earlier)) {
        return cursor.valid() ? cursor.value() : new byte[0];
      }
    }
    byte[] content = source.store().get(Column.CONTENT, stored);
    if (content == null) {
      throw Failure.Kind.WRONG_REPLICA.because("the content was removed while it was read");
    }
    return content;
  }

  private Cursor scan(KeyRange range) {
    Cursor all = mayWait ? source.store().scan(range) : source.store().scanWithoutWaiting(range);
    return positions == null ? all : new PositionsCursor(all, positions);
  }

  /** For content and staged records, which the store does not cache. */
  private void requireLeaveToWait() {
    if (!mayWait && source.store().mayWaitForDisk()) {
      throw new CacheMiss();
    }
  }

  /** The most records that the next page may have. */
  private int room() {
    int left = REPLY_RECORDS_VISITED - visited;
    return spec.getLimit() > 0 ? Math.min(spec.getLimit(), left) : left;
  }

  private boolean isFull(int versions) {
    return spec.getLimit() > 0 && versions >= spec.getLimit();
  }

  private int bytesLeft() {
    return (spec.getRoom() > 0 ? Math.min(spec.getRoom(), REPLY_BYTES) : REPLY_BYTES) - bytes;
  }

  private boolean isSpent() {
    return bytesLeft() <= 0 || visited >= REPLY_RECORDS_VISITED || steps >= stepsMax;
  }

  private static byte[] keyAt(Cursor cursor) {
    return cursor.valid() ? cursor.key() : new byte[0];
  }
}
