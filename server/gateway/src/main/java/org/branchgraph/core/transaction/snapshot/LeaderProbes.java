package org.branchgraph.core.transaction.snapshot;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StatusRequest;
import org.branchgraph.core.shard.route.Router;

/**
 * Tells whether shards whose majority this node cannot dial have a leader by way of other nodes.
 */
final class LeaderProbes {
  /** A call takes about a second to find a way round a cut. */
  private static final long PROBE_MILLIS = 1500;

  private static final long PAUSE_MILLIS = 700;
  private static final long FORGOTTEN_AFTER_MILLIS = 60_000;

  private final Router router;
  private final Map<Integer, Promise<Boolean>> probes = new HashMap<>();
  private final Map<Integer, Promise<Boolean>> ended = new HashMap<>();

  LeaderProbes(Router router) {
    this.router = router;
  }

  /** Only the first to ask wait for a probe. The others go by the last that has ended. */
  boolean reachAll(List<Integer> shards, Deadline deadline) {
    List<Promise<Boolean>> answers =
        shards.stream().map(shard -> ended.getOrDefault(shard, probe(shard))).toList();
    Deadline patience = deadline.halfWithin(PROBE_MILLIS);
    return answers.stream().allMatch(answer -> answer.endsBy(patience) && answer.await());
  }

  private Promise<Boolean> probe(int shard) {
    Promise<Boolean> probe = probes.get(shard);
    if (probe == null) {
      probe = router.lane().spawn(() -> ask(shard));
      probes.put(shard, probe);
    }
    return probe;
  }

  private boolean ask(int shard) {
    StatusRequest proof = StatusRequest.newBuilder().setConfirm(true).build();
    Deadline deadline = router.lane().deadline(PROBE_MILLIS);
    boolean isLed =
        router
                .lane()
                .spawn(() -> router.leaderCall(shard, ShardCalls.LEADER_STATUS, proof, deadline))
                .settle()
            == null;
    Promise<Boolean> answer = Promise.of(isLed);
    ended.put(shard, answer);
    router.lane().schedule(PAUSE_MILLIS, () -> probes.remove(shard));
    router.lane().schedule(FORGOTTEN_AFTER_MILLIS, () -> ended.remove(shard, answer));
    return isLed;
  }
}
