package org.branchgraph.core.graph;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The array behind a {@link ByteString}, which must not be changed. Through {@code byteAt}, every
 * byte costs a virtual call and two range checks.
 */
public final class Slice extends ByteOutput {
  static final VarHandle SHORT = bigEndian(short[].class);
  public static final VarHandle INT = bigEndian(int[].class);
  public static final VarHandle LONG = bigEndian(long[].class);

  private static final byte[] NONE = {};

  byte[] array = NONE;
  int from;
  int to;

  private Slice() {}

  private static VarHandle bigEndian(Class<?> type) {
    return MethodHandles.byteArrayViewVarHandle(type, ByteOrder.BIG_ENDIAN);
  }

  public static Slice of(ByteString bytes) {
    Slice slice = new Slice();
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, slice);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // A rope comes in several pieces, and a buffer has no array to share.
    if (slice.size() != bytes.size()) {
      slice.writeLazy(bytes.toByteArray(), 0, bytes.size());
    }
    return slice;
  }

  int size() {
    return to - from;
  }

  public boolean matches(byte[] other, int otherFrom, int otherTo) {
    return Arrays.equals(array, from, to, other, otherFrom, otherTo);
  }

  public int compareTo(Slice other) {
    return Arrays.compareUnsigned(array, from, to, other.array, other.from, other.to);
  }

  @Override
  public void writeLazy(byte[] value, int offset, int length) {
    array = value;
    from = offset;
    to = offset + length;
  }

  @Override
  public void writeLazy(ByteBuffer value) {}

  @Override
  public void write(byte value) {}

  @Override
  public void write(byte[] value, int offset, int length) {}

  @Override
  public void write(ByteBuffer value) {}
}
