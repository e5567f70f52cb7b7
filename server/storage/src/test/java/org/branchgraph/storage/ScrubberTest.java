package org.branchgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(strings = {".blob", ".pack"})
class ScrubberTest {
  @Parameter String contentFiles;
  @TempDir Path dir;
  private RocksStore store;

  @BeforeEach
  void fill() {
    store = RocksStore.open(dir, 256 << 20, 2, 256);
    if (contentFiles.equals(".pack")) {
      store.usePacks();
    }
    Random random = new Random(1);
    Batch batch = new Batch();
    for (int i = 0; i < 1000; i++) {
      byte[] value = new byte[1000];
      random.nextBytes(value);
      batch.put(Column.GRAPH, Longs.toByteArray(i), value);
      batch.put(Column.CONTENT, Longs.toByteArray(i), value);
    }
    store.write(batch);
    store.flush();
    assertThat(scrub()).isEmpty();
  }

  @AfterEach
  void close() {
    store.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"GRAPH", "CONTENT"})
  void findsOneFlippedBitAndTellsWhichRangeItIsIn(Column column) throws IOException {
    flip(largest(column == Column.GRAPH ? ".sst" : contentFiles), 0.55);

    assertThat(scrub()).isNotEmpty();
    assertThat(store.areTablesWhole()).isEqualTo(column == Column.CONTENT);
    assertThat(
            LongStream.range(0, 10)
                .filter(i -> !store.isWhole(KeyRange.ofPositions(column, 100 * i, 100 * i + 100))))
        .containsExactly(5L);
  }

  @Test
  void findsDamageToTheManifest() throws IOException {
    // Long enough for records that span blocks.
    while (Files.size(largest("MANIFEST")) < 70_000) {
      Batch batch = new Batch();
      batch.put(Column.META, new byte[2000], new byte[0]);
      store.write(batch);
      store.flush();
    }
    assertThat(scrub()).isEmpty();
    flip(largest("MANIFEST"), 0.2);
    assertThat(scrub()).contains("checksum");
  }

  @Test
  void findsThatAFileOfContentIsMissing() throws IOException {
    store.close();
    Files.delete(largest(contentFiles));
    store = RocksStore.open(dir, 256 << 20, 2, 256);
    assertThat(scrub()).contains(contentFiles);
    assertThat(store.areTablesWhole()).isFalse();
  }

  @Test
  void damagedContentThatHasBeenErasedHarmsNothing() throws IOException {
    flip(largest(contentFiles), 0.55);
    Batch batch = new Batch();
    batch.clear(KeyRange.ofPositions(Column.CONTENT, 100, 900));
    store.write(batch);
    store.flush();

    assertThat(scrub()).isEmpty();
    assertThat(store.reclaim(KeyRange.ofPositions(Column.CONTENT, 0, 1000))).isTrue();
    assertThat(store.get(Column.CONTENT, Longs.toByteArray(950))).hasSize(1000);
  }

  private String scrub() {
    return new Scrubber(store, rest -> {}).findDamage();
  }

  private Path largest(String kind) throws IOException {
    try (Stream<Path> files = Files.list(dir)) {
      return files
          .filter(file -> file.getFileName().toString().contains(kind))
          .max(Comparator.comparingLong(file -> file.toFile().length()))
          .orElseThrow();
    }
  }

  private static void flip(Path path, double share) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      long at = (long) (file.length() * share);
      file.seek(at);
      int old = file.read();
      file.seek(at);
      file.write(old ^ 1);
    }
  }
}
