package org.branchgraph.storage;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;

/** The changes to one range that RocksDB may not have yet, unless they are too many to gather. */
final class Overlay {
  private static final int STEPS_MAX = 4096;

  /** Lanes read single positions. Pruning can change one many times, and a drain takes 100 ms. */
  private static final int STEPS_MAX_AT_A_POSITION = 32_768;

  /** Stands for a deleted key, by its identity. */
  private static final byte[] DELETED = {};

  private final KeyRange range;
  private final NavigableMap<byte[], byte[]> changes = new TreeMap<>(Arrays::compareUnsigned);
  private int steps;
  private int stepsMax = STEPS_MAX;

  Overlay(KeyRange range) {
    this.range = range;
  }

  KeyRange range() {
    return range;
  }

  /** Counts a step of the search, and says whether it may be taken. */
  boolean spend() {
    return ++steps < stepsMax;
  }

  void noteSinglePosition() {
    stepsMax = STEPS_MAX_AT_A_POSITION;
  }

  /** Whether later reads of the range would gain much from a drain. */
  boolean wasDear() {
    return steps >= STEPS_MAX;
  }

  void giveUp() {
    steps = STEPS_MAX_AT_A_POSITION;
  }

  boolean isComplete() {
    return steps < stepsMax;
  }

  boolean isEmpty() {
    return changes.isEmpty();
  }

  /** Takes changes from the newest to the oldest. A deleted key has no value. */
  void addOlder(byte[] key, byte @Nullable [] value) {
    changes.putIfAbsent(key, value == null ? DELETED : value);
  }

  /** The value of the one key that a range of one key has a change of; null if that deleted it. */
  byte @Nullable [] onlyValue() {
    byte[] value = changes.firstEntry().getValue();
    return isDeleted(value) ? null : value;
  }

  Cursor over(Cursor stored) {
    return changes.isEmpty() ? stored : new Merged(stored);
  }

  @SuppressWarnings("ReferenceEquality") // An empty value is another array.
  private static boolean isDeleted(byte[] value) {
    return value == DELETED;
  }

  private final class Merged implements Cursor {
    private final Cursor stored;
    private Map.@Nullable Entry<byte[], byte[]> change = changes.firstEntry();

    /** The change, if that is what the cursor is on. */
    private Map.@Nullable Entry<byte[], byte[]> current;

    Merged(Cursor stored) {
      this.stored = stored;
      settle();
    }

    @Override
    public boolean valid() {
      return current != null || stored.valid();
    }

    @Override
    public byte[] key() {
      return current == null ? stored.key() : current.getKey();
    }

    @Override
    public byte[] value() {
      return current == null ? stored.value() : current.getValue();
    }

    @Override
    public void next() {
      if (current == null) {
        stored.next();
      } else {
        change = changes.higherEntry(current.getKey());
      }
      settle();
    }

    @Override
    public void seek(byte[] key) {
      stored.seek(key);
      change = changes.ceilingEntry(key);
      settle();
    }

    /** Passes over what is replaced or deleted. */
    private void settle() {
      current = null;
      while (change != null && current == null) {
        int order = stored.valid() ? Arrays.compareUnsigned(stored.key(), change.getKey()) : 1;
        if (order < 0) {
          return;
        } else if (order == 0) {
          stored.next();
        }
        if (isDeleted(change.getValue())) {
          change = changes.higherEntry(change.getKey());
        } else {
          current = change;
        }
      }
    }

    @Override
    public void close() {
      current = null;
      stored.close();
    }
  }
}
