package org.branchgraph.core.collector.mark;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Carries one worker's sightings to the others. Each has one batch on the way, and the next one
 * grows meanwhile, so a slow worker holds up only the paths that lead through it.
 */
final class SightingsOutbox {
  /** About 6 MB. */
  private static final int WAITING_MAX = 500_000;

  private final Lane lane;
  private final BiConsumer<Integer, Sightings.Builder> deliver;
  private final Runnable delivered;
  private final Map<Integer, Sightings.Builder> waiting = new HashMap<>();
  private final Set<Integer> sending = new HashSet<>();
  private long waitingCount;
  private @Nullable Failure failure;

  /**
   * @param deliver waits until that worker has the batch
   * @param delivered runs after each delivery, also one that failed
   */
  SightingsOutbox(Lane lane, BiConsumer<Integer, Sightings.Builder> deliver, Runnable delivered) {
    this.lane = lane;
    this.deliver = deliver;
    this.delivered = delivered;
  }

  void add(int worker, Sightings.Builder batch) {
    waitingCount += batch.getEntitiesCount();
    waiting.merge(worker, batch, (earlier, later) -> earlier.mergeFrom(later.build()));
    sendNext(worker);
  }

  boolean isEmpty() {
    return sending.isEmpty();
  }

  boolean isFull() {
    return waitingCount > WAITING_MAX;
  }

  void requireNothingLost() {
    if (failure != null) {
      throw failure;
    }
  }

  private void sendNext(int worker) {
    if (!sending.contains(worker) && waiting.remove(worker) instanceof Sightings.Builder batch) {
      sending.add(worker);
      waitingCount -= batch.getEntitiesCount();
      lane.start(() -> deliver.accept(worker, batch)).onDone(done -> ended(worker, done.failure()));
    }
  }

  private void ended(int worker, @Nullable Failure outcome) {
    sending.remove(worker);
    failure = failure == null ? outcome : failure;
    if (failure == null) {
      sendNext(worker);
    }
    delivered.run();
  }
}
