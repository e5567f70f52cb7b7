package org.branchgraph.raft.consensus;

import com.google.protobuf.MessageLite;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A member's state as a value. It is taken by reflection, so that no field is forgotten. It leaves
 * out the counts of ticks, since the search lets any member time out at any moment.
 */
final class Fingerprint {

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields =
              Arrays.stream(type.getDeclaredFields())
                  .filter(
                      each -> (each.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
                  .filter(each -> each.getType() != Outbox.class && each.getType() != Log.class)
                  .filter(each -> !each.getName().endsWith("Ticks"))
                  .toList();
          fields.forEach(field -> field.setAccessible(true));
          return fields;
        }
      };

  private Fingerprint() {}

  static Object of(Object value) {
    return switch (value) {
      case null -> "null";
      case Number _, Boolean _, Enum<?> _, MessageLite _ -> value;
      case Set<?> set -> new HashSet<>(set);
      case Collection<?> items -> items.stream().map(Fingerprint::of).toList();
      case Map<?, ?> map -> List.of(List.copyOf(map.keySet()), of(map.values()));
      default -> ofFields(value);
    };
  }

  private static Object ofFields(Object object) {
    List<Object> values = new ArrayList<>(List.of(object.getClass()));
    for (Field field : FIELDS.get(object.getClass())) {
      try {
        values.add(of(field.get(object)));
      } catch (IllegalAccessException e) {
        throw new LinkageError(field.toString(), e);
      }
    }
    return values;
  }
}
