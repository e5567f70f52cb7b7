package org.branchgraph.core.transaction.commit;

import static org.branchgraph.core.runtime.Failure.Kind.OVERLOADED;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StatusRequest;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.commit.Participants.Share;

/**
 * Sends a lane's commits no faster than their leaders take them up. In a leader's own queue they
 * would hold up its heartbeats, and run out of time, and settling them costs more than making them.
 *
 * <p>After every few commits it asks the leader how far its lane lags, and the answer frees their
 * places. Their own answers would also be late for a lock or a slow disk, which is no reason to
 * hold back others.
 */
public final class ShardWindows {
  private static final int SIZE_MIN = 2;
  private static final int SIZE_AT_FIRST = 32;
  private static final int SIZE_MAX = 256;

  private static final int WAITING_MAX = 8;
  private static final long ASK_MILLIS = 2000;
  private static final long SILENCE_NANOS = 500_000_000;

  private final Router router;
  private final Lane lane;
  private final Int2ObjectMap<Flow> flows = new Int2ObjectOpenHashMap<>();
  private final List<Flow> busy = new ArrayList<>();

  public ShardWindows(Router router) {
    this.router = router;
    lane = router.lane();
  }

  /** Waits until all the parts may be sent. */
  void pass(List<Share> parts, Window.Applicant applicant) {
    Replica here = parts.size() == 1 ? router.replicaHere(parts.getFirst().shard()) : null;
    if (here != null && here.isLeader()) {
      // All its work is this lane's, so the StartQueue has held it back enough.
      return;
    }
    for (Share part : parts) {
      flows.computeIfAbsent(part.shard(), Flow::new).pass(applicant);
    }
  }

  /** Whether so many of the client's commits wait for a slow leader that more would only wait. */
  boolean holdsBack(long client) {
    for (int i = 0; i < busy.size(); i++) {
      if (busy.get(i).holdsBack(client)) {
        return true;
      }
    }
    return false;
  }

  private final class Flow {
    private final int shard;
    private final Limit limit = new Limit(SIZE_MIN, SIZE_AT_FIRST, SIZE_MAX);
    private final Window window = new Window(limit);
    private boolean asking;
    private long answeredNanos;

    Flow(int shard) {
      this.shard = shard;
    }

    void pass(Window.Applicant applicant) {
      if (!window.enter(applicant, this::askIfDue)) {
        throw OVERLOADED.because("shard " + shard + " is overloaded; try again later");
      }
    }

    private void askIfDue() {
      if (!asking && isHalfFull()) {
        asking = true;
        busy.add(this);
        lane.start(this::keepAsking);
      }
    }

    /** A leader that is silent must not hold up its clients' work on other shards. */
    boolean holdsBack(long client) {
      return limit.size() < SIZE_AT_FIRST
          && window.waitingOf(client) >= WAITING_MAX
          && lane.nanos() - answeredNanos < SILENCE_NANOS;
    }

    private boolean isHalfFull() {
      return 2 * window.taken() >= limit.size();
    }

    private void keepAsking() {
      while (isHalfFull()) {
        int places = window.taken();
        try {
          // The yield lets those that have just got their places go first.
          long ownLag = lane.lagMillis();
          long lag = Math.max(ownLag, leadersLag());
          answeredNanos = lane.nanos();
          if (lag > StartQueue.LAG_MILLIS_MAX) {
            limit.note(limit.size(), true);
          } else if (2 * lag < StartQueue.LAG_MILLIS_MAX
              && (window.isFull() || limit.size() < SIZE_AT_FIRST)) {
            limit.note(places, false);
          }
        } catch (Failure failure) {
          window.turnAway(WRONG_REPLICA.because(failure.getMessage()));
        }
        window.free(places);
      }
      asking = false;
      busy.remove(this);
    }

    private long leadersLag() {
      StatusRequest request = StatusRequest.newBuilder().setLag(true).build();
      return router
          .leaderCall(shard, ShardCalls.LEADER_STATUS, request, lane.deadline(ASK_MILLIS))
          .getLagMillis();
    }
  }
}
