package org.branchgraph.client;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.api.ValueList;
import org.jspecify.annotations.Nullable;

/**
 * Props between Java and the wire. They are read as {@code Boolean}, {@code Long}, {@code Double},
 * {@code String}, {@code ByteString} or a {@code List} of those. The narrower numbers and {@code
 * byte[]} may be written too, and {@code null} removes a prop.
 */
public final class Values {
  private Values() {}

  public static List<Prop> encode(Map<String, ? extends @Nullable Object> props) {
    List<Prop> encoded = new ArrayList<>(props.size());
    for (var prop : props.entrySet()) {
      String name = text("a prop's name", prop.getKey());
      encoded.add(Prop.newBuilder().setName(name).setValue(encode(name, prop.getValue())).build());
    }
    return encoded;
  }

  public static Map<String, Object> decode(List<Prop> props) {
    if (props.isEmpty()) {
      return Map.of();
    }
    Map<String, Object> decoded = new LinkedHashMap<>();
    for (Prop prop : props) {
      Object value = decode(prop.getValue());
      if (value != null) {
        decoded.put(prop.getName(), value);
      }
    }
    return Collections.unmodifiableMap(decoded);
  }

  public static @Nullable Object decode(Value value) {
    return switch (value.getKindCase()) {
      case FLAG -> value.getFlag();
      case INTEGER -> value.getInteger();
      case REAL -> value.getReal();
      case TEXT -> value.getText();
      case DATA -> value.getData();
      case LIST -> value.getList().getValuesList().stream().map(Values::decode).toList();
      case KIND_NOT_SET -> null;
    };
  }

  /** Refuses text that UTF-8 cannot hold, which would otherwise be stored as question marks. */
  public static String text(String what, @Nullable String text) {
    if (text == null) {
      throw new InvalidArgumentException(what + " is null; give text");
    }
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && !Character.isSupplementaryCodePoint(text.codePointAt(i++))) {
        throw new InvalidArgumentException(what + " holds a lone surrogate; give valid Unicode");
      }
    }
    return text;
  }

  static Value encode(String name, @Nullable Object value) {
    if (value == null) {
      return Value.getDefaultInstance();
    }
    if (value instanceof List<?> list) {
      var items = ValueList.newBuilder();
      list.forEach(item -> items.addValues(scalar(name, item)));
      return Value.newBuilder().setList(items).build();
    }
    return scalar(name, value);
  }

  private static Value scalar(String name, @Nullable Object value) {
    var encoded = Value.newBuilder();
    if (value instanceof Long
        || value instanceof Integer
        || value instanceof Short
        || value instanceof Byte
        || (value instanceof BigInteger big && big.bitLength() < Long.SIZE)) {
      encoded.setInteger(((Number) value).longValue());
    } else if (value instanceof Double || value instanceof Float) {
      encoded.setReal(((Number) value).doubleValue());
    } else if (value instanceof String text) {
      encoded.setText(text(name, text));
    } else if (value instanceof Boolean flag) {
      encoded.setFlag(flag);
    } else if (value instanceof ByteString data) {
      encoded.setData(data);
    } else if (value instanceof byte[] data) {
      encoded.setData(ByteString.copyFrom(data));
    } else {
      throw new InvalidArgumentException(
          "prop '%s' holds %s; use a boolean, 64-bit integer, double, text, bytes or a flat list of those"
              .formatted(name, value == null ? "null in a list" : value.getClass().getName()));
    }
    return encoded.build();
  }
}
