package org.branchgraph.core.graph;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import org.branchgraph.core.store.LengthPrefix;

/**
 * Writes protobuf fields into an array that is known to be large enough. All the fields here but
 * flags and numbers have a length, and all have a number that fits in one byte.
 */
final class Encoder {
  /** The most that a field takes beyond its bytes. */
  static final int FIELD_BYTES_MAX = 6;

  private static final int MORE = 0x80;

  private final byte[] out;
  private int size;

  Encoder(int bytesMax) {
    out = new byte[bytesMax];
  }

  /** Where the bytes of the field that is encoded here start. */
  static int start(byte[] message, int field) {
    return LengthPrefix.start(message, field + 1);
  }

  static int end(byte[] message, int field) {
    return LengthPrefix.end(message, field + 1);
  }

  static int number(byte[] message, int field) {
    return WireFormat.getTagFieldNumber(message[field]);
  }

  /** What a field with so many bytes takes. Empty ones are left out. */
  static int sizeOf(int length) {
    return length == 0 ? 0 : 1 + CodedOutputStream.computeUInt32SizeNoTag(length) + length;
  }

  void field(int number, byte[] from, int start, int end) {
    if (end > start) {
      header(number, end - start);
      System.arraycopy(from, start, out, size, end - start);
      size += end - start;
    }
  }

  void field(int number, ByteString bytes) {
    Slice slice = Slice.of(bytes);
    field(number, slice.array, slice.from, slice.to);
  }

  /** Writes a bool that is true. */
  void flag(int number) {
    out[size++] = (byte) (number << 3 | WireFormat.WIRETYPE_VARINT);
    out[size++] = 1;
  }

  /** Writes a number that is not negative, also if it is 0. */
  void number(int number, long value) {
    out[size++] = (byte) (number << 3 | WireFormat.WIRETYPE_VARINT);
    long rest = value;
    for (; rest >= MORE; rest >>>= 7) {
      out[size++] = (byte) (rest | MORE);
    }
    out[size++] = (byte) rest;
  }

  /** Copies an encoded field under another number, and returns where it ended. */
  int copyAs(int number, byte[] message, int field) {
    int end = end(message, field);
    System.arraycopy(message, field, out, size, end - field);
    out[size] = tag(number);
    size += end - field;
    return end;
  }

  /** Starts a field whose bytes follow. */
  void header(int number, int length) {
    out[size] = tag(number);
    size = LengthPrefix.write(out, size + 1, length);
  }

  /** Starts a field whose length is not known until {@link #close}. */
  int open(int number) {
    out[size] = tag(number);
    size += FIELD_BYTES_MAX;
    return size;
  }

  /** The length fills all the room that was left for it, which protobuf allows. */
  void close(int opened) {
    int length = size - opened;
    for (int at = opened - FIELD_BYTES_MAX + 1; at < opened; at++, length >>>= 7) {
      out[at] = (byte) (at < opened - 1 ? length | MORE : length);
    }
  }

  ByteString build() {
    return UnsafeByteOperations.unsafeWrap(out, 0, size);
  }

  private static byte tag(int number) {
    return (byte) (number << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
  }
}
