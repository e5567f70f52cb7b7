package org.branchgraph.core.shard.route;

import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLICA;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.read.LeaseCheck;
import org.branchgraph.core.shard.route.Router.Patience;
import org.jspecify.annotations.Nullable;

/**
 * Takes a lane's reads to one replica after another, until one serves them. A round tries each
 * replica that is not silent, the best first. Any later round is made of retries, which the peers'
 * budgets must allow. Nothing here needs a fiber.
 */
final class ReplicaCalls {
  private final Rpc rpc;
  private final Lane lane;
  private final Members members;
  private final Feedback feedback;
  private final LeaderSearch search;
  private final Hedging hedging;
  private final WaitingRoom waiting;
  private final OverdueCalls overdue;

  ReplicaCalls(
      Rpc rpc,
      Members members,
      Feedback feedback,
      LeaderSearch search,
      Hedging hedging,
      WaitingRoom waiting,
      OverdueCalls overdue) {
    this.overdue = overdue;
    this.rpc = rpc;
    lane = rpc.lane();
    this.members = members;
    this.feedback = feedback;
    this.search = search;
    this.hedging = hedging;
    this.waiting = waiting;
  }

  <R> Promise<R> start(
      int shard, int requestBytes, Deadline deadline, Patience patience, Router.Sender<R> sender) {
    Call<R> call = new Call<>(shard, requestBytes, deadline, patience, sender);
    call.proceed();
    return call.result;
  }

  private final class Call<R> {
    /** A larger read may be late because it is large, and is dear to make twice. */
    private static final int HEDGED_BYTES_MAX = 1024;

    private final int shard;
    private final int requestBytes;
    private final Deadline deadline;
    private final Patience patience;
    private final Router.Sender<R> sender;
    private final Promise<R> result = new Promise<>();
    private final List<Peer> triedInRound = new ArrayList<>(2);
    private int round;
    private int underWay;
    private @Nullable Failure lastFailure;
    private @Nullable Failure lackOfLease;

    Call(
        int shard,
        int requestBytes,
        Deadline deadline,
        Patience patience,
        Router.Sender<R> sender) {
      this.shard = shard;
      this.requestBytes = requestBytes;
      this.deadline = deadline;
      this.patience = patience;
      this.sender = sender;
    }

    void proceed() {
      if (!advance()) {
        waiting.enter(shard, deadline, this::advance, result);
      }
    }

    /** Returns false if the call has to wait for a replica to answer again, or to have room. */
    private boolean advance() {
      List<Peer> untried = untried();
      boolean troubled = untried.isEmpty() || !triedInRound.isEmpty();
      if (troubled && deadline.endsAtCut() && reachesNoMember()) {
        result.fail(NO_REPLICA.because("this node reaches no replica of shard " + shard));
        return true;
      } else if (!untried.isEmpty()) {
        return sendToOneOf(untried, round > 0);
      } else if (lackOfLease != null && patience == Patience.IMPATIENT) {
        result.fail(lackOfLease);
        return true;
      }
      boolean leaderless = feedback.leadership(shard).confirmed(lane.nanos()) == null;
      if (leaderless) {
        search.pursue(shard);
      }
      if (leaderless && patience == Patience.IMPATIENT) {
        result.fail(WaitingRoom.unreachable(shard));
      } else if (triedInRound.isEmpty()) {
        return false;
      } else {
        beginNextRound(
            leaderless || lastFailure == null ? WaitingRoom.unreachable(shard) : lastFailure);
      }
      return true;
    }

    private boolean reachesNoMember() {
      List<Peer> all = members.of(shard);
      return !all.isEmpty()
          && all.stream().noneMatch(peer -> peer.isSelf || rpc.reaches(peer.node));
    }

    private void beginNextRound(Failure ifTooLate) {
      long pause = deadline.pauseMillis(round++);
      triedInRound.clear();
      if (pause >= deadline.millisLeft()) {
        result.fail(ifTooLate);
      } else {
        lane.schedule(pause, this::proceed);
      }
    }

    /** This node's replica, then the leader or the pooling node, others, and the avoided ones. */
    private List<Peer> untried() {
      List<Peer> peers = new ArrayList<>(4);
      for (Peer member : members.of(shard)) {
        if (member.isSilent()) {
          search.ask(member, shard);
        } else {
          peers.add(member);
        }
      }
      Peer leader = feedback.leadership(shard).likely();
      if (patience == Patience.POOLED) {
        peers.sort(Comparator.comparing(peer -> peer.node, Router.POOLING_ORDER));
      } else if (leader != null) {
        peers.remove(leader);
        peers.addFirst(leader);
      }
      peers.removeAll(triedInRound);
      long now = lane.nanos();
      peers.sort(Comparator.comparingInt(peer -> peer.isSelf ? 0 : peer.isAvoided(now) ? 2 : 1));
      return peers;
    }

    private boolean sendToOneOf(List<Peer> peers, boolean extra) {
      for (Peer peer : peers) {
        if (peer.beginRead(extra, lane.nanos())) {
          send(peer, underWay == 0 && peers.size() > 1);
          return true;
        } else if (peer.isFull()) {
          // A prompt answer shows that its reads are only long, and opens the window.
          search.ask(peer, shard);
        }
      }
      return false;
    }

    private void send(Peer peer, boolean mayHedge) {
      triedInRound.add(peer);
      underWay++;
      long sentNanos = lane.nanos();
      Deadline oneTry = Router.oneTry(deadline, round, requestBytes);
      Promise<R> reply = sender.send(peer.node, oneTry);
      boolean timed =
          !reply.isDone()
              && (patience == Patience.HEDGED || patience == Patience.POOLED)
              && requestBytes <= HEDGED_BYTES_MAX;
      if (timed && mayHedge) {
        hedging.doneOrLate(reply).onDone(unused -> hedgeUnlessDone(peer, reply));
      } else {
        watch(peer, reply);
      }
      reply.onDone(
          done -> {
            underWay--;
            peer.endRead();
            feedback.note(peer, shard, done.failure(), sentNanos, oneTry);
            if (timed && done.failure() == null && !result.isDone()) {
              hedging.noteReply(lane.nanos() - sentNanos);
            }
            conclude(peer, done);
          });
    }

    private void hedgeUnlessDone(Peer peer, Promise<R> reply) {
      if (!reply.isDone() && hedging.mayHedge() && sendToOneOf(untried(), true)) {
        hedging.noteHedge();
      }
      // The hedge may be refused, as by a follower that is behind.
      watch(peer, reply);
    }

    /** Pooled reads are many, and no replica refuses their hedges. Questions would add to a jam. */
    private void watch(Peer peer, Promise<R> reply) {
      if (patience != Patience.POOLED) {
        overdue.watch(peer, shard, reply, false);
      }
    }

    private void conclude(Peer peer, Promise<R> reply) {
      Failure failure = reply.failure();
      if (failure != null && failure.kind() == Failure.Kind.NO_REPLY) {
        peer.avoid(lane.nanos());
      }
      if (result.isDone() || (failure != null && underWay > 0)) {
        return;
      }
      lastFailure = failure;
      if (failure != null && LeaseCheck.isLeadersRefusal(failure)) {
        lackOfLease = failure;
      }
      if (failure == null) {
        succeed(peer, reply.await());
      } else if (!Feedback.isWorthRepeating(failure)) {
        result.fail(failure);
      } else if (deadline.passed()) {
        boolean led = feedback.leadership(shard).confirmed(lane.nanos()) != null;
        result.fail(led ? failure : WaitingRoom.unreachable(shard));
      } else {
        proceed();
      }
    }

    private void succeed(Peer peer, R value) {
      if (underWay > 0 && peer.equals(triedInRound.getLast())) {
        Peer overtaken = triedInRound.get(triedInRound.size() - 2);
        overtaken.avoid(lane.nanos());
      }
      if (round > 0) {
        peer.refundExtra();
      }
      result.complete(value);
    }
  }
}
