package org.branchgraph.storage;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.Column;
import org.jspecify.annotations.Nullable;

/**
 * The store's {@link Pack}s, each listed in a row of the database. A pack is durable before its row
 * is written. It is deleted only once the row's removal is durable, and the last cursor that was
 * opened before that is closed. Thread-safe.
 */
final class Packs implements AutoCloseable {
  /** Shards and layers get a pack of their own once it is at least this part of a full one. */
  private static final int SHARD_PACKS_PER_FULL = 256;

  private static final int LAYER_PACKS_PER_FULL = 16;

  /**
   * The cursors that were opened between two removals of packs. Each generation holds the next, so
   * they end in order.
   */
  private final class Generation extends Shared {
    private List<FileEntry> removed = List.of();
    private @Nullable Generation next;

    @Override
    void free() {
      unread.addAll(removed);
      if (next != null) {
        next.release();
        onUnread.run();
      }
    }
  }

  final FileSeries series;
  final PackReader reader;
  private final long fullBytes;
  private final Map<Long, Pack> live = new ConcurrentSkipListMap<>();
  private final NavigableSet<Long> shardBounds = new ConcurrentSkipListSet<>();
  private final List<FileEntry> obsolete = new ArrayList<>();
  private final Queue<FileEntry> unread = new ConcurrentLinkedQueue<>();
  private final AtomicLong fileBytes = new AtomicLong();
  private volatile Generation generation = new Generation();
  private volatile Runnable onUnread = () -> {};

  Packs(Database database, FileSeries series, long fullBytes, int openMax) {
    this.series = series;
    this.fullBytes = fullBytes;
    reader = new PackReader(series, openMax);
    OwnRows.PACKS.forEach(
        database, (_, row) -> enter(new Pack(FileEntry.read(ByteBuffer.wrap(row)), true)));
    live.keySet().forEach(series::keep);
  }

  /** The listener is to have {@link #deleteUnread} called. */
  void onUnread(Runnable listener) {
    onUnread = listener;
  }

  void noteShardBound(long position) {
    shardBounds.add(position);
  }

  /** Whether a pack of this size should end between the two keys. */
  boolean endsBetween(long bytes, byte[] last, byte[] next) {
    if (bytes < fullBytes / SHARD_PACKS_PER_FULL) {
      return false;
    }
    long from = Longs.fromByteArray(last);
    long to = Longs.fromByteArray(next);
    return bytes >= fullBytes
        || (shardBounds.higher(from) instanceof Long bound && bound <= to)
        || (bytes >= fullBytes / LAYER_PACKS_PER_FULL && (from ^ to) >>> Integer.SIZE != 0);
  }

  Collection<Pack> all() {
    return live.values();
  }

  /** Obsolete packs included. */
  long fileBytes() {
    return fileBytes.get();
  }

  /** Keeps every pack that the places name from now on, until the caller releases it. */
  Shared hold() {
    for (Generation seen = generation; ; seen = generation) {
      if (seen.tryHold()) {
        return seen;
      }
    }
  }

  /** The changes of the database that go before {@link #exchange}. */
  static void list(List<FileEntry> added, List<Pack> removed, Database.Changes changes) {
    removed.forEach(pack -> changes.delete(Column.GRAPH, keyOf(pack.file)));
    for (FileEntry file : added) {
      ByteArrayDataOutput row = ByteStreams.newDataOutput();
      file.write(row);
      changes.put(Column.GRAPH, keyOf(file), row.toByteArray());
    }
  }

  private static byte[] keyOf(FileEntry file) {
    return OwnRows.PACKS.key(Longs.toByteArray(file.number()));
  }

  /** Call it once reads see the places in the added packs, and none in the removed ones. */
  synchronized void exchange(List<FileEntry> added, List<Pack> removed) {
    for (Pack pack : removed) {
      if (live.remove(pack.file.number(), pack)) {
        obsolete.add(pack.file);
      }
    }
    added.forEach(file -> enter(new Pack(file, false)));
  }

  private void enter(Pack pack) {
    Invariants.check(live.put(pack.file.number(), pack) == null, "a pack is listed once");
    fileBytes.addAndGet(pack.file.bytes());
  }

  /** Call it once reads no longer see what was erased among the keys. */
  void noteErased(Interval keys) {
    for (Pack pack : live.values()) {
      if (pack.file.keys().overlaps(keys)) {
        pack.mayHaveShrunk = true;
      }
    }
  }

  /** Has the database flushed, and deletes the packs that it then leaves out. */
  void flush(DiskWork database) throws IOException {
    List<FileEntry> gone;
    synchronized (this) {
      gone = List.copyOf(obsolete);
      obsolete.clear();
    }
    database.run();
    if (!gone.isEmpty()) {
      endGeneration(gone).release();
    }
    deleteUnread();
  }

  private synchronized Generation endGeneration(List<FileEntry> removed) {
    Generation ended = generation;
    Generation next = new Generation();
    next.hold();
    ended.removed = removed;
    ended.next = next;
    generation = next;
    return ended;
  }

  /** Two callers take turns, so that each returns only once the files are gone. */
  void deleteUnread() throws IOException {
    synchronized (unread) {
      for (FileEntry file = unread.poll(); file != null; file = unread.poll()) {
        reader.delete(List.of(file));
        fileBytes.addAndGet(-file.bytes());
      }
    }
  }

  /** A pack that reaches beyond the keys counts by their share of the places around it. */
  long approximateBytes(Interval keys, TieredRecords places) {
    long inside = 0;
    long across = 0;
    Interval around = null;
    for (Pack pack : live.values()) {
      Interval own = pack.file.keys();
      if (keys.encloses(own)) {
        inside += pack.liveBytes;
      } else if (keys.overlaps(own)) {
        across += pack.liveBytes;
        around = around == null ? own : around.span(own);
      }
    }
    if (around == null) {
      return inside;
    }
    double share =
        places.approximateBytes(keys.within(around))
            / Math.max(1.0, places.approximateBytes(around));
    return inside + (long) (Math.min(1, share) * across);
  }

  @Override
  public void close() {
    reader.close();
  }
}
