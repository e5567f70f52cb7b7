package org.branchgraph.core.query;

import org.branchgraph.core.query.push.ColumnScans;
import org.branchgraph.core.query.push.Sites;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.transaction.session.QueryEngine;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/** What the queries of all transactions of one lane share. */
public final class Queries implements QueryEngine.Factory {
  /** The parts that are made after it. */
  record Parts(Transactions transactions, Views views, ColumnScans scans) {}

  final Router router;
  final Sites sites;
  final Plans plans = new Plans();
  final long heapBytes;
  final Clock clock;
  private @Nullable Parts parts;

  public Queries(Router router, Sites sites, long heapBytes, Clock clock) {
    this.router = router;
    this.sites = sites;
    this.heapBytes = heapBytes;
    this.clock = clock;
  }

  /** Call it before the lane gets any work. */
  public void install(Transactions transactions, Views views, ColumnScans scans) {
    parts = new Parts(transactions, views, scans);
  }

  Parts parts() {
    return Invariants.present(parts, "the lane's other parts");
  }

  @Override
  public QueryEngine open(QueryEngine.Host host) {
    return new Cypher(host, this);
  }
}
