package org.branchgraph.core.cluster.placement;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.core.cluster.status.Census;

/**
 * The nodes whose figures cannot be trusted yet. A handover or a copy delays some requests, and
 * leaves caches cold. A node that was away has a backlog, which looks like overload. To act on such
 * figures would only prolong what caused them.
 */
public final class Cooldowns {
  private static final long AFTER_CHANGE_NANOS = 4_000_000_000L;
  private static final long AFTER_ABSENCE_NANOS = 15_000_000_000L;
  private static final long AFTER_HANDOVER_NANOS = 60_000_000_000L;
  private static final long COLD_NANOS = OverloadRebalancer.WARMING_MILLIS * 1_000_000;

  /** A stand-in waits 3 s before it gives way, and the reports take a round or two to show that. */
  private static final long HANDOVER_NANOS = 6_000_000_000L;

  private final Map<Integer, Long> handedOverNanos = new HashMap<>();
  private final Map<String, Long> changedNanos = new HashMap<>();
  private final Map<String, Long> missedNanos = new HashMap<>();
  private final Map<String, Long> givenWorkNanos = new HashMap<>();
  private long nowNanos;

  void beginRound(Census census, long nanos) {
    nowNanos = nanos;
    census.nodes().stream()
        .filter(node -> census.report(node.getAddress()) == null)
        .forEach(node -> missedNanos.put(node.getAddress(), nanos));
    changedNanos.values().removeIf(since -> nanos - since > AFTER_CHANGE_NANOS);
    handedOverNanos.values().removeIf(since -> nanos - since > AFTER_HANDOVER_NANOS);
    givenWorkNanos.values().removeIf(since -> nanos - since > COLD_NANOS);
    missedNanos.values().removeIf(since -> nanos - since > AFTER_ABSENCE_NANOS);
  }

  void noteChange(PlannedNodeLoad... involved) {
    Stream.of(involved).forEach(planned -> changedNanos.put(planned.node.getAddress(), nowNanos));
  }

  /** It is to lead a shard that has no id yet. */
  void noteNewWork(PlannedNodeLoad leader) {
    givenWorkNanos.put(leader.node.getAddress(), nowNanos);
  }

  boolean hasNewWork(String node) {
    return givenWorkNanos.containsKey(node);
  }

  void noteHandover(int shard) {
    handedOverNanos.put(shard, nowNanos);
  }

  boolean wasJustHandedOver(int shard) {
    return handedOverNanos.containsKey(shard);
  }

  boolean mayAwaitHandover(int shard) {
    return handedOverNanos.get(shard) instanceof Long since && nowNanos - since < HANDOVER_NANOS;
  }

  boolean hasColdLeader(int shard) {
    return handedOverNanos.get(shard) instanceof Long since && nowNanos - since < COLD_NANOS;
  }

  /** If so, changes that can wait do. */
  boolean hasJustChanged(String node) {
    return changedNanos.containsKey(node);
  }

  /** If so, it is given no work that another node can keep. */
  boolean hasJustReturned(String node) {
    return missedNanos.containsKey(node);
  }
}
