package org.branchgraph.core.query.plan;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.index.Indexes;
import org.branchgraph.core.query.syntax.Direction;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.VariableNames;

/**
 * How many such links a node has. Fragments and tables treat it as a prop whose name no query can
 * spell, so that {@code NOT (r)<-[:flows_to]-()} costs what a comparison does.
 *
 * @param types none for all
 */
public record Degree(Direction direction, List<String> types) {
  private static final String SEPARATOR = VariableNames.hidden("");

  /** A subquery that asks only for one node's degree, or whether that is above 0. */
  public record Question(String node, Degree degree, boolean wantsCount) {
    public static Optional<Question> in(Expr expr) {
      if (!(expr instanceof Expr.Subquery subquery) || subquery.use() == Expr.Use.COLLECT) {
        return Optional.empty();
      }
      List<String> named =
          VariableNames.in(expr).elementSet().stream()
              .filter(name -> !VariableNames.isHidden(name))
              .toList();
      List<Step> steps =
          named.size() == 1
              ? QueryPlanner.plan(subquery, Set.copyOf(named), Indexes.NONE).steps()
              : List.of();
      return steps.size() == 1
          ? listedBy(steps.getFirst(), named.getFirst())
              .map(it -> new Question(named.getFirst(), it, subquery.use() == Expr.Use.COUNT))
          : Optional.empty();
    }

    /** The same question about the prop. */
    public Expr asked() {
      return wantsCount ? degree.of(node) : degree.isPositiveFor(node);
    }
  }

  /** Present if the step gives one row for each such link of the node. */
  static Optional<Degree> listedBy(Step step, String node) {
    return step instanceof Step.Expand expand
            && expand.from().equals(node)
            && !expand.toIsBound()
            && expand.taken().isEmpty()
            && expand.hop().types().stream().noneMatch(type -> type.contains(SEPARATOR))
        ? Optional.of(new Degree(expand.hop().direction(), expand.hop().types()))
        : Optional.empty();
  }

  public static boolean isProp(String prop) {
    return VariableNames.isHidden(prop);
  }

  public static Degree ofProp(String prop) {
    List<String> parts = Splitter.on(SEPARATOR).splitToList(prop.substring(1));
    return new Degree(Direction.valueOf(parts.getFirst()), parts.subList(1, parts.size()));
  }

  Expr of(String node) {
    String prop =
        Stream.concat(Stream.of(direction.name()), types.stream())
            .map(VariableNames::hidden)
            .collect(Collectors.joining());
    return new Expr.Property(new Expr.Variable(node, Position.START), prop, Position.START);
  }

  Expr isPositiveFor(String node) {
    return Expr.call(">", Position.START, of(node), new Expr.Literal(0L, Position.START));
  }
}
