package org.branchgraph.core.shard;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.store.Cursor;

/**
 * Moves a cursor past stored versions that nobody wants: by steps if they are few, and else by a
 * seek. Each move returns what it cost, in steps.
 */
public final class Skips {
  /** A seek costs about as much as this many steps. */
  public static final int STEPS_PER_SEEK = 10;

  private Skips() {}

  /** Past the version under the cursor, which has this key, and all older ones of its record. */
  public static int record(Cursor cursor, byte[] key) {
    // No version has stamp 0, so that passes them all.
    return downTo(cursor, key, 0);
  }

  /** Past the version under the cursor, which has this key, and the others above the stamp. */
  public static int downTo(Cursor cursor, byte[] key, long stamp) {
    cursor.next();
    if (!cursor.valid() || !isSameRecord(cursor.key(), key)) {
      return 1;
    }
    byte[] bound = key.clone();
    ByteBuffer.wrap(bound).putLong(bound.length - Keys.STAMP_BYTES, ~stamp);
    return 1 + to(cursor, bound, STEPS_PER_SEEK);
  }

  /** To the first key at or after the bound, if it is not there yet, trying so many steps first. */
  public static int to(Cursor cursor, byte[] bound, int stepsMax) {
    int steps = 0;
    for (; isBefore(cursor, bound); steps++) {
      if (steps == stepsMax) {
        cursor.seek(bound);
        return steps + STEPS_PER_SEEK;
      }
      cursor.next();
    }
    return steps;
  }

  public static boolean isBefore(Cursor cursor, byte[] bound) {
    return cursor.valid() && Arrays.compareUnsigned(cursor.key(), bound) < 0;
  }

  public static boolean isSameRecord(byte[] key, byte[] other) {
    int length = other.length - Keys.STAMP_BYTES;
    return key.length == other.length && Arrays.equals(key, 0, length, other, 0, length);
  }
}
