package org.branchgraph.client;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Streams;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.branchgraph.api.IndexesGrpc;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Request;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one query in one transaction. Making it runs the query. After a failure it stays
 * failed, so that part of a result never passes for all of it.
 */
final class QueryCursor extends AbstractIterator<List<@Nullable Object>> {
  private final Transaction transaction;
  private final Query query;
  private final boolean alone;
  private final QueryPage first;
  private final Deque<QueryPage> fetched = new ArrayDeque<>();
  private Iterator<List<@Nullable Object>> rows = Collections.emptyIterator();
  private List<Long> stamps = List.of();
  private long cursor;
  private boolean cutShort;

  private QueryCursor(Transaction transaction, Query query, boolean alone) {
    this.transaction = transaction;
    this.query = query;
    this.alone = alone;
    first = fetch(query.request.toBuilder());
  }

  static QueryResult within(Transaction transaction, Query query) {
    if (query.isolation != null || query.when != null) {
      throw new InvalidArgumentException(
          "a query in a transaction has that one's isolation and snapshot; give neither");
    }
    return new QueryCursor(transaction, query, false)
        .result(transaction.snapshotOnDemand())
        .warningBy(change -> within(transaction, change.apply(query.warnings())));
  }

  /** Runs the query as all of the transaction. One that writes has committed on return. */
  static QueryResult alone(Transaction transaction, Query query) {
    try {
      var rows = new QueryCursor(transaction, query, true);
      if (rows.first.getEdits() == 0) {
        if (query.request.getWarningsOf().isEmpty()) {
          rows.awaitRows();
        }
        return rows.result(transaction.snapshotOnDemand());
      }
      while (rows.cursor != 0) {
        rows.fetch(rows.rest());
      }
      long stamp = transaction.commit();
      return rows.result(() -> stamp);
    } catch (RuntimeException e) {
      transaction.rollback();
      throw e;
    }
  }

  boolean isFetched() {
    return cursor == 0;
  }

  /** Long work gives empty pages meanwhile. */
  private void awaitRows() {
    while (cursor != 0
        && fetched.getLast().getValuesCount() + fetched.getLast().getBatchesCount() == 0) {
      fetched.clear();
      fetch(rest());
    }
  }

  private QueryResult result(LongSupplier stamp) {
    return new QueryResult(
        first.getColumnsList(),
        query.names.isEmpty() ? stamp : () -> 0,
        this::stamps,
        this,
        this::close);
  }

  private Map<String, Long> stamps() {
    Map<String, Long> byName = new LinkedHashMap<>();
    Streams.forEachPair(query.names.stream(), stamps.stream(), byName::put);
    return byName;
  }

  @Override
  protected @Nullable List<@Nullable Object> computeNext() {
    while (!rows.hasNext()) {
      if (!fetched.isEmpty()) {
        rows = QueryValues.rows(fetched.remove(), first.getColumnsCount());
      } else if (cutShort) {
        throw new InvalidArgumentException("the result has been closed");
      } else if (cursor == 0) {
        return endOfData();
      } else {
        fetch(rest());
      }
    }
    return rows.next();
  }

  private void close() {
    if (cursor != 0) {
      cutShort = true;
      if (alone) {
        transaction.rollback();
      } else {
        // Not waited for, and in vain if the transaction is over.
        var unused = transaction.ask(Request.newBuilder().setQuery(rest().setClose(true)), null);
      }
      cursor = 0;
    }
  }

  private org.branchgraph.api.Query.Builder rest() {
    return org.branchgraph.api.Query.newBuilder().setCursor(cursor);
  }

  private QueryPage fetch(org.branchgraph.api.Query.Builder asked) {
    var request = Request.newBuilder().setQuery(asked).setLast(alone);
    QueryPage page = Futures.await(() -> transaction.ask(request, query.timeout));
    cursor = page.getCursor();
    stamps = page.getStampsList();
    if (!page.getKnowsTables()
        && (asked.getAcrossCount() > 0 || asked.hasScan() || !asked.getWarningsOf().isEmpty())) {
      throw new InvalidArgumentException(
          "this needs nodes of release 0.6.0 or later; finish upgrading them");
    } else if (page.hasProblem()) {
      throw new InvalidArgumentException(page.getProblem().getMessage());
    }
    if (page.hasIndexChange()) {
      transaction.database().call(IndexesGrpc.getChangeIndexMethod(), page.getIndexChange());
    }
    fetched.add(page);
    return page;
  }
}
