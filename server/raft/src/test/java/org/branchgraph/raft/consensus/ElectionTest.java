package org.branchgraph.raft.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.raft.consensus.Raft.ELECTION_TICKS;

import java.util.List;
import org.branchgraph.raft.consensus.TestMember.Letter;
import org.junit.jupiter.api.Test;

/** Elections and reads that have gone wrong in other implementations. */
class ElectionTest extends TestGroup {

  @Test
  void somebodyIsElectedThoughTheHigherTermHasTheShorterLog() {
    start("abc");
    a.propose(1);
    settle(a, b);
    for (int i = 0; i < 3; i++) {
      c.stand();
      settle(c);
    }

    tick(3 * ELECTION_TICKS, b, c);
    assertThat(b.leads()).isTrue();
  }

  @Test
  void aMemberThatReturnsGetsNoPreVoteFromTheLeaderOrItsFollowers() {
    start("abc");
    long term = a.log.term();
    tick(5 * ELECTION_TICKS, c);
    c.raft.campaign();
    settle(a, b, c);

    assertThat(a.leads()).isTrue();
    assertThat(c.log.term()).isEqualTo(term);
  }

  @Test
  void aMemberThatReturnsWithAHigherTermIsTakenBack() {
    start("abc");
    c.stand();
    settle(c);
    long index = a.propose(1);
    settle(a, b);

    tick(4 * ELECTION_TICKS, a, b, c);
    assertThat(c.raft.commit()).isGreaterThanOrEqualTo(index);
  }

  @Test
  void nobodyWaitsForTheTurnOfALeaderWhoseConnectionsBroke() {
    start("abc");
    for (int term = 0; term < 6; term++) {
      b.raft.leaderLost();
      c.raft.leaderLost();
      assertThat(List.of(b.needsSync(), c.needsSync())).containsExactlyInAnyOrder(true, false);
      settle(b, c);
      assertThat(b.leads() || c.leads()).isTrue();

      tick(5, a, b, c);
      a.stand();
      settle(a, b, c);
    }
  }

  @Test
  void oneBrokenConnectionDeposesNobody() {
    start("abc");
    for (TestMember follower : List.of(b, c)) {
      follower.raft.leaderLost();
      tick(2, follower);
      follower.raft.campaign();
      tick(1, a, b, c);
      assertThat(a.leads()).isTrue();
    }
  }

  @Test
  void aLeaderThatCanSendButNotHearGivesWay() {
    start("abc");
    for (int i = 0; i < 4 * ELECTION_TICKS; i++) {
      a.raft.tick(true);
      a.sync();
      deliver(a, b);
      deliver(a, c);
      tick(1, b, c);
    }
    assertThat(b.leads() || c.leads()).isTrue();
  }

  @Test
  void aLeaderWhoseOwnDiskIsStuckGivesWay() {
    start("abc");
    a.propose(1);
    for (int i = 0; i <= 2 * ELECTION_TICKS; i++) {
      assertThat(a.leads()).isTrue();
      a.raft.tick(true);
      for (TestMember follower : List.of(b, c)) {
        deliver(a, follower);
        follower.sync();
        deliver(follower, a);
      }
    }
    assertThat(a.leads()).isFalse();
  }

  @Test
  void aLeaderWhoseMajorityRestsOnAStuckDiskGivesWay() {
    start("abcde");
    a.propose(1);
    for (int i = 0; i < Raft.PATIENCE_TICKS_MAX + 3 * ELECTION_TICKS; i++) {
      a.raft.tick(true);
      a.sync();
      for (TestMember reached : List.of(b, c)) {
        deliver(a, reached);
        c.sync();
        deliver(reached, a);
      }
      tick(1, c, d, e);
    }
    assertThat(c.leads()).isTrue();
  }

  @Test
  void aLateHandoverDisturbsNoLaterTerm() {
    start("abc");
    assertThat(a.leader().handOver(b.self)).isTrue();
    List<Letter> late = intercept(a, b);
    c.stand();
    settle(a, b, c);

    late.forEach(letter -> deliver(letter, b));
    settle(a, b, c);
    assertThat(c.leads()).isTrue();
  }

  @Test
  void lateHeartbeatRepliesConfirmNoLaterRead() {
    start("abc");
    long first = a.requestRound();
    deliver(a, b);
    List<Letter> late = intercept(b, a);
    settle(a, c);
    b.stand();
    settle(b, c);
    b.propose(1);
    settle(b, c);

    a.requestRound();
    late.forEach(letter -> deliver(letter, a));
    assertThat(a.leader().confirmedRound()).isEqualTo(first);
  }

  @Test
  void aReadDoesNotJoinARoundThatHasLeft() {
    start("abc");
    long first = a.requestRound();
    deliver(a, b);
    long second = a.requestRound();
    deliver(b, a);

    assertThat(a.leader().confirmedRound()).isEqualTo(first).isLessThan(second);
    settle(a, b);
    assertThat(a.leader().confirmedRound()).isEqualTo(second);
  }

  @Test
  void aSoleVoterThatRestartsCommitsAllThatItHadBeforeItsTermBegins() {
    start("a");
    long index = a.propose(1);
    settle(a);
    a.restart();

    tick(ELECTION_TICKS, a);
    assertThat(a.raft.commit()).isEqualTo(a.leader().firstIndex()).isGreaterThan(index);
    assertThat(a.requestRound()).isEqualTo(a.leader().confirmedRound());
  }
}
