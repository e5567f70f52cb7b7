package org.branchgraph.core.view;

import org.branchgraph.core.shard.ScanSpec;

/**
 * One branch's own records, up to a stamp.
 *
 * @param settledAt what a replica must have closed to serve it, or 0 if that is the stamp itself
 * @param pinned the horizon does not apply
 */
public record Layer(int id, long stamp, long settledAt, boolean pinned) {
  static final long ALWAYS = 1;

  /** A fork's layer at or before the fork, when it has nothing, so that any replica can say so. */
  static Layer unborn(int id, long stamp) {
    return new Layer(id, stamp, ALWAYS, true);
  }

  public boolean isUnborn() {
    return settledAt == ALWAYS;
  }

  /** A limit of 0 is none. */
  public ScanSpec.Builder spec(int limit, boolean content) {
    return ScanSpec.newBuilder()
        .setLayer(id)
        .setStamp(stamp)
        .setSettledAt(settledAt)
        .setPinned(pinned)
        .setLimit(limit)
        .setContent(content);
  }
}
