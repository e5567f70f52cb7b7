package org.branchgraph.core.query;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.query.check.QueryChecker;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.parse.QueryParser;
import org.branchgraph.core.query.resolve.QueryResolver;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.Query;
import org.branchgraph.core.query.syntax.Statement;
import org.branchgraph.core.runtime.Deadline;

/** Checks a query that is stored now and run later. */
public final class StoredQueries {
  private StoredQueries() {}

  /** Refuses any but a sound one that only reads, and has no parameters. Waits. */
  public static void requireReading(String text, Deadline deadline) {
    String problem =
        deadline.lane().offload(() -> problemOf(text)).await(deadline, "the query to be checked");
    if (!problem.isEmpty()) {
      throw INVALID_ARGUMENT.because(problem);
    }
  }

  /** The columns that hold a list which the query gathers in whichever order it meets the rows. */
  public static Set<String> unorderedColumns(String text, Deadline deadline) {
    return deadline.lane().offload(() -> unordered(text)).await(deadline, "the query to be read");
  }

  private static Set<String> unordered(String text) {
    try {
      return QueryParser.parse(text) instanceof Statement statement
          ? unordered(statement.query(), Set.of())
          : Set.of();
    } catch (QueryError error) {
      // Running it reports that.
      return Set.of();
    }
  }

  private static Set<String> unordered(Query query, Set<String> outer) {
    return query.parts().stream()
        .map(part -> unordered(part, outer))
        .reduce(Sets::intersection)
        .orElseThrow();
  }

  private static Set<String> unordered(List<Clause> clauses, Set<String> outer) {
    Set<String> names = new HashSet<>(outer);
    boolean isSorted = false;
    for (Clause clause : clauses) {
      if (clause instanceof Clause.Call call) {
        names.addAll(unordered(call.query(), names));
      } else if (clause instanceof Clause.Projection projection) {
        Set<String> next = new HashSet<>(projection.star() ? names : Set.of());
        for (Clause.Item item : projection.items()) {
          if (isUnordered(item.value(), names, isSorted)) {
            next.add(item.name());
          }
        }
        names = next;
        isSorted |= !projection.order().isEmpty();
      }
    }
    return names;
  }

  private static boolean isUnordered(Expr value, Set<String> variables, boolean rowsAreSorted) {
    return switch (value) {
      case Expr.Variable variable -> variables.contains(variable.name());
      case Expr.Call call -> !rowsAreSorted && Ascii.equalsIgnoreCase(call.name(), "collect");
      case Expr.Comprehension each -> isUnordered(each.list(), variables, rowsAreSorted);
      case Expr.Subquery inner ->
          inner.use() == Expr.Use.COLLECT
              && inner.query().parts().stream()
                  .flatMap(List::stream)
                  .noneMatch(it -> it instanceof Clause.Projection rows && !rows.order().isEmpty());
      default -> false;
    };
  }

  private static String problemOf(String text) {
    try {
      if (!(QueryParser.parse(text) instanceof Statement statement)
          || statement.mode() != Statement.Mode.RUN
          || statement.query().writes()) {
        return "the query must only read, and return what breaks the rule";
      }
      new QueryChecker(Set.of()).check(QueryResolver.resolve(statement.query()));
      return "";
    } catch (QueryError error) {
      return error.toProblem().getMessage();
    } catch (StackOverflowError tooDeep) {
      return "the query is nested too deeply";
    }
  }
}
