package org.branchgraph.raft;

import java.util.Objects;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.raft.consensus.HeartbeatReply;
import org.branchgraph.raft.consensus.LeaderHeartbeat;
import org.branchgraph.raft.consensus.Message;
import org.branchgraph.raft.consensus.RaftLeader;
import org.branchgraph.raft.format.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * Moves a group's stamps on without entries. The leader's heartbeats close a stamp and ask for
 * promises, and what all voters have promised is a ceiling.
 *
 * <p>A follower's routine answer leaves with this lane's own heartbeat anyway, so it is made then,
 * and its promise is fresh.
 */
final class HeartbeatPromises {
  /** Where two lanes beat at about the same moment, a request often just misses its answer. */
  private static final int ANSWERS_PER_REQUEST = 2;

  private final GroupMember member;
  private final Closings closings;
  private final Ceiling own;
  private @Nullable Member asker;
  private long term;
  private int answersLeft;

  /** A second request has come before this lane's heartbeat, which may be behind a backlog. */
  private boolean overdue;

  HeartbeatPromises(GroupMember member, Closings closings, Ceiling own) {
    this.closings = closings;
    this.member = member;
    this.own = own;
  }

  void ask(RaftLeader leader, long closed) {
    leader.askForPromises(closings.close(closed).getIndex(), closed);
  }

  /** What the other voters have promised, as far as this member could promise it too. */
  long gather(RaftLeader leader) {
    Clock clock = member.clock();
    return clock == null ? 0 : Math.min(leader.promisedByOthers(), own.toPromise(clock));
  }

  void hear(Member sender, Message message) {
    LeaderHeartbeat heartbeat = message.getHeartbeat();
    if (heartbeat.hasClosed() && message.getTerm() >= member.raft().log().term()) {
      overdue = answersLeft == ANSWERS_PER_REQUEST;
      answersLeft = ANSWERS_PER_REQUEST;
      asker = sender;
      term = message.getTerm();
      closings.note(heartbeat.getCommit(), heartbeat.getClosed());
    }
  }

  /** Whether a routine answer can be left to {@link #answer}. */
  boolean willAnswer(Member to, long inTerm) {
    return !overdue && Objects.equals(to, asker) && inTerm == term;
  }

  /** A member that has voted since promises nothing, since its vote did not carry that. */
  void answer() {
    Member leader = asker;
    if (leader == null) {
      return;
    }
    asker = --answersLeft > 0 ? leader : null;
    if (member.raft().log().term() == term) {
      HeartbeatReply.Builder reply = HeartbeatReply.newBuilder().setPromised(promise(leader));
      Message.Builder message = Message.newBuilder().setTerm(term).setHeartbeatReply(reply);
      member.post(leader, Envelope.newBuilder().setMessage(message), false);
    }
  }

  /** A successor would wait the promise out, so a leader that is in doubt gets none. */
  private long promise(Member leader) {
    Clock clock = member.clock();
    if (clock == null
        || !Objects.equals(leader, member.leader())
        || member.driver().detectorOf(leader.getNode()).awaitsAnswer()) {
      return 0;
    }
    long stamp = own.toPromise(clock);
    return member.promise(stamp) ? stamp : 0;
  }
}
