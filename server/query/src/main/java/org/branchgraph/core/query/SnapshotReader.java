package org.branchgraph.core.query;

import java.util.function.Supplier;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.graph.EditedGraph;
import org.branchgraph.core.query.graph.StoredGraph;
import org.branchgraph.core.query.index.Candidates;
import org.branchgraph.core.query.index.IndexReader;
import org.branchgraph.core.query.push.RemoteSnapshot;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.read.BatchReader;

/** What one query reads one transaction's snapshot with. */
final class SnapshotReader {
  final Transaction transaction;
  final BatchReader reader;
  final Meter meter;
  final IndexReader indexes;
  final RemoteSnapshot remote;
  final EditedGraph graph;
  private final Account account;

  /**
   * @param payer the account of the client's transaction
   */
  SnapshotReader(Transaction transaction, BatchReader reader, Account payer, Queries shared) {
    this.transaction = transaction;
    this.reader = reader;
    account = payer.forRequest();
    meter = meter(shared, transaction::deadline, account);
    indexes = new IndexReader(transaction, shared.router, shared.heapBytes, meter);
    remote = new RemoteSnapshot(transaction, reader, shared.sites, meter);
    StoredGraph stored = new StoredGraph(reader, new Candidates(indexes, meter), meter);
    graph = new EditedGraph(stored, meter, shared.router.lane().random());
  }

  static Meter meter(Queries shared, Supplier<Deadline> deadline, Account account) {
    return new Meter(
        shared.heapBytes,
        () -> deadline.get().giveWay("running the query"),
        bytes -> QueryError.checking(() -> account.keep(bytes)));
  }

  long heldBytes() {
    return account.used();
  }

  void close() {
    remote.close();
    account.close();
  }
}
