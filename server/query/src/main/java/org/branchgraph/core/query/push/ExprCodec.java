package org.branchgraph.core.query.push;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.function.TemporalFunctions;
import org.branchgraph.core.query.plan.Degree;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.Labels;
import org.branchgraph.core.runtime.Invariants;

/** Turns an expression into nested lists, and back. Its subqueries may ask only for degrees. */
record ExprCodec(Map<String, Object> parameters) {
  List<Object> pack(List<? extends Expr> exprs) {
    List<Object> packed = new ArrayList<>();
    for (Expr expr : exprs) {
      packed.add(pack(expr));
    }
    return packed;
  }

  /** Its children, its kind, and whatever else it has. A parameter becomes a literal. */
  Object pack(Expr expr) {
    List<Object> children = pack(expr.children());
    return switch (expr) {
      case Expr.Literal it -> List.of(children, "literal", it.value());
      case Expr.Parameter it ->
          List.of(children, "literal", Invariants.present(parameters.get(it.name()), "a value"));
      case Expr.Variable it -> List.of(children, "variable", it.name());
      case Expr.Property it -> List.of(children, "property", it.key());
      case Expr.Call it
          when TemporalFunctions.impliesNow(it) && parameters.containsKey(TemporalFunctions.NOW) ->
          pack(Expr.call(it.name(), it.at(), new Expr.Parameter(TemporalFunctions.NOW, it.at())));
      case Expr.Call it -> List.of(children, "call", it.name(), it.distinct());
      case Expr.Junction it -> List.of(children, "junction", it.all());
      case Expr.ListOf _ -> List.of(children, "list");
      case Expr.MapOf it -> List.of(children, "map", it.keys());
      case Expr.Case _ -> List.of(children, "case");
      case Expr.Let it -> List.of(children, "let", it.variable());
      case Expr.HasLabels it -> List.of(children, "labels", pack(it.labels()));
      case Expr.Comprehension it -> List.of(children, "comprehension", it.variable());
      case Expr.Quantified it ->
          List.of(children, "quantified", it.quantifier().name(), it.variable());
      case Expr.Reduce it -> List.of(children, "reduce", it.accumulator(), it.variable());
      case Expr.Subquery _ -> pack(Degree.Question.in(expr).orElseThrow().asked());
    };
  }

  private static Object pack(Labels labels) {
    return switch (labels) {
      case Labels.Named it -> List.of("named", it.name());
      case Labels.Wildcard _ -> List.of("%");
      case Labels.Not it -> List.of("!", pack(it.operand()));
      case Labels.All it -> List.of("&", Lists.transform(it.operands(), each -> pack(each)));
      case Labels.Any it -> List.of("|", Lists.transform(it.operands(), each -> pack(each)));
    };
  }

  static List<Expr> unpackAll(Object packed) {
    List<Expr> exprs = new ArrayList<>();
    for (Object each : (List<?>) packed) {
      exprs.add(unpack(each));
    }
    return exprs;
  }

  static Expr unpack(Object packed) {
    ItemReader it = new ItemReader(packed);
    List<Expr> parts = unpackAll(it.next());
    Position at = Position.START;
    int half = parts.size() / 2;
    return switch (it.text()) {
      case "literal" -> new Expr.Literal(it.next(), at);
      case "variable" -> new Expr.Variable(it.text(), at);
      case "property" -> new Expr.Property(parts.get(0), it.text(), at);
      case "call" -> new Expr.Call(it.text(), it.flag(), parts, at);
      case "junction" -> new Expr.Junction(it.flag(), parts, at);
      case "list" -> new Expr.ListOf(parts, at);
      case "map" -> new Expr.MapOf(it.list(String.class::cast), parts, at);
      case "case" ->
          new Expr.Case(parts.subList(0, half), parts.subList(half, 2 * half), parts.getLast(), at);
      case "let" -> new Expr.Let(it.text(), parts.get(0), parts.get(1), at);
      case "labels" -> new Expr.HasLabels(parts.get(0), labels(it.next()), at);
      case "comprehension" ->
          new Expr.Comprehension(it.text(), parts.get(0), parts.get(1), parts.get(2), at);
      case "quantified" ->
          new Expr.Quantified(
              Expr.Quantifier.valueOf(it.text()), it.text(), parts.get(0), parts.get(1), at);
      case "reduce" ->
          new Expr.Reduce(it.text(), parts.get(0), it.text(), parts.get(1), parts.get(2), at);
      default -> throw new IllegalArgumentException("no expression");
    };
  }

  private static Labels labels(Object packed) {
    ItemReader it = new ItemReader(packed);
    return switch (it.text()) {
      case "named" -> new Labels.Named(it.text());
      case "%" -> new Labels.Wildcard();
      case "!" -> new Labels.Not(labels(it.next()));
      case "&" -> new Labels.All(it.list(ExprCodec::labels));
      case "|" -> new Labels.Any(it.list(ExprCodec::labels));
      default -> throw new IllegalArgumentException("no labels");
    };
  }
}
