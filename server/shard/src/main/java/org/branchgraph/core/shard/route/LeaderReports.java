package org.branchgraph.core.shard.route;

import com.google.protobuf.Empty;
import java.util.List;
import java.util.function.IntFunction;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.ReplicaStatus;
import org.jspecify.annotations.Nullable;

/** Answers a {@link LeaderSearch}, for shards on any of this node's lanes. */
public final class LeaderReports {
  public static final Method<LeadersQuestion, LeadersAnswer> WHO_LEADS =
      new Method<>("route.who-leads", LeadersQuestion.parser(), LeadersAnswer.parser());

  private static final Method<Empty, LeaderReport> REPORT =
      new Method<>("route.report", Empty.parser(), LeaderReport.parser());

  /** One lane that is behind must not hold up the answer for the others. */
  private static final long OTHER_LANE_MILLIS = 100;

  private LeaderReports() {}

  static void serve(Rpc rpc, IntFunction<@Nullable Replica> replicas) {
    rpc.serveSteps(REPORT, (shard, unused) -> Promise.of(report(shard, replicas.apply(shard))));
    rpc.serve(WHO_LEADS, (slot, question) -> gather(rpc, question.getShardsList()));
  }

  private static LeadersAnswer gather(Rpc rpc, List<Integer> shards) {
    Deadline deadline = rpc.lane().deadline(OTHER_LANE_MILLIS);
    List<Promise<LeaderReport>> reports =
        shards.stream()
            .map(shard -> rpc.call(rpc.self(), shard, REPORT, Empty.getDefaultInstance(), deadline))
            .toList();
    LeadersAnswer.Builder answer = LeadersAnswer.newBuilder();
    for (Promise<LeaderReport> report : reports) {
      if (report.settle() == null) {
        answer.addReports(report.await());
      }
    }
    return answer.build();
  }

  private static LeaderReport report(int shard, @Nullable Replica replica) {
    if (replica != null) {
      // Followers are asked only once the leader has failed to answer, or is unknown.
      replica.log().doubtLeader();
    }
    ReplicaStatus status = replica == null ? ReplicaStatus.getDefaultInstance() : replica.status(0);
    return LeaderReport.newBuilder()
        .setShard(shard)
        .setTerm(status.getTerm())
        .setRevival(status.getShard().getRevival())
        .setLeader(status.getLeader())
        .build();
  }
}
