package org.branchgraph.storage;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOError;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * Holds writes in a {@link Memtable} until that is full or the store is flushed. A thread of its
 * own then moves them on, all in one atomic step, while the next memtable fills. Thread-safe.
 */
final class WriteBuffer implements AutoCloseable {
  private static final int BYTES_PER_CHANGE = 64;

  private final int logBytes;
  private final int logChanges;
  private final Consumer<Memtable> storage;
  private final Lock lock = new ReentrantLock();
  private final Condition work = lock.newCondition();
  private final Condition drained = lock.newCondition();
  private final LongAdder stalledNanos = new LongAdder();
  private @Nullable Thread drainer;

  /** The open one, and then the one that is being drained, if any. */
  private volatile List<Memtable> memtables;

  private long opened;
  private long drains;

  private @Nullable Throwable failure;
  private boolean closed;

  /** Used again, since the first touch of new memory is dear. */
  private @Nullable ChangeLog spare;

  /**
   * @param storage takes over all changes of a memtable
   */
  WriteBuffer(int logBytes, Consumer<Memtable> storage) {
    this.logBytes = logBytes;
    this.storage = storage;
    logChanges = logBytes / BYTES_PER_CHANGE;
    spare = new ChangeLog(logBytes, logChanges);
    memtables = List.of(new Memtable(new ChangeLog(logBytes, logChanges), opened++, this::recycle));
  }

  /** Before the first write. Without the thread, whoever would wait for it takes its step. */
  void startThread() {
    drainer = Thread.ofPlatform().name("store-writer").daemon().start(this::workUntilClosed);
  }

  /** Waits if the writes have run two memtables ahead of the disk. */
  void write(Batch batch) {
    int changes = batch.changes().size();
    int bytes = Memtable.bytes(batch);
    lock.lock();
    try {
      checkHealth();
      while (!memtables.getFirst().hasRoom(changes, bytes)) {
        long began = System.nanoTime();
        sealOrWait(changes, bytes);
        stalledNanos.add(System.nanoTime() - began);
      }
      memtables.getFirst().append(batch);

      if (memtables.getFirst().isSortDue()) {
        work.signal();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Whether the open memtable is nearly full while the one before it is still being drained. */
  boolean isBehind() {
    if (memtables.size() == 1) {
      return false;
    }
    lock.lock();
    try {
      return failure == null
          && memtables.size() > 1
          && !memtables.getFirst().hasRoom(logChanges / 4, logBytes / 4);
    } finally {
      lock.unlock();
    }
  }

  /** Waits while a memtable is being drained and the open one is over half full. */
  void awaitAmpleRoom() {
    lock.lock();
    try {
      while (failure == null
          && memtables.size() > 1
          && !memtables.getFirst().hasRoom(logChanges / 2, logBytes / 2)) {
        awaitDrain();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Returns once the storage has every earlier write. Slow. */
  void drain() {
    lock.lock();
    try {
      checkHealth();
      long wanted = memtables.getFirst().isEmpty() ? opened - 1 : opened;
      while (drains < wanted) {
        sealOrWait(0, 0);
      }
    } finally {
      lock.unlock();
    }
  }

  long stalledNanos() {
    return stalledNanos.sum();
  }

  /** The next memtable has room for a batch of this size, however large. */
  private void sealOrWait(int changes, int bytes) {
    if (memtables.size() > 1) {
      awaitDrain();
      checkHealth();
      return;
    }
    ChangeLog log = spare;
    if (log != null && log.hasRoom(changes, bytes)) {
      spare = null;
    } else {
      log = new ChangeLog(Math.max(logBytes, bytes), Math.max(logChanges, changes));
    }
    memtables = List.of(new Memtable(log, opened++, this::recycle), memtables.getFirst());
    work.signal();
  }

  private void recycle(ChangeLog log) {
    log.empty();
    lock.lock();
    try {
      if (spare == null && !closed && log.hasCapacity(logBytes, logChanges)) {
        spare = log;
        return;
      }
    } finally {
      lock.unlock();
    }
    log.close();
  }

  /** All further writes throw this. */
  void fail(Throwable cause) {
    lock.lock();
    try {
      failure = failure == null ? cause : failure;
      drained.signalAll();
    } finally {
      lock.unlock();
    }
  }

  private void checkHealth() {
    if (failure != null) {
      throw new IOError(failure instanceof IOError ? failure.getCause() : failure);
    }
  }

  private void workUntilClosed() {
    try {
      for (List<Memtable> due = awaitWork(); !due.isEmpty(); due = awaitWork()) {
        work(due);
      }
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  void step() {
    work(memtables);
  }

  private void work(List<Memtable> due) {
    due.getLast().sort();
    if (due.size() > 1) {
      storage.accept(due.getLast());
      retire(due.getLast());
      replaceSpare();
    }
  }

  private void awaitDrain() {
    if (drainer == null) {
      step();
    } else {
      drained.awaitUninterruptibly();
    }
  }

  /** A long scan keeps its memtable, and a writer would wait long for the memory of another. */
  private void replaceSpare() {
    lock.lock();
    try {
      if (spare != null || memtables.size() > 1) {
        return;
      }
    } finally {
      lock.unlock();
    }
    recycle(new ChangeLog(logBytes, logChanges));
  }

  private List<Memtable> awaitWork() {
    lock.lock();
    try {
      while (!closed && memtables.size() == 1 && !memtables.getFirst().isSortDue()) {
        work.awaitUninterruptibly();
      }
      return closed ? List.of() : memtables;
    } finally {
      lock.unlock();
    }
  }

  private void retire(Memtable sealed) {
    lock.lock();
    try {
      memtables = List.of(memtables.getFirst());
      drains++;
      // Before a waiting writer looks for a spare log.
      sealed.release();
      drained.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /**
   * @param stored adds the sources that have the rest of the range
   */
  SourceCursor scan(KeyRange range, Consumer<SourceCursor> stored) {
    SourceCursor reading = new SourceCursor();
    try {
      while (!fill(reading, range, stored)) {
        reading.close();
      }
      reading.start();
      return reading;
    } catch (RuntimeException | Error e) {
      reading.close();
      throw e;
    }
  }

  /** The value of the one key in the range. */
  byte @Nullable [] get(KeyRange range, Supplier<byte @Nullable []> stored) {
    try (SourceCursor reading = new SourceCursor()) {
      while (!fill(reading, range, _ -> {})) {
        reading.close();
      }
      SortedSource change = reading.merge();
      if (change.key != null) {
        return change.isDeletion() ? null : change.value();
      }
      return reading.clears.isEmpty() ? stored.get() : null;
    }
  }

  /** Fails if the storage may have got ahead of the memtables that were to be laid over it. */
  @SuppressWarnings("ReferenceEquality") // Each change makes a new list.
  private boolean fill(SourceCursor reading, KeyRange range, Consumer<SourceCursor> stored) {
    List<Memtable> seen = memtables;
    for (Memtable memtable : seen) {
      if (!memtable.tryHold()) {
        Invariants.check(seen != memtables, "a store is read while it is open");
        return false;
      }
      reading.held.add(memtable);
    }
    stored.accept(reading);
    if (seen != memtables) {
      return false;
    }
    int older = reading.sources.size();
    for (Memtable memtable : seen) {
      memtable.read(range, reading);
    }
    Collections.rotate(reading.sources, -older);
    return true;
  }

  long approximateBytes(KeyRange range) {
    long bytes = 0;
    for (Memtable memtable : memtables) {
      if (memtable.tryHold()) {
        bytes += memtable.approximateBytes(range);
        memtable.release();
      }
    }
    return bytes;
  }

  /** Drops what the storage does not have yet. */
  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      work.signal();
    } finally {
      lock.unlock();
    }
    if (drainer != null) {
      Uninterruptibles.joinUninterruptibly(drainer);
    }
    fail(new IllegalStateException("the store is closed"));
    memtables.forEach(Memtable::release);
    if (spare != null) {
      spare.close();
    }
  }
}
