package org.branchgraph.core.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;

/**
 * About what a message of any type takes of the heap once it is parsed. A map entry of ten bytes
 * becomes three objects, so its size says little. Text that happens to look like a message is taken
 * for one, which only raises the estimate.
 */
public final class Footprint {
  private static final int BYTES_PER_OBJECT = 32;
  private static final int DEPTH_MAX = 8;
  private static final int MALFORMED = -1;

  private final ByteString bytes;
  private int at;

  private Footprint(ByteString bytes) {
    this.bytes = bytes;
  }

  public static long of(MessageLite message) {
    return of(message.toByteString());
  }

  public static long of(ByteString message) {
    long objects = Math.max(0, new Footprint(message).objectsUpTo(message.size(), 0));
    return message.size() + BYTES_PER_OBJECT * objects;
  }

  private long objectsUpTo(int end, int depth) {
    long objects = 0;
    while (at < end) {
      long tag = varint(end);
      int type = WireFormat.getTagWireType((int) tag);
      long length = lengthOfValue(type, end);
      if (WireFormat.getTagFieldNumber((int) tag) == 0 || length < 0 || length > end - at) {
        return MALFORMED;
      }
      int next = at + (int) length;
      if (type == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        objects += 1 + (depth < DEPTH_MAX ? Math.max(0, objectsUpTo(next, depth + 1)) : 0);
      }
      at = next;
    }
    return objects;
  }

  /** Of what is left of it after this call. */
  private long lengthOfValue(int type, int end) {
    return switch (type) {
      case WireFormat.WIRETYPE_LENGTH_DELIMITED -> varint(end);
      case WireFormat.WIRETYPE_FIXED64 -> Long.BYTES;
      case WireFormat.WIRETYPE_FIXED32 -> Integer.BYTES;
      case WireFormat.WIRETYPE_VARINT -> {
        varint(end);
        yield 0;
      }
      default -> MALFORMED;
    };
  }

  private long varint(int end) {
    long value = 0;
    for (int shift = 0; at < end && shift < Long.SIZE; shift += 7) {
      byte next = bytes.byteAt(at++);
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
    return MALFORMED;
  }
}
