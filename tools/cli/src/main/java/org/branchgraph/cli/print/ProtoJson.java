package org.branchgraph.cli.print;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns a reply into a document for {@link Output}. Protobuf's own JSON would quote 64-bit numbers,
 * which the other commands print as numbers.
 */
public final class ProtoJson {
  private ProtoJson() {}

  public static Map<String, Object> of(Message message) {
    Map<String, Object> document = new LinkedHashMap<>();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (!field.hasPresence() || message.hasField(field)) {
        document.put(field.getName(), value(message.getField(field)));
      }
    }
    return document;
  }

  private static Object value(Object value) {
    return switch (value) {
      case Message message -> of(message);
      case List<?> list -> list.stream().map(ProtoJson::value).toList();
      case EnumValueDescriptor constant -> constant.getName();
      case ByteString bytes -> bytes.toByteArray();
      default -> value;
    };
  }
}
