package org.branchgraph.core.shard.read;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Reads;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.StoredValues;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a read set of any size has been written, in a step that takes no time. Workers
 * search the store as it was when the watch began, and every later write is compared with the read
 * set as it is applied. So once the search has ended, the answer is always up to date.
 */
public final class ReadWatch implements Watches.Watcher {
  private static final int SPANS_PER_SCAN = 1024;

  /**
   * Has the layer a version of these reads above their stamp, and up to {@code until}?
   *
   * @param asker the transaction, if not every newer record matters to it; else 0
   */
  public record Question(int layer, long asker, long until, Reads reads) {}

  final Question question;
  private final Replica replica;
  private final Lane lane;
  private final ReplicaRecords records;
  private final TypeIndex types;
  private final Watches watches;
  private final Predicate<PageCursor> matters;
  private final int layer;
  private final long since;
  private final Shard shard;
  private final int restores;
  private final Promise<Done> searched = new Promise<>();
  private List<SortedSpans> watched = List.of();
  private List<Long> stagesSearched = List.of();
  private Predicate<PageCursor> dependedOn = any -> true;
  private boolean changed;

  ReadWatch(
      Replica replica,
      Lane lane,
      ReplicaRecords records,
      TypeIndex types,
      Watches watches,
      Question question,
      Predicate<PageCursor> matters) {
    this.replica = replica;
    this.lane = lane;
    this.records = records;
    this.types = types;
    this.watches = watches;
    this.question = question;
    this.matters = matters;
    layer = question.layer();
    since = question.reads().getSince();
    shard = replica.shard();
    restores = replica.restores();
  }

  /** It must be told of every write from now on. */
  void start() {
    searched.follow(lane.start(this::search));
  }

  /** Waits until {@link #hasChanged} can answer. */
  public void awaitSearch() {
    searched.await();
  }

  /** As of all that the replica has applied. Throws a transient failure if it has lost track. */
  public boolean hasChanged() {
    replica.requireSameState(restores, shard);
    // Pruning may have taken a tombstone that the search had not come to.
    replica.requireRetained(since);
    if (!changed && hasMissedAStage()) {
      throw Failure.Kind.LOCKED.because("a large commit came between; try again");
    }
    return changed;
  }

  /** Whether another attempt can use it. */
  boolean isSound() {
    return searched.failure() == null
        && restores == replica.restores()
        && shard.getTo() == replica.shard().getTo()
        && !hasMissedAStage();
  }

  private boolean hasMissedAStage() {
    return !stagesSearched.containsAll(watches.committedStages(layer));
  }

  @Override
  public void written(byte[] stored, byte[] value) {
    if (changed || Keys.stamp(stored) <= since || Keys.stamp(stored) > question.until()) {
      return;
    }
    ByteString key = Keys.recordKey(stored);
    for (SortedSpans spans : watched) {
      if (spans.contains(key)) {
        PageWriter record = new PageWriter();
        record.add(stored, value, StoredValues.VALUE_OFFSET);
        judge(record.build(), spans);
      }
    }
  }

  private void search() {
    Reads reads = question.reads();
    if (!reads.getSearched().isEmpty()) {
      dependedOn = lane.offload(() -> Searched.of(reads)).await();
    }
    watched = lane.offload(() -> SortedSpans.byType(Span.of(reads.getSpansList()))).await();
    stagesSearched = watches.committedStages(layer);
    WrittenHashes journal =
        new WrittenHashes(replica, lane, layer, since, records.state().progress().getClosed());
    for (SortedSpans spans : watched) {
      Deque<Span> rest = new ArrayDeque<>(spans.spans());
      long[] hashes = null;
      while (!changed && !rest.isEmpty()) {
        if (hashes == null && (hashes = journal.readOn()) != null) {
          rest = narrowed(rest, hashes);
        }
        scanOn(rest, spans);
      }
    }
  }

  private Deque<Span> narrowed(Deque<Span> spans, long[] hashes) {
    return lane.offload(() -> new ArrayDeque<>(SortedSpans.narrowed(spans, hashes))).await();
  }

  /** Reads one reply's worth of the spans, and leaves the rest. */
  private void scanOn(Deque<Span> rest, SortedSpans all) {
    List<Span> some = Lists.newArrayList(Iterables.limit(rest, SPANS_PER_SCAN));
    if (some.isEmpty()) {
      return;
    }
    replica.requireSameState(restores, shard);
    ScanSpec newer = ScanSpec.newBuilder().setLayer(layer).setSince(since).build();
    LayerScan scan = new LayerScan(records, newer, question.until(), positionsOf(all)).forWorker();
    List<Page> pages = lane.offload(() -> scan.pages(some, shard.getTo())).await();
    List<Span> unread = new ArrayList<>();
    for (Page page : pages) {
      Span after = Spans.after(rest.remove(), page);
      if (after != null) {
        unread.add(after);
      }
      judge(page, all);
    }
    unread.reversed().forEach(rest::addFirst);
  }

  private void judge(Page newer, SortedSpans spans) {
    long[] positions = newer.getCount() == 0 ? null : positionsOf(spans);
    for (PageCursor record = PageCursor.of(newer); record.valid() && !changed; record.next()) {
      long position = Keys.firstPosition(layer) | record.hash();
      changed =
          (positions == null || Arrays.binarySearch(positions, position) >= 0)
              && Watches.counts(record, question.reads())
              && dependedOn.test(record)
              && matters.test(record);
    }
  }

  /** A search for a type has read only the entities that have ever had it, if those are known. */
  private long @Nullable [] positionsOf(SortedSpans spans) {
    return types.positionsFor(layer, spans.spans().subList(0, 1));
  }
}
