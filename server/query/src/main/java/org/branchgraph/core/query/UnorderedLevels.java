package org.branchgraph.core.query;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.Query;

/**
 * Counts the levels of nested lists, from the outside, whose order may be that in which a query met
 * its rows. A map is no level. So {@code collect(g.stages)} has one, and the stored lists in it
 * keep their order. In doubt it counts too many. An {@code ORDER BY} does not help, as it may leave
 * ties.
 *
 * @param variables the count of each one in scope; none if it is absent
 */
record UnorderedLevels(Map<String, Integer> variables) {
  private static final Set<String> GATHERING_FUNCTIONS = Set.of("collect", "keys");

  Map<String, Integer> ofColumns(Query query) {
    Map<String, Integer> columns = new HashMap<>();
    for (List<Clause> part : query.parts()) {
      after(part).forEach((name, levels) -> columns.merge(name, levels, Math::max));
    }
    return columns;
  }

  private Map<String, Integer> after(List<Clause> clauses) {
    Map<String, Integer> names = new HashMap<>(variables);
    for (Clause clause : clauses) {
      UnorderedLevels scope = new UnorderedLevels(Map.copyOf(names));
      if (clause instanceof Clause.Call call) {
        names.putAll(scope.ofColumns(call.query()));
      } else if (clause instanceof Clause.Unwind unwind) {
        names.put(unwind.variable(), within(scope.of(unwind.list())));
      } else if (clause instanceof Clause.Projection projection) {
        if (!projection.star()) {
          names.keySet().retainAll(projection.returns() ? Set.of() : variables.keySet());
        }
        projection.items().forEach(item -> names.put(item.name(), scope.of(item.value())));
      }
    }
    return names;
  }

  private int of(Expr value) {
    return switch (value) {
      case Expr.Variable it -> variables.getOrDefault(it.name(), 0);
      case Expr.Call it when GATHERING_FUNCTIONS.contains(it.name()) -> 1 + ofChildren(it);
      case Expr.Subquery it ->
          it.use() == Expr.Use.COLLECT ? 1 + most(ofColumns(it.query()).values()) : 0;
      case Expr.ListOf it -> around(ofChildren(it));
      case Expr.Let it -> with(it.variable(), of(it.value())).of(it.body());
      case Expr.Comprehension it -> {
        int list = of(it.list());
        int result = with(it.variable(), within(list)).of(it.result());
        yield list > 0 ? 1 + result : around(result);
      }
      case Expr.Reduce it -> {
        int list = of(it.list());
        int sum = Math.max(list, of(it.initial()));
        yield Math.max(
            sum, with(it.accumulator(), sum).with(it.variable(), within(list)).of(it.step()));
      }
      default -> ofChildren(value);
    };
  }

  private int ofChildren(Expr value) {
    return most(value.children().stream().map(this::of).toList());
  }

  private UnorderedLevels with(String variable, int levels) {
    Map<String, Integer> names = new HashMap<>(variables);
    names.put(variable, levels);
    return new UnorderedLevels(names);
  }

  private static int within(int levelsOfList) {
    return Math.max(0, levelsOfList - 1);
  }

  private static int around(int levelsOfItems) {
    return levelsOfItems == 0 ? 0 : levelsOfItems + 1;
  }

  private static int most(Collection<Integer> levels) {
    return levels.stream().reduce(0, Math::max);
  }
}
