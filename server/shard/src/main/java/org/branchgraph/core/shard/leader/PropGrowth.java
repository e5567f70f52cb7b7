package org.branchgraph.core.shard.leader;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.shard.Slack;

/** What others have written to an entity's props since a commit measured them. */
final class PropGrowth {
  private final Slack slack;
  private final Set<ByteString> dependedOn;
  private final Map<ByteString, Long> largestByKey = new HashMap<>();
  private long bytes;

  PropGrowth(Slack slack) {
    this.slack = slack;
    dependedOn = Set.copyOf(slack.getDependedOnList());
  }

  /** Counts the version as if it replaced nothing, and says whether the commit still stands. */
  boolean admits(PageCursor newer) {
    long before = largestByKey.getOrDefault(newer.key(), 0L);
    long after = Math.max(before, newer.bytes());
    largestByKey.put(newer.key(), after);
    bytes += after - before;
    return bytes <= slack.getBytes()
        && largestByKey.size() <= slack.getProps()
        && !dependedOn.contains(newer.key());
  }
}
