package org.branchgraph.core.query.function;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.VariableNames;
import org.branchgraph.core.query.value.Kind;
import org.branchgraph.core.query.value.Type;

/** The table of functions and operators. Aggregates have their own. */
public final class Functions {
  /** Makes a path of a node and the links, or lists of links, that follow it. */
  public static final String PATH = VariableNames.hidden("path");

  private static final Functions ALL = new Functions();

  private final Map<String, Builtin> byName = new HashMap<>();

  private Functions() {
    Operators.defineIn(this);
    MathFunctions.defineIn(this);
    TextFunctions.defineIn(this);
    ListFunctions.defineIn(this);
    GraphFunctions.defineIn(this);
    Conversions.defineIn(this);
    TemporalFunctions.defineIn(this);
  }

  public static Builtin of(Expr.Call call) {
    Builtin function = ALL.byName.get(call.name());
    if (function == null) {
      throw call.at().error("there is no function " + QueryError.quote(call.name()));
    }
    return function;
  }

  /** Whether it may give another value each time. */
  public static boolean varies(Expr expr) {
    List<Expr> parts = new ArrayList<>();
    VariableNames.visit(expr, parts::add);
    return parts.stream().anyMatch(Functions::isVaryingCall);
  }

  public static boolean isVaryingCall(Expr expr) {
    return expr instanceof Expr.Call call && !Aggregates.isAggregate(call) && of(call).varies();
  }

  Builtin define(
      String name, Type result, List<Set<Kind>> parameters, Function<Arguments, Object> body) {
    Builtin function =
        new Builtin(
            new Signature(name, result, parameters, parameters.size(), parameters.size()), body);
    byName.put(name.toLowerCase(Locale.ROOT), function);
    return function;
  }

  Builtin define(String name, Type result, Set<Kind> parameter, Function<Arguments, Object> body) {
    return define(name, result, List.of(parameter), body);
  }
}
