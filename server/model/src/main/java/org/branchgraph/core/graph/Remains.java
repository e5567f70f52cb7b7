package org.branchgraph.core.graph;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;

/**
 * What the collector's tombstone keeps of the record that it removes. Readers see a tombstone like
 * any other. A merge sees the record, so collection has no bearing on its result.
 *
 * <pre>
 * remains = since(8) stamp of the removed version(8) value
 * </pre>
 *
 * No snapshot before the stamp {@code since} has the record's entity, or one that leads to it.
 */
public final class Remains {
  public static final int HEAD_BYTES = 2 * Long.BYTES;

  private Remains() {}

  /** The tombstone for a live record. It keeps the content, if the record comes with it. */
  public static Version of(Version live, long since) {
    ByteBuffer remains = ByteBuffer.allocate(HEAD_BYTES + live.getValue().size());
    live.getValue().copyTo(remains.putLong(since).putLong(live.getStamp()));
    return Records.detached(live).toBuilder()
        .clearStamp()
        .clearValue()
        .setRemains(UnsafeByteOperations.unsafeWrap(remains.array()))
        .build();
  }

  public static boolean areIn(Version version) {
    return !version.getRemains().isEmpty();
  }

  public static long since(ByteString remains) {
    return remains.substring(0, Long.BYTES).asReadOnlyByteBuffer().getLong();
  }

  public static ByteString value(ByteString remains) {
    return remains.substring(HEAD_BYTES);
  }

  /** The stamp of the last commit to the record that was no sweep. */
  public static long writtenAt(Version version) {
    return areIn(version) ? since(version.getRemains().substring(Long.BYTES)) : version.getStamp();
  }

  /**
   * Whether the version is a plain tombstone of the sweep that left this header. A sweep writes
   * those over the remains of an earlier body, and they stand for no commit.
   */
  public static boolean isClearedWith(Version version, Version header) {
    return areIn(header)
        && !version.hasValue()
        && !areIn(version)
        && version.getStamp() == header.getStamp()
        && writtenAt(header) != 0
        && Keys.entity(version.getKey()).equals(Keys.entity(header.getKey()));
  }

  /** The version as it was before the collector removed it, if it did. */
  public static Version uncollected(Version version) {
    return areIn(version)
        ? version.toBuilder().clearRemains().setValue(value(version.getRemains())).build()
        : version;
  }

  /** Whether the version has the very content that its value names. */
  public static boolean hasContent(Version version) {
    return Records.contentRef(version.getContent())
        .toByteString()
        .equals(uncollected(version).getValue());
  }

  public static boolean anyIn(Page page) {
    PageCursor record = PageCursor.of(page);
    while (record.valid() && !record.hasRemains()) {
      record.next();
    }
    return record.valid();
  }
}
