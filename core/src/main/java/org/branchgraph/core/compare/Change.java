package org.branchgraph.core.compare;

import com.google.protobuf.ByteString;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Version;
import org.jspecify.annotations.Nullable;

/** A record's values in two views; null where it is absent. */
public record Change(ByteString key, @Nullable ByteString before, @Nullable ByteString after) {
  public static @Nullable ByteString valueOf(@Nullable Version version) {
    return version != null && version.hasValue() ? version.getValue() : null;
  }

  public Part part() {
    return Keys.part(key);
  }

  public int bytes() {
    return key.size() + (before == null ? 0 : before.size()) + (after == null ? 0 : after.size());
  }
}
