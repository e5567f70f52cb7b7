package org.branchgraph.storage;

import com.google.common.base.Throwables;
import java.io.IOError;
import java.time.Duration;
import java.util.function.Consumer;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;

/**
 * Reads all of a store against its checksums, again and again, so that damage is found while the
 * other replicas are still whole. It runs on the caller's thread, for a five-hundredth of the time
 * once a pass has proved long.
 */
public final class Scrubber {
  private static final int REST_PER_WORK = 499;

  /** A small store is read in this time, and so can be checked often at little cost. */
  private static final long BRISK_NANOS = Duration.ofMillis(100).toNanos();

  private static final int REST_PER_BRISK_WORK = 49;
  private static final long STEP_NANOS = Duration.ofMillis(20).toNanos();

  private static final byte[] END = Interval.ALL.to();

  private final RocksStore store;
  private final Consumer<Duration> rest;
  private long stepBegan;
  private long worked;
  private Runnable rests = () -> {};

  /**
   * @param rest waits for so long
   */
  public Scrubber(RocksStore store, Consumer<Duration> rest) {
    this.store = store;
    this.rest = rest;
  }

  /** One pass. Returns the first damage that it meets, in words, or an empty string. */
  public String findDamage() {
    store.ignoreReadsOfThisThread();
    worked = 0;
    rests = store.rests();
    stepBegan = System.nanoTime();
    try {
      store.files().verifyManifest();
      store.files().verifyPacksAreThere();
      for (String table : store.files().tables()) {
        store.files().verifyTable(table);
        rest();
      }
      // Through its keys, since a file of content also holds dead values, which may rot in peace.
      for (byte[] from = {}; from != END; rest()) {
        from = readContent(from);
      }
      return "";
    } catch (IOError e) {
      return String.valueOf(Throwables.getRootCause(e).getMessage());
    }
  }

  /** Returns where to go on. A cursor that stayed open would keep dead files on the disk. */
  private byte[] readContent(byte[] from) {
    try (SourceCursor cursor = store.scanToVerify(new KeyRange(Column.CONTENT, from, END))) {
      do {
        if (!cursor.valid()) {
          return END;
        }
        cursor.verifyAndMoveOn();
      } while (System.nanoTime() - stepBegan < STEP_NANOS);
      return cursor.valid() ? cursor.key() : END;
    }
  }

  private void rest() {
    long step = System.nanoTime() - stepBegan;
    rests.run();
    long brisk = Math.clamp(BRISK_NANOS - worked, 0, step);
    worked += step;
    rest.accept(Duration.ofNanos(REST_PER_BRISK_WORK * brisk + REST_PER_WORK * (step - brisk)));
    rests = store.rests();
    stepBegan = System.nanoTime();
  }
}
