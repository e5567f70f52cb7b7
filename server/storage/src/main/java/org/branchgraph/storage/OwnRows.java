package org.branchgraph.storage;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;

/** The rows in which the store lists its own files, in the graph's family after all records. */
enum OwnRows {
  PLACES('l'),
  PACKS('k'),
  PARCELS('p');

  private final byte kind;

  OwnRows(char kind) {
    this.kind = (byte) kind;
  }

  byte[] key(byte... name) {
    return Bytes.concat(Interval.ALL.to(), new byte[] {kind}, name);
  }

  /** Hands over each row's name and value. */
  void forEach(Database database, BiConsumer<byte[], byte[]> visitor) {
    byte[] first = key();
    byte[] end = key();
    end[end.length - 1]++;
    try (Cursor rows = database.scan(new KeyRange(Column.GRAPH, first, end), false)) {
      for (; rows.valid(); rows.next()) {
        byte[] key = rows.key();
        visitor.accept(Arrays.copyOfRange(key, first.length, key.length), rows.value());
      }
    }
  }
}
