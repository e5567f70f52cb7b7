package org.branchgraph.client;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Edit;
import org.branchgraph.api.SetProps;
import org.jspecify.annotations.Nullable;

/** A transaction's unsent edits. The node checks every limit; those here bound the buffer. */
final class Edits {
  private static final int EDITS_MAX = 100_000;
  private static final int CONTENT_BYTES_MAX = 16 << 20;
  private static final long BYTES_MAX = 64 << 20;

  /** What the wire adds to an edit does not count against the user. */
  private static final int FRAMING_BYTES = 32;

  private List<Edit> unsent = new ArrayList<>(4);
  private int count;
  private long bytes;

  void add(Edit edit) {
    int rows = Math.max(1, edit.getSetFrame().getIdsCount());
    long size = Math.max(0, edit.getSerializedSize() - (long) rows * FRAMING_BYTES);
    if (count + rows > EDITS_MAX || bytes + size > BYTES_MAX) {
      throw new InvalidArgumentException(
          "a transaction holds at most 100,000 edits and 64 MiB; split the work into several");
    }
    count += rows;
    bytes += size;
    unsent.add(edit);
  }

  /** Counts those that a query has made on the node. */
  void addRemote(int made) {
    count += made;
  }

  /** How many were ever added. Each row of a frame is one, as it is for the node. */
  int count() {
    return count;
  }

  List<Edit> take() {
    if (unsent.isEmpty()) {
      return List.of();
    }
    List<Edit> taken = unsent;
    unsent = new ArrayList<>(0);
    return taken;
  }

  static String id(String id) {
    return Values.text("an id", id);
  }

  static ByteString content(ByteString content) {
    if (content.size() > CONTENT_BYTES_MAX) {
      throw new InvalidArgumentException(
          "content of " + content.size() + " bytes is over the limit of 16 MiB; split it");
    }
    return content;
  }

  static org.branchgraph.api.Entity.Builder entity(
      String id, String type, Map<String, ? extends @Nullable Object> props, ByteString content) {
    return org.branchgraph.api.Entity.newBuilder()
        .setId(id(id))
        .setType(Values.text("a type", type))
        .addAllProps(Values.encode(props))
        .setContent(content(content));
  }

  static org.branchgraph.api.Link.Builder link(
      String source, String type, String target, String key) {
    return org.branchgraph.api.Link.newBuilder()
        .setSource(id(source))
        .setType(Values.text("a link's type", type))
        .setTarget(id(target))
        .setKey(Values.text("a link's key", key));
  }

  static SetProps.Builder props(String id, Map<String, ? extends @Nullable Object> props) {
    return SetProps.newBuilder().setId(id(id)).addAllProps(Values.encode(props));
  }

  static long timeToLiveMillis(Duration timeToLive) {
    if (timeToLive.isNegative()) {
      throw new InvalidArgumentException("the time to live is negative; give zero for never");
    }
    return timeToLive.plusNanos(999_999).toMillis();
  }
}
