package org.branchgraph.core.node;

import org.branchgraph.core.access.TokenApi;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.branch.BranchApi;
import org.branchgraph.core.branch.ChangeApi;
import org.branchgraph.core.branch.Janitor;
import org.branchgraph.core.branch.SettingsApi;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.cluster.ClusterApi;
import org.branchgraph.core.cluster.Duties;
import org.branchgraph.core.cluster.Membership;
import org.branchgraph.core.cluster.Upgrades;
import org.branchgraph.core.cluster.recovery.GivenUpNodes;
import org.branchgraph.core.cluster.recovery.TornCommits;
import org.branchgraph.core.collector.CollectorApi;
import org.branchgraph.core.commits.BranchLog;
import org.branchgraph.core.commits.CommitsApi;
import org.branchgraph.core.commits.ImportLog;
import org.branchgraph.core.compare.ChangeService;
import org.branchgraph.core.compare.CompareApi;
import org.branchgraph.core.image.Preparation;
import org.branchgraph.core.merge.MergeApi;
import org.branchgraph.core.merge.MergeFactory;
import org.branchgraph.core.merge.MergeJanitor;
import org.branchgraph.core.merge.decide.Reviews;
import org.branchgraph.core.merge.rules.RuleApi;
import org.branchgraph.core.merge.rules.RuleChecker;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.query.StoredQueries;
import org.branchgraph.core.query.index.IndexApi;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.JobGate;
import org.branchgraph.core.shard.ActivityService;
import org.branchgraph.core.shard.CommitService;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.shard.SharedCommitService;
import org.branchgraph.core.shard.load.LoadService;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.SyncApi;
import org.branchgraph.core.sync.SyncJanitor;
import org.branchgraph.core.sync.load.LoadApi;
import org.branchgraph.core.sync.load.LoadDriver;
import org.branchgraph.core.sync.load.StrayLoads;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.usage.ActivityApi;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/** What one lane offers: its public calls, its calls from other nodes, and its background jobs. */
record Services(Host host, Membership membership, Gateway gateway, Replicas replicas, Api api) {
  /** Pages of sync, diff and the like. So few take a lane's turn that commits hardly wait. */
  private static final int LONG_JOBS_AT_ONCE = 4;

  private static final int LONG_JOBS_WAITING = 64;

  /** Of the heap, one part in so many. */
  private static final int TYPE_LISTS_SHARE = 32;

  private static final int CHANGE_LISTS_SHARE = 8;

  void registerOnEveryLane() {
    Rpc rpc = gateway.rpc();
    Catalog catalog = gateway.catalog();
    Clock clock = gateway.clock();
    Router router = gateway.router();
    Views views = gateway.views();
    ViewReader reader = gateway.reader();
    HeapBudget heap = gateway.heap();

    var logs = new BranchLog.Factory(catalog, clock, router, views, reader, heap);
    new BranchApi(catalog, clock, router, views, reader)
        .register(
            api,
            (branch, stamp, deadline) ->
                new ImportLog(logs, branch, deadline).otherCommitToTag(stamp));
    new Preparation(rpc, catalog).register(api);
    new SettingsApi(catalog, clock, router).register(api);
    new IndexApi(catalog, clock).register(api, views);
    new Upgrades(catalog, clock, router, membership).register(api);
    new TokenApi(rpc, catalog, clock, host.secrets(), host.store(), host.replication())
        .register(api);
    new ChangeApi(catalog, clock, router, host.secrets()).register(api);
    new ClusterApi(gateway.lane(), catalog, clock, membership).register(api);
    int clientLanes = Math.max(1, host.lanes().size() - 1);
    new ActivityApi(rpc, clientLanes, catalog, heap, gateway.sessions().tabs()).register(api);
    CollectorApi.register(api, rpc, catalog, router);
    new ActivityService(replicas, clock).serve(rpc);
    new SharedCommitService(replicas).serve(rpc);
    long lanesHeap = host.heap().heapBytes() / host.lanes().size();
    replicas.typeLists().allow(lanesHeap / TYPE_LISTS_SHARE);
    ChangeService.serve(rpc, host.store(), replicas, host.heap(), lanesHeap / CHANGE_LISTS_SHARE);
    CommitService.serve(rpc, host.store(), replicas);
    new CommitsApi(views, logs).register(api);
    JobGate longJobs = new JobGate(gateway.lane(), heap, LONG_JOBS_AT_ONCE, LONG_JOBS_WAITING);
    CompareApi.register(
        api,
        rpc,
        catalog,
        router,
        views,
        reader,
        heap,
        gateway.transactions(),
        longJobs,
        new Reviews(catalog, clock, router, views, reader, heap));
    SyncApi.register(
        api,
        rpc,
        catalog,
        clock,
        router,
        views,
        reader,
        heap,
        longJobs,
        membership.vitals()::noteSyncSent);
    new LoadService(rpc, replicas, heap).serve();
    replicas.checkLoadsWith(new StrayLoads(catalog, gateway.lane())::check);
    new LoadApi(catalog, clock, router, views, heap).register(api);
    new RuleApi(catalog, clock, views, rules(), StoredQueries::requireReading).register(api);
    new MergeApi(rpc, catalog, clock, views, heap, merges(), gateway.sessions().tabs())
        .register(api);
  }

  void registerOnControlLane() {
    Duties duties = membership.duties();
    new Preparation(gateway.rpc(), gateway.catalog()).watchForks();
    new Janitor(gateway.catalog(), gateway.clock(), gateway.router()).register(duties);
    new Upgrades(gateway.catalog(), gateway.clock(), gateway.router(), membership).register(duties);
    new GivenUpNodes(gateway.catalog(), gateway.router()).register(duties);
    membership
        .placementController()
        .afterEachRound(
            new TornCommits(gateway.catalog(), gateway.clock(), gateway.router())::startIfDue);
    SyncJanitor.register(gateway.catalog(), gateway.clock(), gateway.router(), duties);
    new LoadDriver(gateway.catalog(), gateway.clock(), gateway.router(), gateway.views())
        .register(duties);
    new MergeJanitor(gateway.catalog(), gateway.clock(), gateway.router(), merges())
        .register(duties);
  }

  private MergeFactory merges() {
    return new MergeFactory(
        gateway.rpc(),
        gateway.catalog(),
        gateway.clock(),
        gateway.router(),
        gateway.views(),
        gateway.reader(),
        gateway.heap(),
        gateway.transactions(),
        rules());
  }

  private RuleChecker rules() {
    return new RuleChecker(
        gateway.transactions(), gateway.queries(), gateway.heap(), StoredQueries::unorderedLevels);
  }
}
