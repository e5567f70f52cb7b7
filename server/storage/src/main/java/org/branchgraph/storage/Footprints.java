package org.branchgraph.storage;

import java.io.IOError;
import java.io.IOException;
import java.util.List;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Env;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksMemEnv;
import org.rocksdb.SstFileWriter;

/** Finds the room that rows would take, by writing them in the store's own way to no disk. */
final class Footprints {
  private Footprints() {}

  /** The rows are of one column, and in ascending order. */
  static long of(List<Batch.Put> rows) {
    if (rows.isEmpty()) {
      return 0;
    }
    try {
      return rows.getFirst().column() == Column.GRAPH ? inTable(rows) : inRocksDb(rows);
    } catch (IOException | RocksDBException e) {
      throw new IOError(e);
    }
  }

  private static long inTable(List<Batch.Put> rows) throws IOException {
    try (SortedTableWriter writer = SortedTableWriter.toNowhere()) {
      for (Batch.Put row : rows) {
        writer.add(row.key(), row.value());
      }
      writer.finish();
      return writer.bytes();
    }
  }

  private static long inRocksDb(List<Batch.Put> rows) throws RocksDBException {
    // Blobs are compressed one by one, so no two of them may share a block here.
    var blocks = new BlockBasedTableConfig().setBlockSize(Tuning.BLOB_BYTES_MIN);
    try (Env memory = new RocksMemEnv(Env.getDefault());
        Options options =
            new Options()
                .setEnv(memory)
                .setCompressionType(Tuning.COMPRESSION)
                .setTableFormatConfig(blocks.setNoBlockCache(true));
        EnvOptions io = new EnvOptions();
        SstFileWriter writer = new SstFileWriter(io, options)) {
      writer.open("/rows.sst");
      for (Batch.Put row : rows) {
        writer.put(row.key(), row.value());
      }
      writer.finish();
      return writer.fileSize();
    }
  }
}
