package org.branchgraph.core.transaction.commit;

/**
 * How much work may be let in at once, at a lane, a shard or an entity. A whole window of work that
 * meets congestion halves it, and one that does not adds its square root. So a small limit recovers
 * soon, and a large one, whose work goes on costing after it is let in, does not overshoot.
 */
final class Limit {
  private final int min;
  private final int max;
  private double size;

  Limit(int min, int first, int max) {
    this.min = min;
    this.max = max;
    size = first;
  }

  int size() {
    return (int) size;
  }

  /** Learns from how so many pieces of work have fared. */
  void note(int pieces, boolean congested) {
    double counted = Math.min(pieces, size);
    size = Math.clamp(size + (congested ? -counted / 2 : counted / Math.sqrt(size)), min, max);
  }
}
