package org.branchgraph.core.view;

import java.util.List;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.shard.ReadRequest;

/**
 * One branch's own records, up to a stamp.
 *
 * @param settledAt what a replica must have closed to serve it, or 0 if that is the stamp itself
 * @param pinned the horizon does not apply
 */
public record Layer(int id, long stamp, long settledAt, boolean pinned) {
  private static final long ALWAYS = 1;

  /** A fork's layer at or before the fork, when it has nothing, so that any replica can say so. */
  static Layer unborn(int id, long stamp) {
    return new Layer(id, stamp, ALWAYS, true);
  }

  public boolean isUnborn() {
    return settledAt == ALWAYS;
  }

  public ReadRequest.Builder request(List<Span> spans, int limit, boolean content) {
    return ReadRequest.newBuilder()
        .setLayer(id)
        .setStamp(stamp)
        .setSettledAt(settledAt)
        .setPinned(pinned)
        .addAllSpans(spans)
        .setLimit(limit)
        .setContent(content);
  }
}
