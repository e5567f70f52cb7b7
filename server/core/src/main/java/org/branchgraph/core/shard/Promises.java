package org.branchgraph.core.shard;

import java.util.List;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;

/**
 * Has a leader promise to commit nothing more up to a stamp, as it does for a strong read. Below
 * its ceiling that takes no log entry, and followers can serve the stamp only from the next one on.
 */
public final class Promises {
  /** Only the request's stamp counts. */
  public static final Method<RefreshRequest, ReplicaStatus> PROMISE =
      new Method<>("shard.promise", RefreshRequest.parser(), ReplicaStatus.parser());

  private Promises() {}

  public static void serve(Rpc rpc, Replicas replicas) {
    rpc.serve(PROMISE, (shard, request) -> promise(replicas.get(shard), request.getStamp()));
  }

  private static ReplicaStatus promise(Replica replica, long stamp) {
    Leader leader = replica.requireLeader();
    replica.reads().awaitSettled(0, List.of(), stamp);
    replica.log().confirmLead().await();
    leader.requireLeading();
    return replica.status(0);
  }
}
