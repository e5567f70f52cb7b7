package org.branchgraph.core.collector.scan;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.shard.Skips;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;

/** A cursor over stored versions that reads their keys in place and counts its steps. */
public final class VersionCursor implements AutoCloseable {
  /** Where an entity's id starts in a stored key, after the position and the id's length. */
  public static final int ID_OFFSET = Long.BYTES + 2;

  private static final byte[] END = {};

  private final Cursor cursor;
  private byte[] key = END;
  private int steps;

  public VersionCursor(Cursor cursor) {
    this.cursor = cursor;
    moved(0);
  }

  /** From a stored key, or a prefix of one, up to a position. */
  public static KeyRange range(byte[] from, long to) {
    return new KeyRange(Column.GRAPH, from, Longs.toByteArray(to));
  }

  /** The position of a stored key, or of a prefix that is long enough. */
  public static long position(byte[] stored) {
    return Longs.fromByteArray(stored);
  }

  /** The length of the text that starts at this offset. */
  public static int textLength(byte[] stored, int offset) {
    return (stored[offset - 2] & 0xff) << 8 | (stored[offset - 1] & 0xff);
  }

  public static int partOffset(byte[] stored) {
    return ID_OFFSET + textLength(stored, ID_OFFSET);
  }

  public boolean valid() {
    return key.length > 0;
  }

  public int steps() {
    return steps;
  }

  public byte[] key() {
    return key;
  }

  public byte[] value() {
    return cursor.value();
  }

  public long position() {
    return position(key);
  }

  public Part part() {
    return Part.of(key[partOffset(key)]);
  }

  public long stamp() {
    return Keys.stamp(key);
  }

  /** Where to start again so as to meet all versions of the present record. */
  public byte[] recordStart() {
    return Arrays.copyOf(key, key.length - Keys.STAMP_BYTES);
  }

  public boolean isInEntityOf(byte[] stored) {
    return shares(stored, partOffset(stored));
  }

  public boolean isInRecordOf(byte[] stored) {
    return Skips.isSameRecord(key, stored);
  }

  public void next() {
    cursor.next();
    moved(1);
  }

  public void skipRecord() {
    moved(Skips.record(cursor, key));
  }

  public void skipPart() {
    skipPrefix(partOffset(key) + 1);
  }

  public void skipEntity() {
    skipPrefix(partOffset(key));
  }

  /** Passes the present record's versions above the stamp. */
  public void skipAbove(long stamp) {
    if (stamp() > stamp) {
      moved(Skips.downTo(cursor, key, stamp));
    }
  }

  /** Moves forward to a position, if it is not there yet. */
  public void skipTo(long position) {
    moved(Skips.to(cursor, Longs.toByteArray(position), Skips.STEPS_PER_SEEK / 3));
  }

  private void skipPrefix(int length) {
    // What follows any of these prefixes is a part, a length or an inverted stamp: never all ones.
    byte[] bound = Arrays.copyOf(key, length + Keys.STAMP_BYTES);
    Arrays.fill(bound, length, bound.length, (byte) 0xff);
    moved(Skips.to(cursor, bound, Skips.STEPS_PER_SEEK));
  }

  private boolean shares(byte[] stored, int length) {
    return key.length > length && Arrays.equals(key, 0, length, stored, 0, length);
  }

  private void moved(int cost) {
    steps += cost;
    key = cursor.valid() ? cursor.key() : END;
  }

  @Override
  public void close() {
    cursor.close();
  }
}
