package org.branchgraph.core.cluster.hosting;

import java.util.List;
import java.util.function.Function;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.Offer;
import org.branchgraph.core.cluster.ReplicaReport;
import org.branchgraph.core.cluster.Rules;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Lane;
import org.jspecify.annotations.Nullable;

/** A lane's share of this node's replicas: the catalog's member, or shards. Use it on that lane. */
public interface Site {
  Rpc rpc();

  void open(int group, Function<StateMachine, ReplicatedLog> opener);

  ReplicatedLog log(int group);

  StateMachine machine(int group);

  /** Makes the member the group's leader in place of this node. Waits. */
  void handOver(int group, Member successor);

  /** Rewrites the state of a replica that is closed, so that it founds this group when it opens. */
  void refound(Shard group);

  void forget(int group);

  /** The groups that this node leads here. */
  List<Integer> led();

  /** How many commits and reads the replica has served since it opened. */
  long requests(int group);

  /** The positions that the replica holds now; null while it has no state. */
  @Nullable Shard range(int group);

  /** Without incarnations, which the site does not know. */
  List<ReplicaReport.Builder> report(Rules rules);

  /** What the lane's clients want of their busiest branches. */
  default List<Offer> offers(Rules rules) {
    return List.of();
  }

  default Lane lane() {
    return rpc().lane();
  }
}
