package org.branchgraph.core.image;

import com.google.common.collect.Sets;
import java.util.Set;

/** The parts of one image whose holders answer late, as the gateways report it. */
final class Laggards {
  private final long image;
  private final int parts;
  private CallTimes times;

  /** The parts that lagged in the last period, and those that did in the one before as well. */
  private Set<Integer> suspects = Set.of();

  private Set<Integer> proven = Set.of();

  Laggards(long image, int parts) {
    this.image = image;
    this.parts = parts;
    times = new CallTimes(image, parts);
  }

  void note(ImageDemand report) {
    times.addAll(report);
  }

  /** One pause for garbage collection must not make a holder a laggard. */
  void endPeriod() {
    Set<Integer> lagging = times.laggards();
    proven = Sets.intersection(lagging, suspects);
    suspects = lagging;
    times = new CallTimes(image, parts);
  }

  boolean contains(int part) {
    return proven.contains(part);
  }

  void forget() {
    suspects = Set.of();
    proven = Set.of();
  }
}
