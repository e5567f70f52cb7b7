package org.branchgraph.core.image;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of the {@link DepthFirstOrder}. An id does not tell where its list lies, so a hash
 * table with linear probing does.
 *
 * <pre>
 * slot = low bits of the hash(12) chunk(28) offset of the list(24), in bits, or 0 if it is free
 * </pre>
 */
final class DepthFirstPart extends LinkPart {
  private static final double SLOTS_PER_LIST = 1.25;
  private static final int OFFSET_BITS = 24;
  private static final int CHUNK_BITS = 28;
  private static final int PLACE_BITS = CHUNK_BITS + OFFSET_BITS;

  /** Most of a walk comes from one part. */
  private static final int REPLY_BYTES = 128 << 10;

  /** The table is allocated in pieces as it fills, so that no call has to clear gigabytes. */
  private static final int SLOTS_PER_PIECE = 1 << 14;

  private final Arena arena = Arena.ofAuto();
  private final List<LinkChunk> chunks = new ArrayList<>();
  private final long slots;
  private final @Nullable MemorySegment[] table;
  private long listsLeft;

  DepthFirstPart(ImageMemory memory, long listsMax) {
    super(memory, REPLY_BYTES);
    listsLeft = listsMax;
    slots = tableBytes(listsMax) / Long.BYTES;
    table = new MemorySegment[(int) Math.ceilDiv(slots, SLOTS_PER_PIECE)];
  }

  /** One slot always stays free, which ends every search. */
  static long tableBytes(long lists) {
    return Long.BYTES * (1 + (long) (SLOTS_PER_LIST * lists));
  }

  @Override
  void arrive(ByteBuffer bytes) {
    LinkChunk chunk = new LinkChunk(bytes);
    long chunkBits = (long) chunks.size() << OFFSET_BITS;
    chunks.add(chunk);
    for (LinkChunk.Reader list = chunk.reader(); list.next(); ) {
      if (--listsLeft < 0) {
        throw INVALID_ARGUMENT.because("this part of the image is full");
      }
      long hash = list.id().wideHash();
      long at = homeOf(hash);
      while (slot(at) != 0) {
        at = after(at);
      }
      setSlot(at, hash << PLACE_BITS | chunkBits | list.offset());
    }
  }

  @Override
  void open(List<ByteBuffer> all) {}

  @Override
  LinkChunk.@Nullable Reader find(SplitId id, long wideHash) {
    for (long at = homeOf(wideHash); slot(at) != 0; at = after(at)) {
      long place = slot(at) ^ (wideHash << PLACE_BITS);
      if (place >>> PLACE_BITS == 0) {
        LinkChunk.Reader list =
            chunks.get((int) (place >> OFFSET_BITS)).listAt((int) (place % (1 << OFFSET_BITS)));
        if (list.isOf(id)) {
          return list;
        }
      }
    }
    return null;
  }

  @Override
  boolean isHomeOf(SplitId id) {
    return find(id, id.wideHash()) != null;
  }

  private long homeOf(long wideHash) {
    return Math.unsignedMultiplyHigh(wideHash, slots);
  }

  private long after(long at) {
    return at + 1 == slots ? 0 : at + 1;
  }

  private long slot(long at) {
    MemorySegment piece = table[(int) (at / SLOTS_PER_PIECE)];
    return piece == null ? 0 : piece.getAtIndex(ValueLayout.JAVA_LONG, at % SLOTS_PER_PIECE);
  }

  private void setSlot(long at, long slot) {
    int number = (int) (at / SLOTS_PER_PIECE);
    MemorySegment piece = table[number];
    if (piece == null) {
      long length = Math.min(SLOTS_PER_PIECE, slots - (long) number * SLOTS_PER_PIECE);
      use(Long.BYTES * length);
      piece = arena.allocate(ValueLayout.JAVA_LONG, length);
      table[number] = piece;
    }
    piece.setAtIndex(ValueLayout.JAVA_LONG, at % SLOTS_PER_PIECE, slot);
  }
}
