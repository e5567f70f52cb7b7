package org.branchgraph.sim.client;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.api.ValueList;

/** Converts between props and maps of Java values. Integers come back as {@code Long}. */
public final class Props {
  /** As a value, removes the prop. */
  public static final Object NONE = Value.getDefaultInstance();

  private Props() {}

  /** In order of name, since the order of {@code Map.of} differs from run to run. */
  public static List<Prop> of(Map<String, ?> values) {
    return values.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .map(e -> Prop.newBuilder().setName(e.getKey()).setValue(toValue(e.getValue())).build())
        .toList();
  }

  public static SortedMap<String, Object> toMap(List<Prop> props) {
    SortedMap<String, Object> values = new TreeMap<>();
    props.forEach(prop -> values.put(prop.getName(), fromValue(prop.getValue())));
    return values;
  }

  public static Value toValue(Object value) {
    Value.Builder builder = Value.newBuilder();
    return switch (value) {
      case Value given -> given;
      case Boolean flag -> builder.setFlag(flag).build();
      case Double real -> builder.setReal(real).build();
      case Number integer -> builder.setInteger(integer.longValue()).build();
      case String text -> builder.setText(text).build();
      case ByteString data -> builder.setData(data).build();
      case List<?> list -> {
        List<Value> values = list.stream().map(Props::toValue).toList();
        yield builder.setList(ValueList.newBuilder().addAllValues(values)).build();
      }
      default -> throw new IllegalArgumentException("no prop can hold a " + value.getClass());
    };
  }

  public static Object fromValue(Value value) {
    return switch (value.getKindCase()) {
      case FLAG -> value.getFlag();
      case INTEGER -> value.getInteger();
      case REAL -> value.getReal();
      case TEXT -> value.getText();
      case DATA -> value.getData();
      case LIST -> value.getList().getValuesList().stream().map(Props::fromValue).toList();
      case KIND_NOT_SET -> NONE;
    };
  }
}
