package org.branchgraph.client;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.PropScan;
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
  final boolean across;

  /** Of the branches in the request. */
  final List<String> names;

  private Query(
      org.branchgraph.api.Query request,
      @Nullable Isolation isolation,
      @Nullable String when,
      @Nullable Duration timeout,
      boolean across) {
    this(request, isolation, when, timeout, across, List.of());
  }

  private Query(
      org.branchgraph.api.Query request,
      @Nullable Isolation isolation,
      @Nullable String when,
      @Nullable Duration timeout,
      boolean across,
      List<String> names) {
    this.names = names;
    this.across = across;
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
    return new Query(request.setSendsIndexChanges(true).build(), null, null, null, false);
  }

  /** For a query that is a transaction by itself, which is otherwise strong. */
  public Query isolation(Isolation level) {
    return new Query(request, level, when, timeout, across);
  }

  /** Reads the past: a stamp, a tag or a time, as {@link Branch#stampOf(String)} takes them. */
  public Query at(String stampTagOrTime) {
    return new Query(request, isolation, stampTagOrTime, timeout, across);
  }

  public Query at(long stamp) {
    return at(Long.toString(stamp));
  }

  /** Replaces the client's timeout, for each page of the result. */
  public Query timeout(Duration each) {
    if (each.isNegative() || each.isZero()) {
      throw new InvalidArgumentException("the timeout is " + each + "; give more than zero");
    }
    return new Query(request, isolation, when, Comparators.min(each, TIMEOUT_MAX), across);
  }

  /**
   * For {@link Database#query}: aggregates, DISTINCT, ORDER BY and LIMIT take the rows of all
   * branches together, and {@code branch()} names that of a row.
   */
  public Query across() {
    return new Query(request, isolation, when, timeout, true);
  }

  /**
   * Lists entities, with the columns {@code id} and then these props, which is far faster than a
   * query for the same.
   *
   * @param type null for all
   * @param inherited if not, it has only the values that the branch has set itself: other cells are
   *     null, and rows with none are left out
   */
  public static Query scan(@Nullable String type, List<String> props, boolean inherited) {
    var scan = PropScan.newBuilder().setOnlyProps(true).setOwn(!inherited);
    props.forEach(prop -> scan.addProps(Values.text("a prop's name", prop)));
    if (type != null) {
      scan.setType(Values.text("the type", type));
    }
    return new Query(
        org.branchgraph.api.Query.newBuilder().setScan(scan).build(), null, null, null, false);
  }

  /** The query whose rows are this one's warnings. */
  Query warnings() {
    var asked = org.branchgraph.api.Query.newBuilder();
    if (request.hasScan()) {
      asked.setScan(request.getScan());
    }
    return new Query(
        asked.setWarningsOf(request.hasScan() ? "scan" : request.getText()).build(),
        isolation,
        when,
        timeout,
        false);
  }

  /** The query that one node runs on all these branches. */
  Query on(List<Branch> branches) {
    var asked = request.toBuilder();
    branches.forEach(branch -> asked.addAcross(branch.member(when)));
    return new Query(
        asked.build(),
        isolation,
        null,
        timeout,
        false,
        branches.stream().map(Branch::name).toList());
  }

  /** A query on the same terms, which only fails if one of these branches has gone. */
  Query readingNothing(List<Branch> branches) {
    var nothing = new Query(of("RETURN 1 LIMIT 0").request, isolation, null, timeout, false);
    return new Query(nothing.on(branches).request, isolation, when, timeout, false);
  }

  /** Has the query refused if it has a clause that writes. */
  public Query readOnly() {
    return new Query(
        request.toBuilder().setReadOnly(true).build(), isolation, when, timeout, across);
  }
}
