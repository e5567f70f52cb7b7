package org.branchgraph.core.query.resolve;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.PathPattern;
import org.branchgraph.core.query.syntax.Query;

/** Resolves one sequence of clauses. */
public final class QueryResolver {
  /**
   * What the parts of a query share.
   *
   * @param columns the variable for each spelling that they return
   * @param ofCaller the variables that the rows around a {@code CALL} have already
   */
  private record Output(Map<String, String> columns, Set<String> ofCaller, boolean isUnion) {
    /** A column that is spelt like one of the caller's becomes that, which the checker refuses. */
    static Output of(Query query, Bindings caller) {
      return new Output(
          new HashMap<>(caller.visible()),
          Set.copyOf(caller.visible().values()),
          query.parts().size() > 1);
    }
  }

  private final UniqueNames names;
  private final Bindings outer;
  private final Output output;
  private Bindings bindings;

  private QueryResolver(UniqueNames names, Bindings first, Bindings outer, Output output) {
    this.names = names;
    this.outer = outer;
    this.output = output;
    bindings = first;
  }

  public static Query resolve(Query query) {
    return resolve(query, new UniqueNames(), Bindings.NONE);
  }

  static Query resolve(Query query, UniqueNames names, Bindings outer) {
    Output output = Output.of(query, Bindings.NONE);
    return union(query, _ -> new QueryResolver(names, outer, outer, output));
  }

  private static Query union(Query query, Function<List<Clause>, QueryResolver> resolvers) {
    return new Query(
        query.parts().stream().map(part -> resolvers.apply(part).clauses(part)).toList(),
        query.distinct());
  }

  private List<Clause> clauses(List<Clause> clauses) {
    List<Clause> resolved = new ArrayList<>();
    for (Clause clause : clauses) {
      resolved.add(clause(clause));
    }
    return resolved;
  }

  private ExpressionResolver expressions() {
    return new ExpressionResolver(names, bindings);
  }

  private Clause clause(Clause clause) {
    Position at = clause.at();
    return switch (clause) {
      case Clause.Match it -> {
        List<PathPattern> paths = declaring(patterns -> patterns.match(it.paths()));
        yield new Clause.Match(it.optional(), paths, expressions().resolve(it.where()), at);
      }
      case Clause.Unwind it -> {
        Expr list = expressions().resolve(it.list());
        bindings = names.declare(it.variable(), bindings);
        yield new Clause.Unwind(list, bindings.variable(it.variable(), at), at);
      }
      case Clause.Projection it -> projection(it);
      case Clause.Call it -> call(it);
      case Clause.Finish _ -> clause;
      case Clause.Create it ->
          new Clause.Create(
              declaring(patterns -> it.paths().stream().map(patterns::create).toList()), at);
      case Clause.Merge it -> {
        PathPattern path = declaring(patterns -> patterns.create(it.path()));
        yield new Clause.Merge(path, assignments(it.onCreate()), assignments(it.onMatch()), at);
      }
      case Clause.Update it -> new Clause.Update(assignments(it.assignments()), at);
      case Clause.Delete it -> new Clause.Delete(it.detach(), expressions().all(it.targets()), at);
      case Clause.Foreach it -> {
        String item = names.fresh(it.variable());
        var body = new QueryResolver(names, bindings.with(it.variable(), item), bindings, output);
        yield new Clause.Foreach(
            item, expressions().resolve(it.list()), body.clauses(it.body()), at);
      }
    };
  }

  private <T> T declaring(Function<PatternResolver, T> step) {
    var patterns = new PatternResolver(names, bindings);
    T resolved = step.apply(patterns);
    bindings = patterns.after();
    return resolved;
  }

  private Clause projection(Clause.Projection clause) {
    if (clause.returns()) {
      return new ProjectionResolver(names, bindings, outer, output.columns())
          .resolve(clause, output.ofCaller(), output.isUnion());
    }
    Map<String, String> columns = new HashMap<>();
    Clause resolved =
        new ProjectionResolver(names, bindings, outer, columns).resolve(clause, Set.of(), false);
    bindings = outer.with(columns);
    return resolved;
  }

  private Clause call(Clause.Call call) {
    Map<String, String> named = new HashMap<>();
    List<Expr.Variable> imports = call.imports();
    if (imports != null) {
      imports.forEach(each -> named.put(each.name(), bindings.variable(each.name(), each.at())));
      imports = imports.stream().map(expressions()::variable).toList();
    }
    Bindings caller = bindings;
    Bindings imported = call.importsAll() ? caller : Bindings.NONE.with(named);
    Output returned = Output.of(call.query(), caller);
    Query body =
        union(
            call.query(),
            part ->
                new QueryResolver(
                    names, call.importsByWith(part) ? caller : imported, imported, returned));
    bindings = caller.with(returned.columns());
    return new Clause.Call(call.optional(), call.importsAll(), imports, body, call.at());
  }

  private List<Clause.Assignment> assignments(List<Clause.Assignment> assignments) {
    ExpressionResolver expressions = expressions();
    return assignments.stream()
        .map(
            each ->
                new Clause.Assignment(
                    each.change(),
                    expressions.resolve(each.subject()),
                    expressions.resolve(each.name()),
                    expressions.resolve(each.value())))
        .toList();
  }
}
