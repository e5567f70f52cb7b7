package org.branchgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.branchgraph.core.store.Column;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteOptions;

class OverlappingFlushesTest {
  private static final byte[] KEY = {1};

  @TempDir Path dir;

  @Test
  void aFlushThatBeginsDuringAnotherLeavesNothingInMemory() throws Exception {
    RocksDB.loadLibrary();
    byte[] value = new byte[2 << 20];
    new Random(1).nextBytes(value);
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try (Tuning tuning = new Tuning(1 << 30, 2, 1L << 40, 1 << 20);
        RocksDB db =
            RocksDB.open(tuning.database(true), dir.toString(), tuning.columns(), families);
        WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
        FlushOptions inBackground = new FlushOptions().setWaitForFlush(false)) {
      ColumnFamilyHandle graph = families.get(Tuning.COLUMNS.indexOf(Column.GRAPH));
      ColumnFamilyHandle meta = families.get(Tuning.COLUMNS.indexOf(Column.META));
      try (RocksDatabase database = new RocksDatabase(db, families, 0)) {
        for (int round = 0; round < 20; round++) {
          // Merges write only the layout, so its family goes through more buffers than the others.
          db.put(graph, unlogged, KEY, KEY);
          database.flush();
          db.put(meta, unlogged, KEY, value);
          db.flush(inBackground, families);
          db.put(graph, unlogged, KEY, value);

          database.flush();

          assertThat(db.getLongProperty(graph, "rocksdb.num-entries-imm-mem-tables")).isZero();
        }
      }
    }
  }
}
