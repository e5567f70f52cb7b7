package org.branchgraph.core.cluster.hosting;

import java.util.List;
import java.util.function.Function;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.ReplicaReport;
import org.branchgraph.core.cluster.Rules;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.net.Rpc;
import org.jspecify.annotations.Nullable;

/** This node's member of the catalog's group, if it has one. */
public record CatalogSite(Rpc rpc, CatalogService catalog) implements Site {
  @Override
  public void open(int group, Function<StateMachine, ReplicatedLog> opener) {
    catalog.openMember(opener);
  }

  @Override
  public ReplicatedLog log(int group) {
    return catalog.requireMember().log();
  }

  @Override
  public StateMachine machine(int group) {
    return catalog.requireMember();
  }

  @Override
  public void handOver(int group, Member successor) {
    log(group).transferLeadership(successor).await();
  }

  @Override
  public void refound(Shard group) {
    catalog.successions().refound(group);
  }

  @Override
  public void forget(int group) {
    catalog.forgetMember();
  }

  @Override
  public List<Integer> led() {
    return catalog.isLeader() ? List.of(CatalogMachine.GROUP) : List.of();
  }

  @Override
  public long requests(int group) {
    return 0;
  }

  @Override
  public @Nullable Shard range(int group) {
    return null;
  }

  @Override
  public List<ReplicaReport.Builder> report(Rules rules) {
    CatalogMachine member = catalog.member();
    if (member == null) {
      return List.of();
    }
    boolean leads = member.term() > 0;
    return List.of(
        ReplicaReport.newBuilder()
            .setGroup(CatalogMachine.GROUP)
            .setServing(member.appliedIndex() > 0 && (leads || member.leader() != null))
            .setTerm(member.term())
            .addAllLagging(leads ? member.log().lagging() : List.of()));
  }
}
