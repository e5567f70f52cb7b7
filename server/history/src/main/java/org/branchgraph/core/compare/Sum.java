package org.branchgraph.core.compare;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A hash of a set of records: the sum of the records' own 128-bit hashes, so it follows a change at
 * the cost of the change. It finds accidents, not forgeries.
 */
public record Sum(long high, long low) {
  public static final Sum ZERO = new Sum(0, 0);
  public static final int BYTES = 2 * Long.BYTES;

  private static final Hasher128 HASHER = Hashing.xxh3_128();

  /** A record's own hash; zero for one that is absent. */
  public static Sum of(ByteString key, @Nullable ByteString value) {
    if (value == null) {
      return ZERO;
    }
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + key.size() + value.size());
    key.copyTo(bytes.putInt(key.size()));
    value.copyTo(bytes);
    HashValue128 hash = HASHER.hashBytesTo128Bits(bytes.array());
    return new Sum(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }

  /** What a change adds to a sum. */
  public static Sum of(RecordChange change) {
    return of(change.key(), change.after()).minus(of(change.key(), change.before()));
  }

  /** Zero for null, or for no bytes. */
  public static Sum parse(@Nullable ByteString bytes) {
    if (bytes == null || bytes.isEmpty()) {
      return ZERO;
    }
    ByteBuffer buffer = bytes.asReadOnlyByteBuffer();
    return new Sum(buffer.getLong(), buffer.getLong());
  }

  public Sum plus(Sum other) {
    return new Sum(high + other.high, low + other.low);
  }

  public Sum minus(Sum other) {
    return new Sum(high - other.high, low - other.low);
  }

  public ByteString toBytes() {
    return UnsafeByteOperations.unsafeWrap(
        ByteBuffer.allocate(BYTES).putLong(high).putLong(low).array());
  }
}
