package org.branchgraph.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.branchgraph.client.BranchgraphException;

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

  /** Runs a check that the cluster may be unable to serve, so that the figures are not lost. */
  void attempt(String subject, Runnable check) {
    try {
      check.run();
    } catch (BranchgraphException | IllegalStateException e) {
      add(subject + " could not be checked: " + e.getMessage());
    }
  }

  /** As {@link #attempt}, for a check that returns how much it has checked. */
  long count(String subject, LongSupplier check) {
    var checked = new AtomicLong();
    attempt(subject, () -> checked.set(check.getAsLong()));
    return checked.get();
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
