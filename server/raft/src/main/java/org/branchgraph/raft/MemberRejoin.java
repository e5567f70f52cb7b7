package org.branchgraph.raft;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.log.Member;
import org.branchgraph.raft.consensus.Inquiry;
import org.branchgraph.raft.consensus.Raft;
import org.branchgraph.raft.format.Envelope;
import org.branchgraph.raft.format.Introduction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member that has started out of its group until its {@link Inquiry} has answers enough,
 * and then holds its votes to them until it has caught up. It decides whom to ask and how long to
 * wait. Once the member has caught up, it only answers the others.
 *
 * <p>A member whose folder is in {@link SuspectMembers} waits for every voter that no operator has
 * declared lost, however long that takes. Any other goes on with a majority. A suspect also has
 * those voters store a higher counter before it takes part. The memory of a machine that it has
 * left may still vouch for an earlier copy of its folder, and each of them can then find that out.
 */
final class MemberRejoin {
  /** A voter that stays silent for so long after a majority has answered counts as down. */
  private static final int PATIENCE_TICKS = 3 * LaneDriver.TICKS_PER_SECOND / 2;

  /** Answers that have led to no leader for so long may be those of a member that has failed. */
  private static final int EXPIRY_TICKS = 10 * LaneDriver.TICKS_PER_SECOND;

  /** A node that was down for less has hardly been named as lost in a revival meanwhile. */
  private static final long REVIVAL_MILLIS_MIN = 3000;

  /** How long a majority that was down waits for a frozen voter, which may have been revived. */
  private static final int FROZEN_VOTER_TICKS = 30 * LaneDriver.TICKS_PER_SECOND;

  private final Member self;
  private final Raft raft;
  private final Counters counters;
  private final SuspectMembers doubts;
  private final LaneDriver driver;
  private final int group;

  /** The voters, and whoever else has written to this member. */
  private final Set<Member> asked = new LinkedHashSet<>();

  private final Set<String> unreachable = new HashSet<>();

  /** The nodes that have answered that they have no such member. */
  private final Set<String> absent = new HashSet<>();

  /** Those that are starting too, and so know no more of what happened meanwhile. */
  private final Set<Member> starting = new HashSet<>();

  /** Those that have stored {@link #raisedCounter}. */
  private final Set<Member> informed = new HashSet<>();

  private long raisedCounter;
  private long raisedTick;
  private int frozenVoterTicksLeft;
  private @Nullable Inquiry inquiry;
  private long nonce;
  private int majorityTicks;
  private long ticks;
  private int leaderlessTicks;
  private boolean founding;
  private boolean cleared;
  private boolean finished;
  private volatile List<Member> awaited = List.of();

  MemberRejoin(
      Member self, int group, Raft raft, Counters counters, MemberHost host, LaneDriver driver) {
    this.self = self;
    this.group = group;
    this.raft = raft;
    this.counters = counters;
    doubts = host.doubts();
    frozenVoterTicksLeft =
        host.wal().seal().idleMillis() < REVIVAL_MILLIS_MIN ? 0 : FROZEN_VOTER_TICKS;
    this.driver = driver;
  }

  /**
   * @param founded whether the group is new, so that a founder which is not there need not be
   *     waited for
   */
  void start(boolean founded) {
    founding = founded;
    inquire();
  }

  boolean isFinished() {
    return finished;
  }

  /** The silent voters without which it cannot go on. Any thread may ask. */
  List<Member> awaited() {
    return awaited;
  }

  boolean isCleared() {
    if (inquiry != null && isEnough(inquiry)) {
      if (inquiry.silentVoters().isEmpty()
          && !inquiry.mayMissStranger()
          && inquiry.witnesses().stream().allMatch(inquiry::hasHeard)) {
        counters.noteAllWitnessesHeard();
      }
      if (!cleared && !founding && raisedCounter == 0 && doubts.include(group)) {
        raisedCounter = counters.outdateEarlierCopies();
        raisedTick = ticks;
      }
      if (inquiry.witnesses().stream().anyMatch(this::mustBeInformed)) {
        return false;
      }
      raft.recall(inquiry.term(), inquiry.floor());
      inquiry = null;
      awaited = List.of();
      leaderlessTicks = 0;
      cleared = true;
    }
    return cleared;
  }

  void receive(Member sender, Envelope envelope) {
    if (envelope.hasGreeting()) {
      Introduction.Builder answer =
          Introduction.newBuilder().setNonce(envelope.getGreeting()).setTestimony(raft.testimony());
      answer.setLeapUnsynced(envelope.getStoreCounter() && !counters.storeLeaps());
      counters.send(sender, Envelope.newBuilder().setAnswer(answer), true);
      if (!cleared) {
        starting.add(sender);
      }
    }
    if (inquiry == null) {
      return;
    } else if (envelope.hasAnswer() && envelope.getAnswer().getNonce() == nonce) {
      inquiry.hear(sender, envelope.getAnswer().getTestimony());
      // A voter whose disk is stuck must not stop the others.
      boolean stored =
          !envelope.getAnswer().getLeapUnsynced() || ticks - raisedTick > 2 * PATIENCE_TICKS;
      if (raisedCounter != 0 && envelope.getHeard() >= raisedCounter && stored) {
        informed.add(sender);
      }
      ask(inquiry.witnesses());
    } else if (asked.add(sender) || envelope.hasGreeting()) {
      greet(sender);
    }
  }

  void absent(String node) {
    absent.add(node);
    unreachable(node);
  }

  void unreachable(String node) {
    if (founding && !cleared) {
      unreachable.add(node);
    }
  }

  void tick() {
    if (finished) {
      return;
    }
    ticks++;
    leaderlessTicks = raft.leader() == null ? leaderlessTicks + 1 : 0;
    boolean expired = leaderlessTicks > EXPIRY_TICKS;
    if (cleared && (raft.hasReachedFloor() || (expired && !doubts.include(group)))) {
      finished = true;
      inquiry = null;
      awaited = List.of();
      raft.dropFloor();
      doubts.clear(group);
    } else if (expired) {
      inquire();
    } else if (inquiry != null) {
      if (inquiry.hasQuorum()) {
        majorityTicks++;
        frozenVoterTicksLeft--;
      }
      asked.forEach(this::greet);
      awaited = ticks > PATIENCE_TICKS ? indispensable(inquiry) : List.of();
    }
  }

  private void inquire() {
    inquiry = new Inquiry(self, raft.testimony());
    nonce = driver.lane().random().nextLong();
    majorityTicks = 0;
    leaderlessTicks = 0;
    asked.clear();
    ask(inquiry.witnesses());
  }

  private boolean isEnough(Inquiry answers) {
    boolean allAnswered =
        (founding || !answers.mayMissStranger())
            && asked.stream()
                .allMatch(each -> answers.hasHeard(each) || unreachable.contains(each.getNode()));
    return answers.hasQuorum()
        && indispensable(answers).isEmpty()
        && (allAnswered || (majorityTicks > PATIENCE_TICKS && !awaitsFrozenVoter(answers)));
  }

  /** Its kernel accepts connections, so it will answer. Nobody is being served meanwhile. */
  private boolean awaitsFrozenVoter(Inquiry answers) {
    return !cleared
        && !founding
        && frozenVoterTicksLeft > 0
        && answers.witnesses().stream()
            .filter(each -> !each.equals(self) && answers.hasHeard(each))
            .allMatch(starting::contains)
        && answers.silentVoters().stream()
            .map(Member::getNode)
            .anyMatch(
                node ->
                    driver.reaches(node) && !absent.contains(node) && !doubts.isLost(node, group));
  }

  private boolean mustBeInformed(Member witness) {
    return !cleared
        && raisedCounter != 0
        && inquiry != null
        && inquiry.hasHeard(witness)
        && !witness.equals(self)
        && !informed.contains(witness);
  }

  private List<Member> indispensable(Inquiry answers) {
    return doubts.include(group)
        ? answers.silentVoters().stream()
            .filter(voter -> !doubts.isLost(voter.getNode(), group))
            .toList()
        : List.of();
  }

  private void ask(List<Member> witnesses) {
    for (Member witness : witnesses) {
      if (asked.add(witness)) {
        greet(witness);
      }
    }
  }

  private void greet(Member witness) {
    if (inquiry != null && (!inquiry.hasHeard(witness) || mustBeInformed(witness))) {
      counters.send(
          witness,
          Envelope.newBuilder().setGreeting(nonce).setStoreCounter(raisedCounter != 0),
          true);
    }
  }
}
