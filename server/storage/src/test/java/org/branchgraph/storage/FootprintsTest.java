package org.branchgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FootprintsTest {
  private static final int BYTES = 4 << 20;

  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource({
    "GRAPH, 40, 1", "GRAPH, 2000, 1", "GRAPH, 2000, 16", "GRAPH, 400000, 1", "GRAPH, 400000, 256",
    "CONTENT, 40, 1", "CONTENT, 2000, 1", "CONTENT, 2000, 16", "CONTENT, 400000, 1",
        "CONTENT, 400000, 256"
  })
  void foreseesTheRoomThatRowsTake(Column column, int valueBytes, int symbols) {
    Random random = new Random(1);
    List<Batch.Put> rows = new ArrayList<>();
    Batch batch = new Batch();
    for (int i = 0; i < BYTES / valueBytes; i++) {
      byte[] key = ByteBuffer.allocate(24).putLong(i).putLong(random.nextLong()).array();
      byte[] value = new byte[valueBytes];
      for (int at = 0; at < valueBytes; at++) {
        value[at] = (byte) random.nextInt(symbols);
      }
      rows.add(new Batch.Put(column, key, value));
      batch.put(column, key, value);
    }
    try (RocksStore store = RocksStore.open(dir, 32 << 20, 2, 256)) {
      long foreseen = store.bytesToHold(rows);
      store.write(batch);
      store.flush();

      long taken = store.room().storeBytes();
      assertThat(foreseen).isBetween(taken * 9 / 10 - (64 << 10), 2 * taken);
    }
  }
}
