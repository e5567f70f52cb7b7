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
 * declared lost, however long that takes. Any other goes on with a majority.
 */
final class MemberRejoin {
  /** A voter that stays silent for so long after a majority has answered counts as down. */
  private static final int PATIENCE_TICKS = 3 * LaneDriver.TICKS_PER_SECOND / 2;

  /** Answers that have led to no leader for so long may be those of a member that has failed. */
  private static final int EXPIRY_TICKS = 10 * LaneDriver.TICKS_PER_SECOND;

  private final Member self;
  private final Raft raft;
  private final Counters counters;
  private final SuspectMembers doubts;
  private final LaneDriver driver;
  private final int group;

  /** The voters, and whoever else has written to this member. */
  private final Set<Member> asked = new LinkedHashSet<>();

  private final Set<String> unreachable = new HashSet<>();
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
      Member self,
      int group,
      Raft raft,
      Counters counters,
      SuspectMembers doubts,
      LaneDriver driver) {
    this.self = self;
    this.group = group;
    this.raft = raft;
    this.counters = counters;
    this.doubts = doubts;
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
      counters.send(sender, Envelope.newBuilder().setAnswer(answer), true);
    }
    if (inquiry == null) {
      return;
    } else if (envelope.hasAnswer() && envelope.getAnswer().getNonce() == nonce) {
      inquiry.hear(sender, envelope.getAnswer().getTestimony());
      ask(inquiry.witnesses());
    } else if (asked.add(sender) || envelope.hasGreeting()) {
      greet(sender);
    }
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
      if (inquiry.hasMajority()) {
        majorityTicks++;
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
    return answers.hasMajority()
        && indispensable(answers).isEmpty()
        && (allAnswered || majorityTicks > PATIENCE_TICKS);
  }

  private List<Member> indispensable(Inquiry answers) {
    return doubts.include(group)
        ? answers.silentVoters().stream().filter(voter -> !doubts.isLost(voter.getNode())).toList()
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
    if (inquiry != null && !inquiry.hasHeard(witness)) {
      counters.send(witness, Envelope.newBuilder().setGreeting(nonce), true);
    }
  }
}
