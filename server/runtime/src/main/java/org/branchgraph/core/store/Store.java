package org.branchgraph.core.store;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's ordered store, shared by all its replicas. Thread-safe. Writes are not durable until a
 * flush: a crash loses the newest batches, whole and in order, and the replicated logs replay them.
 * A disk error or a bad checksum is thrown as {@link java.io.IOError}, which stops the node.
 */
public interface Store {
  byte @Nullable [] get(Column column, byte[] key);

  /** Opens a cursor on the first key of the range. It sees the store as of this call. */
  Cursor scan(KeyRange range);

  /** Whether a read may have to wait for the disk. False while all that is read is in memory. */
  default boolean mayWaitForDisk() {
    return false;
  }

  /**
   * As {@link #scan}, for a lane and within one position. Where the cursor might wait for the disk,
   * it throws {@link CacheMiss}.
   */
  default Cursor scanWithoutWaiting(KeyRange range) {
    return scan(range);
  }

  /** The part of the store's memory that is for what its readers derive from it. */
  ByteCache cache();

  /** As {@link #scan}, for a long walk whose data is not worth a place in any cache. */
  default Cursor scanOnce(KeyRange range) {
    return scan(range);
  }

  /** Hands over the values of a range, in order. The visitor must not wait. */
  default void forEachValue(KeyRange range, Consumer<byte[]> visitor) {
    try (Cursor cursor = scan(range)) {
      for (; cursor.valid(); cursor.next()) {
        visitor.accept(cursor.value());
      }
    }
  }

  /** Applies the batch atomically. */
  void write(Batch batch);

  /**
   * As {@link #write}, but it waits rather than take the room that the lanes' writes need. Slow.
   */
  default void writeInBackground(Batch batch) {
    write(batch);
  }

  /** Whether writes have run so far ahead of the disk that further ones may have to wait. */
  default boolean isBehind() {
    return false;
  }

  /** Makes every earlier write durable. Slow. */
  void flush();

  /**
   * From now on, content goes to files by shard, and the store takes {@link #parcels}. Releases
   * before 0.6.0 can then no longer open it. A restart may forget this call.
   */
  default void usePacks() {}

  default boolean usesPacks() {
    return false;
  }

  /** Says that a shard begins or ends here, so that its content can get files of its own. */
  default void noteShardBound(long position) {}

  default Parcels parcels() {
    return Parcels.NONE;
  }

  long approximateBytes(KeyRange range);

  /**
   * About how much of the disk these rows would take. They are of one column, and in order. Slow.
   */
  default long bytesToHold(List<Batch.Put> rows) {
    return rows.stream().mapToLong(row -> row.key().length + row.value().length).sum();
  }

  default Room room() {
    return Room.ENDLESS;
  }

  default boolean hasDamageMark(int group) {
    return get(Column.META, KeyRange.damageMark(group)) != null;
  }

  /**
   * Gives back the disk space of what was deleted in the range. Returns false if there is too
   * little room to do so now. Slow.
   */
  boolean reclaim(KeyRange range);
}
