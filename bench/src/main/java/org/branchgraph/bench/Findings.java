package org.branchgraph.bench;

import java.util.ArrayList;
import java.util.List;

/** The checks that failed. May be shared between threads. */
public final class Findings {
  private static final int KEPT_MAX = 20;

  private final List<String> kept = new ArrayList<>();
  private long count;

  public synchronized void add(String problem) {
    if (count++ < KEPT_MAX) {
      kept.add(problem);
    }
  }

  /** The first few, and how many more there were. */
  public synchronized List<String> list() {
    List<String> all = new ArrayList<>(kept);
    if (count > KEPT_MAX) {
      all.add("and " + (count - KEPT_MAX) + " more");
    }
    return all;
  }
}
