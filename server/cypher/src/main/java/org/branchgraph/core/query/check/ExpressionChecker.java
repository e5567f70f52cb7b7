package org.branchgraph.core.query.check;

import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.function.Aggregates;
import org.branchgraph.core.query.function.Functions;
import org.branchgraph.core.query.function.Signature;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.value.Kind;
import org.branchgraph.core.query.value.Type;

/** Checks expressions, and works out their types. */
final class ExpressionChecker {
  private final Set<String> parameters;

  /** Expressions that an earlier step has evaluated, and whose variables may be gone. */
  private final Collection<? extends Expr> computed;

  ExpressionChecker(Set<String> parameters, Collection<? extends Expr> computed) {
    this.parameters = parameters;
    this.computed = computed;
  }

  void condition(Expr expr, Scope scope) {
    if (expr instanceof Expr.Subquery pattern && pattern.use() == Expr.Use.PATTERN) {
      new QueryChecker(parameters)
          .barePattern((Clause.Match) pattern.query().parts().getFirst().getFirst(), scope);
    } else {
      require(expr, Signature.BOOLEAN, "a condition", scope);
    }
  }

  Type require(Expr expr, Set<Kind> wanted, String subject, Scope scope) {
    Type type = typeOf(expr, scope);
    type.require(wanted, subject, expr.at());
    return type;
  }

  Type typeOf(Expr expr, Scope scope) {
    if (!(expr instanceof Expr.Variable) && computed.contains(expr)) {
      return Aggregates.isAggregate(expr)
          ? Aggregates.of((Expr.Call) expr).signature().result()
          : Type.ANY;
    }
    return switch (expr) {
      case Expr.Literal it -> Type.of(Kind.of(it.value()));
      case Expr.Parameter it -> parameter(it);
      case Expr.Variable it -> scope.typeOf(it.name(), it.at());
      case Expr.Property it -> {
        require(it.subject(), Signature.WITH_PARTS, "reading a prop", scope);
        yield Type.ANY;
      }
      case Expr.Call it when Aggregates.isAggregate(it) ->
          throw it.at().error("an aggregate is not allowed here");
      case Expr.Call it -> call(it, Functions.of(it).signature(), scope);
      case Expr.Junction it -> {
        it.operands().forEach(operand -> condition(operand, scope));
        yield Type.BOOLEAN;
      }
      case Expr.ListOf it -> common(it.items(), scope).list();
      case Expr.MapOf it -> {
        common(it.values(), scope);
        yield Type.MAP;
      }
      case Expr.Case it -> {
        it.conditions().forEach(condition -> condition(condition, scope));
        common(it.results(), scope);
        typeOf(it.otherwise(), scope);
        yield Type.ANY;
      }
      case Expr.Let it -> {
        typeOf(it.value(), scope);
        yield typeOf(it.body(), scope.with(it.variable(), Type.ANY));
      }
      case Expr.HasLabels it -> {
        require(it.subject(), Signature.ELEMENT, "a test of labels", scope);
        yield Type.BOOLEAN;
      }
      case Expr.Comprehension it -> {
        Scope inner = iterating(it.variable(), it.list(), scope);
        inLoop().condition(it.condition(), inner);
        yield inLoop().typeOf(it.result(), inner).list();
      }
      case Expr.Quantified it -> {
        inLoop().condition(it.condition(), iterating(it.variable(), it.list(), scope));
        yield Type.BOOLEAN;
      }
      case Expr.Reduce it -> {
        typeOf(it.initial(), scope);
        inLoop()
            .typeOf(
                it.step(),
                iterating(it.variable(), it.list(), scope).with(it.accumulator(), Type.ANY));
        yield Type.ANY;
      }
      case Expr.Subquery it -> subquery(it, scope);
    };
  }

  Type call(Expr.Call call, Signature signature, Scope scope) {
    int count = call.arguments().size();
    if (count < signature.least() || count > signature.most()) {
      throw call.at()
          .error(
              signature.title()
                  + " does not take "
                  + count
                  + (count == 1 ? " argument" : " arguments"));
    } else if (call.distinct() && !Aggregates.isAggregate(call)) {
      throw call.at().error("only an aggregate takes DISTINCT");
    }
    for (int i = 0; i < count; i++) {
      if (signature.parameter(i).equals(Signature.BOOLEAN)) {
        condition(call.arguments().get(i), scope);
      } else {
        require(call.arguments().get(i), signature.parameter(i), signature.title(), scope);
      }
    }
    return signature.result();
  }

  private Type parameter(Expr.Parameter parameter) {
    if (!parameters.contains(parameter.name())) {
      throw parameter
          .at()
          .error("the parameter " + QueryError.quote(parameter.name()) + " has not been given");
    }
    return Type.ANY;
  }

  private Type common(List<Expr> exprs, Scope scope) {
    Set<Type> types = new HashSet<>();
    exprs.forEach(expr -> types.add(typeOf(expr, scope)));
    return types.size() == 1 ? Iterables.getOnlyElement(types) : Type.ANY;
  }

  private Scope iterating(String variable, Expr list, Scope scope) {
    return scope.with(variable, require(list, Signature.LIST, "IN", scope).item());
  }

  /** No aggregate may stand in what is evaluated for each item. */
  private ExpressionChecker inLoop() {
    return new ExpressionChecker(
        parameters, computed.stream().filter(expr -> !Aggregates.isAggregate(expr)).toList());
  }

  private Type subquery(Expr.Subquery subquery, Scope scope) {
    if (subquery.use() == Expr.Use.PATTERN) {
      throw subquery
          .at()
          .error("a pattern is only a condition; use COUNT { ... } or [... | ...] for a value");
    } else if (subquery.query().writes()) {
      throw subquery.at().error("a subquery in an expression cannot write");
    }
    Scope columns = new QueryChecker(parameters).subquery(subquery.query(), scope);
    if (subquery.use() == Expr.Use.COLLECT && columns.names().size() != 1) {
      throw subquery.at().error("COLLECT needs a query that returns one column");
    } else if (subquery.use() == Expr.Use.COUNT
        && subquery.query().distinct()
        && columns.names().isEmpty()) {
      throw subquery
          .at()
          .error(
              "each part of this UNION needs a RETURN, which says what rows are equal; or use UNION ALL");
    }
    return subquery.use() == Expr.Use.EXISTS
        ? Type.BOOLEAN
        : subquery.use() == Expr.Use.COUNT ? Type.INTEGER : Type.LIST;
  }
}
