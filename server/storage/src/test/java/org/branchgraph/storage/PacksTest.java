package org.branchgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.PackedContent;
import org.branchgraph.core.store.Parcels;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Content and parcels on real files. The simulation's {@code RealStoreTest} cuts the power. */
class PacksTest {
  private static final int TABLE_BYTES = 1 << 20;
  private static final int CONTENT_BYTES = 4000;
  private static final long FORK = 1L << 32;
  private static final KeyRange ALL = contentOf(0, Long.MAX_VALUE);

  private final Random random = new Random(1);
  private final AtomicLong free = new AtomicLong(1L << 40);
  private final NavigableMap<Long, byte[]> model = new TreeMap<>();
  @TempDir Path dir;
  private RocksStore store;

  @BeforeEach
  void open() {
    store = RocksStore.open(dir, 64 << 20, 2, 16, free::get, new DiskActivity(), TABLE_BYTES);
  }

  @AfterEach
  void close() {
    store.close();
  }

  private void restart() {
    close();
    open();
  }

  @Test
  void erasingAForkRewritesOnlyWhatSharedItsPacks() {
    store.usePacks();
    put(0, 2000);
    for (int i = 0; i < 20; i++) {
      put(10_000 + i, 1);
      put(FORK + 100 * i, 100);
      store.flush();
    }
    Map<String, Long> before = files(".pack");

    erase(FORK, 2 * FORK);
    assertThat(store.reclaim(contentOf(FORK, 2 * FORK))).isTrue();

    assertThat(sum(Maps.difference(before, files(".pack")).entriesOnlyOnRight()))
        .isLessThan(21L * CONTENT_BYTES);
    assertOnlyLiveContentIsOnDisk();
  }

  @Test
  void aShardThatLeavesTakesItsFilesAlongAndNeedsNoRoom() {
    store.usePacks();
    store.noteShardBound(1000);
    store.noteShardBound(2000);
    for (int i = 0; i < 10; i++) {
      List.of(0, 1000, 2000).forEach(shard -> put(shard + random.nextInt(900), 10));
      store.flush();
    }
    assertThat(store.approximateBytes(contentOf(1000, 2000)))
        .isCloseTo(100L * CONTENT_BYTES, withinPercentage(5));
    Map<String, Long> before = files(".pack");
    free.set(0);

    erase(1000, 2000);
    store.flush();

    assertThat(before).hasSize(30).containsAllEntriesOf(files(".pack"));
    assertThat(files(".pack")).hasSize(20);
    assertMatchesModel();
  }

  @Test
  void whatWasDeletedBeforeARestartIsFreedOnceThereIsRoom() {
    store.usePacks();
    put(0, 600);
    store.flush();
    Batch batch = new Batch();
    for (long position = 0; position < 600; position += 2) {
      batch.delete(Column.CONTENT, Longs.toByteArray(position));
      model.remove(position);
    }
    store.write(batch);
    store.flush();
    restart();

    free.set(1000);
    assertThat(store.reclaim(ALL)).isFalse();
    free.set(1L << 40);
    assertThat(store.reclaim(ALL)).isTrue();

    assertOnlyLiveContentIsOnDisk();
  }

  @Test
  void anOpenCursorKeepsThePacksThatItMayRead() {
    store.usePacks();
    put(0, 2000);
    store.flush();
    Map<Long, byte[]> then = new TreeMap<>(model);

    try (Cursor cursor = store.scan(ALL)) {
      erase(100, 1900);
      assertThat(store.reclaim(ALL)).isTrue();
      assertMatches(cursor, then);
    }

    store.flush();
    assertOnlyLiveContentIsOnDisk();
  }

  @Test
  void earlierContentStaysWhereItIsUntilItIsErased() {
    AtomicInteger warnings = new AtomicInteger();
    store.beforePacks(warnings::incrementAndGet);
    put(0, 300);
    store.flush();
    assertThat(store.reclaim(ALL)).isTrue();
    assertThat(warnings).hasValue(0);
    assertThat(dir.toFile().list()).noneMatch(name -> name.matches("(places|content)-.*"));
    Map<String, Long> blobs = files(".blob");

    store.usePacks();
    put(200, 300);
    store.flush();
    assertThat(warnings).hasValue(1);
    restart();
    assertThat(store.usesPacks()).isTrue();
    assertThat(files(".blob")).isEqualTo(blobs);
    Batch batch = new Batch();
    for (long position : new long[] {100, 250, 400}) {
      batch.delete(Column.CONTENT, Longs.toByteArray(position));
      model.remove(position);
    }
    store.write(batch);
    store.flush();
    assertMatchesModel();

    erase(0, 300);
    assertThat(store.reclaim(ALL)).isTrue();
    assertThat(store.diskBytes() - store.files().columns().fileBytes()).isLessThan(50_000);
    assertMatchesModel();
  }

  @Test
  void writesAndReadsGoOnBesideRepacking() {
    store.usePacks();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (int round = 0; round < 300; round++) {
                put(random.nextInt(400), 40);
                int from = random.nextInt(400);
                erase(from, from + 30);
                if (round % 3 == 0) {
                  store.flush();
                  assertMatchesModel();
                }
              }
            });
    while (!writer.isDone()) {
      assertThat(store.reclaim(ALL)).isTrue();
    }
    writer.join();
    store.flush();
    restart();
    assertMatchesModel();
  }

  @Test
  void largeContentIsReadAndCheckedBlockByBlock() throws IOException {
    store.usePacks();
    byte[] content = new byte[8 << 20];
    random.nextBytes(content);
    model.put(5L, content);
    Batch batch = new Batch();
    batch.put(Column.CONTENT, Longs.toByteArray(5), content);
    store.write(batch);
    store.flush();
    assertMatchesModel();
    assertThat(store.isWhole(ALL)).isTrue();

    damage("content-1.pack");

    assertThat(store.isWhole(ALL)).isFalse();
    assertThatThrownBy(() -> store.get(Column.CONTENT, Longs.toByteArray(5)))
        .cause()
        .matches(Damage::is);
  }

  @Test
  void aParcelShowsOnlyOnceItIsAdoptedAndOnlyOnce() throws IOException {
    store.usePacks();
    put(0, 50);
    Map<Long, byte[]> rows = writeParcel();
    restart();
    assertMatchesModel();
    Map<String, Long> packs = files(".pack");
    Batch batch = new Batch();
    batch.clear(contentOf(20, 30));
    batch.put(Column.META, KeyRange.metaKey(1, 1), new byte[] {7});

    assertThat(store.parcels().adopt("load", batch)).isTrue();
    model.subMap(20L, 30L).clear();
    model.putAll(rows);
    put(25, 20);
    store.flush();
    restart();
    assertThat(store.parcels().adopt("load", batch)).isTrue();
    store.parcels().discard("load");

    assertThat(store.parcels().adopt("load", batch)).isFalse();
    assertThat(files(".pack")).containsAllEntriesOf(packs);
    assertThat(store.get(Column.META, KeyRange.metaKey(1, 1))).containsExactly(7);
    assertMatches(store.scan(Interval.ALL.in(Column.GRAPH)), rows);
    assertMatchesModel();
  }

  @ParameterizedTest
  @ValueSource(strings = {"records-1.sst", "places-1.sst", "content-2.pack"})
  void aParcelThatIsDamagedWhileItWaitsIsRefused(String name) throws IOException {
    store.usePacks();
    writeParcel();
    close();
    damage(name);
    open();

    assertThat(store.parcels().adopt("load", new Batch())).isFalse();
    store.parcels().discard("load");

    assertThat(dir.toFile().list()).noneMatch(file -> file.matches("(records|places|content)-.*"));
    assertMatchesModel();
  }

  @Test
  void aParcelRefusesDamagedContentAndLeavesNothing() throws IOException {
    store.usePacks();
    byte[] packed = PackedContent.pack(anyContent());
    try (Parcels.Writer parcel = store.parcels().create("load")) {
      parcel.add(Column.CONTENT, Longs.toByteArray(1), packed);
      packed[100]++;
      assertThatIOException()
          .isThrownBy(() -> parcel.add(Column.CONTENT, Longs.toByteArray(2), packed));
    }

    assertThat(store.parcels().names()).isEmpty();
    assertThat(files(".pack")).isEmpty();
  }

  private void damage(String name) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(dir.resolve(name).toFile(), "rw")) {
      file.seek(file.length() / 2);
      file.writeLong(-1);
    }
  }

  private Map<Long, byte[]> writeParcel() throws IOException {
    Map<Long, byte[]> rows = new TreeMap<>();
    try (Parcels.Writer parcel = store.parcels().create("load")) {
      for (long position = 40; position < 700; position++) {
        byte[] content = anyContent();
        rows.put(position, content);
        parcel.add(Column.GRAPH, Longs.toByteArray(position), content);
        parcel.add(Column.CONTENT, Longs.toByteArray(position), PackedContent.pack(content));
      }
      parcel.finish();
    }
    return rows;
  }

  private void put(long first, int count) {
    for (long position = first; position < first + count; position++) {
      byte[] content = anyContent();
      model.put(position, content);
      Batch batch = new Batch();
      batch.put(Column.CONTENT, Longs.toByteArray(position), content);
      store.write(batch);
    }
  }

  private byte[] anyContent() {
    byte[] content = new byte[CONTENT_BYTES];
    random.nextBytes(content);
    return content;
  }

  private void erase(long from, long to) {
    Batch batch = new Batch();
    batch.clear(contentOf(from, to));
    store.write(batch);
    model.subMap(from, to).clear();
  }

  private static KeyRange contentOf(long from, long to) {
    return KeyRange.ofPositions(Column.CONTENT, from, to);
  }

  private void assertOnlyLiveContentIsOnDisk() {
    assertThat(sum(files(".pack")))
        .isCloseTo((long) model.size() * CONTENT_BYTES, withinPercentage(1));
    assertMatchesModel();
  }

  private void assertMatchesModel() {
    assertMatches(store.scan(ALL), model);
    for (long position = 0; position < 500; position += 5) {
      assertThat(store.get(Column.CONTENT, Longs.toByteArray(position)))
          .isEqualTo(model.get(position));
    }
  }

  private static void assertMatches(Cursor cursor, Map<Long, byte[]> expected) {
    try (cursor) {
      expected.forEach(
          (position, content) -> {
            assertThat(Longs.fromByteArray(cursor.key())).isEqualTo(position);
            assertThat(Arrays.equals(cursor.value(), content)).isTrue();
            cursor.next();
          });
      assertThat(cursor.valid()).isFalse();
    }
  }

  private Map<String, Long> files(String suffix) {
    return Stream.of(Objects.requireNonNull(dir.toFile().listFiles()))
        .filter(file -> file.getName().endsWith(suffix))
        .collect(Collectors.toMap(File::getName, File::length));
  }

  private static long sum(Map<String, Long> files) {
    return files.values().stream().mapToLong(Long::longValue).sum();
  }
}
