package org.branchgraph.raft.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.branchgraph.raft.consensus.TestMember.Letter;
import org.junit.jupiter.api.Test;

/** Commits that have been lost in other implementations. */
class DurabilityTest extends TestGroup {

  @Test
  void aSoleVoterCommitsOnlyWhatItHasSynced() {
    start("a");
    long index = a.propose(1);
    assertThat(a.raft.commit()).isLessThan(index);
    a.sync();
    assertThat(a.raft.commit()).isEqualTo(index);
  }

  @Test
  void onlySyncedCopiesCountAndTheLeadersNeedNotBeOne() {
    start("abc");
    long index = a.propose(1);
    deliver(a, b);
    deliver(a, c);
    b.sync();
    deliver(b, a);
    deliver(c, a);
    assertThat(a.raft.commit()).isLessThan(index);

    c.sync();
    deliver(c, a);
    assertThat(a.raft.commit()).isEqualTo(index);
  }

  @Test
  void votesAreAskedForAndGrantedOnlyOnceTheyAreStored() {
    found("abc");
    a.stand();
    assertThat(a.sent).isEmpty();
    a.sync();
    deliver(a, b);
    assertThat(b.sent).isEmpty();
    b.sync();
    deliver(b, a);
    assertThat(a.leads()).isTrue();

    b.restart();
    c.stand();
    settle(b, c);
    assertThat(c.leads()).isFalse();
  }

  @Test
  void aLateSyncIsNotTakenForTheEntriesThatReplacedItsOwn() {
    start("abc");
    a.propose(1);
    a.propose(1);
    a.propose(1);
    a.sent.clear();
    Runnable late = a.beginSync();
    b.stand();
    settle(a, b, c);
    elect(a, b, c);
    long index = a.propose(1);
    deliver(a, b);
    b.sync();
    deliver(b, a);
    deliver(a, b);
    b.sync();
    deliver(b, a);
    deliver(a, b);
    b.sync();
    deliver(b, a);
    assertThat(b.log.lastIndex()).isEqualTo(index).isEqualTo(5);

    late.run();
    assertThat(a.raft.commit()).isLessThan(index);
  }

  @Test
  void aFollowerCommitsNoneOfATailThatTheLeaderHasNotChecked() {
    start("abc");
    long stale = a.propose(1);
    settle(a);
    b.stand();
    settle(b, c);
    assertThat(b.raft.commit()).isEqualTo(stale);

    Append.Builder probe = Append.newBuilder().setPreviousIndex(2).setPreviousTerm(2);
    Message.Builder message = Message.newBuilder().setTerm(b.log.term());
    deliver(new Letter(b.self, a.self, message.setAppend(probe.setCommit(stale)).build()), a);
    b.raft.tick(true);
    deliver(b, a);
    assertThat(a.raft.commit()).isLessThan(stale);
  }

  @Test
  void aLateAppendCutsNothingOff() {
    start("abc");
    a.propose(1);
    Letter first = intercept(a, b).getFirst();
    deliver(first, b);
    long index = a.propose(1);
    settle(a, b);

    deliver(first, b);
    assertThat(b.log.lastIndex()).isEqualTo(index);
  }

  /** Figure 8 of the Raft paper. The entry is so large that it travels alone. */
  @Test
  void anEarlierTermsEntryIsNotCommittedByCountingItsCopies() {
    start("abc");
    long index = a.propose(1 << 20);
    settle(a);
    elect(c, b);
    a.restart();
    elect(a, b);
    for (int i = 0; i < 5; i++) {
      a.raft.tick(true);
      settle(
          each -> each.getAppend().getEntriesList().stream().allMatch(x -> x.getTerm() == 2), a, b);
    }
    assertThat(b.log.lastIndex()).isEqualTo(index);
    assertThat(a.raft.commit()).isLessThan(index);

    c.restart();
    elect(c, b);
    tick(5, a, b, c);
    assertThat(a.log.termAt(index)).isEqualTo(3);
  }
}
