package org.branchgraph.server;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * How a node divides its memory. Its caches outside the heap follow the heap's size, but give way
 * where the whole would take more than four fifths of the machine or container.
 *
 * @param machineBytes the memory of the machine, or the limit of the container
 */
public record MemoryBudget(long heapBytes, long machineBytes) {
  private static final long RUNTIME_BYTES_MIN = 384 << 20;
  private static final long OFF_HEAP_BYTES_MIN = 40 << 20;

  /** Large values take this much in sockets and in RocksDB, however small the heap. */
  private static final long TRANSIT_BYTES = 224 << 20;

  public static MemoryBudget ofThisProcess() {
    return new MemoryBudget(
        Runtime.getRuntime().maxMemory(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
  }

  /** For rows, for the write buffer, and for RocksDB. */
  public long storeBytes() {
    return offHeapBytes() / 5 * 3;
  }

  /** For the rows that are too long to leave the heap, and their recent past. */
  long heapCacheBytes() {
    return heapBytes / 10;
  }

  /** For the records that forks inherit. It is direct memory, of which the JVM allows a heap's. */
  public long inheritedBytes() {
    return offHeapBytes() - storeBytes();
  }

  /** Set aside for compiled code, stacks, the garbage collector and the buffers of sockets. */
  long runtimeBytes() {
    return RUNTIME_BYTES_MIN + heapBytes / 8;
  }

  private long offHeapBytes() {
    long left = machineBytes / 5 * 4 - heapBytes - runtimeBytes();
    long caches = Math.min(left, heapBytes / 4 * 5);
    long transit = Math.min(caches / 4, Math.max(0, TRANSIT_BYTES - heapBytes / 8));
    return Math.max(OFF_HEAP_BYTES_MIN, caches - transit);
  }
}
