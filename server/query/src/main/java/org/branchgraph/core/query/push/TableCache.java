package org.branchgraph.core.query.push;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.jspecify.annotations.Nullable;

/**
 * The tables and patches that a node keeps between queries. They count toward the heap's budget,
 * and go when clients' work needs the room. Thread-safe.
 */
public final class TableCache {
  private static final int HEAP_SHARE = 6;

  private static final long INFEASIBLE_NANOS = TimeUnit.MINUTES.toNanos(10);

  private record Infeasible(long untilNanos) {}

  private static final class Entry {
    final Object value;
    final long bytes;
    final Account account;
    long usedNanos;

    Entry(Object value, long bytes, Account account, long nanos) {
      this.value = value;
      this.bytes = bytes;
      this.account = account;
      usedNanos = nanos;
    }
  }

  /** An account draws no less. */
  private static final long ENTRY_BYTES = 8 << 10;

  private final HeapBudget heap;
  private final Lane lane;
  private final SequencedMap<Object, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private final AtomicBoolean mayHaveEntries = new AtomicBoolean();
  private long bytes;

  public TableCache(HeapBudget heap, Lane lane) {
    this.heap = heap;
    this.lane = lane;
    heap.onShortage(this::makeRoom);
  }

  /** What one entry may take. */
  long entryBytesMax() {
    return heap.heapBytes() / HEAP_SHARE / 2;
  }

  synchronized @Nullable Object get(Object key) {
    Entry entry = entries.get(key);
    if (entry == null) {
      return null;
    }
    entry.usedNanos = lane.nanos();
    return entry.value;
  }

  synchronized void put(Object key, Object value, long size) {
    if (size > entryBytesMax() || heap.isOver()) {
      return;
    }
    Entry entry = new Entry(value, size + ENTRY_BYTES, heap.openForExtras(), lane.nanos());
    entry.account.add(entry.bytes);
    bytes += entry.bytes;
    if (entries.put(key, entry) instanceof Entry replaced) {
      release(replaced);
    }
    mayHaveEntries.set(true);
    dropOldestWhile(_ -> bytes > heap.heapBytes() / HEAP_SHARE);
  }

  /** Notes that nobody should try to make this entry for a while, and says so. */
  Failure infeasible(Object key) {
    put(key, new Infeasible(lane.nanos() + INFEASIBLE_NANOS), 0);
    return Failure.Kind.UNAVAILABLE.because("the graph does not fit a table");
  }

  void requireFeasible(Object key) {
    if (get(key) instanceof Infeasible(long untilNanos) && lane.nanos() < untilNanos) {
      throw Failure.Kind.UNAVAILABLE.because("the graph did not fit a table");
    }
  }

  void forgetUnusedSince(long nanos) {
    dropOldestWhile(entry -> entry.usedNanos < nanos);
  }

  private void makeRoom() {
    if (mayHaveEntries.getAndSet(false)) {
      lane.execute(() -> dropOldestWhile(_ -> true));
    }
  }

  private synchronized void dropOldestWhile(Predicate<Entry> unwanted) {
    while (!entries.isEmpty() && unwanted.test(entries.firstEntry().getValue())) {
      release(entries.pollFirstEntry().getValue());
    }
  }

  private synchronized void release(Entry entry) {
    bytes -= entry.bytes;
    entry.account.close();
  }
}
