package org.branchgraph.core.merge.sides;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Value;
import org.jspecify.annotations.Nullable;

/** One prop in the base, the source and the target. A missing one has the default value. */
public record PropSides(Value base, Value source, Value target) {
  public static PropSides of(
      String name, Map<String, Value> base, Map<String, Value> source, Map<String, Value> target) {
    Value missing = Value.getDefaultInstance();
    return new PropSides(
        base.getOrDefault(name, missing),
        source.getOrDefault(name, missing),
        target.getOrDefault(name, missing));
  }

  /** Hands over the states of those entities that every side has, and has whole. */
  public static void forEachEntity(
      Collection<String> ids,
      List<Function<List<String>, Iterator<@Nullable EntityState>>> sides,
      BiConsumer<String, List<EntityState>> visitor) {
    List<String> asked = List.copyOf(ids);
    var readers = sides.stream().map(side -> side.apply(asked)).toList();
    for (String id : asked) {
      List<EntityState> states = new ArrayList<>();
      for (var reader : readers) {
        if (reader.next() instanceof EntityState state && !state.getSummarized()) {
          states.add(state);
        }
      }
      if (states.size() == readers.size()) {
        visitor.accept(id, states);
      }
    }
  }

  List<Value> values() {
    return List.of(base, source, target);
  }

  public boolean isConflict() {
    return Set.copyOf(values()).size() == 3;
  }

  public Value merged(boolean sourceWins) {
    return !source.equals(base) && (sourceWins || target.equals(base)) ? source : target;
  }
}
