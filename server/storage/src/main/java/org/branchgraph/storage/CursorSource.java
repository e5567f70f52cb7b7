package org.branchgraph.storage;

import org.branchgraph.core.store.Cursor;

/** A cursor of the {@link Database}, to be merged with the changes that lie over it. */
final class CursorSource extends SortedSource {
  private final Cursor cursor;

  CursorSource(Cursor cursor) {
    this.cursor = cursor;
    arrive();
  }

  @Override
  boolean isDeletion() {
    return false;
  }

  @Override
  byte[] value() {
    return cursor.value();
  }

  @Override
  void next() {
    cursor.next();
    arrive();
  }

  @Override
  void seek(byte[] target) {
    cursor.seek(target);
    arrive();
  }

  private void arrive() {
    arriveAt(cursor.valid() ? cursor.key() : null);
  }

  @Override
  public void close() {
    cursor.close();
  }
}
