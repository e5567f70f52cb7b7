package org.branchgraph.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.branchgraph.core.cluster.recovery.SetAside;
import org.branchgraph.core.cluster.recovery.SetAside.History;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.storage.RocksStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SetAsideFoldersTest {
  private static final String ADDRESS = "127.0.0.1:7401";
  private static final History HISTORY = new History(-7, 1);
  private static final byte[] KEY = {1, 2, 3, 4, 5, 6, 7, 8, 9};

  @TempDir Path dir;

  @Test
  void aKeptStoreHasWhatWasNotFlushed() throws IOException {
    try (DataFolder folder = DataFolder.open(dir, ADDRESS);
        RocksStore store = open(folder.store())) {
      SetAside aside = new SetAsideFolders(folder, store);
      aside.note(HISTORY);
      assertThat(new SetAsideFolders(folder, store).history()).isEqualTo(HISTORY);
      Batch batch = new Batch();
      batch.put(Column.GRAPH, KEY, KEY);
      batch.put(Column.CONTENT, KEY, KEY);
      store.write(batch);

      aside.keepStore("revived");

      try (RocksStore kept = open(folder.setAside().getFirst().resolve("store"))) {
        assertThat(kept.get(Column.GRAPH, KEY)).isEqualTo(KEY);
        assertThat(kept.get(Column.CONTENT, KEY)).isEqualTo(KEY);
      }
    }
  }

  private static RocksStore open(Path store) {
    return RocksStore.open(store, 64 << 20, 1, 256);
  }
}
