package org.branchgraph.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Stores that are hard to open: those of earlier releases, and those that lack a table. */
class OldStoreTest {
  private static final int RECORDS = 2000;
  private static final KeyRange FIRST = KeyRange.ofPositions(Column.GRAPH, 0, RECORDS / 4);
  private static final KeyRange REST = KeyRange.ofPositions(Column.GRAPH, RECORDS / 4, RECORDS);

  @TempDir Path dir;

  @Test
  void largeValuesThatCompressWellStaySmall() throws RocksDBException {
    writeOld(i -> noise(i, 50, 20_000));
    assertThat(RocksStore.bytesToUpgrade(dir)).isLessThan(2 << 20);

    try (RocksStore store = open()) {
      assertThat(store.diskBytes()).isLessThan(1 << 20);
      for (int i = 0; i < RECORDS; i++) {
        assertThat(store.get(Column.GRAPH, Longs.toByteArray(i))).isEqualTo(noise(i, 50, 20_000));
      }
    }
  }

  @Test
  void theRoomThatAnUpgradeNeedsIsKnownBeforehand() throws RocksDBException {
    writeOld(i -> noise(i, 10, 900));
    String[] files = dir.toFile().list();

    long needed = RocksStore.bytesToUpgrade(dir);

    assertThat(dir.toFile().list()).containsExactlyInAnyOrder(files);
    try (RocksStore store = open()) {
      assertThat(needed).isBetween(store.diskBytes(), 3 * store.diskBytes());
    }
  }

  @Test
  void aBadByteThatTheUpgradeMeetsCostsOnlyItsOwnRange(@TempDir Path other)
      throws IOException, RocksDBException {
    writeOld(i -> noise(i, 300, 300));
    Path table = onlyFile("*.sst");
    byte[] bytes = Files.readAllBytes(table);
    bytes[bytes.length / 2] ^= 1;
    Files.write(table, bytes);

    assertOnlyFirstIsSalvaged(other);
  }

  @Test
  void aMissingTableCostsOnlyItsOwnRange(@TempDir Path other) throws IOException {
    try (RocksStore store = open()) {
      for (int i : List.of(1, RECORDS - 1)) {
        Batch batch = new Batch();
        batch.put(Column.GRAPH, Longs.toByteArray(i), noise(i, 300, 300));
        store.write(batch);
        store.flush();
      }
    }
    Files.delete(onlyFile("records-3.sst"));

    assertOnlyFirstIsSalvaged(other);
  }

  @Test
  void aStoreThatLacksAFileOfContentIsNotRepairedInPlace() throws IOException {
    try (RocksStore store = open()) {
      Batch batch = new Batch();
      batch.put(Column.CONTENT, Longs.toByteArray(1), noise(1, 5000, 5000));
      store.write(batch);
      store.flush();
      assertThat(store.areTablesWhole()).isTrue();
    }
    Files.delete(onlyFile("*.blob"));

    try (RocksStore store = RocksStore.openToRepair(dir, 16 << 20, 2, 100)) {
      assertThat(store.areTablesWhole()).isFalse();
    }
  }

  private void assertOnlyFirstIsSalvaged(Path other) {
    assertThatThrownBy(this::open).cause().matches(Damage::is);
    try (RocksStore store = RocksStore.openToRepair(dir, 16 << 20, 2, 100);
        RocksStore rebuilt = RocksStore.open(other, 16 << 20, 2, 100)) {
      assertThat(store.areTablesWhole()).isFalse();
      assertThat(store.isWhole(REST)).isFalse();
      assertThat(store.isWhole(FIRST)).isTrue();
      store.copy(FIRST, rebuilt);
      assertThat(rebuilt.get(Column.GRAPH, Longs.toByteArray(1))).isEqualTo(noise(1, 300, 300));
    }
  }

  private RocksStore open() {
    return RocksStore.open(dir, 16 << 20, 2, 100);
  }

  private Path onlyFile(String glob) throws IOException {
    try (var files = Files.newDirectoryStream(dir, glob)) {
      return Iterables.getOnlyElement(files);
    }
  }

  /** So many random bytes, and then zeros. */
  private static byte[] noise(int seed, int random, int length) {
    byte[] bytes = new byte[random];
    new Random(seed).nextBytes(bytes);
    return Arrays.copyOf(bytes, length);
  }

  private void writeOld(IntFunction<byte[]> values) throws RocksDBException {
    RocksDB.loadLibrary();
    List<ColumnFamilyHandle> families = new ArrayList<>();
    var columns =
        Stream.of("default", "graph", "content")
            .map(name -> new ColumnFamilyDescriptor(name.getBytes(UTF_8)))
            .toList();
    try (DBOptions options =
            new DBOptions().setCreateIfMissing(true).setCreateMissingColumnFamilies(true);
        FlushOptions flush = new FlushOptions();
        RocksDB db = RocksDB.open(options, dir.toString(), columns, families)) {
      for (int i = 0; i < RECORDS; i++) {
        db.put(families.get(1), Longs.toByteArray(i), values.apply(i));
      }
      db.flush(flush, families);
    }
  }
}
