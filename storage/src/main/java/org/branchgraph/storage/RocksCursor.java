package org.branchgraph.storage;

import java.io.IOError;
import java.util.Arrays;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.CacheMiss;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;

/** Keeps the current key on the heap, so that a misuse is an exception and not a native crash. */
final class RocksCursor implements Cursor {
  private final RocksIterator iterator;
  private final byte[] end;
  private final Runnable release;
  private byte @Nullable [] key;
  private boolean open = true;

  RocksCursor(RocksIterator iterator, KeyRange range, Runnable release) {
    this.iterator = iterator;
    this.end = range.to();
    this.release = release;
    seek(range.from());
  }

  @Override
  public boolean valid() {
    return key != null;
  }

  @Override
  public byte[] key() {
    return Invariants.present(key, "a cursor within its range");
  }

  @Override
  public byte[] value() {
    Invariants.check(valid(), "a cursor is read within its range");
    return iterator.value();
  }

  @Override
  public void next() {
    Invariants.check(valid(), "a cursor moves within its range");
    iterator.next();
    arrive();
  }

  @Override
  public void seek(byte[] target) {
    Invariants.check(open, "a cursor moves while it is open");
    if (Arrays.compareUnsigned(target, end) >= 0) {
      key = null;
      return;
    }
    iterator.seek(target);
    arrive();
  }

  private void arrive() {
    if (iterator.isValid()) {
      byte[] found = iterator.key();
      key = Arrays.compareUnsigned(found, end) < 0 ? found : null;
      return;
    }
    key = null;
    try {
      // A read error also ends the iteration, and must not pass for the end of the data.
      iterator.status();
    } catch (RocksDBException e) {
      if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Incomplete) {
        // Whoever was opening the cursor never gets it.
        close();
        throw new CacheMiss();
      }
      throw new IOError(e);
    }
  }

  @Override
  public void close() {
    key = null;
    if (open) {
      open = false;
      release.run();
    }
  }
}
