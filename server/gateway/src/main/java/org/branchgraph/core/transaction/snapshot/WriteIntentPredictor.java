package org.branchgraph.core.transaction.snapshot;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Predicts what a strong transaction will do with what it reads, which a read does not say. A
 * program runs the same code again and again: if the last transactions that began by reading four
 * entities wrote the first two, the next will too. A wrong guess costs a wait or a retry. One for
 * each lane.
 */
public final class WriteIntentPredictor {
  /** Only a transaction's first so many entities are predicted. */
  static final int ENTITIES_MAX = 16;

  enum Intent {
    READS,
    UNSURE,
    WRITES
  }

  /** Of the transactions whose first reads have one size. */
  static final class Habit {
    private static final int LAST_16 = 0xFFFF;
    private static final int MERE_READS_MIN = 2;
    private static final long MILLIS_MAX = 200;
    private static final double NEWEST_WEIGHT = 0.125;

    /** For each entity, in the order of reading: a bit for each transaction that left it alone. */
    private final int[] mereReads = new int[ENTITIES_MAX];

    private double usualMillis;
    private int transactions;

    /** Whether its predictions may well change within moments. */
    boolean isNew() {
      return transactions < Integer.bitCount(LAST_16);
    }

    Intent intentFor(int ordinal) {
      if (ordinal < 0 || Integer.bitCount(mereReads[ordinal]) < MERE_READS_MIN) {
        return Intent.WRITES;
      }
      return mereReads[ordinal] == LAST_16 ? Intent.READS : Intent.UNSURE;
    }

    void noteWrites(LongList read, LongList written) {
      for (int i = 0; i < read.size(); i++) {
        mereReads[i] = (mereReads[i] << 1 | (written.contains(read.getLong(i)) ? 0 : 1)) & LAST_16;
      }
      transactions += isNew() ? 1 : 0;
    }

    /** From sending the last read to sending the commit. */
    int usualMillis() {
      return (int) usualMillis;
    }

    void noteMillis(long millis) {
      // One that is so slow waits for something else than the network.
      if (millis <= MILLIS_MAX) {
        usualMillis += NEWEST_WEIGHT * (millis - usualMillis);
      }
    }
  }

  private final Int2ObjectMap<Habit> bySize = new Int2ObjectOpenHashMap<>();

  Habit of(int spansOfFirstRead) {
    return bySize.computeIfAbsent(Math.min(spansOfFirstRead, ENTITIES_MAX), size -> new Habit());
  }
}
