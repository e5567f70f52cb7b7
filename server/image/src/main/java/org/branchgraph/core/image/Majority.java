package org.branchgraph.core.image;

/** Boyer and Moore's vote: it finds the stamp that has over half of the weight, if one has. */
final class Majority {
  private long stamp;
  private long lead;

  void add(long candidate, long weight) {
    lead += candidate == stamp ? weight : -weight;
    if (lead < 0) {
      stamp = candidate;
      lead = -lead;
    }
  }

  long stamp() {
    return stamp;
  }

  long lead() {
    return lead;
  }

  void clear() {
    lead = 0;
  }
}
