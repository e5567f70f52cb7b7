package org.branchgraph.raft;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.annotations.VisibleForTesting;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.raft.consensus.Leader;
import org.branchgraph.raft.consensus.Raft;
import org.jspecify.annotations.Nullable;

/** A member as its state machine sees it. */
public final class RaftLog implements ReplicatedLog {
  private static final long HANDOVER_MILLIS = 2000;

  /** A new member first waits for witnesses, and says nothing meanwhile. */
  private static final int JOINER_SILENCE_TICKS = 4 * Driver.TICKS_PER_SECOND;

  private final GroupMember member;
  private final Lane lane;
  private final Runnable erase;
  private @Nullable Promise<Done> destroyed;
  private boolean changing;

  /**
   * @param erase erases the log of the member, once that is stopped; waits
   */
  RaftLog(GroupMember member, Runnable erase) {
    this.member = member;
    this.erase = erase;
    lane = member.driver().lane();
  }

  @Override
  public void propose(long term, byte[] entry) {
    Proposals proposals = member.proposals();
    if (proposals != null && proposals.leader().term() == term) {
      proposals.add(entry);
      member.wake();
    }
  }

  @Override
  public Promise<Done> confirmLead() {
    Proposals proposals = member.proposals();
    if (proposals == null) {
      Promise<Done> refused = new Promise<>();
      refused.fail(notLeading());
      return refused;
    }
    member.wake();
    return proposals.prove();
  }

  @Override
  public List<Member> members() {
    return member.voters();
  }

  @Override
  public List<Member> lagging() {
    Proposals proposals = member.proposals();
    return proposals == null
        ? List.of()
        : members().stream().filter(proposals.leader()::lags).toList();
  }

  @Override
  public Promise<Done> add(Member added) {
    return change(
        proposals -> {
          Leader leader = proposals.leader();
          if (!members().contains(added)) {
            leader.setLearner(added);
            try {
              await(
                  proposals,
                  () -> !leader.lags(added) || leader.silentTicks(added) > JOINER_SILENCE_TICKS);
              if (leader.lags(added)) {
                throw refusal(added.getNode() + " does not answer");
              }
              setVoters(proposals, Stream.concat(members().stream(), Stream.of(added)).toList());
            } finally {
              leader.setLearner(null);
            }
          }
        });
  }

  @Override
  public Promise<Done> remove(Member removed) {
    return change(
        proposals -> {
          List<Member> staying = members().stream().filter(each -> !each.equals(removed)).toList();
          if (staying.isEmpty()) {
            throw refusal("its last member cannot leave");
          } else if (members().contains(removed)) {
            setVoters(proposals, staying);
          }
        });
  }

  @Override
  public Promise<Done> transferLeadership(Member successor) {
    return change(
        proposals -> {
          if (!members().contains(successor) || proposals.leader().lags(successor)) {
            throw refusal(successor.getNode() + " is no voter, or lags");
          } else if (!successor.equals(member.self())) {
            handOver(proposals, successor);
          }
        });
  }

  @Override
  public Promise<Done> destroy() {
    if (destroyed == null) {
      destroyed =
          lane.start(
              () -> {
                member.stop().settle();
                erase.run();
              });
    }
    return destroyed;
  }

  /** To be looked at, not stepped. */
  @VisibleForTesting
  public Raft consensus() {
    return member.raft();
  }

  @VisibleForTesting
  public boolean isStopped() {
    return member.isStopped();
  }

  /** Acts as if the leader had handed over to this member. */
  @VisibleForTesting
  public void standForElection() {
    member.standForElection();
  }

  /** Runs a change of voters or of leader, once the one before it is committed. */
  private Promise<Done> change(Consumer<Proposals> change) {
    return lane.start(
        () -> {
          Proposals proposals = member.proposals();
          if (proposals == null) {
            throw notLeading();
          } else if (changing) {
            throw refusal("another change is under way");
          }
          changing = true;
          try {
            await(proposals, proposals.leader()::mayChangeVoters);
            change.accept(proposals);
          } finally {
            changing = false;
          }
        });
  }

  private void setVoters(Proposals proposals, List<Member> voters) {
    if (!proposals.equals(member.proposals())) {
      throw notLeading();
    }
    proposals.leader().changeVoters(voters);
    await(proposals, proposals.leader()::mayChangeVoters);
  }

  /** One that fails costs nothing but the pause, since no read rests on a lease. */
  private void handOver(Proposals proposals, Member successor) {
    Deadline deadline = lane.deadline(HANDOVER_MILLIS);
    Failure late = refusal(successor.getNode() + " did not take over");
    proposals.setPaused(true);
    try {
      while (proposals.equals(member.proposals()) && !proposals.leader().handOver(successor)) {
        deadline.backOff(0, late);
      }
      for (int tries = 0; !Objects.equals(successor, member.leader()); tries++) {
        deadline.backOff(tries, late);
      }
    } finally {
      proposals.setPaused(false);
      member.wake();
    }
  }

  /** Waits for as long as the term lasts. Changes are rare, so it polls. */
  private void await(Proposals proposals, BooleanSupplier condition) {
    for (long pause = 1;
        !condition.getAsBoolean();
        pause = Math.min(2 * pause, Driver.TICK_MILLIS)) {
      if (!proposals.equals(member.proposals())) {
        throw notLeading();
      }
      member.wake();
      lane.sleep(pause);
    }
  }

  private Failure notLeading() {
    return Failure.Kind.WRONG_REPLICA.because(
        "this member of group " + member.group() + " does not lead");
  }

  private Failure refusal(String reason) {
    return UNAVAILABLE.because("group " + member.group() + ": " + reason);
  }
}
