package org.branchgraph.sim.log;

import java.util.List;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;

/** A machine's state as of an entry, as the batch that puts it in place of whatever is there. */
record Snapshot(long index, Entries.Entry entry, List<KeyRange> ranges, Batch replacement) {
  static Snapshot of(long index, Entries.Entry entry, Store store, List<KeyRange> ranges) {
    Batch batch = new Batch();
    for (KeyRange range : ranges) {
      batch.clear(range);
      try (Cursor cursor = store.scan(range)) {
        for (; cursor.valid(); cursor.next()) {
          batch.put(range.column(), cursor.key(), cursor.value());
        }
      }
    }
    return new Snapshot(index, entry, ranges, batch);
  }
}
