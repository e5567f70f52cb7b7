package org.branchgraph.core.node;

import org.branchgraph.core.access.TokenApi;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.branch.BranchApi;
import org.branchgraph.core.branch.Janitor;
import org.branchgraph.core.cluster.ClusterApi;
import org.branchgraph.core.cluster.Duties;
import org.branchgraph.core.cluster.Membership;
import org.branchgraph.core.collector.CollectorApi;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.transaction.Gateway;

/** What one lane offers: its public calls, its calls from other nodes, and its background jobs. */
record Services(Host host, Membership membership, Gateway gateway, Replicas replicas, Api api) {
  void registerOnEveryLane() {
    new BranchApi(gateway).register(api);
    new TokenApi(gateway.catalog(), gateway.clock(), host.secrets()).register(api);
    new ClusterApi(gateway.lane(), gateway.catalog(), membership).register(api);
    CollectorApi.register(api, gateway);
  }

  void registerOnControlLane() {
    Duties duties = membership.duties();
    new Janitor(gateway).register(duties);
  }
}
