package org.branchgraph.core.image;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One part of an image, outside the heap. It gathers chunks until it is sealed. From then on only
 * its marks change, and any thread may read it.
 */
abstract class HeldPart {
  /** The first window of an entity that has no mark. */
  static final int NEVER = Integer.MAX_VALUE;

  /** A chunk, with the lowest hash that it may have. */
  record Stored(long from, ByteBuffer bytes) {}

  private final ImageMemory memory;
  private final Arena arena = Arena.ofAuto();

  /** By the hashes at which they end. */
  private final Map<Long, Stored> arrived = new HashMap<>();

  /** For a hash, the first window in which the part is wrong about its entities. */
  private final Int2IntOpenHashMap marks = new Int2IntOpenHashMap();

  private long reservedBytes;
  private long usedBytes;
  private boolean released;
  private long[] chunkStarts = {};
  private long hashesEnd;
  private volatile boolean sealed;
  private volatile int lastWindow;

  HeldPart(ImageMemory memory) {
    this.memory = memory;
  }

  /** Takes all chunks, in the order of their hashes. */
  abstract void open(List<ByteBuffer> chunks);

  /** Sees each chunk once it has been stored. */
  void arrive(ByteBuffer chunk) {}

  synchronized boolean tryReserve(long bytes) {
    if (released || (bytes > reservedBytes && !memory.tryTake(bytes - reservedBytes))) {
      return false;
    }
    reservedBytes = Math.max(reservedBytes, bytes);
    return true;
  }

  synchronized void use(long bytes) {
    if (!tryReserve(usedBytes + bytes)) {
      throw INVALID_ARGUMENT.because("this node has no room for that part of the image");
    }
    usedBytes += bytes;
  }

  synchronized void release() {
    released = true;
    memory.giveBack(reservedBytes);
  }

  void put(PutChunk put) {
    if (sealed || arrived.containsKey(put.getTo())) {
      return;
    }
    use(put.getChunk().size());
    ByteBuffer copy = arena.allocate(put.getChunk().size()).asByteBuffer();
    put.getChunk().copyTo(copy);
    arrive(copy);
    arrived.put(put.getTo(), new Stored(put.getFrom(), copy));
  }

  /**
   * A scan that was repeated may have left chunks that overlap. But every chunk starts where one
   * that counted has ended, so the way back from the end finds each hash once.
   */
  void seal(SealPart whole) {
    if (sealed) {
      return;
    }
    Deque<Stored> chain = new ArrayDeque<>();
    for (long end = whole.getTo(); end > whole.getFrom(); end = chain.getFirst().from()) {
      Stored chunk = arrived.get(end);
      if (chunk == null) {
        throw NOT_FOUND.because("this part of the image lacks a chunk");
      }
      chain.addFirst(chunk);
    }
    arrived.clear();
    hashesEnd = whole.getTo();
    chunkStarts = chain.stream().mapToLong(Stored::from).toArray();
    open(chain.stream().map(Stored::bytes).toList());
    sealed = true;
  }

  void mark(MarkChanged changed) {
    requireHeardOf(changed.getWindow() - 1);
    for (int i = 0; i < changed.getHashesCount(); i++) {
      mark(changed.getHashes(i), changed.getWindow());
    }
    lastWindow = Math.max(lastWindow, changed.getWindow());
  }

  /** The earliest counts, in whatever order they come, and from whichever keeper. */
  synchronized void mark(int hash, int window) {
    marks.mergeInt(hash, window, Math::min);
  }

  /** The first window in which it is wrong about the entities with this hash. */
  synchronized int wrongFrom(long hash) {
    return marks.getOrDefault((int) hash, NEVER);
  }

  boolean isSealed() {
    return sealed;
  }

  long hashesEnd() {
    return hashesEnd;
  }

  /** The index of the chunk that has the hash. */
  int chunkOf(long hash) {
    int found = Arrays.binarySearch(chunkStarts, hash);
    return Math.max(0, found < 0 ? -found - 2 : found);
  }

  void requireServes(int window) {
    if (!sealed) {
      throw NOT_FOUND.because("this part of the image is not whole");
    }
    requireHeardOf(window);
  }

  private void requireHeardOf(int window) {
    if (window > lastWindow) {
      throw NOT_FOUND.because("this part of the image has missed some changes");
    }
  }
}
