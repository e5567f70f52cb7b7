package org.branchgraph.sim.world;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.zip.Deflater;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.ByteCache;
import org.branchgraph.core.store.CacheMiss;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.PackedContent;
import org.branchgraph.core.store.Parcels;
import org.branchgraph.core.store.Room;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * A store in memory. A crash takes it back to the last flush, or to some batch since.
 *
 * <p>With a {@link RealStore} under it, it is the model against which each read of that is checked,
 * and all that a crash has left.
 */
public final class SimStore implements Store {
  private static final int PACKED_VALUE_BYTES_MIN = 1024;

  private final List<KeyRange> reclaimed = new ArrayList<>();
  private final RandomGenerator random;
  private final StepMeter meter;

  /** One tree for each column. An array is never changed once it is stored here. */
  private @Nullable Treap[] current = new Treap[Column.values().length];

  private @Nullable Treap[] flushed = current;

  /** Drawn evenly from the states since the last flush. */
  private @Nullable Treap[] sampled = current;

  private int statesSinceFlush = 1;
  private final Multiset<Integer> scans = HashMultiset.create();
  private long steps;
  private @Nullable ByteCache cache;
  private long cacheBytes = 4 << 20;
  private double missChance;
  private Room room = Room.ENDLESS;
  private @Nullable RealStore real;
  private long batches;
  private long sizeFactor = 1;
  private boolean usesPacks;
  private final SimParcels parcels = new SimParcels(this);

  /** The states to which a crash may take the real store, by the number of their last batch. */
  private final Map<Long, @Nullable Treap[]> recoverable = new HashMap<>();

  SimStore(RandomGenerator random, StepMeter meter) {
    this.random = random;
    this.meter = meter;
  }

  /** Before the first write. */
  void runOn(RealStore store) {
    real = store;
    markFlushed();
  }

  @Override
  public byte @Nullable [] get(Column column, byte[] key) {
    meter.countRead();
    byte[] value = Treap.get(current[column.ordinal()], key);
    Invariants.check(
        real == null || Arrays.equals(real.get(column, key), value),
        "the real store has the model's value");
    return value == null ? null : value.clone();
  }

  /** The value that no crash can take away. */
  public byte @Nullable [] getFlushed(Column column, byte[] key) {
    return Treap.get(flushed[column.ordinal()], key);
  }

  @Override
  public Cursor scan(KeyRange range) {
    if (range.column() == Column.GRAPH && range.from().length >= Keys.LAYER_BYTES) {
      scans.add(Keys.layer(range.from()));
    }
    return scan(range, () -> steps++, meter::countRead);
  }

  private Cursor scan(KeyRange range, Runnable onStep, Runnable onMove) {
    Cursor model = new TreapCursor(current[range.column().ordinal()], range, onStep, onMove);
    return real == null ? model : new ComparedCursor(real.scan(range), model);
  }

  /** How many cursors have been opened in the layer. */
  public long scansOf(int layer) {
    return scans.count(layer);
  }

  /** Sizes the cache, unless that is in use already. */
  void setCacheBytes(long bytes) {
    cacheBytes = bytes;
  }

  @Override
  public ByteCache cache() {
    if (cache == null) {
      cache = new ByteCache(Arena.ofAuto(), cacheBytes);
    }
    return cache;
  }

  /** Has this share of the scans of lanes find that they need the disk. */
  public void setMissChance(double chance) {
    missChance = chance;
  }

  @Override
  public boolean mayWaitForDisk() {
    return missChance > 0;
  }

  @Override
  public Cursor scanWithoutWaiting(KeyRange range) {
    if (mayWaitForDisk() && random.nextDouble() < missChance) {
      throw new CacheMiss();
    }
    return scan(range);
  }

  /** How often its cursors have stepped. Work takes no virtual time, so this stands for it. */
  public long steps() {
    return steps;
  }

  @Override
  public void write(Batch batch) {
    long number = writeToModel(batch);
    if (real != null) {
      real.write(number, batch);
    }
  }

  /** Returns the batch's number. */
  long writeToModel(Batch batch) {
    meter.countWrites(batch.changes().size());
    @Nullable Treap[] next = current.clone();
    for (Batch.Change change : batch.changes()) {
      switch (change) {
        case Batch.Put(Column column, byte[] key, byte[] value) ->
            next[column.ordinal()] = Treap.put(next[column.ordinal()], key.clone(), value.clone());
        case Batch.PutPacked(byte[] key, byte[] packed) -> {
          int column = Column.CONTENT.ordinal();
          next[column] = Treap.put(next[column], key.clone(), PackedContent.unpack(packed));
        }
        case Batch.Delete(Column column, byte[] key) ->
            clear(next, new KeyRange(column, key, Arrays.copyOf(key, key.length + 1)));
        case Batch.Clear(KeyRange range) -> clear(next, range);
      }
    }
    current = next;
    if (random.nextInt(++statesSinceFlush) == 0) {
      sampled = next;
    }
    if (real != null) {
      recoverable.put(++batches, next);
    }
    return batches;
  }

  @Nullable RealStore real() {
    return real;
  }

  @Override
  public void usePacks() {
    usesPacks = true;
    if (real != null) {
      real.tree().usePacks();
    }
  }

  @Override
  public boolean usesPacks() {
    return usesPacks;
  }

  @Override
  public void noteShardBound(long position) {
    if (real != null) {
      real.tree().noteShardBound(position);
    }
  }

  @Override
  public Parcels parcels() {
    return parcels;
  }

  private static void clear(@Nullable Treap[] trees, KeyRange range) {
    int column = range.column().ordinal();
    trees[column] = Treap.clear(trees[column], range.from(), range.to());
  }

  @Override
  public void flush() {
    if (real != null) {
      real.flush();
    }
    markFlushed();
  }

  private void markFlushed() {
    recoverable.clear();
    recoverable.put(batches, current);
    flushed = current;
    sampled = current;
    statesSinceFlush = 1;
  }

  SimStore copy() {
    SimStore copy = new SimStore(random, meter);
    copy.current = current;
    return copy;
  }

  /** Returns what takes it back to its last flush before now. */
  public Runnable backUp() {
    @Nullable Treap[] copy = flushed;
    return () -> {
      parcels.names().forEach(parcels::discard);
      if (real != null) {
        write(replacingAllBy(copy));
      }
      current = copy;
      flush();
    };
  }

  private static Batch replacingAllBy(@Nullable Treap[] state) {
    Batch batch = new Batch();
    for (Column column : Column.values()) {
      KeyRange all = RealStore.all(column);
      batch.clear(all);
      try (Cursor rows = new TreapCursor(state[column.ordinal()], all, () -> {}, () -> {})) {
        for (; rows.valid(); rows.next()) {
          batch.put(column, rows.key(), rows.value());
        }
      }
    }
    return batch;
  }

  @Override
  public long approximateBytes(KeyRange range) {
    Treap tree = current[range.column().ordinal()];
    return sizeFactor * (Treap.bytesBelow(tree, range.to()) - Treap.bytesBelow(tree, range.from()));
  }

  /** Has it report its ranges so many times as large as they are. */
  public void setSizeFactor(long factor) {
    sizeFactor = factor;
  }

  public void setFreeBytes(long bytes) {
    room = new Room(room.diskBytes(), bytes, 0);
  }

  /** With a size, the disk has a reserve, and so can be full. */
  public void setRoom(Room next) {
    room = next;
  }

  /** Like the real store, it would compress only large values. */
  @Override
  public long bytesToHold(List<Batch.Put> rows) {
    return rows.stream().mapToLong(row -> row.key().length + packedLength(row.value())).sum();
  }

  private static int packedLength(byte[] value) {
    if (value.length < PACKED_VALUE_BYTES_MIN) {
      return value.length;
    }
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
      deflater.setInput(value);
      deflater.finish();
      return deflater.deflate(new byte[value.length]);
    }
  }

  @Override
  public Room room() {
    return room;
  }

  @Override
  public boolean reclaim(KeyRange range) {
    // What is deleted takes no space here.
    reclaimed.add(range);
    if (real != null) {
      real.reclaim(range);
    }
    return true;
  }

  /** The ranges whose space it has been asked to free. */
  public List<KeyRange> reclaimed() {
    return List.copyOf(reclaimed);
  }

  void crash() {
    cache = null;
    usesPacks = false;
    if (real == null) {
      current = random.nextBoolean() ? flushed : sampled;
    } else {
      batches = real.crash();
      Invariants.check(recoverable.containsKey(batches), "a crash keeps all that was flushed");
      current = recoverable.getOrDefault(batches, current);
      parcels.goBackTo(batches);
      compareAll();
    }
    markFlushed();
  }

  private void compareAll() {
    for (Column column : Column.values()) {
      try (Cursor rows = scan(RealStore.all(column), () -> {}, () -> {})) {
        for (; rows.valid(); rows.next()) {
          rows.key();
          rows.value();
        }
      }
    }
  }
}
