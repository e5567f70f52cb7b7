package org.branchgraph.core.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.function.LongPredicate;
import org.branchgraph.core.runtime.Invariants;

/**
 * The part of a {@link ByteCache} under one lock: a ring of blocks, and a hash index with linear
 * probing. Entries are appended to one block. When that is full, the next is swept as in the CLOCK
 * algorithm: the entries that were read since its last sweep move to its front, and the rest go.
 *
 * <pre>
 * entry = key(8) size of the entry(2) length of the value(2) state(1) padding(3) value slack
 * slot  = hash of the key(4) address of the entry(4)
 * </pre>
 */
final class CacheStripe {
  private static final int LONGEST_VALUES_PER_BLOCK = 4;

  private static final int SIZE = 8;
  private static final int LENGTH = 10;
  private static final int STATE = 12;
  private static final int VALUE = 16;

  private static final byte DEAD = 0;
  private static final byte IDLE = 1;
  private static final byte USED = 2;

  /** Bounds the time of one insert when nearly everything is in use. */
  private static final int SPARING_SWEEPS_MAX = 8;

  /**
   * A few keys would touch every page of a large index, and so hold their lane for a second. So it
   * starts small, and grows by this factor.
   */
  private static final int INDEX_GROWTH = 8;

  private static final int FIRST_SLOTS_MAX = 8 << 10;

  private final SegmentAllocator arena;
  private final int slotsMax;
  private final double loadToGrow;
  private final int blockBytes;

  /** An address is the number of a block, and below so many bits that of a word in it. */
  private final int wordBits;

  private final MemorySegment[] blocks;

  /** Where each block's entries end. */
  private final int[] ends;

  private MemorySegment index;
  private int slots;
  private int open;
  private int count;
  private boolean wrapped;

  /** Those of blocks that had entries. */
  private long sweeps;

  /**
   * @param loadToGrow the share of its slots that is taken when the index grows; below 3/4
   */
  CacheStripe(SegmentAllocator arena, long bytes, int longest, int usual, double loadToGrow) {
    this.loadToGrow = loadToGrow;
    this.arena = arena;
    blockBytes = LONGEST_VALUES_PER_BLOCK * longest;
    wordBits = Integer.numberOfTrailingZeros(blockBytes / Long.BYTES);
    int slotsPerBlock = Math.max(LONGEST_VALUES_PER_BLOCK, blockBytes / usual);
    // The arena takes no outgrown index back.
    int indexBytes = Math.ceilDiv(slotsPerBlock * Long.BYTES * INDEX_GROWTH, INDEX_GROWTH - 1);
    int blockCount =
        Math.clamp(bytes / (blockBytes + indexBytes), 1, Integer.MAX_VALUE >> wordBits);
    int growth = 1;
    for (slots = blockCount * slotsPerBlock; slots > FIRST_SLOTS_MAX; slots /= INDEX_GROWTH) {
      growth *= INDEX_GROWTH;
    }
    slotsMax = slots * growth;
    index = arena.allocate(JAVA_LONG, slots);
    blocks = new MemorySegment[blockCount];
    ends = new int[blockCount];
  }

  synchronized boolean read(long key, boolean use, Scratch into) {
    int entry = find(key);
    if (entry < 0) {
      return false;
    }
    MemorySegment block = block(entry);
    int at = offset(entry);
    if (use) {
      block.set(JAVA_BYTE, at + STATE, USED);
    }
    int length = block.get(JAVA_SHORT, at + LENGTH);
    int start = into.extend(length);
    MemorySegment.copy(block, JAVA_BYTE, at + VALUE, into.array(), start, length);
    return true;
  }

  synchronized boolean isFull() {
    return wrapped;
  }

  synchronized long word(CachedWords value, int word) {
    if (!locate(value)) {
      return -1;
    }
    value.block.set(JAVA_BYTE, value.offset + STATE, USED);
    return value.block.get(JAVA_LONG, wordOffset(value, word));
  }

  synchronized long setBits(CachedWords value, int word, long bits) {
    if (!locate(value)) {
      return -1;
    }
    int at = wordOffset(value, word);
    long former = value.block.get(JAVA_LONG, at);
    value.block.set(JAVA_LONG, at, former | bits);
    return former;
  }

  /** Returns whether it is here. Only a sweep moves an entry, or gives a dead one's place away. */
  private boolean locate(CachedWords value) {
    if (value.sweeps == sweeps && value.block.get(JAVA_BYTE, value.offset + STATE) != DEAD) {
      return true;
    }
    int entry = find(value.key);
    if (entry >= 0) {
      value.block = block(entry);
      value.offset = offset(entry);
      value.sweeps = sweeps;
    }
    return entry >= 0;
  }

  synchronized void put(long key, byte[] value, int from, int length) {
    Invariants.check(length <= blockBytes / LONGEST_VALUES_PER_BLOCK, "a cached value is short");
    int entry = find(key);
    if (entry < 0) {
      entry = append(key, length, IDLE);
    } else if (block(entry).get(JAVA_SHORT, offset(entry) + SIZE) < VALUE + length) {
      byte state = block(entry).get(JAVA_BYTE, offset(entry) + STATE);
      remove(key);
      // Without slack, a value that keeps growing would push all others out of the ring.
      entry = append(key, length + length / 4, state);
    }
    block(entry).set(JAVA_SHORT, offset(entry) + LENGTH, (short) length);
    MemorySegment.copy(value, from, block(entry), JAVA_BYTE, offset(entry) + VALUE, length);
  }

  synchronized void remove(long key) {
    int slot = slotOf(key);
    int entry = entryIn(slot);
    if (entry >= 0) {
      block(entry).set(JAVA_BYTE, offset(entry) + STATE, DEAD);
      vacate(slot);
    }
  }

  synchronized void removeIf(LongPredicate isUnwanted) {
    for (int i = 0; i < blocks.length; i++) {
      for (int at = 0; at < ends[i]; at += blocks[i].get(JAVA_SHORT, at + SIZE)) {
        long key = blocks[i].get(JAVA_LONG, at);
        if (isUnwanted.test(key)) {
          remove(key);
        }
      }
    }
  }

  private int append(long key, int valueBytes, byte state) {
    if (slots < slotsMax && count >= slots * loadToGrow) {
      growIndex();
    }
    int size = VALUE + Math.ceilDiv(valueBytes, Long.BYTES) * Long.BYTES;
    for (int passed = 0; ends[open] + size > blockBytes || count >= slots / 4 * 3; passed++) {
      open = (open + 1) % blocks.length;
      wrapped |= open == 0;
      sweep(passed < SPARING_SWEEPS_MAX);
    }
    if (blocks[open] == null) {
      blocks[open] = arena.allocate(blockBytes, Long.BYTES);
    }
    int at = ends[open];
    ends[open] += size;
    blocks[open].set(JAVA_LONG, at, key);
    blocks[open].set(JAVA_SHORT, at + SIZE, (short) size);
    blocks[open].set(JAVA_BYTE, at + STATE, state);
    count++;
    return point(slotOf(key), key, at);
  }

  private void growIndex() {
    MemorySegment outgrown = index;
    int formerSlots = slots;
    slots *= INDEX_GROWTH;
    index = arena.allocate(JAVA_LONG, slots);
    for (int former = 0; former < formerSlots; former++) {
      long held = outgrown.getAtIndex(JAVA_LONG, former);
      if (held != 0) {
        int slot = home((int) (held >> 32));
        while (entryIn(slot) >= 0) {
          slot = after(slot);
        }
        index.setAtIndex(JAVA_LONG, slot, held);
      }
    }
  }

  private void sweep(boolean sparesUsed) {
    MemorySegment block = blocks[open];
    sweeps += ends[open] > 0 ? 1 : 0;
    int kept = 0;
    for (int at = 0, size; at < ends[open]; at += size) {
      size = block.get(JAVA_SHORT, at + SIZE);
      long key = block.get(JAVA_LONG, at);
      byte state = block.get(JAVA_BYTE, at + STATE);
      if (state == USED && sparesUsed) {
        block.set(JAVA_BYTE, at + STATE, IDLE);
        if (kept < at) {
          point(slotOf(key), key, kept);
          MemorySegment.copy(block, at, block, kept, size);
        }
        kept += size;
      } else if (state != DEAD) {
        vacate(slotOf(key));
      }
    }
    ends[open] = kept;
  }

  /** The address of the key's entry, or -1. */
  private int find(long key) {
    return entryIn(slotOf(key));
  }

  /** The key's slot, or the free one that it would take. */
  private int slotOf(long key) {
    int hash = hash(key);
    for (int slot = home(hash); ; slot = after(slot)) {
      long held = index.getAtIndex(JAVA_LONG, slot);
      int entry = (int) held - 1;
      if (held == 0
          || ((int) (held >> 32) == hash && block(entry).get(JAVA_LONG, offset(entry)) == key)) {
        return slot;
      }
    }
  }

  private int entryIn(int slot) {
    return (int) index.getAtIndex(JAVA_LONG, slot) - 1;
  }

  /** Points the slot at an offset in the open block, and returns that address. */
  private int point(int slot, long key, int offset) {
    int entry = (open << wordBits) + offset / Long.BYTES;
    index.setAtIndex(JAVA_LONG, slot, (long) hash(key) << 32 | (entry + 1));
    return entry;
  }

  /** Moves later slots back into the gap, so that no search ends early at it. */
  private void vacate(int slot) {
    int gap = slot;
    for (int next = after(gap); entryIn(next) >= 0; next = after(next)) {
      long held = index.getAtIndex(JAVA_LONG, next);
      if (distance(home((int) (held >> 32)), next) >= distance(gap, next)) {
        index.setAtIndex(JAVA_LONG, gap, held);
        gap = next;
      }
    }
    index.setAtIndex(JAVA_LONG, gap, 0);
    count--;
  }

  private int distance(int from, int to) {
    return to >= from ? to - from : to - from + slots;
  }

  private int after(int slot) {
    return slot + 1 == slots ? 0 : slot + 1;
  }

  private int home(int hash) {
    return (int) (Integer.toUnsignedLong(hash) * slots >>> 32);
  }

  /** The low half chose the stripe. */
  private static int hash(long key) {
    return (int) (HashCommon.murmurHash3(key) >> 32);
  }

  private static int wordOffset(CachedWords value, int word) {
    int length = value.block.get(JAVA_SHORT, value.offset + LENGTH);
    Invariants.check(word < length / Long.BYTES, "a word lies within its value");
    return value.offset + VALUE + word * Long.BYTES;
  }

  private MemorySegment block(int entry) {
    return blocks[entry >>> wordBits];
  }

  private int offset(int entry) {
    return (entry & ((1 << wordBits) - 1)) * Long.BYTES;
  }
}
