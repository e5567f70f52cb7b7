package org.branchgraph.server.bolt;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A client's request. */
record BoltRequest(int tag, List<Object> fields) {
  static final int HELLO = 0x01;
  static final int GOODBYE = 0x02;
  static final int RESET = 0x0f;
  static final int RUN = 0x10;
  static final int BEGIN = 0x11;
  static final int COMMIT = 0x12;
  static final int ROLLBACK = 0x13;
  static final int DISCARD = 0x2f;
  static final int PULL = 0x3f;
  static final int TELEMETRY = 0x54;
  static final int ROUTE = 0x66;
  static final int LOGON = 0x6a;
  static final int LOGOFF = 0x6b;

  String text(int index) {
    return field(index, String.class);
  }

  Map<?, ?> map(int index) {
    return field(index, Map.class);
  }

  private <T> T field(int index, Class<T> type) {
    if (index >= fields.size() || !type.isInstance(fields.get(index))) {
      throw BoltFailure.malformed(
          "field %s of the message must be a %s".formatted(index + 1, type.getSimpleName()));
    }
    return type.cast(fields.get(index));
  }

  /** The entry of a map, if it is there and not null. */
  static <T> Optional<T> option(Map<?, ?> map, String key, Class<T> type) {
    Object value = map.get(key);
    if (value == null || value.equals(Unpacker.NULL)) {
      return Optional.empty();
    } else if (!type.isInstance(value)) {
      throw BoltFailure.malformed("'%s' must be a %s".formatted(key, type.getSimpleName()));
    }
    return Optional.of(type.cast(value));
  }
}
