package org.branchgraph.core.shard.leader;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The quiet shards of one lane whose decisions wait for an entry. They log them when any shard of
 * the lane logs something, and so share its packet and its syncs.
 */
public final class WaitingDecisions {
  private final Set<Proposer> shards = new LinkedHashSet<>();

  void add(Proposer shard) {
    shards.add(shard);
  }

  void logBeside(Proposer logging) {
    if (!shards.isEmpty()) {
      shards.remove(logging);
      List<Proposer> due = List.copyOf(shards);
      shards.clear();
      due.forEach(Proposer::logDecisions);
    }
  }
}
