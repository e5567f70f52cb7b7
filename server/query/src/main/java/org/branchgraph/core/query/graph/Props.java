package org.branchgraph.core.query.graph;

import static org.branchgraph.core.query.value.Null.NULL;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.api.ValueList;
import org.branchgraph.core.graph.PackedLists;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.value.Kind;
import org.branchgraph.core.query.value.Meter;

/** Converts between stored props and Cypher's values. */
public final class Props {
  private static final Set<Kind> SCALARS =
      EnumSet.of(Kind.BOOLEAN, Kind.INTEGER, Kind.FLOAT, Kind.STRING, Kind.BYTES);

  private Props() {}

  public static boolean isScalar(Object value) {
    return SCALARS.contains(Kind.of(value));
  }

  public static Object decode(ByteString encoded, Meter meter) {
    meter.allocateChars(encoded.size());
    return decode(PackedLists.decode(encoded), meter);
  }

  static Map<String, Object> ofLink(ByteString encoded, Meter meter) {
    meter.allocateChars(encoded.size());
    Map<String, Object> props = new TreeMap<>();
    for (Prop prop : Records.packedLinkProps(encoded)) {
      meter.allocate(2 * Meter.ENTRY_BYTES);
      props.put(prop.getName(), decode(prop.getValue(), meter));
    }
    return props;
  }

  private static Object decode(Value value, Meter meter) {
    meter.allocateItems(1);
    if (PackedLists.isList(value)) {
      return PackedLists.elements(value).map(item -> decode(item, meter)).toList();
    }
    return switch (value.getKindCase()) {
      case FLAG -> value.getFlag();
      case INTEGER -> value.getInteger();
      case REAL -> value.getReal();
      case TEXT -> value.getText();
      case DATA -> value.getData();
      case LIST, KIND_NOT_SET -> NULL;
    };
  }

  /** Refuses a value that no prop can hold. */
  static void requireStorable(String name, Object value, Meter meter) {
    for (Object item :
        value instanceof List<?> list ? list : value == NULL ? List.of() : List.of(value)) {
      meter.tick(1);
      if (!isScalar(item)) {
        String what = (value instanceof List ? "a list that holds " : "") + Kind.of(item).noun();
        throw new QueryError(
            "the prop "
                + QueryError.quote(name)
                + " cannot be "
                + what
                + "; store a boolean, number, string, bytes, or a list of those");
      }
    }
  }

  /** A null becomes the value that removes its prop. */
  public static List<Prop> encode(Map<String, Object> props, Meter meter) {
    List<Prop> encoded = new ArrayList<>(props.size());
    props.forEach(
        (name, value) ->
            encoded.add(Prop.newBuilder().setName(name).setValue(encode(value, meter)).build()));
    return encoded;
  }

  private static Value encode(Object value, Meter meter) {
    meter.allocate(Meter.ENTRY_BYTES);
    Value.Builder encoded = Value.newBuilder();
    switch (value) {
      case Boolean flag -> encoded.setFlag(flag);
      case Long integer -> encoded.setInteger(integer);
      case Double real -> encoded.setReal(real);
      case String text -> encoded.setText(text);
      case ByteString data -> encoded.setData(data);
      case List<?> list -> {
        ValueList.Builder items = encoded.getListBuilder();
        list.forEach(item -> items.addValues(encode(item, meter)));
      }
      default -> {}
    }
    return encoded.build();
  }
}
