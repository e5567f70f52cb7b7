package org.branchgraph.core.runtime;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the long jobs of one lane, without letting a slow or stuck one hold up the others.
 *
 * <p>A job that has had its place for half a second gives it to the next in line, and runs on
 * without one. For that it is charged to the heap's budget. Jobs on one <i>subject</i>, such as a
 * branch, tend to be stuck together, so no more of them run than there are places, and subjects
 * take turns.
 */
public final class JobGate {
  private static final long TENURE_MILLIS = 500;
  private static final int DISPLACED_MAX = 64;

  /** On a lane that lags by more, jobs are slow for want of its time, and more would not help. */
  private static final long LAG_MILLIS_MAX = 30;

  /** What a job holds on no account: a reply that is being built, or a buffer. */
  private static final long JOB_BYTES_MAX = 4 << 20;

  private static final int JOBS_PER_HEAP = 128;

  /** The jobs on one subject. */
  private static final class Line {
    final Object subject;
    final Deque<Promise<Place>> waiting = new ArrayDeque<>();
    int running;

    Line(Object subject) {
      this.subject = subject;
    }
  }

  private static final class Place {
    final Line line;
    final Deadline tenure;

    /** Set once the job has been displaced. */
    @Nullable Account charge;

    Place(Line line, Deadline tenure) {
      this.line = line;
      this.tenure = tenure;
    }
  }

  private final Lane lane;
  private final HeapBudget heap;
  private final int width;
  private final int waitingMax;

  /** The one that was served longest ago comes first. */
  private final SequencedMap<Object, Line> lines = new LinkedHashMap<>();

  private final Deque<Place> places = new ArrayDeque<>();
  private int waiting;
  private int displaced;
  private boolean displacing;

  public JobGate(Lane lane, HeapBudget heap, int width, int waitingMax) {
    this.lane = lane;
    this.heap = heap;
    this.width = width;
    this.waitingMax = waitingMax;
  }

  /** For jobs whose number is bounded already. */
  public JobGate(Lane lane, HeapBudget heap, int width) {
    this(lane, heap, width, Integer.MAX_VALUE);
  }

  /** Runs the work when its turn comes, unless that is too late. */
  public <T> T pass(Object subject, Deadline deadline, Supplier<T> work) {
    Line line = lines.computeIfAbsent(subject, Line::new);
    Promise<Place> turn = join(line);
    if (!turn.endsBy(deadline)) {
      refuse(line, turn, timedOut());
    }
    return run(
        turn.await(),
        () -> {
          if (deadline.passed()) {
            throw timedOut();
          }
          return work.get();
        });
  }

  /** Runs the work when its turn comes. */
  public <T> T pass(Object subject, Supplier<T> work) {
    return run(join(lines.computeIfAbsent(subject, Line::new)).await(), work);
  }

  private static Failure timedOut() {
    return UNAVAILABLE.because("timed out behind other long jobs; try again later");
  }

  /** If too many wait, the longest line loses its last. */
  private Promise<Place> join(Line line) {
    Promise<Place> turn = new Promise<>();
    line.waiting.add(turn);
    waiting++;
    admit();
    if (waiting > waitingMax) {
      Line longest = line;
      for (Line other : lines.values()) {
        longest = other.waiting.size() > longest.waiting.size() ? other : longest;
      }
      refuse(
          longest,
          longest.waiting.getLast(),
          UNAVAILABLE.because("this node has too many long jobs under way; try again later"));
    }
    return turn;
  }

  private void refuse(Line line, Promise<Place> turn, Failure reason) {
    line.waiting.remove(turn);
    waiting--;
    forgetIfEmpty(line);
    turn.fail(reason);
  }

  private <T> T run(Place place, Supplier<T> work) {
    try {
      return work.get();
    } finally {
      if (place.charge == null) {
        places.remove(place);
      } else {
        place.charge.close();
        displaced--;
      }
      place.line.running--;
      forgetIfEmpty(place.line);
      admit();
    }
  }

  private void forgetIfEmpty(Line line) {
    if (line.running == 0 && line.waiting.isEmpty()) {
      lines.remove(line.subject);
    }
  }

  private void admit() {
    Line line = next();
    for (; line != null && places.size() < width; line = next()) {
      line.running++;
      waiting--;
      lines.putLast(line.subject, line);
      places.add(new Place(line, lane.deadline(TENURE_MILLIS)));
      line.waiting.remove().complete(places.getLast());
    }
    if (line != null && !displacing) {
      displacing = true;
      var unused = lane.spawn(null, this::displaceWhileAwaited);
    }
  }

  /** The first line that lacks nothing but a place. */
  private @Nullable Line next() {
    for (Line line : lines.values()) {
      if (!line.waiting.isEmpty() && line.running < width) {
        return line;
      }
    }
    return null;
  }

  private Done displaceWhileAwaited() {
    while (next() != null) {
      Place oldest = places.getFirst();
      if (!oldest.tenure.passed()) {
        lane.sleep(oldest.tenure.millisLeft());
      } else if (lane.lagMillis() > LAG_MILLIS_MAX || !tryDisplace(oldest)) {
        lane.sleep(Deadline.LONGEST_PAUSE_MILLIS);
      }
    }
    displacing = false;
    return Done.DONE;
  }

  private boolean tryDisplace(Place place) {
    if (displaced == DISPLACED_MAX || next() == null || !places.contains(place)) {
      return false;
    }
    Account charge = heap.openForExtras();
    if (!charge.tryCoverSpare(Math.min(JOB_BYTES_MAX, heap.heapBytes() / JOBS_PER_HEAP))) {
      return false;
    }
    place.charge = charge;
    places.remove(place);
    displaced++;
    admit();
    return true;
  }
}
