package org.branchgraph.core.query;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.Map;
import java.util.Set;
import org.branchgraph.core.query.check.QueryChecker;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.parse.QueryParser;
import org.branchgraph.core.query.resolve.QueryResolver;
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

  /** The {@link UnorderedLevels} of each column. Waits. */
  public static Map<String, Integer> unorderedLevels(String text, Deadline deadline) {
    return deadline.lane().offload(() -> unordered(text)).await(deadline, "the query to be read");
  }

  private static Map<String, Integer> unordered(String text) {
    try {
      return QueryParser.parse(text) instanceof Statement statement
          ? new UnorderedLevels(Map.of()).ofColumns(statement.query())
          : Map.of();
    } catch (QueryError | StackOverflowError error) {
      // Running it reports that.
      return Map.of();
    }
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
