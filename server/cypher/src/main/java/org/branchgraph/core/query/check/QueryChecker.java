package org.branchgraph.core.query.check;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.branchgraph.core.query.function.Signature;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.Query;
import org.branchgraph.core.query.syntax.VariableNames;
import org.branchgraph.core.query.value.Type;

/** Checks the clauses of a query, and the order in which they stand. */
public final class QueryChecker {
  public static final String ONE_LABEL = "a node has one label at most, which is its entity's type";

  private final Set<String> parameters;
  private final ExpressionChecker expressions;

  /**
   * @param parameters the names of those that were given
   */
  public QueryChecker(Set<String> parameters) {
    this.parameters = parameters;
    expressions = new ExpressionChecker(parameters, List.of());
  }

  public void check(Query query) {
    query.parts().forEach(QueryChecker::requireEnding);
    subquery(query, Scope.EMPTY);
  }

  /** Returns its columns. */
  Scope subquery(Query query, Scope outer) {
    return union(query, part -> clauses(part, outer, outer));
  }

  private static Scope union(Query query, Function<List<Clause>, Scope> columnsOf) {
    Scope columns = columnsOf.apply(query.parts().getFirst());
    for (List<Clause> part : Iterables.skip(query.parts(), 1)) {
      if (!columnsOf.apply(part).names().equals(columns.names())) {
        throw part.getLast().at().error("all parts of a UNION must return the same columns");
      }
      for (String name : columns.names()) {
        columns = columns.with(name, Type.ANY);
      }
    }
    return columns;
  }

  void barePattern(Clause.Match match, Scope scope) {
    for (String name : new PatternChecker(expressions, scope).match(match.paths()).names()) {
      if (!VariableNames.isHidden(name)) {
        scope.typeOf(name, match.at());
      }
    }
  }

  private static void requireEnding(List<Clause> clauses) {
    Clause last = clauses.getLast();
    if (!last.ends()
        && !(last.writes() && !(last instanceof Clause.Call call && call.query().returns()))) {
      throw last.at().error("a query must end with RETURN, or with a clause that writes");
    }
  }

  /** Returns the columns that they end with. */
  private Scope clauses(List<Clause> clauses, Scope first, Scope outer) {
    Scope scope = first;
    for (int i = 0; i < clauses.size(); i++) {
      Clause clause = clauses.get(i);
      if (clause.ends() && i + 1 < clauses.size()) {
        throw clauses.get(i + 1).at().error("nothing may follow RETURN or FINISH; use WITH");
      } else if (clause instanceof Clause.Projection projection && projection.returns()) {
        return new ProjectionChecker(parameters, projection, scope, outer).check();
      }
      scope = clause(clause, scope, outer);
    }
    return Scope.EMPTY;
  }

  private Scope clause(Clause clause, Scope scope, Scope outer) {
    return switch (clause) {
      case Clause.Match it -> {
        Scope after = new PatternChecker(expressions, scope).match(it.paths());
        expressions.condition(it.where(), after);
        yield after;
      }
      case Clause.Unwind it ->
          scope.declaring(it.variable(), expressions.typeOf(it.list(), scope).item(), it.at());
      case Clause.Projection it ->
          outer.with(new ProjectionChecker(parameters, it, scope, outer).check());
      case Clause.Call it -> call(it, scope);
      case Clause.Finish _ -> scope;
      case Clause.Create it -> new PatternChecker(expressions, scope).create(it.paths(), true);
      case Clause.Merge it -> {
        Scope after = new PatternChecker(expressions, scope).merge(it.path());
        Iterables.concat(it.onCreate(), it.onMatch()).forEach(each -> assignment(each, after));
        yield after;
      }
      case Clause.Update it -> {
        it.assignments().forEach(each -> assignment(each, scope));
        yield scope;
      }
      case Clause.Delete it -> {
        it.targets().forEach(target -> deletion(target, scope));
        yield scope;
      }
      case Clause.Foreach it -> foreach(it, scope);
    };
  }

  private Scope call(Clause.Call call, Scope scope) {
    Scope imported = call.importsAll() ? scope : Scope.EMPTY;
    for (Expr.Variable each :
        Objects.requireNonNullElse(call.imports(), List.<Expr.Variable>of())) {
      imported = imported.with(each.name(), scope.typeOf(each.name(), each.at()));
    }
    Scope outer = imported;
    call.query().parts().forEach(QueryChecker::requireEnding);
    Scope columns =
        union(call.query(), part -> clauses(part, call.importsByWith(part) ? scope : outer, outer));
    Scope after = scope;
    for (String name : columns.names()) {
      after = after.declaring(name, columns.typeOf(name, call.at()), call.at());
    }
    return after;
  }

  private Scope foreach(Clause.Foreach foreach, Scope scope) {
    for (Clause clause : foreach.body()) {
      if (!clause.writes() || clause instanceof Clause.Call) {
        throw clause.at().error("FOREACH may hold only clauses that write");
      }
    }
    Type item = expressions.require(foreach.list(), Signature.LIST, "FOREACH", scope).item();
    clauses(foreach.body(), scope.with(foreach.variable(), item), scope);
    return scope;
  }

  private void assignment(Clause.Assignment assignment, Scope scope) {
    boolean ofLabel =
        assignment.change() == Clause.Change.ADD_LABEL
            || assignment.change() == Clause.Change.REMOVE_LABEL;
    expressions.require(
        assignment.subject(), ofLabel ? Signature.NODE : Signature.ELEMENT, "SET", scope);
    expressions.require(assignment.name(), Signature.STRING, "the name of a prop", scope);
    boolean ofOne = ofLabel || assignment.change() == Clause.Change.PROP;
    expressions.require(
        assignment.value(), ofOne ? Signature.ANY : Signature.WITH_PROPS, "SET", scope);
  }

  private void deletion(Expr target, Scope scope) {
    expressions.require(target, Signature.DELETABLE, "DELETE", scope);
    if (target instanceof Expr.Call call && call.name().equals("+")) {
      throw target.at().error("DELETE takes a node, a relationship or a path");
    }
  }
}
