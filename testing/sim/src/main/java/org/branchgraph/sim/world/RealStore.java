package org.branchgraph.sim.world;

import com.google.common.primitives.Longs;
import java.util.List;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Parcels;
import org.branchgraph.storage.TieredStore;
import org.jspecify.annotations.Nullable;

/**
 * A node's real {@link TieredStore} on simulated files. Its buffers and tables are tiny, so that it
 * writes and compacts all the time, and the seed decides when its threads take a step.
 */
final class RealStore {
  private static final int LOG_BYTES = 16 << 10;
  private static final int TABLE_BYTES = 4 << 10;
  private static final double STEP_CHANCE = 0.05;

  /** Holds the number of the last batch. It sorts before all other rows. */
  private static final byte[] NUMBER_KEY = {};

  private final RandomSource random;
  private final SimFolder folder;
  private final SimStore database;
  private TieredStore tree;
  private boolean closed;
  private boolean interrupted;
  private boolean isMerging;

  RealStore(World world, RandomSource random) {
    this.random = random;
    folder = new SimFolder(world, random.child("folder"));
    database = new SimStore(random.child("database"), new StepMeter());
    tree = open();
    world.atEnd(this::close);
  }

  private TieredStore open() {
    return TieredStore.withoutThreads(
        new SimDatabase(database, folder::beforeChange),
        new SimTableFolder(folder, this::overtakeMerger),
        LOG_BYTES,
        TABLE_BYTES);
  }

  /** All keys that a node may write in the column. */
  static KeyRange all(Column column) {
    return new KeyRange(column, new byte[1], Longs.toByteArray(-1));
  }

  byte @Nullable [] get(Column column, byte[] key) {
    return tree.get(column, key);
  }

  Cursor scan(KeyRange range) {
    return tree.scan(range, true);
  }

  TieredStore tree() {
    return tree;
  }

  Parcels parcels() {
    return tree.parcels();
  }

  boolean adopt(long number, String parcel, Batch batch) {
    return parcels().adopt(parcel, numbered(number, batch));
  }

  private static Batch numbered(long number, Batch batch) {
    Batch numbered = new Batch();
    numbered.changes().addAll(batch.changes());
    numbered.put(Column.META, NUMBER_KEY, Longs.toByteArray(number));
    return numbered;
  }

  void write(long number, Batch batch) {
    tree.write(numbered(number, batch));
    if (random.chance(STEP_CHANCE)) {
      tree.stepWriter();
    }
    if (random.chance(STEP_CHANCE)) {
      isMerging = true;
      tree.stepMerger();
      isMerging = false;
    }
  }

  /** The writer's thread may add a tier, or erase keys, in the middle of a compaction. */
  private void overtakeMerger() {
    if (isMerging) {
      isMerging = false;
      tree.stepWriter();
    }
  }

  void flush() {
    tree.flush();
  }

  void reclaim(KeyRange range) {
    if (range.column() != Column.META) {
      tree.reclaim(range);
    }
  }

  /** Stops the work before that change of the disk, and returns whether it came so far. */
  boolean interruptAt(int change, Runnable work) {
    interrupted = folder.interruptAt(change, work);
    return interrupted;
  }

  /**
   * Crashes in the middle of some work, and opens again. Returns the number of the last batch left.
   */
  long crash() {
    if (!interrupted) {
      folder.interrupt(
          random.pick(
              List.<Runnable>of(
                  tree::flush,
                  tree::stepMerger,
                  () -> reclaim(all(Column.GRAPH)),
                  () -> reclaim(all(Column.CONTENT)))));
    }
    interrupted = false;
    isMerging = false;
    close();
    database.crash();
    if (random.chance(0.5)) {
      // Only the process has died so far, and the power fails during its next start.
      folder.interrupt(() -> open().close());
    }
    folder.losePower();
    tree = open();
    closed = false;
    byte[] number = tree.get(Column.META, NUMBER_KEY);
    return number == null ? 0 : Longs.fromByteArray(number);
  }

  private void close() {
    if (!closed) {
      closed = true;
      tree.close();
    }
  }
}
