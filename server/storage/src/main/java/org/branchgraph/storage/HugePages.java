package org.branchgraph.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.branchgraph.storage.LibC.link;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Hands out memory in huge pages, where the kernel has them. A look-up in a large cache otherwise
 * waits as long for the page tables as for its data. Thread-safe.
 *
 * <p>The first touch of such a page can take a virtual machine 7 ms. So a thread has the kernel
 * provide the next pages before they are handed out.
 */
@SuppressWarnings("restricted")
final class HugePages implements SegmentAllocator, AutoCloseable {
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_WRITE = 23;
  private static final long PAGE_BYTES = 2 << 20;
  private static final long AHEAD_BYTES = 2 * PAGE_BYTES;
  private static final MethodHandle CALLOC =
      link("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(ADDRESS));
  private static final MethodHandle MADVISE =
      link("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  private final Arena arena = Arena.ofShared();
  private final MemorySegment pages;
  private final SegmentAllocator slices;
  private final ExecutorService populator =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("huge-pages").daemon().factory());
  private long populatedBytes;

  /** The memory is zero, becomes resident as it is used, and is freed by {@link #close}. */
  HugePages(long bytes) {
    try {
      MemorySegment block = (MemorySegment) CALLOC.invokeExact(1L, bytes + PAGE_BYTES);
      if (block.address() == 0) {
        throw new OutOfMemoryError("cannot reserve %s MiB for rows".formatted(bytes >> 20));
      }
      pages =
          block
              .reinterpret(bytes + PAGE_BYTES, arena, HugePages::free)
              .asSlice(Math.floorMod(-block.address(), PAGE_BYTES), bytes);
      advise(pages, MADV_HUGEPAGE);
      slices = SegmentAllocator.slicingAllocator(pages);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  /** It is only advice, so a refusal changes nothing. */
  private static void advise(MemorySegment memory, int advice) {
    try {
      int _ = (int) MADVISE.invokeExact(memory, memory.byteSize(), advice);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static void free(MemorySegment block) {
    try {
      FREE.invokeExact(block);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public synchronized MemorySegment allocate(long byteSize, long byteAlignment) {
    MemorySegment slice = slices.allocate(byteSize, byteAlignment);
    long wanted = slice.address() + byteSize + AHEAD_BYTES - pages.address();
    for (;
        populatedBytes + PAGE_BYTES <= Math.min(wanted, pages.byteSize());
        populatedBytes += PAGE_BYTES) {
      MemorySegment page = pages.asSlice(populatedBytes, PAGE_BYTES);
      populator.execute(() -> advise(page, MADV_POPULATE_WRITE));
    }
    return slice;
  }

  @Override
  public void close() {
    populator.close();
    arena.close();
  }
}
