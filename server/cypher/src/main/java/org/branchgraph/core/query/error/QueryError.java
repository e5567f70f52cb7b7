package org.branchgraph.core.query.error;

import java.util.function.Supplier;
import org.branchgraph.api.QueryProblem;
import org.branchgraph.core.runtime.Failure;
import org.jspecify.annotations.Nullable;

/**
 * A mistake in a query, or in the values that it met. It ends the query and leaves the transaction
 * as it was. Code that knows no position throws it without, and the nearest caller that does adds
 * one.
 */
public final class QueryError extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int QUOTED_CHARS_MAX = 60;

  private transient @Nullable Position position;

  public QueryError(String reason) {
    super(reason, null, false, false);
  }

  /** A name or text of the user's, for a message. */
  public static String quote(String text) {
    return text.codePointCount(0, text.length()) <= QUOTED_CHARS_MAX
        ? "'" + text + "'"
        : "'" + text.substring(0, text.offsetByCodePoints(0, QUOTED_CHARS_MAX)) + "...'";
  }

  /** Runs a check of the store's limits, and reports its refusal as the query's. */
  public static void checking(Runnable check) {
    try {
      check.run();
    } catch (Failure failure) {
      throw failure.kind() == Failure.Kind.INVALID_ARGUMENT
          ? new QueryError(failure.getMessage())
          : failure;
    }
  }

  /**
   * Does the work now, and leaves its error to whoever asks for the result. A worker or a fiber
   * would report it as a bug.
   */
  public static <T> Supplier<T> deferred(Supplier<T> work) {
    try {
      T result = work.get();
      return () -> result;
    } catch (QueryError error) {
      return () -> {
        throw error;
      };
    }
  }

  /** Gives it this position, unless it has one. */
  public QueryError at(Position place) {
    position = position == null ? place : position;
    return this;
  }

  public QueryProblem toProblem() {
    Position place = position == null ? Position.START : position;
    return QueryProblem.newBuilder()
        .setMessage("line " + place.line() + ", column " + place.column() + ": " + getMessage())
        .setLine(place.line())
        .setColumn(place.column())
        .build();
  }
}
