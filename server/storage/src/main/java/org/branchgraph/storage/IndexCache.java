package org.branchgraph.storage;

import static org.branchgraph.storage.SortedTable.WORD;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLongArray;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/**
 * Pages of the tables' indexes and filters, in frames of the node's own memory, which the kernel
 * cannot take back as it can a mapped file. Once all are taken, a page that was not used lately
 * gives up its frame. A look-up takes no lock. Thread-safe.
 */
final class IndexCache {
  static final int PAGE_BYTES = 4096;

  private static final int FRAMES_PER_CHUNK = 64;

  /** Gives the word at an offset whose page is not cached, and may {@link Pages#put} that page. */
  interface Loader {
    long load(long at, boolean mayWait);
  }

  private final SegmentAllocator memory;
  private final MemorySegment[] chunks;

  // For each frame.
  private final @Nullable Pages[] owners;
  private final int[] heldPages;
  private final boolean[] used;

  private final IntArrayList freed = new IntArrayList();
  private int allocated;
  private int hand;
  private int fills;

  /** Takes the memory as it fills. */
  IndexCache(SegmentAllocator memory, long bytes) {
    this.memory = memory;
    int frames = (int) (bytes / PAGE_BYTES);
    chunks = new MemorySegment[Math.ceilDiv(frames, FRAMES_PER_CHUNK)];
    owners = new Pages[frames];
    heldPages = new int[frames];
    used = new boolean[frames];
  }

  /** For the part of a file between these offsets. */
  Pages open(long from, long to, Loader loader) {
    return new Pages(from, to, loader);
  }

  private int takeFrame() {
    if (!freed.isEmpty()) {
      return freed.popInt();
    }
    if (allocated < owners.length) {
      if (allocated % FRAMES_PER_CHUNK == 0) {
        long frames = Math.min(FRAMES_PER_CHUNK, owners.length - allocated);
        chunks[allocated / FRAMES_PER_CHUNK] = memory.allocate(frames * PAGE_BYTES, Long.BYTES);
      }
      return allocated++;
    }
    // One turn at most, since readers go on marking frames.
    for (int passed = 0; passed < used.length && used[hand]; passed++) {
      used[hand] = false;
      hand = (hand + 1) % used.length;
    }
    int frame = hand;
    hand = (hand + 1) % used.length;
    Invariants.present(owners[frame], "a frame that is not free has a page")
        .places
        .set(heldPages[frame], 0);
    // A reader that sees any of the next page's bytes must also see that its own page is gone.
    VarHandle.storeStoreFence();
    return frame;
  }

  private static long offsetInChunk(int frame, long at) {
    return (long) (frame % FRAMES_PER_CHUNK) * PAGE_BYTES + at % PAGE_BYTES;
  }

  /** One table's. */
  final class Pages implements AutoCloseable {
    private final long firstPage;
    private final Loader loader;

    /**
     * For each page 0, or its frame below an odd number that tells this filling of the frame from
     * the next.
     */
    private final AtomicLongArray places;

    private Pages(long from, long to, Loader loader) {
      this.loader = loader;
      firstPage = from / PAGE_BYTES;
      places = new AtomicLongArray(pageOf(to - 1) + 1);
    }

    private int pageOf(long at) {
      return (int) (at / PAGE_BYTES - firstPage);
    }

    long word(long at, boolean mayWait) {
      int page = pageOf(at);
      long place = places.get(page);
      if (place != 0) {
        int frame = (int) place;
        long word = chunks[frame / FRAMES_PER_CHUNK].get(WORD, offsetInChunk(frame, at));
        VarHandle.loadLoadFence();
        if (places.get(page) == place) {
          // Written only once in a turn of the hand, so that cores can share the flags.
          if (!used[frame]) {
            used[frame] = true;
          }
          return word;
        }
      }
      return loader.load(at, mayWait);
    }

    /** The bytes start at the offset, and are all that will be asked for of its page. */
    void put(long at, MemorySegment bytes) {
      int page = pageOf(at);
      synchronized (IndexCache.this) {
        if (places.get(page) == 0) {
          int frame = takeFrame();
          MemorySegment chunk = chunks[frame / FRAMES_PER_CHUNK];
          MemorySegment.copy(bytes, 0, chunk, offsetInChunk(frame, at), bytes.byteSize());
          owners[frame] = this;
          heldPages[frame] = page;
          fills += 2;
          places.set(page, (long) (fills + 1) << Integer.SIZE | frame);
        }
      }
    }

    /** Frees their frames. Nobody may be reading. */
    @Override
    public void close() {
      synchronized (IndexCache.this) {
        for (int page = 0; page < places.length(); page++) {
          long place = places.get(page);
          if (place != 0) {
            owners[(int) place] = null;
            freed.add((int) place);
          }
        }
      }
    }
  }
}
