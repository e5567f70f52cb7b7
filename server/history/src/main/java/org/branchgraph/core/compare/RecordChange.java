package org.branchgraph.core.compare;

import com.google.protobuf.ByteString;
import java.util.Objects;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Version;
import org.jspecify.annotations.Nullable;

/**
 * A record's values in two views; null where it is absent. Where the collector has removed it, it
 * has {@link Remains}, which are otherwise empty.
 *
 * @param stamp that of the second view's version; 0 if it has none
 */
public record RecordChange(
    ByteString key,
    @Nullable ByteString before,
    @Nullable ByteString after,
    ByteString remainsBefore,
    ByteString remainsAfter,
    long stamp) {
  public RecordChange(ByteString key, @Nullable ByteString before, @Nullable ByteString after) {
    this(key, before, after, ByteString.EMPTY, ByteString.EMPTY, 0);
  }

  public static RecordChange between(ByteString key, Version before, Version after) {
    return new RecordChange(
        key,
        valueOf(before),
        valueOf(after),
        before.getRemains(),
        after.getRemains(),
        after.getStamp());
  }

  public static @Nullable ByteString valueOf(@Nullable Version version) {
    return version != null && version.hasValue() ? version.getValue() : null;
  }

  /** With arrays of its own. */
  RecordChange detached() {
    return new RecordChange(
        copy(key),
        before == null ? null : copy(before),
        after == null ? null : copy(after),
        copy(remainsBefore),
        copy(remainsAfter),
        stamp);
  }

  private static ByteString copy(ByteString slice) {
    return ByteString.copyFrom(slice.asReadOnlyByteBuffer());
  }

  public Part part() {
    return Keys.part(key);
  }

  public int bytes() {
    return key.size()
        + (before == null ? 0 : before.size())
        + (after == null ? 0 : after.size())
        + remainsBefore.size()
        + remainsAfter.size();
  }

  public boolean hasRemains() {
    return !remainsBefore.isEmpty() || !remainsAfter.isEmpty();
  }

  /** Whether anything differs, the remains included. */
  public boolean differs() {
    return !Objects.equals(before, after) || !remainsBefore.equals(remainsAfter);
  }
}
