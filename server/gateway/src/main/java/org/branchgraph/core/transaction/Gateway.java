package org.branchgraph.core.transaction;

import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.LaneShares;
import org.branchgraph.core.runtime.RecentUsers;
import org.branchgraph.core.shard.route.Outcomes;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.shard.witness.MarkReader;
import org.branchgraph.core.transaction.commit.AddWindows;
import org.branchgraph.core.transaction.commit.Committer;
import org.branchgraph.core.transaction.commit.PrepareWithdrawals;
import org.branchgraph.core.transaction.commit.ReplicaRoom;
import org.branchgraph.core.transaction.commit.Resolver;
import org.branchgraph.core.transaction.commit.ShardWindows;
import org.branchgraph.core.transaction.commit.StartQueue;
import org.branchgraph.core.transaction.session.QueryEngine;
import org.branchgraph.core.transaction.session.Referrals;
import org.branchgraph.core.transaction.session.Sessions;
import org.branchgraph.core.transaction.session.TimeChecks;
import org.branchgraph.core.transaction.snapshot.Fallbacks;
import org.branchgraph.core.transaction.snapshot.LeaderClocks;
import org.branchgraph.core.transaction.snapshot.RollCall;
import org.branchgraph.core.transaction.snapshot.SnapshotFactory;
import org.branchgraph.core.transaction.snapshot.SnapshotFloor;
import org.branchgraph.core.transaction.snapshot.WriteIntentPredictor;
import org.branchgraph.core.view.InheritedCache;
import org.branchgraph.core.view.Liveness;
import org.branchgraph.core.view.MirrorChecks;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/** Puts one lane's parts together, and hands them to the services and jobs above this package. */
public final class Gateway {
  private final Rpc rpc;
  private final HeapBudget heap;
  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final Views views;
  private final ViewReader reader;
  private final Transactions transactions;
  private final Sessions sessions;
  private final QueryEngine.Factory queries;

  public Gateway(
      Rpc rpc,
      Catalog catalog,
      Clock clock,
      Router router,
      InheritedCache cache,
      HeapBudget heap,
      RecentUsers recentUsers,
      QueryEngine.Factory queries) {
    this.rpc = rpc;
    this.heap = heap;
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    this.queries = queries;

    MirrorChecks mirrors = new MirrorChecks(rpc, router, catalog, clock);
    reader = new ViewReader(rpc, router, cache, heap, mirrors);
    MarkReader witnesses = new MarkReader(rpc, catalog);
    Liveness liveness = new Liveness(rpc, catalog, clock, reader);
    views = new Views(router, catalog, clock, liveness, mirrors, witnesses);
    Outcomes outcomes = new Outcomes(router);
    Fallbacks fallbacks = new Fallbacks(rpc, router, catalog, clock);
    ShardWindows shardWindows = new ShardWindows(router);
    AddWindows addWindows = new AddWindows(rpc.lane());
    transactions =
        new Transactions(
            rpc.lane(),
            catalog,
            reader,
            heap,
            new SnapshotFactory(
                clock,
                new SnapshotFloor(clock),
                views,
                router,
                fallbacks,
                new RollCall(fallbacks, clock),
                new LeaderClocks(router, witnesses),
                new WriteIntentPredictor()),
            new Committer.Factory(
                router,
                clock,
                views,
                outcomes,
                new PrepareWithdrawals(rpc, outcomes),
                new ReplicaRoom(rpc, router, heap),
                shardWindows,
                addWindows));
    Referrals referrals = new Referrals(rpc, router, catalog, fallbacks);
    sessions =
        new Sessions(
            rpc.lane(),
            clock,
            referrals,
            new TimeChecks(rpc, catalog, clock, referrals, fallbacks),
            new Resolver(catalog, views, outcomes),
            transactions,
            new StartQueue(
                rpc.lane(), new LaneShares(rpc.lane(), recentUsers), shardWindows, addWindows),
            heap,
            queries);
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

  public Router router() {
    return router;
  }

  public Views views() {
    return views;
  }

  public ViewReader reader() {
    return reader;
  }

  public HeapBudget heap() {
    return heap;
  }

  public Transactions transactions() {
    return transactions;
  }

  public QueryEngine.Factory queries() {
    return queries;
  }

  public Sessions sessions() {
    return sessions;
  }
}
