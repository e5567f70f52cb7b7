package org.branchgraph.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether the process has read from a disk lately. RocksDB cannot tell a block in the page cache
 * from one on the disk, and handing a read to a worker costs several times as much as taking it
 * from the page cache. The kernel counts only real reads. Thread-safe.
 */
final class DiskActivity {
  private static final Path PROCESS = Path.of("/proc/self");
  private static final Path THIS_THREAD = Path.of("/proc/thread-self");
  private static final String BYTES_READ = "read_bytes: ";
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LongSupplier bytesRead;
  private final LongSupplier nanos;
  private final AtomicLong due;
  private volatile long bytes;
  private volatile long quietFrom;
  private volatile boolean recent;
  private volatile @Nullable Path ignored;

  DiskActivity() {
    this(() -> kernelCount(PROCESS), System::nanoTime);
  }

  /**
   * @param bytesRead negative if it is not known
   */
  DiskActivity(LongSupplier bytesRead, LongSupplier nanos) {
    this.bytesRead = bytesRead;
    this.nanos = nanos;
    bytes = bytesRead.getAsLong();
    quietFrom = nanos.getAsLong();
    due = new AtomicLong(quietFrom);
  }

  boolean isRecent() {
    long now = nanos.getAsLong();
    long next = due.get();
    if (now - next >= 0 && due.compareAndSet(next, now + PERIOD_NANOS)) {
      long count = count();
      if (count != bytes || count < 0) {
        bytes = count;
        quietFrom = now + MEMORY_NANOS;
      }
      recent = now - quietFrom < 0;
    }
    return recent;
  }

  private static long kernelCount(Path task) {
    try {
      String counters = Files.readString(task.resolve("io"));
      int start = counters.indexOf(BYTES_READ) + BYTES_READ.length();
      return Long.parseLong(counters, start, counters.indexOf('\n', start), 10);
    } catch (IOException e) {
      return -1;
    }
  }

  /** A scrub reads what nobody else does, which says nothing of where the lanes' rows are. */
  void ignoreThisThread() {
    try {
      ignored = THIS_THREAD.toRealPath();
    } catch (IOException e) {
      ignored = null;
    }
  }

  /** While the ignored thread is reading, the two counts do not match, and the last one stands. */
  private long count() {
    Path thread = ignored;
    if (thread == null) {
      return bytesRead.getAsLong();
    }
    long before = kernelCount(thread);
    long all = bytesRead.getAsLong();
    return all < 0 ? all : before == kernelCount(thread) ? all - before : bytes;
  }
}
