package org.branchgraph.client;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A Cypher query with its parameters. Immutable, so it can be run many times and by many threads.
 */
public final class Query {
  /** The protocol counts milliseconds in 32 bits. */
  private static final Duration TIMEOUT_MAX = Duration.ofDays(24);

  final org.branchgraph.api.Query request;
  final @Nullable Isolation isolation;
  final @Nullable String when;
  final @Nullable Duration timeout;

  private Query(
      org.branchgraph.api.Query request,
      @Nullable Isolation isolation,
      @Nullable String when,
      @Nullable Duration timeout) {
    this.request = request;
    this.isolation = isolation;
    this.when = when;
    this.timeout = timeout;
  }

  public static Query of(String text) {
    return of(text, Map.of());
  }

  /**
   * @param parameters each is null, what a prop can hold, or a list or map of those
   */
  public static Query of(String text, Map<String, ? extends @Nullable Object> parameters) {
    var request = org.branchgraph.api.Query.newBuilder().setText(Values.text("the query", text));
    for (var parameter : parameters.entrySet()) {
      request.addParameterNames(Values.text("a parameter's name", parameter.getKey()));
      request.addAllParameters(QueryValues.encode(parameter.getKey(), parameter.getValue()));
    }
    return new Query(request.setSendsIndexChanges(true).build(), null, null, null);
  }

  /** For a query that is a transaction by itself, which is otherwise strong. */
  public Query isolation(Isolation level) {
    return new Query(request, level, when, timeout);
  }

  /** Reads the past: a stamp, a tag or a time, as {@link Branch#stampOf(String)} takes them. */
  public Query at(String stampTagOrTime) {
    return new Query(request, isolation, stampTagOrTime, timeout);
  }

  public Query at(long stamp) {
    return at(Long.toString(stamp));
  }

  /** Replaces the client's timeout, for each page of the result. */
  public Query timeout(Duration each) {
    if (each.isNegative() || each.isZero()) {
      throw new InvalidArgumentException("the timeout is " + each + "; give more than zero");
    }
    return new Query(request, isolation, when, Comparators.min(each, TIMEOUT_MAX));
  }

  /** Has the query refused if it has a clause that writes. */
  public Query readOnly() {
    return new Query(request.toBuilder().setReadOnly(true).build(), isolation, when, timeout);
  }
}
