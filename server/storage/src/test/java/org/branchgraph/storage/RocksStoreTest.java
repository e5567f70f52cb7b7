package org.branchgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOError;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.CacheMiss;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Room;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RocksStoreTest {
  private static final int FILES_MAX = 256;

  private final Random random = new Random(1);
  @TempDir Path dir;

  @Test
  void behavesAsSortedMaps() {
    Map<Column, NavigableMap<byte[], byte[]>> model = new EnumMap<>(Column.class);
    try (RocksStore store = open()) {
      for (int step = 0; step < 5_000; step++) {
        Column column = Column.values()[random.nextInt(3)];
        var expected = model.computeIfAbsent(column, c -> new TreeMap<>(Arrays::compareUnsigned));
        changeBoth(store, column, expected);
        if (step % 700 == 0) {
          store.flush();
        }
        byte[] key = randomKey();
        assertThat(store.get(column, key)).isEqualTo(expected.get(key));
        compareScan(store, randomRange(column), expected);
      }
    }
  }

  @Test
  void aLaneWaitsForNoFileWhileTheDiskIsInUse() throws IOException, InterruptedException {
    AtomicLong bytesRead = new AtomicLong();
    AtomicLong nanos = new AtomicLong();
    DiskActivity disk = new DiskActivity(bytesRead::get, nanos::get);
    try (RocksStore store =
        RocksStore.open(dir, 32 << 20, 2, FILES_MAX, () -> 1L << 40, disk, 64 << 20)) {
      fill(store, Column.GRAPH, 60_000);
      assumeTrue(
          evict(store.files().columns().records.tiers().getFirst()), "the files are on a disk");
      IntPredicate isFound =
          i -> {
            try (Cursor cursor =
                store.scanWithoutWaiting(KeyRange.ofPositions(Column.GRAPH, i, i + 1))) {
              return cursor.valid();
            }
          };
      assertThat(isFound.test(10)).isTrue();

      bytesRead.addAndGet(4096);
      nanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
      assertThat(isFound.test(10)).isTrue();
      assertThatThrownBy(() -> isFound.test(300)).isInstanceOf(CacheMiss.class);
      store.scan(KeyRange.ofPositions(Column.GRAPH, 300, 301)).close();
      assertThat(isFound.test(300)).isTrue();

      nanos.addAndGet(TimeUnit.SECONDS.toNanos(11));
      assertThat(isFound.test(600)).isTrue();
    }
  }

  @Test
  void noReadTouchesAMappedPageWhichTheKernelCouldTakeBack() throws IOException {
    try (RocksStore store = open()) {
      fill(store, Column.GRAPH, 200);
      for (int i = 0; i < 2000; i++) {
        store.scan(KeyRange.ofPositions(Column.GRAPH, i, i + 1)).close();
      }
      assertThat(store.areTablesWhole()).isTrue();

      Pattern resident =
          Pattern.compile(Pattern.quote(dir.toRealPath() + "/records-") + "(?s:.*?)Rss: +(\\d+)");
      assertThat(resident.matcher(Files.readString(Path.of("/proc/self/smaps"))).results())
          .map(found -> found.group(1))
          .containsOnly("0");
    }
  }

  /** Drops its first table from the page cache. Returns whether the file system lets it go. */
  private static boolean evict(Tier tier) throws IOException, InterruptedException {
    Path table = tier.pieces().getFirst().table().path;
    new ProcessBuilder("dd", "if=" + table, "iflag=nocache", "count=0").start().waitFor();
    try (FileChannel file = FileChannel.open(table);
        Arena arena = Arena.ofConfined()) {
      return !file.map(FileChannel.MapMode.READ_ONLY, 300 * 60_000, 60_000, arena).isLoaded();
    }
  }

  @Test
  void crashKeepsAPrefixOfWholeBatches() {
    int flushed = 100;
    try (RocksStore store = open()) {
      // The content overflows its write buffer many times; the counter never would by itself.
      for (int i = 0; i < 2_000; i++) {
        Batch batch = new Batch();
        batch.put(Column.CONTENT, position(i), bytes(8_000));
        batch.put(Column.META, position(0), position(i));
        store.write(batch);
        if (i == flushed) {
          store.flush();
        }
      }
    }
    try (RocksStore store = open()) {
      long last = ByteBuffer.wrap(store.get(Column.META, position(0))).getLong();
      assertThat(last).isGreaterThanOrEqualTo(flushed);
      assertThat(store.get(Column.CONTENT, position(last))).isNotNull();
      assertThat(store.get(Column.CONTENT, position(last + 1))).isNull();
    }
  }

  @Test
  void countsContentAndGivesItsSpaceBack() {
    KeyRange all = KeyRange.ofPositions(Column.CONTENT, 0, 1_000);
    try (RocksStore store = open()) {
      fill(store, Column.CONTENT, 10_000);
      assertThat(store.approximateBytes(all)).isBetween(5_000_000L, 15_000_000L);

      Batch clear = new Batch();
      clear.clear(all);
      store.write(clear);
      store.reclaim(all);
      assertThat(store.diskBytes()).isLessThan(1_000_000L);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1L << 40, 3 << 20})
  void repacksContentInStepsThatFitTheDisk(long freeBytes) {
    List<Long> sizes = new ArrayList<>();
    var opened = new AtomicReference<RocksStore>();
    LongSupplier free =
        () -> {
          sizes.add(opened.get().diskBytes());
          return freeBytes;
        };
    try (RocksStore store = RocksStore.open(dir, 64 << 20, 1, FILES_MAX, free)) {
      opened.set(store);
      long full = fillAndDeleteHalf(store);
      store.reclaim(KeyRange.ofPositions(Column.CONTENT, 0, 1 << 20));

      assertThat(store.diskBytes()).isLessThan(full * 6 / 10);
      // What a step frees is half of the files that it takes on.
      for (int i = 1; i < sizes.size(); i++) {
        assertThat(2 * (sizes.get(i - 1) - sizes.get(i)))
            .isLessThan(Math.min(full / 10, freeBytes));
      }
      for (int i = 1; i < 4_000; i += 2) {
        assertThat(store.get(Column.CONTENT, position(i))).hasSize(10_000);
      }
    }
  }

  @Test
  void repacksNothingOnADiskWithoutRoomForIt() {
    try (RocksStore store = RocksStore.open(dir, 64 << 20, 1, FILES_MAX, () -> 1 << 20)) {
      long full = fillAndDeleteHalf(store);
      store.reclaim(KeyRange.ofPositions(Column.CONTENT, 0, 1 << 20));
      assertThat(store.diskBytes()).isGreaterThan(full * 9 / 10);
    }
  }

  @Test
  void aSmallRangeWaitsForRoomForAllThatItsCompactionWouldRewrite() {
    AtomicLong free = new AtomicLong(4 << 20);
    try (RocksStore store = RocksStore.open(dir, 256 << 20, 1, FILES_MAX, free::get)) {
      for (int file = 0; file < 5; file++) {
        fill(store, Column.META, 1_000);
      }
      KeyRange hundredth = KeyRange.ofPositions(Column.META, 500, 510);
      long before = store.diskBytes();
      assertThat(store.reclaim(hundredth)).isFalse();
      assertThat(store.diskBytes()).isEqualTo(before);

      free.set(12 << 20);
      assertThat(store.reclaim(hundredth)).isTrue();
      assertThat(store.diskBytes()).isLessThan(before / 2);
    }
  }

  @Test
  void aCompactionThatTheGuardAbortsHarmsNothingAndSucceedsLater() {
    AtomicLong free = new AtomicLong(100 << 20);
    KeyRange all = KeyRange.ofPositions(Column.META, 0, 1_000);
    try (RocksStore store = open()) {
      try (var _ =
          new CompactionGuard(
              store.files().db(), () -> new Room(1L << 40, free.get(), 0), () -> {})) {
        fill(store, Column.META, 1_000);
        assertThat(store.reclaim(all)).isTrue();
        free.set(49 << 20);
        for (int tries = 0; store.reclaim(all); tries++) {
          assertThat(tries).isLessThan(10_000);
          fill(store, Column.META, 1_000);
        }
      }
      fill(store, Column.META, 500);
      assertThat(store.reclaim(all)).isTrue();
      assertThat(store.get(Column.META, position(7))).hasSize(500);
    }
  }

  /** Leaves 40 blob files of a megabyte, each half dead. Returns the store's size. */
  private long fillAndDeleteHalf(RocksStore store) {
    Batch deletions = new Batch();
    for (int file = 0; file < 40; file++) {
      Batch batch = new Batch();
      for (int i = 100 * file; i < 100 * (file + 1); i += 2) {
        batch.put(Column.CONTENT, position(i), bytes(10_000));
        batch.put(Column.CONTENT, position(i + 1), bytes(10_000));
        deletions.delete(Column.CONTENT, position(i));
      }
      store.write(batch);
      store.flush();
    }
    store.write(deletions);
    return store.diskBytes();
  }

  @Test
  void keepsNoMoreFilesOpenThanItMayHoweverManyFlushesLeftContent() throws IOException {
    try (RocksStore store = open()) {
      flushContent(store, 2 * FILES_MAX);
      for (int i = 0; i < 2 * FILES_MAX; i++) {
        assertThat(store.get(Column.CONTENT, position(i))).hasSize(1_000);
      }
      // The cache of open files rounds up each of its 64 parts.
      assertThat(openFiles()).isBetween(1L, FILES_MAX + 64L);
    }
  }

  @Test
  void aMissingTableAmongManyIsFoundAtTheStart() throws IOException {
    try (RocksStore store = open()) {
      flushContent(store, 100);
    }
    try (Stream<Path> files = Files.list(dir)) {
      List<Path> tables = files.filter(file -> file.toString().endsWith(".sst")).sorted().toList();
      Files.delete(tables.get(tables.size() / 2));
    }
    assertThatThrownBy(this::open).cause().matches(Damage::is);
  }

  @Test
  void damagedFileIsAnErrorAndNotAShortScan() throws IOException {
    try (RocksStore store = open()) {
      fill(store, Column.GRAPH, 100);
    }
    try (Stream<Path> files = Files.list(dir)) {
      Path table =
          files
              .filter(file -> file.getFileName().toString().startsWith("records-"))
              .findAny()
              .orElseThrow();
      byte[] bytes = Files.readAllBytes(table);
      bytes[bytes.length / 2] ^= 1;
      Files.write(table, bytes);
    }
    try (RocksStore store = open();
        Cursor cursor = store.scan(KeyRange.ofPositions(Column.GRAPH, 0, 1_000))) {
      assertThatThrownBy(
              () -> {
                while (cursor.valid()) {
                  cursor.next();
                }
              })
          .isInstanceOf(IOError.class)
          .cause()
          .matches(Damage::is);
    }
  }

  @Test
  void behavesAsSortedMapsWhenBatchesOutgrowTheBuffer() {
    var expected = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
    try (RocksStore store = open()) {
      for (int step = 0; step < 300; step++) {
        Batch batch = new Batch();
        for (int i = random.nextInt(step % 10 == 0 ? 9_000 : 900); i > 0; i--) {
          byte[] key = randomKey();
          expected.put(key, bytes(random.nextInt(40)));
          batch.put(Column.GRAPH, key, expected.get(key));
        }
        store.write(batch);
        changeBoth(store, Column.GRAPH, expected);
        compareScan(store, randomRange(Column.GRAPH), expected);
      }
    }
  }

  @Test
  void aScanBesideAWriterSeesOneWholeBatchThatIsNotOld() {
    var written = new AtomicLong();
    try (RocksStore store = open()) {
      Runnable writer =
          () -> {
            for (long round = 1; round <= 20_000; round++) {
              Batch batch = new Batch();
              for (int i = 0; i < 4; i++) {
                batch.put(Column.GRAPH, position(i), position(round));
              }
              batch.put(Column.CONTENT, position(0), new byte[round % 500 == 0 ? 400_000 : 900]);
              store.write(batch);
              written.set(round);
            }
          };
      var writing = CompletableFuture.runAsync(writer);
      while (!writing.isDone()) {
        long before = written.get();
        List<Long> rounds = new ArrayList<>();
        store.forEachValue(
            KeyRange.ofPositions(Column.GRAPH, 0, 4),
            value -> rounds.add(ByteBuffer.wrap(value).getLong()));
        if (before > 0) {
          assertThat(rounds).hasSize(4).containsOnly(rounds.getFirst());
          assertThat(rounds.getFirst()).isGreaterThanOrEqualTo(before);
        }
      }
      writing.join();
    }
  }

  @Test
  void scansOfSinglePositionsInAnyOrderSeeAllFiles() {
    var expected = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
    try (RocksStore store = open()) {
      for (int file = 0; file < 12; file++) {
        Batch batch = new Batch();
        for (int i = 0; i < 2_000; i++) {
          byte[] key = ByteBuffer.allocate(9).putLong(random.nextInt(3_000)).put(bytes(1)).array();
          expected.put(key, bytes(100));
          batch.put(Column.GRAPH, key, expected.get(key));
        }
        int cleared = random.nextInt(3_000);
        batch.clear(KeyRange.ofPositions(Column.GRAPH, cleared, cleared + 20));
        expected.subMap(position(cleared), position(cleared + 20)).clear();
        store.write(batch);
        store.flush();
        for (int i = 0; i < 3_000; i++) {
          int at = random.nextInt(3_000);
          compareScan(store, KeyRange.ofPositions(Column.GRAPH, at, at + 1), expected);
        }
      }
    }
  }

  private RocksStore open() {
    return RocksStore.open(dir, 16 << 20, 2, FILES_MAX);
  }

  private void flushContent(RocksStore store, int times) {
    for (int i = 0; i < times; i++) {
      Batch batch = new Batch();
      batch.put(Column.CONTENT, position(i), bytes(1_000));
      store.write(batch);
      store.flush();
    }
  }

  private long openFiles() throws IOException {
    String folder = dir.toRealPath().toString();
    long count = 0;
    for (File descriptor : new File("/proc/self/fd").listFiles()) {
      count += descriptor.getCanonicalPath().startsWith(folder) ? 1 : 0;
    }
    return count;
  }

  private void fill(RocksStore store, Column column, int valueBytes) {
    Batch batch = new Batch();
    for (int i = 0; i < 1_000; i++) {
      batch.put(column, position(i), bytes(valueBytes));
    }
    store.write(batch);
    store.flush();
  }

  private void changeBoth(RocksStore store, Column column, NavigableMap<byte[], byte[]> expected) {
    Batch batch = new Batch();
    for (int i = random.nextInt(4); i > 0; i--) {
      int kind = random.nextInt(100);
      byte[] key = randomKey();
      if (kind == 0) {
        KeyRange range = randomRange(column);
        batch.clear(range);
        expected.subMap(range.from(), range.to()).clear();
      } else if (kind < 30) {
        batch.delete(column, key);
        expected.remove(key);
      } else {
        byte[] value = bytes(random.nextInt(1_000));
        batch.put(column, key, value);
        expected.put(key, value);
      }
    }
    store.write(batch);
  }

  private void compareScan(RocksStore store, KeyRange range, NavigableMap<byte[], byte[]> all) {
    var expected = all.subMap(range.from(), true, range.to(), false);
    try (Cursor cursor = store.scan(range)) {
      for (var entry = expected.firstEntry(); entry != null; ) {
        assertThat(cursor.key()).isEqualTo(entry.getKey());
        assertThat(cursor.value()).isEqualTo(entry.getValue());
        byte[] target = randomKey();
        if (random.nextInt(8) == 0 && Arrays.compareUnsigned(target, entry.getKey()) > 0) {
          cursor.seek(target);
          entry = expected.ceilingEntry(target);
        } else {
          cursor.next();
          entry = expected.higherEntry(entry.getKey());
        }
      }
      assertThat(cursor.valid()).isFalse();
    }
  }

  private KeyRange randomRange(Column column) {
    byte[] a = randomKey();
    byte[] b = randomKey();
    return Arrays.compareUnsigned(a, b) <= 0
        ? new KeyRange(column, a, b)
        : new KeyRange(column, b, a);
  }

  /** Few positions, so that ranges within one, up to the next and across several all occur. */
  private byte[] randomKey() {
    byte[] position = position(random.nextInt(6));
    return random.nextInt(4) == 0
        ? position
        : ByteBuffer.allocate(9).put(position).put((byte) (8 * random.nextInt(32))).array();
  }

  private static byte[] position(long position) {
    return ByteBuffer.allocate(8).putLong(position).array();
  }

  private byte[] bytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }
}
