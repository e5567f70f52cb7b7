package org.branchgraph.core.graph;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import org.branchgraph.api.GlobalSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * What the collector's tombstone keeps of the record that it removes. Readers see a tombstone like
 * any other. A merge sees the record, so collection has no bearing on its result.
 *
 * <pre>
 * remains = since(8) stamp of the removed version(8) [sweep] value
 * sweep   = cluster(8) branch(4) stamp(8)
 * </pre>
 *
 * No snapshot before the stamp {@code since} has the record's entity, or one that leads to it. The
 * top bit of that field says that the name of the sweep follows. Headers have one since data format
 * 5, and it stays the same wherever a merge, sync or backup carries them. Only undoing their
 * deletion gives them another. A link's have only the stamp, and only if it was made again and that
 * was undone.
 */
public final class Remains {
  public static final int HEAD_BYTES = 2 * Long.BYTES;
  private static final int SWEEP_BYTES = 2 * Long.BYTES + Integer.BYTES;
  private static final long NAMED = Long.MIN_VALUE;

  private Remains() {}

  /** The tombstone for a live record. It keeps the content, if the record comes with it. */
  public static Version of(Version live, long since) {
    return of(live, since, null);
  }

  /** The same, with the name of a {@link #sweep}. */
  public static Version of(Version live, long since, @Nullable GlobalSnapshot sweep) {
    ByteBuffer remains =
        ByteBuffer.allocate(
            HEAD_BYTES + (sweep == null ? 0 : SWEEP_BYTES) + live.getValue().size());
    remains.putLong(sweep == null ? since : since | NAMED).putLong(live.getStamp());
    if (sweep != null) {
      remains.putLong(sweep.getCluster()).putInt(sweep.getBranch()).putLong(sweep.getStamp());
    }
    live.getValue().copyTo(remains);
    return Records.detached(live).toBuilder()
        .clearStamp()
        .clearValue()
        .setRemains(UnsafeByteOperations.unsafeWrap(remains.array()))
        .build();
  }

  /** The same remains under the name of another {@link #sweep}. */
  public static Version withSweep(Version version, GlobalSnapshot sweep) {
    Version live = uncollected(version).toBuilder().setStamp(writtenAt(version)).build();
    return of(live, since(version.getRemains()), sweep);
  }

  public static boolean areIn(Version version) {
    return !version.getRemains().isEmpty();
  }

  public static long since(ByteString remains) {
    return remains.substring(0, Long.BYTES).asReadOnlyByteBuffer().getLong() & ~NAMED;
  }

  /**
   * The branch that collected the entity, at the first stamp that the sweep can have had. Null if
   * the version has no remains, or they have no name.
   */
  public static @Nullable GlobalSnapshot sweep(Version version) {
    if (!areIn(version) || !areNamed(version.getRemains())) {
      return null;
    }
    ByteBuffer name =
        version.getRemains().substring(HEAD_BYTES, HEAD_BYTES + SWEEP_BYTES).asReadOnlyByteBuffer();
    return GlobalSnapshot.newBuilder()
        .setCluster(name.getLong())
        .setBranch(name.getInt())
        .setStamp(name.getLong())
        .build();
  }

  /** Its stamp, unless it has remains that were written again after their {@link #sweep}. */
  public static long sweptAt(Version version) {
    return sweep(version) instanceof GlobalSnapshot sweep ? sweep.getStamp() : version.getStamp();
  }

  /** Whether these bytes, which must not be empty, are long enough to be read as remains. */
  public static boolean areWhole(ByteString remains) {
    return remains.size() >= valueOffset(remains);
  }

  private static boolean areNamed(ByteString remains) {
    return remains.byteAt(0) < 0;
  }

  private static int valueOffset(ByteString remains) {
    return areNamed(remains) ? HEAD_BYTES + SWEEP_BYTES : HEAD_BYTES;
  }

  public static ByteString value(ByteString remains) {
    return remains.substring(valueOffset(remains));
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
