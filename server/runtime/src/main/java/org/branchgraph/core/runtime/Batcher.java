package org.branchgraph.core.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Lets concurrent callers share one run of some work. One run is under way at a time, and a caller
 * only ever gets the result of a run that began after its call.
 */
public final class Batcher<Q, R> {
  private final Lane lane;
  private final Function<List<Q>, R> work;
  private List<Q> waiting = new ArrayList<>();
  private Promise<R> next = new Promise<>();
  private boolean running;

  public Batcher(Lane lane, Function<List<Q>, R> work) {
    this.lane = lane;
    this.work = work;
  }

  public Promise<R> submit(Q request) {
    waiting.add(request);
    if (!running) {
      running = true;
      lane.execute(this::runNext);
    }
    return next;
  }

  private void runNext() {
    running = !waiting.isEmpty();
    if (running) {
      List<Q> requests = waiting;
      Promise<R> result = next;
      waiting = new ArrayList<>();
      next = new Promise<>();
      result.onDone(unused -> lane.execute(this::runNext));
      result.follow(lane.spawn(() -> work.apply(requests)));
    }
  }
}
