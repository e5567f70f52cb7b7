package org.branchgraph.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import com.google.common.primitives.Longs;
import java.io.IOError;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** The graph's column against a sorted map, with tables so small that merges take many steps. */
class TieredRecordsTest {
  private static final int TABLE_BYTES = 48 << 10;
  private static final int POSITIONS = 3000;
  private static final byte[] COUNTER = KeyRange.metaKey(1, 1);
  private static final KeyRange ALL = Interval.ALL.in(Column.GRAPH);

  private final Random random = new Random(1);
  private final AtomicLong free = new AtomicLong(1L << 40);
  private NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
  @TempDir Path dir;

  static LongStream seeds() {
    long first = Long.getLong("sim.seed", 1);
    return LongStream.range(first, first + Integer.getInteger("sim.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void randomHistoriesWithCrashesMatchTheModel(long seed) {
    random.setSeed(seed);
    long memory = seed % 2 == 0 ? 16 << 20 : 192 << 20;
    NavigableMap<byte[], byte[]> recovered = new TreeMap<>(model);
    List<Batch> batches = new ArrayList<>();
    int flushed = 0;
    for (int life = 0; life < 6; life++) {
      try (RocksStore store = open(memory)) {
        byte[] counter = store.get(Column.META, COUNTER);
        int kept = counter == null ? 0 : (int) Longs.fromByteArray(counter);
        assertThat(kept).isBetween(flushed, batches.size());
        batches.subList(0, kept).forEach(batch -> apply(batch, recovered));
        batches.clear();
        model = new TreeMap<>(recovered);
        compare(store.scan(ALL), ALL, model, 0);
        store.write(counted(new Batch(), batches));
        store.flush();
        flushed = live(store, batches);
      }
    }
  }

  /** Returns how many of the batches were flushed. */
  private int live(RocksStore store, List<Batch> batches) {
    int flushed = batches.size();
    int flushEvery = 3 << random.nextInt(8);
    Runnable oldCursor = () -> {};
    for (int step = 0; step < 150; step++) {
      Batch batch = counted(randomBatch(), batches);
      store.write(batch);
      apply(batch, model);
      if (random.nextInt(flushEvery) == 0) {
        store.flush();
        flushed = batches.size();
      } else if (random.nextInt(flushEvery * 4) == 0) {
        assertThat(store.reclaim(randomRange())).isTrue();
      } else if (random.nextInt(30) == 0) {
        oldCursor.run();
        KeyRange range = randomRange();
        Cursor cursor = store.scan(range);
        var then = new TreeMap<>(model);
        oldCursor = () -> compare(cursor, range, then, 20);
      }
      for (int read = 0; read < 6; read++) {
        KeyRange range = randomRange();
        compare(store.scan(range), range, model, 6);
        byte[] key = existingKey();
        assertThat(store.get(Column.GRAPH, key)).isEqualTo(model.get(key));
      }
    }
    oldCursor.run();
    return flushed;
  }

  private static Batch counted(Batch batch, List<Batch> batches) {
    batches.add(batch);
    batch.put(Column.META, COUNTER, Longs.toByteArray(batches.size()));
    return batch;
  }

  @Test
  void readersBesideDrainsMergesAndErasuresSeeWholeBatchesThatAreNotOld() {
    AtomicLong written = new AtomicLong();
    try (RocksStore store = open(16 << 20)) {
      Runnable writer =
          () -> {
            for (long round = 1; round <= 3000; round++) {
              Batch batch = randomBatch();
              batch.clear(KeyRange.ofPositions(Column.GRAPH, POSITIONS + 2, POSITIONS + 3));
              for (int i = 0; i < 3; i++) {
                batch.put(Column.GRAPH, key(POSITIONS + 2, i, round), Longs.toByteArray(round));
              }
              store.write(batch);
              apply(batch, model);
              written.set(round);
            }
          };
      var writing = CompletableFuture.runAsync(writer);
      while (!writing.isDone()) {
        long before = written.get();
        List<Long> rounds = new ArrayList<>();
        store.forEachValue(
            KeyRange.ofPositions(Column.GRAPH, POSITIONS + 2, POSITIONS + 3 + before % 2),
            value -> rounds.add(Longs.fromByteArray(value)));
        if (before > 0) {
          assertThat(rounds).hasSize(3).containsOnly(rounds.getFirst());
          assertThat(rounds.getFirst()).isGreaterThanOrEqualTo(before);
        }
      }
      writing.join();
      compare(store.scan(ALL), ALL, model, 0);
    }
  }

  @Test
  void manyFlushesLeaveFewTiersAndWhatIsErasedLeavesTheDisk() throws IOException {
    try (RocksStore store = open(16 << 20)) {
      for (int i = 0; i < 200; i++) {
        fill(store, 200);
      }
      // It waits for the merge under way, and then does those that are due.
      assertThat(store.reclaim(KeyRange.ofPositions(Column.GRAPH, 0, 1))).isTrue();
      assertThat(store.files().columns().records.tiers()).hasSizeLessThan(12);
      long full = tableBytes();
      assertThat(store.approximateBytes(KeyRange.ofPositions(Column.GRAPH, 1500, POSITIONS)))
          .isBetween(full / 4, full / 2);

      Batch batch = new Batch();
      batch.clear(KeyRange.ofPositions(Column.GRAPH, 0, 2000));
      model.tailMap(Longs.toByteArray(2100)).keySet().forEach(k -> batch.delete(Column.GRAPH, k));
      store.write(batch);
      apply(batch, model);
      free.set(10_000);
      assertThat(store.reclaim(ALL)).isFalse();
      free.set(4 * TABLE_BYTES);
      assertThat(store.reclaim(ALL)).isTrue();
      assertThat(tableBytes()).isLessThan(full / 20);
      compare(store.scan(ALL), ALL, model, 0);
    }
  }

  @Test
  void tablesThatOverlapNothingAreMergedWithoutBeingWrittenAgain() throws IOException {
    List<Integer> positions = new ArrayList<>(IntStream.range(0, 40).boxed().toList());
    Collections.shuffle(positions, random);
    try (RocksStore store = open(16 << 20)) {
      for (int position : positions) {
        Batch batch = new Batch();
        for (int i = 0; i < 50; i++) {
          byte[] value = new byte[100];
          random.nextBytes(value);
          batch.put(Column.GRAPH, key(position, i, 1), value);
        }
        store.write(batch);
        store.flush();
        apply(batch, model);
      }
      assertThat(store.reclaim(KeyRange.ofPositions(Column.GRAPH, 50, 51))).isTrue();
      assertThat(tables()).hasSize(positions.size());
    }
    try (RocksStore store = open(16 << 20)) {
      compare(store.scan(ALL), ALL, model, 0);
    }
  }

  @Test
  void sizesCountWhatIsStillInTheWriteBuffer() {
    try (RocksStore store = open(256 << 20)) {
      for (int i = 0; i < 25_600; i++) {
        Batch batch = new Batch();
        batch.put(Column.GRAPH, key(i % 4, i, 1), new byte[82]);
        batch.put(Column.CONTENT, key(i % 4, i, 1), new byte[182]);
        store.write(batch);
      }
      assertThat(store.approximateBytes(KeyRange.ofPositions(Column.GRAPH, 1, 2)))
          .isBetween(400_000L, 900_000L);
      assertThat(store.approximateBytes(KeyRange.ofPositions(Column.GRAPH, 4, 9))).isZero();
    }
  }

  @Test
  void aFlippedBitAnywhereInATableIsFoundAndNeverMisleadsARead() throws IOException {
    try (RocksStore store = open(16 << 20)) {
      fill(store, 150);
      try (RandomAccessFile file = new RandomAccessFile(tables().getFirst().toFile(), "rw")) {
        int unnoticed = 0;
        for (long at = 0; at < file.length(); at += at < file.length() - 800 ? 97 : 1) {
          int bit = 1 << random.nextInt(Byte.SIZE);
          flip(file, at, bit);
          unnoticed += store.areTablesWhole() ? 1 : 0;
          for (var entry : model.entrySet()) {
            try {
              assertThat(store.get(Column.GRAPH, entry.getKey())).isEqualTo(entry.getValue());
            } catch (IOError e) {
              assertThat(e.getCause()).matches(Damage::is);
            }
          }
          flip(file, at, bit);
        }
        assertThat(unnoticed).as("in the padding").isLessThan(SortedTable.FILTER_LINE_BYTES);
      }
    }
  }

  @Test
  void aTableThatIsCutShortWhileItIsOpenIsDamage() throws IOException {
    try (RocksStore store = open(16 << 20)) {
      fill(store, 150);
      try (RandomAccessFile file = new RandomAccessFile(tables().getFirst().toFile(), "rw")) {
        file.setLength(0);
      }
      assertThatThrownBy(() -> store.get(Column.GRAPH, model.firstKey()))
          .matches(error -> Throwables.getCausalChain(error).stream().anyMatch(Damage::is));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 2000})
  void aTableThatIsMissingOrShortIsFoundAtTheStart(int length) throws IOException {
    try (RocksStore store = open(16 << 20)) {
      fill(store, 150);
    }
    Path table = tables().getFirst();
    byte[] bytes = Files.readAllBytes(table);
    Files.delete(table);
    if (length >= 0) {
      Files.write(table, Arrays.copyOf(bytes, length));
    }
    assertThatThrownBy(() -> open(16 << 20)).cause().matches(Damage::is);
  }

  @Test
  void aLinkedCopyHasTheRecords(@TempDir Path other) {
    try (RocksStore store = open(16 << 20)) {
      fill(store, 500);
      store.linkTo(other.resolve("copy"));
    }
    try (RocksStore copy = RocksStore.open(other.resolve("copy"), 16 << 20, 2, 256)) {
      compare(copy.scan(ALL), ALL, model, 0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4})
  void recordsLeaveRocksDbThoughTheMigrationIsInterrupted(int steps)
      throws IOException, RocksDBException {
    RocksDB.loadLibrary();
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try (DBOptions options = new DBOptions();
        ColumnFamilyOptions old = new ColumnFamilyOptions();
        FlushOptions flush = new FlushOptions();
        RocksDB db =
            RocksDB.open(
                options.setCreateIfMissing(true).setCreateMissingColumnFamilies(true),
                dir.toString(),
                Stream.of("default", "graph", "content")
                    .map(name -> name.getBytes(UTF_8))
                    .map(name -> new ColumnFamilyDescriptor(name, old))
                    .toList(),
                families)) {
      for (int i = 1; i <= 10_000; i++) {
        byte[] key = randomKey();
        model.put(key, randomValue());
        db.put(families.get(1), key, model.get(key));
        if (i % 4000 == 0) {
          db.flush(flush, families);
        }
      }
      db.flush(flush, families);
      try (RocksDatabase database = new RocksDatabase(db, families, 0);
          TieredRecords records =
              new TieredRecords(
                  database,
                  TieredRecords.LAYOUT_KEY,
                  new FileSeries(new LocalTableFolder(Path.of(db.getName())), "records-", ".sst"),
                  new IndexCache(Arena.ofAuto(), 4096))) {
        for (int i = 0; i < steps; i++) {
          assertThat(new RecordMigration(db, families.get(1), records, TABLE_BYTES).step())
              .isTrue();
        }
      }
    }
    Files.write(dir.resolve("records-" + (steps + 1) + ".sst"), new byte[100]);

    for (int start = 0; start < 2; start++) {
      try (RocksStore store = open(16 << 20)) {
        compare(store.scan(ALL), ALL, model, 0);
        assertThat(store.diskBytes() - store.files().columns().records.fileBytes())
            .isLessThan(20_000);
        fill(store, 100);
      }
    }
  }

  private RocksStore open(long memoryBytes) {
    return RocksStore.open(dir, memoryBytes, 2, 256, free::get, new DiskActivity(), TABLE_BYTES);
  }

  private void fill(RocksStore store, int records) {
    Batch batch = new Batch();
    for (int i = 0; i < records; i++) {
      batch.put(Column.GRAPH, randomKey(), new byte[30]);
    }
    store.write(batch);
    store.flush();
    apply(batch, model);
  }

  private List<Path> tables() throws IOException {
    try (Stream<Path> files = Files.list(dir)) {
      return files.filter(file -> file.getFileName().toString().startsWith("records-")).toList();
    }
  }

  private long tableBytes() throws IOException {
    return tables().stream().mapToLong(table -> table.toFile().length()).sum();
  }

  private static void flip(RandomAccessFile file, long at, int bit) throws IOException {
    file.seek(at);
    int old = file.read();
    file.seek(at);
    file.write(old ^ bit);
  }

  private Batch randomBatch() {
    Batch batch = new Batch();
    for (int i = random.nextInt(random.nextInt(40) == 0 ? 20_000 : 100); i > 0; i--) {
      if (random.nextInt(3000) == 0) {
        batch.clear(randomRange());
      } else if (random.nextInt(5) == 0) {
        byte[] key = existingKey();
        batch.delete(Column.GRAPH, Longs.fromByteArray(key) < POSITIONS ? key : randomKey());
      } else {
        batch.put(Column.GRAPH, randomKey(), randomValue());
      }
    }
    return batch;
  }

  private static void apply(Batch batch, NavigableMap<byte[], byte[]> records) {
    for (Batch.Change change : batch.changes()) {
      switch (change) {
        case Batch.Put put when put.column() == Column.GRAPH -> records.put(put.key(), put.value());
        case Batch.Put _, Batch.PutPacked _ -> {}
        case Batch.Delete delete -> records.remove(delete.key());
        case Batch.Clear(KeyRange range) -> records.subMap(range.from(), range.to()).clear();
      }
    }
  }

  /** Closes the cursor. With a number above 0, about one move in so many is a seek. */
  private void compare(
      Cursor opened, KeyRange range, NavigableMap<byte[], byte[]> all, int movesPerSeek) {
    var expected = all.subMap(range.from(), true, range.to(), false);
    try (Cursor cursor = opened) {
      Map.Entry<byte[], byte[]> entry = expected.firstEntry();
      for (int move = 0; movesPerSeek == 0 ? entry != null : move < 200; move++) {
        assertThat(cursor.valid()).isEqualTo(entry != null);
        if (entry != null) {
          assertThat(cursor.key()).isEqualTo(entry.getKey());
          assertThat(cursor.value()).isEqualTo(entry.getValue());
        }
        if (entry == null || (movesPerSeek > 0 && random.nextInt(movesPerSeek) == 0)) {
          byte[] near = entry == null ? range.from() : entry.getKey();
          byte[] target = random.nextInt(4) == 0 ? randomKey() : randomKeyAt(near);
          target = Arrays.compareUnsigned(target, range.from()) < 0 ? range.from() : target;
          cursor.seek(target);
          entry = expected.ceilingEntry(target);
        } else {
          cursor.next();
          entry = expected.higherEntry(entry.getKey());
        }
      }
      assertThat(cursor.valid()).isEqualTo(entry != null);
    }
  }

  private KeyRange randomRange() {
    byte[] a = randomKey();
    long position = Longs.fromByteArray(a);
    if (random.nextBoolean()) {
      int width = random.nextBoolean() ? 1 : random.nextInt(POSITIONS / 4);
      return KeyRange.ofPositions(Column.GRAPH, position, Math.min(POSITIONS, position + width));
    }
    byte[] b = random.nextInt(4) == 0 ? randomKey() : randomKeyAt(a);
    return Arrays.compareUnsigned(a, b) <= 0
        ? new KeyRange(Column.GRAPH, a, b)
        : new KeyRange(Column.GRAPH, b, a);
  }

  private byte[] existingKey() {
    byte[] key = randomKey();
    byte[] found = model.ceilingKey(key);
    return found == null ? key : found;
  }

  /** Two positions are so hot that they fill many blocks. */
  private byte[] randomKey() {
    int position = random.nextInt(4) == 0 ? 700 + random.nextInt(2) : random.nextInt(POSITIONS);
    return randomKeyAt(Longs.toByteArray(position));
  }

  private byte[] randomKeyAt(byte[] other) {
    byte[] key = key(Longs.fromByteArray(other), random.nextInt(3000), random.nextInt(3));
    return random.nextInt(8) == 0 ? Arrays.copyOf(key, random.nextInt(8, key.length)) : key;
  }

  private static byte[] key(long position, int name, long stamp) {
    return ByteBuffer.allocate(18).putLong(position).putShort((short) name).putLong(~stamp).array();
  }

  private byte[] randomValue() {
    byte[] value = new byte[random.nextInt(random.nextInt(2000) == 0 ? 100_000 : 40)];
    random.nextBytes(value);
    return value;
  }
}
