package org.branchgraph.raft.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.raft.consensus.TestMember.members;

import java.util.List;
import org.branchgraph.raft.consensus.TestMember.Letter;
import org.branchgraph.raft.consensus.TestMember.Snapshot;
import org.junit.jupiter.api.Test;

/** Snapshots and flow control that have gone wrong in other implementations. */
class CatchUpTest extends TestGroup {

  @Test
  void aLateSnapshotDropsNoEntryThatWasAcknowledged() {
    start("abc");
    a.propose(1);
    settle(a, b);
    Snapshot late = a.snapshot();
    long index = a.propose(1);
    for (int i = 0; i < 5; i++) {
      a.raft.tick(false);
      a.flush();
      intercept(a, c).forEach(letter -> deliver(withoutCommit(letter), c));
      c.sync();
      deliver(c, a);
    }
    assertThat(c.raft.commit()).isLessThan(late.entries().size());

    c.restore(late);
    assertThat(c.log.lastIndex()).isEqualTo(index);
  }

  @Test
  void aSnapshotFromALaterTermWaitsUntilTheMemberIsInThatTerm() {
    start("abc");
    b.stand();
    settle(a, b);

    c.restore(b.snapshot());
    assertThat(c.log.baseIndex()).isEqualTo(1);
  }

  @Test
  void aSnapshotTakesAConflictingTailAndItsVotersAwayAndComesOnce() {
    start("abc");
    a.propose(1);
    a.propose(1);
    a.changeVoters(members("ab"));
    settle(a);
    b.stand();
    settle(b, c);
    b.compact();
    tick(5, a, b, c);
    assertThat(a.log.baseIndex()).isEqualTo(b.log.baseIndex());
    assertThat(a.raft.voters().all()).isEqualTo(members("abc"));

    long index = b.propose(1);
    settle(a, b);
    assertThat(b.raft.commit()).isEqualTo(index);
    assertThat(a.log.baseIndex()).isLessThan(index);
  }

  @Test
  void aMemberTakesNoEntryWhileItRestores() {
    start("abc");
    long before = c.log.lastIndex();
    long index = a.propose(1);
    List<Letter> late = intercept(a, c);
    settle(a, b);
    LogPoint point = LogPoint.newBuilder().setIndex(index).setTerm(a.log.term()).build();
    assertThat(c.raft.beginRestore(point, a.log.term())).isTrue();
    late.forEach(letter -> deliver(letter, c));
    c.sync();
    assertThat(c.log.lastIndex()).isEqualTo(before);
    assertThat(intercept(c, a)).noneMatch(letter -> letter.message().hasAppendReply());
  }

  @Test
  void aSnapshotMakesNoLearnerAVoter() {
    start("abc");
    a.leader().setLearner(d.self);
    tick(5, a, b, c, d);
    assertThat(d.log.baseIndex()).isPositive();

    d.stand();
    assertThat(d.log.term()).isEqualTo(a.log.term());
  }

  @Test
  void messagesFromBelowASnapshotChangeNothing() {
    start("abc");
    a.propose(1);
    a.raft.tick(true);
    List<Letter> late = intercept(a, c);
    long index = a.propose(1);
    settle(a, b);
    c.restore(a.compact());

    late.forEach(letter -> deliver(letter, c));
    assertThat(List.of(c.log.baseIndex(), c.log.lastIndex(), c.raft.commit())).containsOnly(index);
  }

  @Test
  void theWindowBoundsWhatIsSentAndIsWholeAgainAfterEachLoss() {
    start("abc");
    for (int round = 0; round < 3; round++) {
      for (int i = 0; i < 8; i++) {
        a.propose(1 << 20);
      }
      assertThat(intercept(a, c)).hasSize(4);
      settle(a, b);
      tick(5, a, b, c);
      assertThat(c.log.lastIndex()).isEqualTo(a.log.lastIndex());
    }
  }

  @Test
  void aFollowerThatIsBeingProbedRecoversThoughTheProbeIsLost() {
    start("abc");
    a.propose(1);
    intercept(a, c);
    long index = a.propose(1);
    deliver(a, c);
    c.sync();
    deliver(c, a);
    assertThat(intercept(a, c)).hasSize(1);

    tick(5, a, b, c);
    assertThat(c.raft.commit()).isEqualTo(index);
  }

  @Test
  void aFollowerThatRestartsInAnIdleGroupLearnsTheCommitIndex() {
    start("abc");
    c.restart();
    tick(1, a, b, c);
    assertThat(c.raft.commit()).isEqualTo(a.log.lastIndex());
  }

  private static Letter withoutCommit(Letter letter) {
    Message.Builder message = letter.message().toBuilder();
    message.getAppendBuilder().clearCommit();
    return new Letter(letter.from(), letter.to(), message.build());
  }
}
