package org.branchgraph.raft.consensus;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Voters;

/**
 * What the others have told a member since it started. Its disk may have forgotten votes and
 * entries, but whatever the group relies on is also in the term or the log of another voter.
 */
public final class Inquiry {
  /** Raft's order of logs, by their last entries. */
  static final Comparator<LogPoint> RECENCY =
      Comparator.comparingLong(LogPoint::getTerm).thenComparingLong(LogPoint::getIndex);

  private final Member self;
  private final Map<Member, Testimony> answers = new LinkedHashMap<>();

  public Inquiry(Member self, Testimony own) {
    this.self = self;
    answers.put(self, own);
  }

  /** The witness must have given it after this member started. */
  public void hear(Member witness, Testimony testimony) {
    answers.putIfAbsent(witness, testimony);
  }

  public boolean hasHeard(Member witness) {
    return answers.containsKey(witness);
  }

  /** Whom to ask: by the newest log, since the member's own may name voters that have long left. */
  public List<Member> witnesses() {
    return newest().getContendersList();
  }

  public boolean hasQuorum() {
    return voters().isQuorum(this::hasHeard);
  }

  /**
   * Any one of them may hold the only other copy of a commit. Even of five voters, it may be
   * standing on a vote that this member has forgotten. Not so another incarnation on its own node:
   * the two never run at once, so what they share came from a leader, who is asked.
   */
  public List<Member> silentVoters() {
    return voters().all().stream()
        .filter(voter -> !hasHeard(voter) && !voter.getNode().equals(self.getNode()))
        .toList();
  }

  /**
   * Whether this member and one that no witness names can have been a majority: a third voter that
   * had just joined. That one can only be waited for.
   */
  public boolean mayMissStranger() {
    return voters().all().size() <= 2;
  }

  /** The member has voted and followed in no later term. */
  public long term() {
    return answers.values().stream().mapToLong(Testimony::getTerm).max().orElseThrow();
  }

  /**
   * A log that is as recent as this has all that is committed. A learner's does not count: nothing
   * is committed by its word, and it could never be elected to hand its entries on.
   */
  public LogPoint floor() {
    return answers.entrySet().stream()
        .filter(answer -> answer.getValue().getContendersList().contains(answer.getKey()))
        .map(answer -> answer.getValue().getLast())
        .max(RECENCY)
        .orElse(LogPoint.getDefaultInstance());
  }

  private Voters voters() {
    return VoterFields.of(newest().getLast());
  }

  private Testimony newest() {
    return Collections.max(answers.values(), Comparator.comparing(Testimony::getLast, RECENCY));
  }
}
