package org.branchgraph.cli.console;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchList;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.CollectionStatus;
import org.branchgraph.api.GetCollectionRequest;
import org.branchgraph.api.ListBranchesRequest;
import org.branchgraph.api.ListPartnersRequest;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.PartnerList;
import org.branchgraph.api.Pass;
import org.branchgraph.api.Request;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.api.SyncProgress;
import org.branchgraph.console.Backend;

/** Generated answers of a cluster with 1,000 nodes, 2,000 shards and 3,000 forks. */
final class LargeCluster implements Backend {
  private static final int NODES = 1000;
  private static final int SHARDS = 2000;
  private static final int FORKS = 3000;
  private static final int PAGE = 1000;
  private static final int DOWN = 737;
  private static final int SLOW = 900;

  volatile boolean answers = true;
  volatile boolean hasLeaders = true;
  final AtomicInteger statuses = new AtomicInteger();

  @Override
  public void requireReader(String token) {
    if (!answers) {
      throw UNAVAILABLE.because("this node has not joined its cluster yet");
    }
  }

  @Override
  public ByteString ask(String token, Request request) {
    throw UNAVAILABLE.because("there is no graph");
  }

  @Override
  @SuppressWarnings("unchecked") // Each request is given its own method's reply.
  public <Q, R> R call(MethodDescriptor<Q, R> method, String token, Q request) {
    return (R)
        switch (request) {
          case StatusQuery unused -> status();
          case ListBranchesRequest list -> branches(list.getCursor());
          case GetCollectionRequest unused -> collection();
          case ListPartnersRequest unused -> PartnerList.getDefaultInstance();
          default -> sync();
        };
  }

  private ClusterStatus status() {
    var status = ClusterStatus.newBuilder().setReplicas(3).setBranches(FORKS + 1);
    status.setRetentionMillis(86_400_000).addProblems("Not answering: " + node(DOWN) + ".");
    for (int i = 0; i < NODES; i++) {
      status
          .addNodesBuilder()
          .setName(node(i))
          .setAddress("db" + i + ".test:7400")
          .addAllTrouble(i == SLOW ? List.of("slow") : List.of())
          .setState(i == DOWN ? NodeStatus.State.DOWN : NodeStatus.State.UP);
    }
    IntStream.rangeClosed(0, SHARDS).forEach(id -> status.addShards(shard(id)));
    if (!hasLeaders) {
      status.getShardsBuilderList().forEach(ShardStatus.Builder::clearLeader);
    }
    status.setSyncSentAgoMillis(200).addRecent("Overloaded: node-3 (now).");
    return status.setLagMillis(statuses.incrementAndGet()).build();
  }

  private static ShardStatus.Builder shard(int id) {
    List<String> replicas = List.of(node(id), node(id + 1), node(id + 2));
    List<String> behind = replicas.stream().filter(node(DOWN)::equals).toList();
    return ShardStatus.newBuilder()
        .setId(id)
        .setLeader(id == DOWN ? "" : node(id % NODES == DOWN ? id + 1 : id))
        .addAllReplicas(replicas)
        .addAllBehind(behind)
        .setHealthy(behind.isEmpty())
        .setBytes(id * 1_000_000L)
        .setCommitsPerSecond(id);
  }

  private static String node(int number) {
    return "node-" + number % NODES;
  }

  private static BranchList branches(String cursor) {
    int first = cursor.isEmpty() ? 0 : Integer.parseInt(cursor);
    var list = BranchList.newBuilder().setCursor(first + PAGE > FORKS ? "" : "" + (first + PAGE));
    for (int i = first; i < first + PAGE && i <= FORKS; i++) {
      BranchInfo.Builder branch = list.addBranchesBuilder().setName(i == 0 ? "main" : "run-" + i);
      branch.setId(i + 1);
      if (i > 0) {
        branch.setParentId(i > 2990 ? 2001 : 1);
        branch.setParent(i > 2990 ? "run-2000" : "main").setForkedAt((1L << 58) + i);
      }
    }
    return list.build();
  }

  private static CollectionStatus collection() {
    Pass.Builder pass = Pass.newBuilder().setPhase(Pass.Phase.SWEEPING);
    return CollectionStatus.newBuilder()
        .setRunning(pass.setBranches(FORKS).setBranchesSwept(1200))
        .build();
  }

  private static SyncProgress sync() {
    var sync = SyncProgress.newBuilder();
    sync.addIncomingBuilder().setName("coast/run-1").setShare(0.25).setRecords(100);
    sync.addIncomingBuilder().setName("coast/run-2").setShare(0.75).setIdleMillis(600_000);
    for (int i = 1; i <= FORKS; i++) {
      sync.addMirrorsBuilder().setName("coast/run-" + i).setStamp(Long.MAX_VALUE - i);
    }
    return sync.build();
  }
}
