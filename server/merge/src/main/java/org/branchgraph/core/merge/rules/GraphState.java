package org.branchgraph.core.merge.rules;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.Datum;
import org.branchgraph.api.Query;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Request;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.transaction.Overlay;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.transaction.read.BatchReader;
import org.branchgraph.core.transaction.read.GraphReader;
import org.branchgraph.core.transaction.session.QueryEngine;
import org.jspecify.annotations.Nullable;

/** Reads a branch at a stamp, with or without a merge's outcome. */
final class GraphState implements AutoCloseable {
  private final Transactions transactions;
  private final Transaction tx;
  private final @Nullable Overlay outcome;
  private final Account memory;
  private final QueryEngine engine;

  GraphState(
      Transactions transactions,
      Transaction tx,
      @Nullable Overlay outcome,
      QueryEngine.Factory engines,
      Account memory) {
    this.transactions = transactions;
    this.tx = tx;
    this.outcome = outcome;
    this.memory = memory;
    if (outcome != null) {
      tx.show(outcome);
    }
    BatchReader reader = new BatchReader(tx, new GraphReader(transactions, tx));
    engine =
        engines.open(new QueryEngine.Host(tx, Caller.SYSTEM, reader, memory, () -> {}, _ -> {}));
  }

  Overlay outcome() {
    return Invariants.present(outcome, "an outcome");
  }

  Deadline deadline() {
    return tx.deadline();
  }

  /** One page of live records for each span. */
  List<Page> read(List<Span> spans) {
    return tx.read(spans, 0, false);
  }

  void pages(Query query, Consumer<QueryPage> visitor) {
    for (Query.Builder next = query.toBuilder().setReadOnly(true); next != null; ) {
      QueryPage page = engine.serve(Request.newBuilder().setQuery(next).build(), 0);
      if (page.hasProblem()) {
        throw INVALID_ARGUMENT.because(page.getProblem().getMessage());
      }
      visitor.accept(page);
      next = page.getCursor() == 0 ? null : Query.newBuilder().setCursor(page.getCursor());
    }
  }

  void rows(Query query, Map<String, Integer> unordered, Consumer<ResultRow> visitor) {
    List<String> columns = new ArrayList<>();
    pages(
        query,
        page -> {
          columns.addAll(page.getColumnsList());
          for (Iterator<Datum> data = page.getValuesList().iterator(); data.hasNext(); ) {
            visitor.accept(new ResultRow(data, columns, unordered));
          }
        });
  }

  @Override
  public void close() {
    engine.close();
    transactions.end(tx);
    memory.close();
  }
}
