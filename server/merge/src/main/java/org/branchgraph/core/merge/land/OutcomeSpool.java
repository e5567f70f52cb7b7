package org.branchgraph.core.merge.land;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import org.branchgraph.core.branch.Layers;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Purges;
import org.branchgraph.core.cluster.hosting.RoomCheck;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.job.JobLease;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Outcome;
import org.branchgraph.core.merge.sides.Slices;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.Headroom;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.receive.LayerWriter;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.ViewReader;
import org.jspecify.annotations.Nullable;

/**
 * A large merge's outcome, in a hidden layer. The records to be written have one stamp, and the
 * keys that must merely stay as they are have a lower one. What is written after a read has a
 * higher.
 */
public final class OutcomeSpool implements Outcome {
  private static final long KEPT = 1;
  private static final long WRITTEN = 2;
  private static final long LAST = 1000;
  private static final int BUFFER_RECORDS = 10_000;
  private static final int BUFFER_BYTES = 4 << 20;
  private static final int BUFFERS_PER_HEAP = 128;
  private static final int FIBERS = 8;
  private static final long FIRST_TRY_MILLIS = 2000;

  /** Of a page that is read here, sent to a shard, and logged and applied by a replica. */
  private static final int COPIES = 8;

  private final JobLease driver;
  private final Rpc rpc;
  private final Router router;
  private final ViewReader reader;
  private final HeapBudget heap;
  private final int layer;
  private final int bufferRecords;
  private List<Version> buffer = new ArrayList<>();
  private long bytes;
  private long flushedBytes;
  private long settledAt;
  private long stamp = WRITTEN;

  /** The one that the driver's job has. */
  public OutcomeSpool(
      Rpc rpc,
      Router router,
      ViewReader reader,
      HeapBudget heap,
      JobLease driver,
      int bufferRecords) {
    this.driver = driver;
    this.bufferRecords = Math.min(bufferRecords, BUFFER_RECORDS);
    this.rpc = rpc;
    this.router = router;
    this.reader = reader;
    this.heap = heap;
    layer = driver.job().getSpool();
    settledAt = driver.job().getSettledAt();
  }

  /** Like a mirror without a name, it is neither listed, collected nor pruned. */
  static int create(Catalog.Update update, Rpc rpc) {
    int layer = Layers.choose(update, rpc, 1).getFirst();
    update.put(Branch.newBuilder().setId(layer).setMirror(true));
    return layer;
  }

  /** Deleted long ago, since nobody can want it back. */
  static void discard(Catalog.Update update, int layer) {
    Branch row = update.branch(layer);
    if (row != null) {
      update.put(row.toBuilder().setDeletedAt(1));
      Purges.callForBurial(update);
    }
  }

  @Override
  public void write(Version version) {
    add(version.toBuilder().setStamp(stamp).build());
  }

  @Override
  public void keep(ByteString key) {
    add(Version.newBuilder().setKey(key).setStamp(KEPT).build());
  }

  @Override
  public MergeSide written() {
    advance();
    return (spans, limit, content) -> {
      if (!buffer.isEmpty()) {
        flush();
      }
      return read(stored().spec(limit, content).setSince(KEPT), spans);
    };
  }

  /** Writes over records that were flushed. */
  void replace(List<Version> records) {
    advance();
    records.forEach(this::write);
    flush();
  }

  /** Whether a replacement would get a stamp of its own, and leave one for the receipt. */
  boolean canReplace() {
    return stamp + 1 < LAST;
  }

  private void advance() {
    stamp = Math.min(stamp + 1, LAST);
  }

  private void add(Version version) {
    buffer.add(version);
    bytes += version.getSerializedSize();
    if (buffer.size() >= bufferRecords || bytes >= bufferBytes()) {
      flush();
    }
  }

  void flush() {
    List<Version> full = buffer;
    buffer = new ArrayList<>();
    // The page of a larger record has paid for it.
    long weight = COPIES * Math.min(bytes, 2 * bufferBytes());
    flushedBytes += bytes;
    bytes = 0;
    full.sort(Comparator.comparing(Version::getKey, Spans.ORDER));
    try (Account account = heap.open()) {
      account.add(weight);
      long written = put(full);
      settledAt = Math.max(settledAt, written);
    }
  }

  /** A shard's refusal for want of room is tried again like any other, so this looks in between. */
  private long put(List<Version> records) {
    Deadline step = driver.step();
    for (int tries = 0; ; tries++) {
      try {
        return new LayerWriter(router, layer, 0)
            .put(records, step.within(FIRST_TRY_MILLIS << Math.min(tries, 6)));
      } catch (Failure failure) {
        if (!failure.isTransient() || lackOfRoom() != null) {
          throw failure;
        }
        step.backOff(tries, failure);
      }
    }
  }

  /** For another buffer. */
  @Nullable Failure lackOfRoom() {
    long next = Headroom.COPIES * Math.min(flushedBytes, BUFFER_BYTES);
    return RoomCheck.refusal(rpc, router.map(), layer, next);
  }

  private long bufferBytes() {
    return Math.min(BUFFER_BYTES, heap.heapBytes() / BUFFERS_PER_HEAP);
  }

  /** A stamp that a replica has closed only if it has all that was flushed. */
  long settledAt() {
    return settledAt;
  }

  long flushedBytes() {
    return flushedBytes;
  }

  /** Whether the merge writes, or depends on, any record in the spans. */
  boolean touches(List<Span> spans) {
    for (List<Span> some : Lists.partition(spans, MergeSide.SPANS_PER_READ)) {
      for (List<Span> asked = some; !asked.isEmpty(); ) {
        List<Page> pages = read(stored().spec(1, false), asked);
        if (pages.stream().anyMatch(page -> page.getCount() > 0)) {
          return true;
        }
        asked = MergeSide.rests(asked, pages);
      }
    }
    return false;
  }

  /** Those of the records that the merge writes, or depends on. */
  Set<ByteString> touched(List<ByteString> keys) {
    MergeSide all = (spans, limit, content) -> read(stored().spec(limit, content), spans);
    return all.newest(keys).keySet();
  }

  /** Hands over the records, and reports the share of the keys that each page covered. */
  void copyTo(Consumer<List<Version>> target, DoubleConsumer progress) {
    Parallel.forEach(
        router.lane(),
        Slices.of(FIBERS),
        FIBERS,
        whole -> {
          for (Span span = whole; span != null; ) {
            Page page = copyPage(span, target);
            progress.accept((double) Slices.hashes(Spans.covered(span, page)) / Spans.HASHES);
            span = Spans.after(span, page);
          }
        });
  }

  /** Returns only where the page ended. */
  private Page copyPage(Span span, Consumer<List<Version>> target) {
    try (Account account = heap.open()) {
      Deadline paid = driver.step().chargedTo(account);
      ScanSpec spec = stored().spec(bufferRecords, true).setSince(KEPT).build();
      Page page =
          account.begin(
              () -> {
                Page read = reader.layers().scan(spec, span, paid);
                account.cover((long) COPIES * read.bytes(), paid);
                return read;
              },
              paid);
      target.accept(Pages.versions(page));
      return Pages.EMPTY.resumingAt(page.getResume());
    }
  }

  private Layer stored() {
    return new Layer(layer, LAST, settledAt, true);
  }

  private List<Page> read(ScanSpec.Builder spec, List<Span> spans) {
    return reader.layers().scan(spec.build(), spans, driver.step());
  }
}
