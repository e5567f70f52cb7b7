package org.branchgraph.raft;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.branchgraph.core.log.Member;

/**
 * The order in which peers were last late for any leader of one lane. All of those leaders turn to
 * the same followers first, so that their entries share a packet and a sync.
 */
final class Lateness {
  private final Map<String, Long> lastLate = new HashMap<>();
  private long version;

  void note(Member late) {
    lastLate.put(late.getNode(), ++version);
  }

  /** It changes with the order. */
  long version() {
    return version;
  }

  Comparator<Member> promptFirst() {
    return Comparator.comparingLong((Member each) -> lastLate.getOrDefault(each.getNode(), 0L))
        .thenComparing(Member::getNode);
  }
}
