package org.branchgraph.server.bolt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes values in PackStream. */
record Packer(DataOutputStream out) {
  /** Takes null, a boolean, an integer, a double, a string, a byte string, or a list or map. */
  void value(@Nullable Object value) throws IOException {
    switch (value) {
      case null -> out.write(Marker.NULL);
      case Boolean flag -> out.write(flag ? Marker.TRUE : Marker.FALSE);
      case Double real -> {
        out.write(Marker.REAL);
        out.writeDouble(real);
      }
      case Number integer -> integer(integer.longValue());
      case String text -> {
        byte[] utf8 = text.getBytes(UTF_8);
        size(Marker.TINY_TEXT, Marker.TEXT, utf8.length);
        out.write(utf8);
      }
      case ByteString data -> {
        size(Marker.BYTES, data.size());
        data.writeTo(out);
      }
      case List<?> items -> {
        list(items.size());
        for (Object item : items) {
          value(item);
        }
      }
      case Map<?, ?> entries -> {
        map(entries.size());
        for (Map.Entry<?, ?> entry : entries.entrySet()) {
          value(entry.getKey());
          value(entry.getValue());
        }
      }
      default -> throw new IllegalArgumentException("Bolt has no " + value.getClass());
    }
  }

  /** These three write only the head. The parts must follow. */
  void list(int size) throws IOException {
    size(Marker.TINY_LIST, Marker.LIST, size);
  }

  void map(int size) throws IOException {
    size(Marker.TINY_MAP, Marker.MAP, size);
  }

  void structure(int tag, int fields) throws IOException {
    out.write(Marker.STRUCTURE | fields);
    out.write(tag);
  }

  private void integer(long value) throws IOException {
    if (value >= Marker.TINY_INTEGER_MIN && value <= Byte.MAX_VALUE) {
      out.write((int) value);
    } else {
      number(
          Marker.INTEGER,
          value == (byte) value ? 0 : value == (short) value ? 1 : value == (int) value ? 2 : 3,
          value);
    }
  }

  private void size(int tinyMarker, int marker, int size) throws IOException {
    if (size <= Marker.TINY_MAX) {
      out.write(tinyMarker | size);
    } else {
      size(marker, size);
    }
  }

  private void size(int marker, int size) throws IOException {
    number(marker, size < 1 << Byte.SIZE ? 0 : size < 1 << Short.SIZE ? 1 : 2, size);
  }

  /** In 1, 2, 4 or 8 bytes, for the widths 0 to 3. */
  private void number(int marker, int width, long value) throws IOException {
    out.write(marker + width);
    out.write(Longs.toByteArray(value), Long.BYTES - (1 << width), 1 << width);
  }
}
