package org.branchgraph.raft;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.annotations.VisibleForTesting;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.log.Voters;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.raft.consensus.Log;
import org.branchgraph.raft.consensus.Raft;
import org.branchgraph.raft.consensus.RaftLeader;
import org.jspecify.annotations.Nullable;

/** A member as its state machine sees it. */
public final class RaftLog implements ReplicatedLog {
  private static final long HANDOVER_MILLIS = 2000;

  /** A new member first waits for witnesses, and says nothing meanwhile. */
  private static final int JOINER_SILENCE_TICKS = 4 * LaneDriver.TICKS_PER_SECOND;

  private final GroupMember member;
  private final Lane lane;
  private final Runnable erase;
  private final long lastIndexAtOpening;
  private final long lastTermAtOpening;
  private @Nullable Promise<Done> destroyed;
  private boolean changing;
  private boolean givenUp;

  /** Where the log ended when this member last promised a stamp as the leader. */
  private long promisedIndex;

  /**
   * @param erase erases the log of the member, once that is stopped; waits
   */
  RaftLog(GroupMember member, Log entries, Runnable erase) {
    lastIndexAtOpening = entries.lastIndex();
    lastTermAtOpening = entries.termAt(lastIndexAtOpening);
    this.member = member;
    this.erase = erase;
    lane = member.driver().lane();
  }

  @Override
  public void propose(long term, byte[] entry) {
    member.unquiesce();
    Proposals proposals = member.proposals();
    if (proposals != null && proposals.leader().term() == term) {
      proposals.add(entry);
      member.wake();
    }
  }

  @Override
  public void spread() {
    Proposals proposals = member.proposals();
    if (proposals != null) {
      proposals.spread();
      member.wake();
    }
  }

  @Override
  public Promise<Done> confirmLead() {
    member.unquiesce();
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
  public void doubtLeader() {
    member.takeover().suspect();
  }

  @Override
  public boolean quiesce(Runnable ended) {
    return !changing && member.proposals() != null && member.quiesceLeading(ended);
  }

  @Override
  public boolean awaitsVoter() {
    return !member.awaitedVoters().isEmpty();
  }

  @Override
  public void unquiesce() {
    member.unquiesce();
  }

  @Override
  public void announceClosed(long stamp) {
    spread();
    member.announceClosed(stamp);
  }

  @Override
  public long closedOutsideLog() {
    return member.closedOutsideLog();
  }

  @Override
  public long closedOnDisk() {
    return member.closedOnDisk();
  }

  @Override
  public long quiescedCeiling() {
    return member.quiescedCeiling();
  }

  @Override
  public long votersCeiling() {
    return member.votersCeiling();
  }

  @Override
  public @Nullable Promised promise(long stamp) {
    Proposals proposals = member.proposals();
    if (changing || (proposals != null && proposals.hasWaiting()) || !member.promise(stamp)) {
      return null;
    }
    Log log = member.raft().log();
    promisedIndex = proposals == null ? promisedIndex : log.lastIndex();
    return new Promised(member.self(), log.term());
  }

  @Override
  public void askForPromises(long closed) {
    if (member.proposals() instanceof Proposals proposals) {
      member.promises().ask(proposals.leader(), closed);
      prepareToPromise();
    }
  }

  @Override
  public long promisedByAll() {
    Proposals proposals = member.proposals();
    long stamp = proposals == null ? 0 : member.promises().gather(proposals.leader());
    return stamp != 0 && promise(stamp) != null ? stamp : 0;
  }

  @Override
  public void prepareToPromise() {
    member.promise(0);
  }

  @Override
  public boolean hadAtOpening(long index) {
    return index <= lastIndexAtOpening && member.raft().log().termAt(index) <= lastTermAtOpening;
  }

  @Override
  public Voters voters() {
    return member.raft().voters();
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
    return admit(added, proposals -> proposals.leader().voters().with(added));
  }

  @Override
  public Promise<Done> beginReplacing(Member leaving, Member joining) {
    return admit(
        joining,
        proposals -> {
          Voters voters = proposals.leader().voters();
          return voters.contains(leaving)
              ? voters.replacing(leaving, joining)
              : voters.with(joining);
        });
  }

  @Override
  public Promise<Done> addInPlaceOf(Member added, Member leaving) {
    return admit(
        added,
        proposals -> {
          if (!answers(proposals, Voters.of(List.of(leaving)))) {
            removeVoter(proposals, leaving);
          }
          return proposals.leader().voters().with(added);
        });
  }

  @Override
  public void giveUpAdding() {
    givenUp = true;
  }

  @Override
  public Promise<Done> remove(Member removed) {
    return change(proposals -> removeVoter(proposals, removed));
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
  public Promise<List<Member>> takeLeave() {
    return member.takeLeave();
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

  @Override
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
          givenUp = false;
          try {
            // A new voter's disk knows nothing of the quiesced ceiling, so that must be in the log
            // first.
            member.unquiesce();
            await(proposals, member::hasAppendedSinceQuiescing);
            // Nor of the promises, which the next entry closes.
            await(proposals, () -> member.raft().log().lastIndex() > promisedIndex);
            await(proposals, proposals.leader()::mayChangeVoters);
            change.accept(proposals);
          } finally {
            changing = false;
          }
        });
  }

  /** Catches the member up as a learner, and then asks for the voters that include it. */
  private Promise<Done> admit(Member joining, Function<Proposals, Voters> promotion) {
    return change(
        proposals -> {
          RaftLeader leader = proposals.leader();
          if (leader.voters().contains(joining)) {
            return;
          }
          leader.setLearner(joining);
          try {
            catchUp(proposals, joining);
            keepBothOfReplacement(proposals);
            setVoters(proposals, promotion.apply(proposals));
          } finally {
            leader.setLearner(null);
          }
        });
  }

  /** Makes way for another change, after a revival of the catalog that has forgotten the move. */
  private void keepBothOfReplacement(Proposals proposals) {
    Voters voters = proposals.leader().voters();
    if (voters.isJoint()) {
      setVoters(proposals, Voters.of(voters.all()));
    }
  }

  private void catchUp(Proposals proposals, Member learner) {
    RaftLeader leader = proposals.leader();
    await(
        proposals,
        () ->
            givenUp || !leader.lags(learner) || leader.silentTicks(learner) > JOINER_SILENCE_TICKS);
    if (givenUp) {
      throw refusal(learner.getNode() + " is no longer to join");
    } else if (leader.lags(learner)) {
      throw refusal(learner.getNode() + " does not answer");
    }
  }

  /** Waits until a quorum of them has answered anew, or too many have long been silent. */
  private boolean answers(Proposals proposals, Voters voters) {
    RaftLeader leader = proposals.leader();
    long round = leader.requestRound();
    Predicate<Member> answered = each -> leader.hasAnswered(each, round);
    Predicate<Member> mayAnswer =
        each -> each.equals(member.self()) || leader.silentTicks(each) < Raft.ELECTION_TICKS;
    await(
        proposals,
        () -> {
          // Again and again, since a heartbeat can be lost.
          leader.requestRound();
          return voters.isQuorum(answered) || !voters.isQuorum(mayAnswer);
        });
    return voters.isQuorum(answered);
  }

  private void removeVoter(Proposals proposals, Member removed) {
    Voters voters = proposals.leader().voters();
    if (voters.all().equals(List.of(removed))) {
      throw refusal("its last member cannot leave");
    } else if (voters.contains(removed)) {
      if (!voters.mayRemove(removed)) {
        keepBothOfReplacement(proposals);
      }
      setVoters(proposals, proposals.leader().voters().without(removed));
    }
  }

  /** A change counts at once, so one that its voters cannot commit might never be undone. */
  private void setVoters(Proposals proposals, Voters voters) {
    if (!answers(proposals, voters)) {
      throw refusal("no majority of the new voters answers");
    } else if (!proposals.equals(member.proposals())) {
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

  /**
   * Waits for as long as the term lasts. Changes are rare, so it polls. The condition can come true
   * as the term ends, as when a leader removes itself. So it, and whatever is decided afterwards,
   * must rest on the term's {@link RaftLeader} and not on the log, which a later leader writes to.
   */
  private void await(Proposals proposals, BooleanSupplier condition) {
    for (long pause = 1;
        !condition.getAsBoolean();
        pause = Math.min(2 * pause, LaneDriver.TICK_MILLIS)) {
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
