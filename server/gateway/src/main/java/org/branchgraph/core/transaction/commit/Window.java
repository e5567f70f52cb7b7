package org.branchgraph.core.transaction.commit;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Promise;

/**
 * Lets only so many commits be on their way at once. The others wait, and their users take turns,
 * as do each user's clients. So one that floods it delays mostly itself.
 */
final class Window {
  /**
   * A commit that wants a place.
   *
   * @param retried it has had one before, and so goes ahead of its client's others
   */
  record Applicant(String user, long client, boolean retried, Deadline deadline) {}

  private record Client(String user, long id, Deque<Promise<Boolean>> places) {}

  private final Map<Long, Client> waiting = new LinkedHashMap<>();
  private final Turns<Client> turns = new Turns<>();
  private final Limit limit;
  private int taken;
  private int entering;

  Window(Limit limit) {
    this.limit = limit;
  }

  /**
   * Waits for a place, and says whether it came while half of the time was left.
   *
   * @param applied runs before the wait
   */
  boolean enter(Applicant applicant, Runnable applied) {
    Promise<Boolean> place = apply(applicant);
    applied.run();
    boolean othersAreWaking = entering++ > 0;
    if (place.isDone() && othersAreWaking) {
      // They go first, so that a client's commits keep their order.
      Fiber.stepBack();
    } else if (!place.isDone() && !place.endsBy(applicant.deadline().halfWithin(Long.MAX_VALUE))) {
      place.complete(false);
    }
    entering--;
    return place.await();
  }

  private Promise<Boolean> apply(Applicant applicant) {
    if (!isFull() && waiting.isEmpty()) {
      taken++;
      return Promise.of(true);
    }
    Promise<Boolean> place = new Promise<>();
    Client own = waiting.get(applicant.client());
    if (own == null) {
      own = new Client(applicant.user(), applicant.client(), new ArrayDeque<>());
      waiting.put(own.id(), own);
      turns.add(own.user(), own);
    }
    if (applicant.retried()) {
      own.places().addFirst(place);
    } else {
      own.places().addLast(place);
    }
    return place;
  }

  int waitingOf(long client) {
    Client own = waiting.get(client);
    return own == null ? 0 : own.places().size();
  }

  int taken() {
    return taken;
  }

  boolean isFull() {
    return taken >= limit.size();
  }

  void free(int places) {
    taken -= places;
    while (!isFull() && !waiting.isEmpty()) {
      Client next = turns.next();
      Promise<Boolean> place = next.places().remove();
      if (next.places().isEmpty()) {
        waiting.remove(next.id());
      } else {
        turns.add(next.user(), next);
      }
      if (!place.isDone()) {
        taken++;
        place.complete(true);
      }
    }
  }

  void turnAway(Failure reason) {
    while (!turns.isEmpty()) {
      turns.next().places().forEach(place -> place.fail(reason));
    }
    waiting.clear();
  }
}
