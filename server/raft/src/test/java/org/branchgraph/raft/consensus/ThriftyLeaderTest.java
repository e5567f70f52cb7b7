package org.branchgraph.raft.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ThriftyLeaderTest extends TestGroup {
  @BeforeEach
  void startThrifty() {
    start("abc");
    a.leader().setThrifty(true);
  }

  @Test
  void anEntryCostsOneMessageEachWayAndTheOtherFollowerCatchesUpWithTheHeartbeat() {
    long index = a.propose(1);
    assertThat(intercept(a, c)).isEmpty();
    deliver(a, b);
    a.sync();
    b.sync();
    deliver(b, a);
    assertThat(a.raft.commit()).isEqualTo(index);
    assertThat(a.sent).isEmpty();
    assertThat(a.leader().sentIndex()).isEqualTo(index - 1);
    tick(1, a, b, c);
    assertThat(b.raft.commit()).isEqualTo(index);
    assertThat(c.raft.commit()).isEqualTo(index);
  }

  @Test
  void whatIsSpreadIsKnownToBeCommittedEverywhereWithoutATick() {
    long index = a.propose(1);
    a.leader().spread();
    a.flush();
    settle(a, b, c);
    assertThat(b.raft.commit()).isEqualTo(index);
    assertThat(c.raft.commit()).isEqualTo(index);
    a.propose(1);
    assertThat(intercept(a, c)).isEmpty();
  }

  @Test
  void aLateFollowerIsPassedOver() {
    long index = a.propose(1);
    settle(a, c);
    assertThat(a.raft.commit()).isLessThan(index);
    assertThat(a.leader().owing(index, 0)).containsExactly(b.self);
    a.leader().rankFollowers(Comparator.comparing(b.self::equals));
    long next = a.propose(1);
    settle(a, c);
    assertThat(a.raft.commit()).isEqualTo(next);
  }

  @Test
  void aProofAsksOneFollowerUntilThriftEnds() {
    long round = a.leader().requestProof();
    a.flush();
    settle(a, c);
    assertThat(a.leader().confirmedRound()).isLessThan(round);
    a.leader().setThrifty(false);
    settle(a, c);
    assertThat(a.leader().confirmedRound()).isEqualTo(round);
  }

  @Test
  void aLeaderThatTurnsToAllFollowersStillAnnouncesNoCommit() {
    a.leader().turnToAll();
    long index = a.propose(1);
    settle(a, b, c);

    assertThat(a.raft.commit()).isEqualTo(index);
    assertThat(a.leader().sentIndex()).isEqualTo(index);
    assertThat(c.raft.commit()).isLessThan(index);
  }

  @Test
  void aRoundAsksEveryMember() {
    long round = a.requestRound();
    settle(a, b, c);
    assertThat(a.leader().hasAnswered(c.self, round)).isTrue();
  }
}
