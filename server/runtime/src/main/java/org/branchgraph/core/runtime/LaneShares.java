package org.branchgraph.core.runtime;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Divides a lane's time among the users who have long requests on it. It belongs to the lane.
 *
 * <p>A long request runs in steps of about a millisecond. If each had a place in the lane's queue,
 * a user with 48 scans would make every other task wait for 48 steps. So each user has one place
 * there, and that user's requests take turns in it. A request that waits for something else takes
 * no turn, so one that is stuck holds up nobody.
 *
 * <p>That still leaves every processor busy, and a commit waits for one about ten times. So while
 * the node serves other users, a user with several long requests on a lane rests between steps.
 */
public final class LaneShares {
  /** Its steps also set workers and other nodes to work. See journal/design/fair-lanes.md. */
  private static final int REST_PER_WORK = 3;

  /** A longer step was more likely a pause of the process. */
  private static final long STEP_NANOS_MAX = 20_000_000;

  /** A step counts as at least this long for each record, also where work takes no time. */
  private static final long RECORD_NANOS = 250;

  private static final long FORK_GAP_NANOS = 100_000_000;

  /** So thousands of forks that are asked for at once are slowed, and not refused. */
  private static final long FORK_WAIT_MILLIS_MAX = 500;

  private static final long MILLISECOND = 1_000_000;

  private final Lane lane;
  private final RecentUsers recentUsers;
  private final Map<String, Share> shares = new HashMap<>();

  public LaneShares(Lane lane, RecentUsers recentUsers) {
    this.lane = lane;
    this.recentUsers = recentUsers;
  }

  /** Notes any request. Users who both have long ones under way need not rest for each other. */
  public void noteRequest(String user, long token) {
    if (!shares.containsKey(user)) {
      recentUsers.note(token, lane.nanos());
    }
  }

  /** Runs the work in the calling fiber, on the user's share. Fibers that it starts are not. */
  public <T> T run(String user, long token, Supplier<T> work) {
    Share share = shares.computeIfAbsent(user, unused -> new Share(token));
    share.requests++;
    try {
      return Fiber.scheduledBy(
          share,
          () -> {
            if (share.requests > 1) {
              Fiber.stepBack();
            }
            return work.get();
          });
    } finally {
      if (--share.requests == 0) {
        shares.remove(user);
      }
    }
  }

  /** Runs a call that forks. It sets every shard of its parent and every node to work. */
  public <T> T runFork(String user, long token, Deadline deadline, Supplier<T> call) {
    return run(
        user,
        token,
        () -> {
          Share share = Invariants.present(shares.get(user), "the user's share");
          long now = lane.nanos();
          if (share.mustRest(now)) {
            long latest = deadline.halfWithin(FORK_WAIT_MILLIS_MAX).nanos();
            long turn = Math.max(now, Math.min(latest, share.nextForkNanos));
            share.nextForkNanos = turn + FORK_GAP_NANOS;
            lane.sleep((turn - now) / MILLISECOND);
          }
          return Fiber.scheduledBy(lane, call);
        });
  }

  private final class Share implements Executor {
    private final long token;
    private final Queue<Runnable> ready = new ArrayDeque<>();
    private int requests;
    private boolean queued;
    private long owedNanos;
    private long nextForkNanos = Long.MIN_VALUE;

    Share(long token) {
      this.token = token;
    }

    @Override
    public void execute(Runnable step) {
      ready.add(step);
      if (!queued) {
        queued = true;
        lane.execute(this::takeTurn);
      }
    }

    boolean mustRest(long now) {
      return requests > 1 && recentUsers.hasOtherThan(token, now);
    }

    private void takeTurn() {
      Runnable step = ready.poll();
      queued = step != null;
      if (step == null) {
        return;
      }
      long began = lane.nanos();
      long counted = Fiber.recordsCounted();
      step.run();
      long now = lane.nanos();
      if (mustRest(now)) {
        long worked = Math.max(now - began, (Fiber.recordsCounted() - counted) * RECORD_NANOS);
        owedNanos += REST_PER_WORK * Math.min(STEP_NANOS_MAX, worked);
      }
      long restMillis = owedNanos / MILLISECOND;
      owedNanos %= MILLISECOND;
      if (restMillis > 0) {
        lane.schedule(restMillis, this::takeTurn);
      } else {
        lane.execute(this::takeTurn);
      }
    }
  }
}
