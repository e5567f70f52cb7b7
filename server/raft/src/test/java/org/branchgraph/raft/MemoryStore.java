package org.branchgraph.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.ByteCache;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.PackedContent;
import org.branchgraph.core.store.Store;

/** A store that loses exactly what was not flushed. */
final class MemoryStore implements Store {
  private final Map<Column, NavigableMap<byte[], byte[]>> flushed = new EnumMap<>(Column.class);
  private final Map<Column, NavigableMap<byte[], byte[]>> live = new EnumMap<>(Column.class);

  /** Runs after each write, on the writer's thread. */
  volatile Runnable afterWrite = () -> {};

  volatile boolean behind;

  @Override
  public boolean isBehind() {
    return behind;
  }

  @Override
  public ByteCache cache() {
    throw new UnsupportedOperationException("a log reads no rows");
  }

  MemoryStore() {
    for (Column column : Column.values()) {
      live.put(column, new TreeMap<>(Arrays::compareUnsigned));
    }
    flush();
  }

  /** A copy of what a crash would leave. */
  synchronized MemoryStore afterCrash() {
    MemoryStore survivor = new MemoryStore();
    flushed.forEach((column, rows) -> survivor.live.get(column).putAll(rows));
    survivor.flush();
    return survivor;
  }

  @Override
  public synchronized byte[] get(Column column, byte[] key) {
    return live.get(column).get(key);
  }

  @Override
  public synchronized Cursor scan(KeyRange range) {
    List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
    rowsOf(range).forEach((key, value) -> rows.add(Map.entry(key, value)));
    return new Cursor() {
      private int at;

      @Override
      public boolean valid() {
        return at < rows.size();
      }

      @Override
      public byte[] key() {
        return rows.get(at).getKey();
      }

      @Override
      public byte[] value() {
        return rows.get(at).getValue();
      }

      @Override
      public void next() {
        at++;
      }

      @Override
      public void seek(byte[] key) {
        throw new UnsupportedOperationException();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void write(Batch batch) {
    synchronized (this) {
      for (Batch.Change change : batch.changes()) {
        switch (change) {
          case Batch.Put put -> live.get(put.column()).put(put.key(), put.value());
          case Batch.PutPacked put ->
              live.get(Column.CONTENT).put(put.key(), PackedContent.unpack(put.packed()));
          case Batch.Delete delete -> live.get(delete.column()).remove(delete.key());
          case Batch.Clear clear -> rowsOf(clear.range()).clear();
        }
      }
    }
    afterWrite.run();
  }

  @Override
  public synchronized void flush() {
    live.forEach((column, rows) -> flushed.put(column, new TreeMap<>(rows)));
  }

  @Override
  public long approximateBytes(KeyRange range) {
    return 0;
  }

  @Override
  public boolean reclaim(KeyRange range) {
    return true;
  }

  private Map<byte[], byte[]> rowsOf(KeyRange range) {
    return live.get(range.column()).subMap(range.from(), range.to());
  }
}
