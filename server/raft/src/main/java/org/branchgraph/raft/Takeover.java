package org.branchgraph.raft;

import java.util.Objects;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.raft.consensus.Raft;
import org.branchgraph.raft.consensus.Signal;
import org.branchgraph.raft.format.Envelope;
import org.jspecify.annotations.Nullable;

/** Has a follower stand for election as soon as a {@link FailureDetector} misses its leader. */
final class Takeover {
  /** For the other followers to see the same connection close. */
  private static final long SECOND_TRY_MILLIS = 20;

  private final GroupMember member;
  private final StateMachine machine;
  private @Nullable Following following;

  Takeover(GroupMember member, StateMachine machine) {
    this.member = member;
    this.machine = machine;
  }

  /** Call it once the member has taken a message. */
  void stepped(Member sender) {
    if (Objects.equals(sender, member.leader()) && current() instanceof Following now) {
      long nanos = member.driver().lane().nanos();
      now.detector.heard(now, nanos - now.heardNanos);
      now.heardNanos = nanos;
    }
  }

  /** Returns whether the envelope was only for this, and so need not wake the member. */
  boolean receive(String node, Envelope envelope) {
    if (envelope.hasBeat()) {
      member.driver().detectorOf(node).alive();
    } else if (envelope.hasEcho()) {
      member.driver().detectorOf(node).echoed(envelope.getEcho());
    } else if (envelope.hasDoubt() || envelope.getMessage().getVoteRequest().getPreVote()) {
      if (current() instanceof Following now) {
        now.detector.doubt(now);
      }
    }
    return envelope.hasEcho() || envelope.hasDoubt();
  }

  /** A caller misses the leader. */
  void suspect() {
    if (current() instanceof Following now) {
      now.detector.suspect(now);
    }
  }

  /** The member whose turn is first may have asked while the others still had their connections. */
  void connectionLost() {
    Raft raft = member.raft();
    long term = raft.log().term();
    raft.leaderLost();
    Runnable again =
        () -> {
          if (raft.log().term() == term && raft.leader() == null) {
            stand();
          }
        };
    member.driver().lane().schedule(SECOND_TRY_MILLIS, () -> member.driver().execute(again));
  }

  private void stand() {
    if (!member.isStopped()) {
      member.unquiesce();
      member.raft().campaign();
      member.wake();
    }
  }

  private @Nullable Following current() {
    Member leader = member.leader();
    if (leader == null || member.isStopped() || !machine.probesLeader()) {
      return null;
    } else if (following == null || !following.isPresentTerm()) {
      following = new Following(leader);
    }
    return following;
  }

  /** One term under one leader. */
  private final class Following implements FailureDetector.Follower {
    private final Member leader;
    private final long term = member.raft().log().term();
    private final FailureDetector detector;
    private long heardNanos = member.driver().lane().nanos();

    Following(Member leader) {
      this.leader = leader;
      detector = member.driver().detectorOf(leader.getNode());
    }

    boolean isPresentTerm() {
      return member.raft().log().term() == term;
    }

    @Override
    public void probe(long number) {
      member.post(leader, Envelope.newBuilder().setProbe(number), true);
    }

    @Override
    public void shareDoubt() {
      for (Member voter : member.voters()) {
        if (isPresentTerm() && !voter.equals(leader) && !voter.equals(member.self())) {
          member.post(voter, Envelope.newBuilder().setDoubt(Signal.getDefaultInstance()), true);
        }
      }
    }

    @Override
    public void leaderSilent() {
      if (!isPresentTerm() || member.leader() == null || member.isStopped()) {
        return;
      } else if (member.driver().isSteady()) {
        stand();
      } else {
        member.unquiesce();
        member.raft().standLast();
        member.wake();
      }
    }

    @Override
    public void leaderBack() {
      if (isPresentTerm() && !member.isStopped()) {
        member.raft().leaderFound(leader);
        member.wake();
      }
    }
  }
}
