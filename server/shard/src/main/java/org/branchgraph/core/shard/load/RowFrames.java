package org.branchgraph.core.shard.load;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.PackedContent;
import org.branchgraph.core.store.Parcels;

/**
 * Rows as the store has them, on their way to it.
 *
 * <pre>
 * row = length(4) stored key, length(4) stored value, length(4) packed content
 * </pre>
 */
public final class RowFrames {
  private static final byte[] NO_CONTENT = {};

  /** The content is a {@link PackedContent}, or empty for none. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and too hot to copy.
  public record Row(byte[] key, byte[] value, byte[] content) {
    public Row(byte[] key, byte[] value) {
      this(key, value, NO_CONTENT);
    }

    int bytes() {
      return 3 * Integer.BYTES + key.length + value.length + content.length;
    }
  }

  private RowFrames() {}

  public static ByteString encode(List<Row> rows) {
    ByteBuffer out = ByteBuffer.allocate(rows.stream().mapToInt(Row::bytes).sum());
    for (Row row : rows) {
      out.putInt(row.key.length).put(row.key).putInt(row.value.length).put(row.value);
      out.putInt(row.content.length).put(row.content);
    }
    return UnsafeByteOperations.unsafeWrap(out.array());
  }

  static void addTo(Parcels.Writer parcel, ByteString rows) throws IOException {
    for (ByteBuffer in = rows.asReadOnlyByteBuffer(); in.hasRemaining(); ) {
      byte[] key = next(in);
      parcel.add(Column.GRAPH, key, next(in));
      byte[] content = next(in);
      if (content.length > 0) {
        parcel.add(Column.CONTENT, key, content);
      }
    }
  }

  private static byte[] next(ByteBuffer in) {
    int length = in.getInt();
    byte[] bytes = length == 0 ? NO_CONTENT : new byte[length];
    in.get(bytes);
    return bytes;
  }
}
