package org.branchgraph.core.transaction;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.branchgraph.api.Replies;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.Outcomes;
import org.branchgraph.core.shard.Router;
import org.branchgraph.core.view.InheritedCache;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/** One lane's way into the graph, for clients' sessions and the cluster's own jobs alike. */
public final class Gateway {
  private static final long LEASE_CHECK_MILLIS = 5000;

  final Outcomes outcomes;
  final Fallbacks fallbacks;
  final TraversalMemory traversalMemory;
  final Admission admission;
  final ReplicaRoom replicaRoom;
  final Set<Session> sessions = new LinkedHashSet<>();

  private final Rpc rpc;
  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final Views views;
  private final ViewReader reader;
  private final Transactions transactions;
  private boolean draining;

  public Gateway(
      Rpc rpc,
      Catalog catalog,
      Clock clock,
      Router router,
      InheritedCache cache,
      TraversalMemory traversalMemory,
      LargeEdits largeEdits) {
    this.rpc = rpc;
    this.traversalMemory = traversalMemory;
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    admission = new Admission(largeEdits);
    replicaRoom = new ReplicaRoom(rpc, router);
    views = new Views(rpc, router, catalog, clock);
    reader = new ViewReader(router, cache);
    outcomes = new Outcomes(router);
    fallbacks = new Fallbacks(rpc, router, catalog);
    transactions = new Transactions(this, rpc.lane().random().nextLong());
    rpc.lane().every(LEASE_CHECK_MILLIS, () -> List.copyOf(sessions).forEach(Session::checkLeases));
  }

  public Lane lane() {
    return rpc.lane();
  }

  public Rpc rpc() {
    return rpc;
  }

  public Catalog catalog() {
    return catalog;
  }

  public Clock clock() {
    return clock;
  }

  /** Whatever ends with age must measure that here, not on the clock. */
  public Ages ages() {
    return Ages.at(catalog.view(), clock.now());
  }

  public Router router() {
    return router;
  }

  public Views views() {
    return views;
  }

  public ViewReader reader() {
    return reader;
  }

  public TraversalMemory traversalMemory() {
    return traversalMemory;
  }

  public Transactions transactions() {
    return transactions;
  }

  /** The consumer is called on this lane, first with an empty batch. */
  public Session openSession(Caller caller, Consumer<Replies> replies) {
    Session session = new Session(this, caller, replies);
    sessions.add(session);
    session.greet();
    return session;
  }

  /** Tells clients to begin their next transactions elsewhere. */
  public void drain() {
    draining = true;
    sessions.forEach(Session::greet);
  }

  /** Whether no client has a transaction open or a request in flight. */
  public boolean isIdle() {
    return admission.isIdle() && sessions.stream().allMatch(Session::isIdle);
  }

  boolean isDraining() {
    return draining;
  }
}
