package org.branchgraph.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.branchgraph.core.cluster.SetAside;
import org.branchgraph.core.cluster.SetAside.History;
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
  void erasesOnlyTheDataOfTheSameHistoryAndLeavesTheReason() throws IOException {
    try (DataFolder folder = DataFolder.open(dir, ADDRESS);
        RocksStore store = open(folder.store())) {
      new SetAsideFolders(folder, store).note(HISTORY);
      folder.distrust("bad checksum");
    }
    try (DataFolder folder = DataFolder.open(dir, ADDRESS);
        RocksStore store = open(folder.store())) {
      SetAside aside = new SetAsideFolders(folder, store);
      Path old = folder.setAside().getFirst();
      assertThat(aside.history()).isNull();

      aside.eraseDataOf(new History(8, 1));
      aside.eraseDataOf(new History(-7, 2));
      assertThat(aside.holdsDataOf(HISTORY)).isTrue();
      assertThat(old.resolve("store")).isNotEmptyDirectory();

      aside.eraseDataOf(HISTORY);
      assertThat(aside.holdsDataOf(HISTORY)).isFalse();
      assertThat(old.resolve("store")).doesNotExist();
      assertThat(old.resolve("log")).doesNotExist();
      assertThat(Files.readString(old.resolve("distrusted"))).contains("bad checksum");
    }
  }

  @Test
  void aKeptStoreHasWhatWasNotFlushedAndIsNeverErased() throws IOException {
    try (DataFolder folder = DataFolder.open(dir, ADDRESS);
        RocksStore store = open(folder.store())) {
      SetAside aside = new SetAsideFolders(folder, store);
      aside.note(HISTORY);
      Batch batch = new Batch();
      batch.put(Column.GRAPH, KEY, KEY);
      batch.put(Column.CONTENT, KEY, KEY);
      store.write(batch);

      aside.keepStore("revived");
      aside.eraseDataOf(HISTORY);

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
