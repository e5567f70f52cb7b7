package org.branchgraph.core.transaction.session;

import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Request;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.plan.WritePlan;
import org.branchgraph.core.transaction.read.BatchReader;

/** Answers the queries of one client's transaction. A module above this one supplies it. */
public interface QueryEngine {
  /** Makes one for each transaction that has a query. */
  interface Factory {
    QueryEngine open(Host host);
  }

  /**
   * What it may use of that transaction.
   *
   * @param account pays for what outlasts a request
   * @param requireWriter throws unless the client may write to the branch
   * @param edits adds all of some edits as if the client had sent them, or throws and adds none
   */
  record Host(
      Transaction transaction,
      Caller caller,
      BatchReader reader,
      Account account,
      Runnable requireWriter,
      Consumer<List<WritePlan.EditStep>> edits) {}

  /**
   * Answers a request whose operation is a query.
   *
   * @param editsSeen how many of the transaction's first edits a new query sees
   */
  QueryPage serve(Request request, int editsSeen);

  void close();
}
