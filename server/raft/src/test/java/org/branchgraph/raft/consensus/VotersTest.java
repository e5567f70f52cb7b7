package org.branchgraph.raft.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.raft.consensus.Raft.ELECTION_TICKS;
import static org.branchgraph.raft.consensus.TestMember.members;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.branchgraph.raft.consensus.TestMember.Letter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    assertThat(d.raft.voters().all()).doesNotContain(d.self);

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
    assertThat(b.raft.voters().all()).containsExactly(b.self);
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

  @ParameterizedTest
  @CsvSource({"ab, true", "acd, true", "bcd, true", "ac, false", "ad, false", "cd, false"})
  void aReplacementNeedsAMajorityOfTheFormerVotersAndOfTheNewOnes(String names, boolean enough) {
    replaceCByD();
    TestMember[] up =
        Stream.of(a, b, c, d)
            .filter(each -> names.contains(each.self.getNode()))
            .toArray(TestMember[]::new);
    long index = a.propose(1);
    long round = a.requestRound();
    settle(up);
    assertThat(a.raft.commit() == index).as("a commit").isEqualTo(enough && up[0] == a);
    assertThat(a.leader().confirmedRound() == round).as("a read").isEqualTo(enough && up[0] == a);

    tick(5 * ELECTION_TICKS, up);
    assertThat(Stream.of(up).anyMatch(TestMember::leads)).as("a leader").isEqualTo(enough);
    Stream.of(up).forEach(TestMember::restart);
    tick(5 * ELECTION_TICKS, up);
    assertThat(Stream.of(up).anyMatch(TestMember::leads)).as("a new leader").isEqualTo(enough);
  }

  @ParameterizedTest
  @CsvSource({"bcd, b", "cdb, cd", "cbd, cb", "dbc, db"})
  void thriftTurnsToTheFirstFollowersThatMakeAQuorumInAReplacement(String order, String prompt) {
    replaceCByD();
    a.leader().setThrifty(true);
    a.leader().rankFollowers(Comparator.comparing(each -> order.indexOf(each.getNode())));
    a.sent.clear();

    a.propose(1);

    assertThat(a.sent).map(Letter::to).containsExactlyElementsOf(members(prompt));
  }

  /** A cohort's ceiling is that of voters who stay. */
  @Test
  void aGroupDoesNotSettleInAReplacement() {
    replaceCByD();
    assertThat(a.leader().isSettled()).isFalse();
    a.changeVoters(a.raft.voters().without(c.self));
    tick(5, a, b, d);
    assertThat(a.leader().isSettled()).isTrue();
  }

  private void replaceCByD() {
    start("abc");
    a.changeVoters(a.raft.voters().replacing(c.self, d.self));
    tick(10, a, b, c, d);
    assertThat(d.raft.voters().isJoint()).isTrue();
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
