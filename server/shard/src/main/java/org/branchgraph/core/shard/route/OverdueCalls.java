package org.branchgraph.core.shard.route;

import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLY;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;

/**
 * Keeps a lane's calls from waiting for a node that has fallen silent. When one is late, it asks
 * who leads, which prompts the followers to elect another. Once they have, it gives the call up, as
 * its timeout would.
 */
final class OverdueCalls {
  private static final long TICK_MILLIS_MIN = 4;
  private static final long TICK_MILLIS_MAX = 32;
  private static final int WAIT_PER_TICK = 16;

  /** A leader that has answered for its shard since is only making the call wait. */
  private static final long SILENCE_NANOS_MIN = 20_000_000;

  /** Any replica can serve a read, so it leaves only one that answers nothing at all. */
  private static final long READ_PATIENCE_NANOS = 80_000_000;

  private record Call(Peer peer, long sentNanos, Promise<?> reply, boolean needsLeader) {
    /** Whether its node has answered nothing for so long, while this call has waited. */
    boolean isUnheardFor(long nanos, long now) {
      return now - sentNanos >= nanos && !peer.wasHeardAfter(now - nanos);
    }
  }

  private final Lane lane;
  private final Feedback feedback;
  private final LeaderSearch search;
  private final Hedging timing;
  private final Int2ObjectMap<List<Call>> byShard = new Int2ObjectOpenHashMap<>();

  OverdueCalls(Lane lane, Feedback feedback, LeaderSearch search) {
    this.lane = lane;
    this.feedback = feedback;
    this.search = search;
    timing = new Hedging(lane);
  }

  void watch(Peer peer, int shard, Promise<?> reply, boolean needsLeader) {
    if (peer.isSelf || reply.isDone()) {
      return;
    }
    long sentNanos = lane.nanos();
    timing
        .doneOrLate(reply)
        .onDone(
            unused -> {
              timing.noteReply(lane.nanos() - sentNanos);
              if (!reply.isDone()) {
                add(shard, new Call(peer, sentNanos, reply, needsLeader));
              }
            });
  }

  /** As {@link #watch}, for a call that is not late before so long. */
  void watchAfter(long millis, Peer peer, int shard, Promise<?> reply) {
    if (!peer.isSelf) {
      lane.schedule(millis, new Grace(shard, new Call(peer, lane.nanos(), reply, true)));
    }
  }

  private final class Grace implements Lane.Timeout {
    private final int shard;
    private final Call call;

    Grace(int shard, Call call) {
      this.shard = shard;
      this.call = call;
    }

    @Override
    public boolean isNeeded() {
      return !call.reply().isDone();
    }

    @Override
    public void run() {
      if (isNeeded()) {
        add(shard, call);
      }
    }
  }

  private void add(int shard, Call call) {
    List<Call> calls = byShard.get(shard);
    if (calls == null) {
      calls = new ArrayList<>();
      byShard.put(shard, calls);
      lane.execute(() -> tick(shard));
    }
    calls.add(call);
  }

  private void tick(int shard) {
    long now = lane.nanos();
    Leadership leadership = feedback.leadership(shard);
    List<Call> calls = byShard.get(shard);
    if (leadership.confirmed(now) instanceof Peer leader) {
      for (Call call : List.copyOf(calls)) {
        if (!call.peer().equals(leader)
            && (call.needsLeader() || call.isUnheardFor(READ_PATIENCE_NANOS, now))) {
          call.reply().fail(NO_REPLY.because("no answer from " + call.peer().node));
        }
      }
    }
    calls.removeIf(call -> call.reply().isDone());
    if (calls.isEmpty()) {
      byShard.remove(shard);
      return;
    }
    // A call that is long by nature asks ever more seldom.
    long waitedNanos = now - calls.getLast().sentNanos();
    if (!leadership.wasHeardAfter(now - Math.max(SILENCE_NANOS_MIN, waitedNanos / 2))) {
      search.pursue(shard);
    }
    for (Call call : calls) {
      if (!call.needsLeader() && call.isUnheardFor(SILENCE_NANOS_MIN, now)) {
        search.ask(call.peer(), shard);
      }
    }
    long pause = waitedNanos / 1_000_000 / WAIT_PER_TICK;
    lane.schedule(Math.clamp(pause, TICK_MILLIS_MIN, TICK_MILLIS_MAX), () -> tick(shard));
  }
}
