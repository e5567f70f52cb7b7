package org.branchgraph.core.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.store.CacheMiss;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;

/** Reads the pages of one request from the store, at one stamp. */
final class LayerScan {
  /** Of the versions above the stamp, so many are looked at to see how long a read stays valid. */
  private static final int LATER_VERSIONS_MAX = 3;

  /** So many records are looked up one by one, however short the page. */
  private static final int FEW_REWOUND = 16;

  /** Looking one up opens a cursor, which costs about as much as this many steps of a scan. */
  private static final int STEPS_PER_LOOK_UP = 32;

  private static final int REPLY_BYTES = 2 << 20;
  private static final int REPLY_RECORDS_VISITED = 16_384;
  private static final int VERSION_OVERHEAD_BYTES = 200;
  private static final long HISTORY_BYTES_MAX =
      Math.min(Network.FRAME_BYTES_MAX / 2, Runtime.getRuntime().maxMemory() / 8);

  private final Replica replica;
  private final ReadRequest request;
  private final long stamp;
  private final List<StagedRecords> staged;
  private boolean usesRows;
  private boolean mayWait = true;
  private @Nullable SpanWalk walk;
  private long since;
  private long newest;
  private long validUntil = Long.MAX_VALUE;
  private int bytes;
  private int visited;

  LayerScan(Replica replica, ReadRequest request, long stamp) {
    this.replica = replica;
    this.request = request;
    this.stamp = stamp;
    staged = replica.state.stages.committed(request.getLayer());
    usesRows = canUseRows(request);
  }

  /** Rows have only the newest version of each record. */
  static boolean canUseRows(ReadRequest request) {
    return !request.getHistory() && !request.getSuperseded() && !request.getUncached();
  }

  /** Whether the layer has a version of these reads above their stamp and up to another. */
  static boolean changed(Replica replica, int layer, Reads reads, long until) {
    ReadRequest request =
        ReadRequest.newBuilder().setLayer(layer).setSince(reads.getSince()).build();
    for (Span whole : reads.getSpansList()) {
      for (Span span = whole; span != null; ) {
        Page page = new LayerScan(replica, request, until).page(span);
        if ((reads.getCollector() ? page : Pages.inheritable(page)).getCount() > 0) {
          return true;
        }
        span = Spans.after(span, page);
      }
    }
    return false;
  }

  /** The span's first page, as of everything applied. */
  static Page present(Replica replica, int layer, Span span) {
    ReadRequest request = ReadRequest.newBuilder().setLayer(layer).build();
    return new LayerScan(replica, request, Long.MAX_VALUE).page(span);
  }

  /** The newest version met above the stamp, or 0. */
  long newest() {
    return newest;
  }

  /** Up to this stamp, the store holds no later version of what was read. */
  long validUntil() {
    return validUntil;
  }

  /** From now on, it throws {@link CacheMiss} where it might wait for the disk. */
  void forbidWaiting() {
    mayWait = false;
  }

  /** The same scan from its start, safe on a worker thread. */
  LayerScan forWorker() {
    LayerScan scan = new LayerScan(replica, request, stamp);
    scan.usesRows = false;
    return scan;
  }

  /** One page for each span, cut at the position where the shard ends. */
  List<Page> pages(List<Span> spans, long end) {
    List<Page> pages = new ArrayList<>(spans.size());
    try (SpanWalk opened =
        usesRows || !staged.isEmpty()
            ? null
            : SpanWalk.over(replica.store, request.getLayer(), spans)) {
      walk = opened;
      for (Span span : spans) {
        Span held = Spans.before(span, request.getLayer(), end);
        Page page = page(held);
        boolean cut = page.getResume().isEmpty() && !held.equals(span);
        pages.add(cut ? page.toBuilder().setResume(held.getTo()).build() : page);
      }
    }
    return pages;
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
    long at = staged.get(stage).stage().getStamp();
    Page pending =
        at > Math.max(request.getSince(), span.getSince())
            ? staged.get(stage).page(span)
            : Pages.EMPTY;
    if (pending.getCount() == 0) {
      return page(span, stage + 1);
    } else if (at > stamp) {
      newest = Math.max(newest, at);
      validUntil = Math.min(validUntil, at - 1);
      return page(span, stage + 1);
    }
    Span covered = Spans.covered(span, pending).toBuilder().setSince(span.getSince()).build();
    Page page = StagedRecords.merge(pending, page(covered, stage + 1), request.getHistory());
    visited += pending.getCount();
    bytes += pending.getRecords().size();
    return page;
  }

  private Page storedPage(Span span) {
    if (isSpent()) {
      return Page.newBuilder().setResume(span.getFrom()).build();
    }
    since = Math.max(request.getSince(), span.getSince());
    Rows.Present present =
        usesRows ? replica.rows.read(request.getLayer(), span, since, room(), this::scan) : null;
    if (present == null || (present.newest() > stamp && !isWorthRewinding(present))) {
      return readStore(span);
    }
    boolean asItIs = present.newest() <= stamp && !request.getContent();
    Page page = asItIs ? present.page() : completed(present.page());
    visited += page.getCount();
    bytes += page.getRecords().size();
    return page;
  }

  /**
   * Whether looking up the newer records beats a scan. With a fixed bound, reads of a long and busy
   * entity would all become scans once they ran late, and so stay late.
   */
  private boolean isWorthRewinding(Rows.Present present) {
    if (request.getPinned()) {
      // Only the store can say for how long the answer holds, and gateways cache it by that.
      return false;
    }
    Page page = present.page();
    int lookUps = 0;
    for (PageCursor record = PageCursor.of(page); record.valid(); record.next()) {
      lookUps += record.stamp() > stamp && remembered(record) == null ? 1 : 0;
    }
    int steps = since == 0 ? page.getCount() : present.among();
    return lookUps <= Math.max(FEW_REWOUND, steps / STEPS_PER_LOOK_UP);
  }

  /** What a newer record was at the stamp, if memory has that, or if it cannot be wanted. */
  private @Nullable Version remembered(PageCursor record) {
    return since >= stamp
        ? Version.getDefaultInstance()
        : replica.rows.at(request.getLayer(), record.key(), stamp);
  }

  /** Takes from the store only the content, and what the records above the stamp have replaced. */
  private Page completed(Page present) {
    PageWriter page = new PageWriter(present.getRecords().size());
    for (PageCursor record = PageCursor.of(present); record.valid(); record.next()) {
      if (record.stamp() > stamp) {
        newest = Math.max(newest, record.stamp());
        validUntil = stamp;
        rewind(record, page);
      } else if (request.getContent() && record.isLive() && record.part() == Part.CONTENT) {
        addWithContent(page, record.key(), record.stamp(), record.value());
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
    } else if (request.getContent() && then.hasValue() && record.part() == Part.CONTENT) {
      addWithContent(page, record.key(), then.getStamp(), then.getValue());
    } else {
      ByteString value = then.hasValue() ? then.getValue() : null;
      page.add(record.key(), then.getStamp(), value, ByteString.EMPTY);
    }
  }

  /** One seek, however often the record has been written. */
  private void lookUp(ByteString key, PageWriter page) {
    int layer = request.getLayer();
    KeyRange wanted =
        new KeyRange(Column.GRAPH, Keys.stored(layer, key, stamp), Keys.stored(layer, key, since));
    try (Cursor cursor = scan(wanted)) {
      if (cursor.valid()) {
        add(page, cursor.key(), cursor.value());
      }
    }
  }

  private Page readStore(Span span) {
    PageWriter page = new PageWriter();
    KeyRange range = Spans.stored(request.getLayer(), span);
    try (Cursor cursor = walk == null ? scan(range) : walk.scan(range)) {
      for (byte[] key = keyAt(cursor); key.length > 0; key = keyAt(cursor)) {
        if (isSpent() || isFull(page.count())) {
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
    for (byte[] key = first; Skips.isSameRecord(key, first); key = keyAt(cursor)) {
      long version = Keys.stamp(key);
      if (version > stamp) {
        newest = Math.max(newest, version);
        boolean leap = ++later > LATER_VERSIONS_MAX;
        validUntil = Math.min(validUntil, leap ? stamp : version - 1);
        Skips.downTo(cursor, key, leap ? stamp : version - 1);
        continue;
      }
      boolean recent = version > since;
      boolean wanted =
          recent
              ? taken == 0 || (request.getHistory() && !isFull(taken))
              : taken > 0 && request.getSuperseded();
      if (wanted) {
        add(page, key, cursor.value());
        taken++;
      }
      if (recent && request.getHistory() && !isFull(taken)) {
        requireRoomForHistory(taken);
        Skips.downTo(cursor, key, stopBelow(version));
      } else if (recent && request.getSuperseded()) {
        Skips.downTo(cursor, key, since);
      } else {
        Skips.record(cursor, key);
        return;
      }
    }
  }

  private long stopBelow(long version) {
    if (request.getStopsCount() == 0) {
      return version - 1;
    }
    int found = Collections.binarySearch(request.getStopsList(), version);
    int below = (found < 0 ? -found - 1 : found) - 1;
    return below < 0 ? 0 : request.getStops(below);
  }

  /** A page cannot end inside a record, so one with a vast history must not fill the heap. */
  private void requireRoomForHistory(int versions) {
    if (versions > 1 && bytes + (long) versions * VERSION_OVERHEAD_BYTES > HISTORY_BYTES_MAX) {
      throw Failure.Kind.INVALID_ARGUMENT.because(
          "one record's versions take over %d MiB, more than this node can send; give it a larger heap"
              .formatted(HISTORY_BYTES_MAX >> 20));
    }
  }

  private void add(PageWriter page, byte[] key, byte[] value) {
    int before = page.bytes();
    if (request.getContent()
        && StoredValues.isLive(value)
        && Keys.storedPart(key) == Part.CONTENT) {
      addWithContent(page, Keys.recordKey(key), Keys.stamp(key), StoredValues.value(value));
    } else {
      page.add(key, value, StoredValues.VALUE_OFFSET);
    }
    bytes += page.bytes() - before;
  }

  private void addWithContent(PageWriter page, ByteString key, long at, ByteString value) {
    requireLeaveToWait();
    byte[] content = replica.store.get(Column.CONTENT, Keys.stored(request.getLayer(), key, at));
    if (content == null) {
      throw Failure.Kind.WRONG_REPLICA.because("the content was removed while it was read");
    }
    page.add(key, at, value, UnsafeByteOperations.unsafeWrap(content));
  }

  private Cursor scan(KeyRange range) {
    return mayWait ? replica.store.scan(range) : replica.store.scanWithoutWaiting(range);
  }

  /** For content and staged records, which the store does not cache. */
  private void requireLeaveToWait() {
    if (!mayWait && replica.store.mayWaitForDisk()) {
      throw new CacheMiss();
    }
  }

  /** The most records that the next page may have. */
  private int room() {
    int left = REPLY_RECORDS_VISITED - visited;
    return request.getLimit() > 0 ? Math.min(request.getLimit(), left) : left;
  }

  private boolean isFull(int versions) {
    return request.getLimit() > 0 && versions >= request.getLimit();
  }

  private boolean isSpent() {
    return bytes >= REPLY_BYTES || visited >= REPLY_RECORDS_VISITED;
  }

  private static byte[] keyAt(Cursor cursor) {
    return cursor.valid() ? cursor.key() : new byte[0];
  }
}
