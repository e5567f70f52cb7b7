package org.branchgraph.core.shard;

import com.google.protobuf.BytesValue;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.graph.Span;

/**
 * Asks a shard for what a fork inherits of one entity. A call carries several, back to back.
 *
 * <pre>
 * read = shard(4) layer(4) stamp(8) pinned(1) liveOnly(1) limit(4) length of bounds(2) bounds
 * </pre>
 *
 * @param pinned the horizon does not apply
 * @param liveOnly no layer lies below this one, so its tombstones hide nothing
 * @param limit the most records that are needed, or 0 for all
 * @param bounds as {@link Span#packedBounds} gives them
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record PointRead(
    int shard, int layer, long stamp, boolean pinned, boolean liveOnly, int limit, byte[] bounds) {
  private static final int FIXED_BYTES = 24;

  public static BytesValue encode(List<PointRead> reads) {
    int bytes = 0;
    for (PointRead read : reads) {
      bytes += FIXED_BYTES + read.bounds.length;
    }

    ByteBuffer out = ByteBuffer.allocate(bytes);
    for (PointRead read : reads) {
      out.putInt(read.shard).putInt(read.layer).putLong(read.stamp);
      out.put((byte) (read.pinned ? 1 : 0)).put((byte) (read.liveOnly ? 1 : 0));
      out.putInt(read.limit).putChar((char) read.bounds.length).put(read.bounds);
    }
    return BytesValue.of(UnsafeByteOperations.unsafeWrap(out.array()));
  }

  public static List<PointRead> decode(BytesValue call) {
    List<PointRead> reads = new ArrayList<>(2);
    for (ByteBuffer in = ByteBuffer.wrap(call.getValue().toByteArray()); in.hasRemaining(); ) {
      PointRead read =
          new PointRead(
              in.getInt(),
              in.getInt(),
              in.getLong(),
              in.get() != 0,
              in.get() != 0,
              in.getInt(),
              new byte[in.getChar()]);
      in.get(read.bounds);
      reads.add(read);
    }
    return reads;
  }
}
