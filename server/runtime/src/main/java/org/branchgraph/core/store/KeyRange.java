package org.branchgraph.core.store;

import java.nio.ByteBuffer;
import java.util.List;

/** The keys of a column from one, inclusive, to another, exclusive, in unsigned byte order. */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and too hot to copy.
public record KeyRange(Column column, byte[] from, byte[] to) {
  /** The group id under which a node keeps what is its own and not replicated. */
  public static final int NODE_GROUP = Integer.MAX_VALUE - 1;

  public static KeyRange ofGroup(int group) {
    return new KeyRange(
        Column.META,
        ByteBuffer.allocate(4).putInt(group).array(),
        ByteBuffer.allocate(4).putInt(group + 1).array());
  }

  /** A key of {@link Column#META}: {@code group(4) kind(1) rest}. */
  public static byte[] metaKey(int group, int kind, byte... rest) {
    return ByteBuffer.allocate(5 + rest.length).putInt(group).put((byte) kind).put(rest).array();
  }

  /** Present, in place of all else of the group, from giving up damaged state to a snapshot. */
  public static byte[] damageMark(int group) {
    return metaKey(group, 0);
  }

  public static KeyRange ofKind(int group, int kind) {
    return new KeyRange(Column.META, metaKey(group, kind), metaKey(group, kind + 1));
  }

  /** All that is stored at these positions: the versions, and their content. */
  public static List<KeyRange> ofRecords(long from, long to) {
    return List.of(ofPositions(Column.GRAPH, from, to), ofPositions(Column.CONTENT, from, to));
  }

  public static KeyRange ofPositions(Column column, long from, long to) {
    return new KeyRange(
        column,
        ByteBuffer.allocate(8).putLong(from).array(),
        ByteBuffer.allocate(8).putLong(to).array());
  }
}
