package org.branchgraph.raft.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.raft.consensus.Raft.ELECTION_TICKS;
import static org.branchgraph.raft.consensus.TestMember.members;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Changes of voters that have gone wrong in other implementations. */
class VotersTest extends TestGroup {

  @Test
  void aLeaderCommitsInItsOwnTermBeforeItChangesTheVoters() {
    start("abcd");
    a.changeVoters(members("abc"));
    a.sent.clear();
    elect(b, c, d);

    // Else b and d would be a majority of bcd, and a and c one of abc.
    assertThat(b.leader().mayChangeVoters()).isFalse();
    assertThatThrownBy(() -> b.changeVoters(members("bcd"))).hasMessageContaining("one change");
    tick(5, b, c, d);
    assertThat(b.leader().mayChangeVoters()).isTrue();
  }

  @Test
  void aChangeWaitsForTheOneBefore() {
    start("abc");
    a.changeVoters(members("abcd"));
    settle(a, b);
    assertThat(a.leader().mayChangeVoters()).isFalse();
    tick(5, a, b, c);
    assertThat(a.leader().mayChangeVoters()).isTrue();
  }

  @Test
  void aCandidateCountsTheVotersInItsLogThoughItHasNotAppliedThem() {
    start("abc");
    for (String voters : List.of("abcd", "abcde")) {
      a.changeVoters(members(voters));
      tick(5, a, b, c, d, e);
    }
    b.restart();
    assertThat(b.raft.commit()).isEqualTo(1);

    b.stand();
    settle(b, c);
    assertThat(b.leads()).isFalse();
    elect(b, c, d);
  }

  @Test
  void aLearnerVotesThoughItHasNotHeardOfItsPromotion() {
    start("abc");
    a.leader().setLearner(d.self);
    tick(5, a, b, c, d);
    a.changeVoters(members("abcd"));
    settle(a, b, c);
    assertThat(d.raft.voters()).doesNotContain(d.self);

    tick(3 * ELECTION_TICKS, b, c, d);
    assertThat(b.leads() || c.leads()).isTrue();
  }

  @Test
  void aLeaderThatRemovesItselfDoesNotCountItself() {
    start("abc");
    a.changeVoters(members("bc"));
    settle(a, b);
    assertThat(a.raft.commit()).isLessThan(a.log.lastIndex());

    tick(5, a, b, c);
    assertThat(a.raft.commit()).isEqualTo(3);
    assertThat(a.leads()).isFalse();
  }

  @Test
  void aMemberThatAloneHoldsItsRemovalStillLeadsTheGroupOutOfThat() {
    start("ab");
    a.changeVoters(members("b"));
    settle(a);
    a.restart();

    tick(5 * ELECTION_TICKS, a, b);
    assertThat(b.leads()).isTrue();
    assertThat(b.raft.voters()).containsExactly(b.self);
  }

  @Test
  void aReadDoesNotWaitForAMemberThatHasBeenRemoved() {
    start("ab");
    long round = a.requestRound();
    a.changeVoters(members("a"));
    settle(a);

    assertThat(a.leader().confirmedRound()).isEqualTo(round);
    assertThat(a.requestRound()).isEqualTo(a.leader().confirmedRound());
  }

  @Test
  void fourVotersNeedThreeToCommitAndToConfirmARead() {
    start("abcd");
    long index = a.propose(1);
    long round = a.requestRound();
    tick(1, a, b);
    assertThat(a.raft.commit()).isLessThan(index);
    assertThat(a.leader().confirmedRound()).isLessThan(round);

    tick(5, a, b, c);
    assertThat(a.raft.commit()).isEqualTo(index);
    assertThat(a.leader().confirmedRound()).isEqualTo(round);
  }

  @Test
  void aLearnerCountsForNoCommitNoReadAndNoLiveQuorum() {
    start("abc");
    a.leader().setLearner(d.self);
    long index = a.propose(1);
    long round = a.requestRound();
    tick(5, a, d);
    assertThat(d.log.lastIndex()).isEqualTo(index);
    assertThat(a.raft.commit()).isLessThan(index);
    assertThat(a.leader().confirmedRound()).isLessThan(round);

    tick(2 * ELECTION_TICKS, a, d);
    assertThat(a.leads()).isFalse();
  }
}
