package org.branchgraph.server.bolt;

import com.google.protobuf.ByteString;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** Decodes one request. Its values become lists, maps, strings, byte strings and boxed scalars. */
final class Unpacker {
  /** Stands for null, which no collection here holds. */
  static final Object NULL = new Object();

  /** A little above a query's own limit, whose message is the better one. */
  private static final int DEPTH_MAX = 70;

  /** What one value takes as an object, and again as a parameter. */
  private static final int VALUE_BYTES = 128;

  private final ByteBuffer bytes;
  private final LongConsumer pay;

  /**
   * @param pay throws if there is no room for so many more bytes
   */
  Unpacker(ByteBuffer bytes, LongConsumer pay) {
    this.bytes = bytes;
    this.pay = pay;
  }

  BoltRequest message() {
    try {
      int marker = Byte.toUnsignedInt(bytes.get());
      if ((marker & ~Marker.TINY_MAX) != Marker.STRUCTURE) {
        throw BoltFailure.malformed("this is no message of Bolt");
      }
      return new BoltRequest(bytes.get(), list(marker & Marker.TINY_MAX, 0));
    } catch (BufferUnderflowException e) {
      throw BoltFailure.malformed("the message ends too soon");
    }
  }

  private Object value(int depth) {
    if (depth > DEPTH_MAX) {
      throw new BoltFailure(BoltFailure.ARGUMENT, "lists and maps nest too deeply");
    }
    pay.accept(VALUE_BYTES);
    byte first = bytes.get();
    int marker = Byte.toUnsignedInt(first);
    int tiny = marker & Marker.TINY_MAX;
    return switch (marker - tiny) {
      case Marker.TINY_TEXT -> text(tiny);
      case Marker.TINY_LIST -> list(tiny, depth);
      case Marker.TINY_MAP -> map(tiny, depth);
      case Marker.STRUCTURE ->
          throw new BoltFailure(
              BoltFailure.ARGUMENT,
              "dates, durations, points and vectors are not supported; pass a string, number or list");
      default -> first >= Marker.TINY_INTEGER_MIN ? Long.valueOf(first) : marked(marker, depth);
    };
  }

  private Object marked(int marker, int depth) {
    return switch (marker) {
      case Marker.NULL -> NULL;
      case Marker.REAL -> bytes.getDouble();
      case Marker.FALSE, Marker.TRUE -> marker == Marker.TRUE;
      case Marker.INTEGER -> (long) bytes.get();
      case Marker.INTEGER + 1 -> (long) bytes.getShort();
      case Marker.INTEGER + 2 -> (long) bytes.getInt();
      case Marker.INTEGER + 3 -> bytes.getLong();
      case Marker.BYTES, Marker.BYTES + 1, Marker.BYTES + 2 -> data(size(marker - Marker.BYTES));
      case Marker.TEXT, Marker.TEXT + 1, Marker.TEXT + 2 -> text(size(marker - Marker.TEXT));
      case Marker.LIST, Marker.LIST + 1, Marker.LIST + 2 -> list(size(marker - Marker.LIST), depth);
      case Marker.MAP, Marker.MAP + 1, Marker.MAP + 2 -> map(size(marker - Marker.MAP), depth);
      default -> throw BoltFailure.malformed("no value begins with the byte " + marker);
    };
  }

  private long size(int width) {
    return switch (width) {
      case 0 -> Byte.toUnsignedLong(bytes.get());
      case 1 -> Short.toUnsignedLong(bytes.getShort());
      default -> Integer.toUnsignedLong(bytes.getInt());
    };
  }

  private ByteString data(long size) {
    if (size > bytes.remaining()) {
      throw new BufferUnderflowException();
    }
    return ByteString.copyFrom(bytes, (int) size);
  }

  private String text(long size) {
    ByteString text = data(size);
    if (!text.isValidUtf8()) {
      throw BoltFailure.malformed("a string is not valid UTF-8");
    }
    return text.toStringUtf8();
  }

  private List<Object> list(long size, int depth) {
    List<Object> items = new ArrayList<>();
    while (items.size() < size) {
      items.add(value(depth + 1));
    }
    return items;
  }

  private Map<String, Object> map(long size, int depth) {
    Map<String, Object> entries = new LinkedHashMap<>();
    for (long i = 0; i < size; i++) {
      if (!(value(depth + 1) instanceof String key)) {
        throw BoltFailure.malformed("the keys of a map must be strings");
      }
      entries.put(key, value(depth + 1));
    }
    return entries;
  }
}
