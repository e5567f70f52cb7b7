package org.branchgraph.storage;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * Holds writes for up to a second, and then gives them to RocksDB sorted, from a thread of its own.
 * Inserted as they come, each would miss the processor's cache a dozen times, and on a lane. Each
 * drain is one atomic write of whole batches, so a crash still keeps a prefix of them. Thread-safe.
 */
final class WriteBuffer implements AutoCloseable {
  private static final long DRAIN_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** RocksDB has every change before this one. */
  private record Mark(Arena arena, int index) {}

  private final BatchEncoder encoder;
  private final int arenaBytes;
  private final Consumer<byte[]> database;
  private final Object draining = new Object();
  private final ReadWriteLock readers = new ReentrantReadWriteLock();
  private final Thread drainer;
  private volatile Mark drained;
  private volatile boolean closed;
  private Arena open;

  /** Used again, since new ones would keep the garbage collector marking. */
  private volatile @Nullable Arena spare;

  /**
   * @param database writes an encoded batch
   */
  WriteBuffer(BatchEncoder encoder, int arenaBytes, Consumer<byte[]> database) {
    this.encoder = encoder;
    this.arenaBytes = arenaBytes;
    this.database = database;
    open = new Arena(encoder, arenaBytes);
    drained = new Mark(open, 0);
    drainer = Thread.ofPlatform().name("store-writer").daemon().start(this::drainUntilClosed);
  }

  void write(Batch batch) {
    int changes = batch.changes().size();
    int bytes = BatchEncoder.bytes(batch);
    if (bytes > arenaBytes / 2 || changes > Arena.changesIn(arenaBytes) / 2) {
      bypass(batch);
      return;
    }
    while (!append(batch, changes, bytes)) {
      drain();
    }
  }

  /** Fails if the writes have run two arenas ahead of RocksDB. */
  private synchronized boolean append(Batch batch, int changes, int bytes) {
    if (!open.hasRoom(changes, bytes)) {
      if (!drained.arena().equals(open)) {
        return false;
      }
      Arena ready = spare;
      spare = null;
      Arena next = ready == null ? new Arena(encoder, arenaBytes) : ready;
      open.next = next;
      open = next;
      LockSupport.unpark(drainer);
    }
    open.append(batch);
    return true;
  }

  private void bypass(Batch batch) {
    byte[] encoded = encoder.encode(batch);
    synchronized (draining) {
      drain();
      // They would lay older changes over this batch.
      awaitEarlierReaders();
      database.accept(encoded);
    }
  }

  /** Returns once RocksDB has every earlier write. Slow. */
  void drain() {
    synchronized (draining) {
      drainCompleteArena();
      drainTo(drained.arena().size());
    }
  }

  private boolean drainCompleteArena() {
    Arena arena = drained.arena();
    Arena next = arena.next;
    if (next != null) {
      drainTo(arena.size());
      drained = new Mark(next, 0);
      awaitEarlierReaders();
      arena.clear();
      spare = arena;
    }
    return next != null;
  }

  private void drainTo(int index) {
    Mark mark = drained;
    if (index > mark.index()) {
      database.accept(mark.arena().sorted(mark.index(), index));
      drained = new Mark(mark.arena(), index);
    }
  }

  private void awaitEarlierReaders() {
    readers.writeLock().lock();
    readers.writeLock().unlock();
  }

  private void drainUntilClosed() {
    while (!closed) {
      synchronized (draining) {
        if (!drainCompleteArena()) {
          drain();
        }
      }
      LockSupport.parkNanos(DRAIN_PERIOD_NANOS);
    }
  }

  /** The stored cursor's range, with the changes that are still here. */
  Cursor scan(KeyRange range, Supplier<Cursor> opener) {
    Overlay overlay = new Overlay(range);
    Cursor stored;
    readers.readLock().lock();
    try {
      // In this order, the overlay reaches from before the cursor's state to after it.
      Mark from = drained;
      stored = opener.get();
      find(overlay, from.arena(), from.index());
    } finally {
      readers.readLock().unlock();
    }
    if (overlay.isComplete()) {
      if (overlay.wasDear()) {
        LockSupport.unpark(drainer);
      }
      return overlay.over(stored);
    }
    stored.close();
    drain();
    return opener.get();
  }

  /** The value of the one key in the range. */
  byte @Nullable [] get(KeyRange range, Supplier<byte @Nullable []> stored) {
    Overlay overlay = new Overlay(range);
    readers.readLock().lock();
    try {
      Mark from = drained;
      find(overlay, from.arena(), from.index());
    } finally {
      readers.readLock().unlock();
    }
    if (!overlay.isComplete()) {
      drain();
    } else if (!overlay.isEmpty()) {
      return overlay.onlyValue();
    }
    return stored.get();
  }

  private static void find(Overlay overlay, Arena arena, int from) {
    Arena next = arena.next;
    if (next != null) {
      find(overlay, next, 0);
    }
    arena.find(overlay, from, arena.size());
  }

  /** Drops what RocksDB does not have yet. */
  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(drainer);
    Uninterruptibles.joinUninterruptibly(drainer);
  }
}
