package org.branchgraph.core.transaction.commit;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import org.branchgraph.api.Request;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.LaneShares;

/**
 * Lets new transactions into a lane only as fast as it finishes older work: after every few, all
 * other tasks get a turn. So under overload the queue stands here, where nothing has been spent on
 * it, and heartbeats, replies and transactions under way do not wait in it. Users take turns, as do
 * each user's sessions, so one that floods the lane delays only itself.
 */
public final class StartQueue {
  /** A commit passes through lanes about ten times, and is overdue after 700 ms. */
  static final long LAG_MILLIS_MAX = 30;

  private static final int STARTS_PER_ROUND_MIN = 4;
  private static final int STARTS_PER_ROUND_MAX = 64;
  private static final long PAUSE_MILLIS = 5;

  /**
   * Once requests run out of time here, the queue is no burst. A long one then serves no more than
   * a short one, and outlasts the overload.
   */
  private static final long WAIT_MILLIS_WHEN_SHEDDING = 1000;

  private static final long FOREVER = 1L << 32;

  public interface Starter {
    /**
     * It is told how long the request took to reach the node, and how long it has waited here.
     * Returns false if that was too long, and it has only refused the request.
     */
    boolean start(Request request, long travelledMillis, long waitedMillis);
  }

  private record Waiting(
      Request request, long travelledMillis, long sinceNanos, Runnable afterwards) {}

  private static final Runnable NOTHING = () -> {};

  private final Lane lane;
  private final LaneShares shares;
  private final ShardWindows shardWindows;
  private final AddWindows addWindows;
  private final Turns<Line> turns = new Turns<>();
  private final Limit startsPerRound =
      new Limit(STARTS_PER_ROUND_MIN, STARTS_PER_ROUND_MAX, STARTS_PER_ROUND_MAX);
  private int startsLeft = startsPerRound.size();
  private long sheddingUntilNanos = Long.MIN_VALUE;

  /** Lines that wait for their clients' commits to get on. */
  private final Set<Line> paused = new HashSet<>();

  public StartQueue(
      Lane lane, LaneShares shares, ShardWindows shardWindows, AddWindows addWindows) {
    this.shardWindows = shardWindows;
    this.addWindows = addWindows;
    this.lane = lane;
    this.shares = shares;
  }

  /** For the requests that have started, and are long. */
  public LaneShares shares() {
    return shares;
  }

  public boolean isEmpty() {
    return turns.isEmpty() && paused.isEmpty();
  }

  private void countStart() {
    if (--startsLeft == 0) {
      long since = lane.nanos();
      lane.execute(() -> nextRound((lane.nanos() - since) / 1_000_000));
    }
  }

  private void nextRound(long lagMillis) {
    startsPerRound.note(startsPerRound.size(), lagMillis > LAG_MILLIS_MAX);
    // With many sessions, reading and refusing alone make the lane lag, and would take all its
    // time.
    startsLeft = Math.clamp(turns.size(), startsPerRound.size(), STARTS_PER_ROUND_MAX);
    startWaiting();
  }

  private void startWaiting() {
    while (startsLeft > 0 && !turns.isEmpty()) {
      Line line = turns.next();
      if (line.isHeldBack()) {
        line.pause();
      } else {
        line.startFirst();
      }
    }
  }

  /** One session's requests. */
  public final class Line {
    private final String user;
    private final long token;
    private final Starter starter;
    private final Deque<Waiting> waiting = new ArrayDeque<>(1);
    private final LongSet transactions = new LongOpenHashSet(0);

    /** As its last commit has it. */
    private long client;

    public Line(Caller caller, Starter starter) {
      user = caller.user();
      token = caller.token();
      this.starter = starter;
    }

    public void add(Request request, long travelledMillis) {
      shares.noteRequest(user, token);
      client = request.hasCommit() ? request.getCommit().getId().getClient() : client;
      boolean isNewWork = request.hasBegin() || request.hasResolve();
      if (!isNewWork && !transactions.contains(request.getTransaction())) {
        starter.start(request, travelledMillis, 0);
      } else if (startsLeft > 0 && waiting.isEmpty() && !isHeldBack()) {
        countStart();
        starter.start(request, travelledMillis, 0);
      } else {
        if (waiting.isEmpty()) {
          turns.add(user, this);
        }
        waiting.add(new Waiting(request, travelledMillis, lane.nanos(), NOTHING));
        transactions.add(request.getTransaction());
        startWaiting();
      }
    }

    private boolean isHeldBack() {
      return shardWindows.holdsBack(client);
    }

    private void pause() {
      paused.add(this);
      lane.schedule(
          PAUSE_MILLIS,
          () -> {
            if (paused.remove(this)) {
              turns.add(user, this);
              startWaiting();
            }
          });
    }

    private void startFirst() {
      Waiting next = waiting.remove();
      transactions.remove(next.request().getTransaction());
      if (!waiting.isEmpty()) {
        turns.add(user, this);
      }
      long waitedMillis = (lane.nanos() - next.sinceNanos()) / 1_000_000;
      boolean shed =
          next.request().hasBegin()
              && waitedMillis > WAIT_MILLIS_WHEN_SHEDDING
              && lane.nanos() < sheddingUntilNanos;
      if (starter.start(next.request(), next.travelledMillis(), shed ? FOREVER : waitedMillis)) {
        countStart();
      } else if (waitedMillis > WAIT_MILLIS_WHEN_SHEDDING) {
        sheddingUntilNanos = lane.nanos() + WAIT_MILLIS_WHEN_SHEDDING * 1_000_000;
      }
      next.afterwards().run();
    }

    /** Runs the task once all that has been added has started. */
    public void whenStarted(Runnable task) {
      Waiting last = waiting.pollLast();
      if (last == null) {
        task.run();
      } else if (NOTHING.equals(last.afterwards())) {
        waiting.add(new Waiting(last.request(), last.travelledMillis(), last.sinceNanos(), task));
      } else {
        // The batch added nothing to the line.
        waiting.add(last);
        task.run();
      }
    }

    /** How long the oldest has waited, here or for its turn to add; 0 if none waits. */
    public int queuedMillis() {
      Waiting first = waiting.peek();
      int here = first == null ? 0 : (int) ((lane.nanos() - first.sinceNanos()) / 1_000_000) + 1;
      return Math.max(here, addWindows.waitedMillis(client));
    }

    public void clear() {
      turns.remove(user, this);
      paused.remove(this);
      transactions.clear();
      while (!waiting.isEmpty()) {
        waiting.remove().afterwards().run();
      }
    }
  }
}
