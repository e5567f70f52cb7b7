package org.branchgraph.core.image;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Bytes that grow at their end. */
final class Output {
  private byte[] array;
  private int size;

  Output() {
    this(128);
  }

  Output(int expectedBytes) {
    array = new byte[expectedBytes];
  }

  byte[] array() {
    return array;
  }

  int size() {
    return size;
  }

  Output truncate(int bytes) {
    size = bytes;
    return this;
  }

  Output put(int oneByte) {
    int at = extend(1);
    array[at] = (byte) oneByte;
    return this;
  }

  Output putVarint(long value) {
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      put((int) rest | 0x80);
    }
    return put((int) rest);
  }

  Output put(byte[] bytes, int from, int to) {
    int at = extend(to - from);
    System.arraycopy(bytes, from, array, at, to - from);
    return this;
  }

  Output putSized(byte[] bytes, int from, int to) {
    return putVarint(to - from).put(bytes, from, to);
  }

  /** Nothing for 0. */
  Output putDecimal(long number) {
    int start = extend(number == 0 ? 0 : LongMath.log10(number, RoundingMode.DOWN) + 1);
    long rest = number;
    for (int at = size - 1; at >= start; at--, rest /= 10) {
      array[at] = (byte) ('0' + rest % 10);
    }
    return this;
  }

  /** Adds so many bytes, which the caller is to fill, and returns where they start. */
  int extend(int bytes) {
    int start = size;
    size += bytes;
    if (size > array.length) {
      array = Arrays.copyOf(array, Math.max(size, 2 * start));
    }
    return start;
  }

  /** Shares the array. */
  ByteBuffer view() {
    return ByteBuffer.wrap(array, 0, size);
  }

  ByteString shared() {
    return UnsafeByteOperations.unsafeWrap(array, 0, size);
  }

  /** Adds so many bytes, and returns a buffer to fill them through. */
  ByteBuffer room(int bytes) {
    int start = extend(bytes);
    return ByteBuffer.wrap(array, start, bytes);
  }
}
