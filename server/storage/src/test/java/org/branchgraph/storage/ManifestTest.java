package org.branchgraph.storage;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestTest {
  private static final int FLUSHES = 4;

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"no CURRENT", "no manifest", "a short manifest"})
  void aStoreThatLacksPartOfItsListOfFilesIsDamagedAndLeftAlone(String damage) throws IOException {
    try (RocksStore store = open()) {
      for (byte i = 0; i < FLUSHES; i++) {
        Batch batch = new Batch();
        batch.put(Column.CONTENT, new byte[] {i}, new byte[1000]);
        store.write(batch);
        store.flush();
      }
    }
    Path current = dir.resolve("CURRENT");
    Path hit =
        damage.equals("no CURRENT") ? current : dir.resolve(Files.readString(current).strip());
    byte[] whole = Files.readAllBytes(hit);
    if (damage.equals("a short manifest")) {
      try (FileChannel file = FileChannel.open(hit, WRITE)) {
        file.truncate(whole.length - 100);
      }
    } else {
      Files.delete(hit);
    }
    String[] files = dir.toFile().list();

    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(() -> open().close()).cause().matches(Damage::is);
    }

    assertThat(dir.toFile().list()).containsExactlyInAnyOrder(files);
    Files.write(hit, whole);
    try (RocksStore store = open()) {
      assertThat(store.get(Column.CONTENT, new byte[] {FLUSHES - 1})).hasSize(1000);
    }
  }

  private RocksStore open() {
    return RocksStore.open(dir, 16 << 20, 2, 100);
  }
}
