package org.branchgraph.core.query.plan;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.syntax.Direction;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.Labels;
import org.branchgraph.core.query.syntax.PathPattern;
import org.branchgraph.core.query.syntax.VariableNames;
import org.jspecify.annotations.Nullable;

/** Describes steps and expressions for {@code EXPLAIN}. The text is for people, and may change. */
public final class Explainer {
  private Explainer() {}

  public static String name(Step step) {
    return switch (step) {
      case Step.Repeat it when it.paths() == Step.Paths.ONE_TO_EACH -> "Walk";
      case Step.Repeat it when it.paths() == Step.Paths.SHORTEST -> "ShortestPaths";
      case Step.Repeat _ -> "AllPaths";
      default -> step.getClass().getSimpleName();
    };
  }

  public static String details(Step step) {
    return switch (step) {
      case Step.Scan it -> node(it.node(), it.type());
      case Step.Search it ->
          node(it.node(), it.type()) + " by " + it.prop() + " = " + text(it.value());
      case Step.IndexSeek it ->
          node(it.node(), it.type())
              + " by "
              + join(it.bounds().stream().map(Step.Bound::prop).distinct().toList(), prop -> prop)
              + " in the index "
              + String.join(" and ", it.indexes());
      case Step.Seek it -> node(it.node(), null) + " by the ids " + text(it.ids());
      case Step.Expand it -> node(it.from(), null) + hop(it.hop()) + node(it.to(), null);
      case Step.Repeat it ->
          node(it.from(), null) + " " + repetition(it) + " " + node(it.to(), null);
      case Step.Shortest it ->
          it.count() + (it.groups() ? " groups by " : " by ") + text(it.length());
      case Step.Filter it -> text(it.condition());
      case Step.Compute it ->
          join(it.items(), item -> text(item.value()) + " AS " + variable(item.name()));
      case Step.Keep it -> join(it.variables(), Explainer::variable);
      case Step.Unwind it -> text(it.list()) + " AS " + variable(it.variable());
      case Step.Aggregate it ->
          join(it.aggregates(), Explainer::text)
              + (it.keys().isEmpty() ? "" : " by " + join(it.keys(), Explainer::text));
      case Step.Distinct it -> join(it.keys(), Explainer::text);
      case Step.Order it ->
          (join(it.keys(), key -> text(key.value()) + (key.descending() ? " DESC" : ""))
                  + (it.skip() == null ? "" : " SKIP " + text(it.skip()))
                  + (it.limit() == null ? "" : " LIMIT " + text(it.limit())))
              .strip();
      case Step.Apply it ->
          it.otherwise() == null ? "for each row" : "for each row, the first plan that gives rows";
      case Step.Union it -> it.parts().size() + " plans";
      case Step.Create it ->
          join(
              it.creations(),
              each -> variable(each.variable()) + (each.type().isEmpty() ? "" : ":" + each.type()));
      case Step.Update it -> join(it.assignments(), each -> text(each.subject()));
      case Step.Delete it -> (it.detach() ? "DETACH " : "") + join(it.targets(), Explainer::text);
    };
  }

  private static String repetition(Step.Repeat repeat) {
    Step.Segment segment = repeat.segment();
    StringBuilder text = new StringBuilder("(").append(node(segment.nodes().getFirst(), null));
    for (int i = 0; i < segment.hops().size(); i++) {
      text.append(hop(segment.hops().get(i))).append(node(segment.nodes().get(i + 1), null));
    }
    text.append(segment.condition().equals(Expr.TRUE) ? "" : " WHERE " + text(segment.condition()));
    return text
        + "){"
        + repeat.min()
        + ","
        + (repeat.max() == PathPattern.Repetition.UNBOUNDED ? "" : repeat.max())
        + "}";
  }

  private static String node(String variable, @Nullable String type) {
    return "(" + variable(variable) + (type == null ? "" : ":" + type) + ")";
  }

  private static String hop(Step.Hop hop) {
    String inside =
        variable(hop.link()) + (hop.types().isEmpty() ? "" : ":" + String.join("|", hop.types()));
    return (hop.direction() == Direction.IN ? "<-[" : "-[")
        + inside
        + (hop.direction() == Direction.OUT ? "]->" : "]-");
  }

  private static String variable(String name) {
    String spelling = VariableNames.spelling(name);
    return VariableNames.isHidden(spelling) ? "_" + spelling.substring(1) : spelling;
  }

  private static String text(Expr expr) {
    return switch (expr) {
      case Expr.Literal(String text, Position _) -> QueryError.quote(text);
      case Expr.Literal it -> it.value().toString().toLowerCase(Locale.ROOT);
      case Expr.Parameter it -> "$" + it.name();
      case Expr.Variable it -> variable(it.name());
      case Expr.Property it -> text(it.subject()) + "." + it.key();
      case Expr.Call it when it.arguments().size() == 2 && !it.name().matches("\\w{3,}") ->
          "("
              + text(it.arguments().getFirst())
              + " "
              + it.name()
              + " "
              + text(it.arguments().getLast())
              + ")";
      case Expr.Call it ->
          variable(it.name())
              + "("
              + (it.distinct() ? "DISTINCT " : "")
              + join(it.arguments(), Explainer::text)
              + ")";
      case Expr.Junction it ->
          it.operands().stream()
              .map(Explainer::text)
              .collect(Collectors.joining(it.all() ? " AND " : " OR ", "(", ")"));
      case Expr.ListOf it -> "[" + join(it.items(), Explainer::text) + "]";
      case Expr.MapOf it -> "{" + String.join(", ", it.keys()) + "}";
      case Expr.HasLabels it -> text(it.subject()) + ":" + labels(it.labels());
      case Expr.Case _ -> "CASE ... END";
      case Expr.Let it -> text(it.body());
      case Expr.Comprehension it ->
          "[" + variable(it.variable()) + " IN " + text(it.list()) + " ...]";
      case Expr.Quantified it ->
          it.quantifier()
              + "("
              + variable(it.variable())
              + " IN "
              + text(it.list())
              + " WHERE "
              + text(it.condition())
              + ")";
      case Expr.Reduce it -> "reduce(... " + text(it.list()) + " ...)";
      case Expr.Subquery it -> it.use() + " { ... }";
    };
  }

  private static String labels(Labels labels) {
    return switch (labels) {
      case Labels.Named it -> it.name();
      case Labels.Wildcard _ -> "%";
      case Labels.Not it -> "!" + labels(it.operand());
      case Labels.All it ->
          it.operands().stream().map(Explainer::labels).collect(Collectors.joining("&", "(", ")"));
      case Labels.Any it ->
          it.operands().stream().map(Explainer::labels).collect(Collectors.joining("|", "(", ")"));
    };
  }

  private static <T> String join(List<T> items, Function<? super T, String> text) {
    return items.stream().map(text).collect(Collectors.joining(", "));
  }
}
