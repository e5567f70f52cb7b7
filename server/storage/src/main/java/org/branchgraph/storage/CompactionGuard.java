package org.branchgraph.storage;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.branchgraph.core.store.Room;
import org.rocksdb.RocksDB;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aborts all compactions, RocksDB's own and ours, before they fill the disk. Their input says
 * little of what they will write, least of all after a large deletion, so it watches the disk.
 */
final class CompactionGuard implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CompactionGuard.class);

  /** Faster than compactions write, so the next look is never too late. */
  private static final long BYTES_PER_MILLI = 2 << 20;

  private static final Duration PAUSE = Duration.ofSeconds(10);

  private final RocksDB db;
  private final Supplier<Room> room;
  private final Runnable eachLook;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread watcher;

  /**
   * @param eachLook is run at least once a second
   */
  CompactionGuard(RocksDB db, Supplier<Room> room, Runnable eachLook) {
    this.eachLook = eachLook;
    this.db = db;
    this.room = room;
    long freeBytes = room.get().freeBytes();
    watcher = Thread.ofPlatform().name("compaction-guard").daemon().start(() -> watch(freeBytes));
  }

  /** They may take half of the reserve, or half of what is left of it. */
  private void watch(long freeAtStart) {
    long mostFree = freeAtStart;
    Duration wait;
    do {
      eachLook.run();
      Room now = room.get();
      mostFree = Math.max(mostFree, now.freeBytes());
      long allowed = now.freeBytes() - Math.min(mostFree, now.reserveBytes()) / 2;
      if (allowed < 0) {
        LOG.warn("Pausing compactions, since only {} MiB are free", now.freeBytes() >> 20);
        db.abortAllCompactions();
        var _ = Uninterruptibles.awaitUninterruptibly(closed, PAUSE);
        mostFree = room.get().freeBytes();
        db.resumeAllCompactions();
      }
      wait = Duration.ofMillis(Math.clamp(allowed / BYTES_PER_MILLI, 5, 1000));
    } while (!Uninterruptibles.awaitUninterruptibly(closed, wait));
  }

  @Override
  public void close() {
    closed.countDown();
    Uninterruptibles.joinUninterruptibly(watcher);
  }
}
