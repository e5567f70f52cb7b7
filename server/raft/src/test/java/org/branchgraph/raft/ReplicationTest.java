package org.branchgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Failure;
import org.junit.jupiter.api.Test;

class ReplicationTest extends ClusterFixture {
  @Test
  void aLoneNodeLeadsAndReplaysItsLog() throws IOException {
    found(1);
    write(50, 100);
    nodes.getFirst().stop();
    start(nodes.getFirst());
    assertConverges(nodes);
  }

  @Test
  void aDeadLeaderIsReplacedAndCatchesUp() throws IOException {
    found(3);
    write(100, 100);
    TestNode dead = leader();
    dead.stop();
    write(100, 100);
    TestNode leader = leader();
    await(
        "the dead member to be the only laggard",
        () -> leader.lane.call(journal(leader).log::lagging).equals(List.of(dead.member(1))));
    start(dead);
    assertConverges(nodes);
  }

  @Test
  void entriesOfAnySizeArriveWhole() throws IOException {
    found(3, TestNode.EAGER);
    for (int bytes : new int[] {0, 1, Fragments.BYTES_MAX, Fragments.BYTES_MAX + 1, 20 << 20}) {
      write(1, bytes);
    }
    TestNode restarted = follower();
    restarted.stop();
    start(restarted);
    assertConverges(nodes);
  }

  @Test
  void aDeposedLeadersUncommittedTailIsDropped() throws IOException {
    found(3);
    write(10, 100);
    assertConverges(nodes);
    TestNode deposed = leader();
    List<TestNode> others = nodes.stream().filter(node -> node != deposed).toList();
    others.forEach(TestNode::stop);
    byte[] doomed = randomEntry(3 * Fragments.BYTES_MAX);
    deposed.lane.call(() -> journal(deposed).propose(doomed));
    await("the leader to step down", () -> journal(deposed).term == 0);
    deposed.stop();
    for (TestNode node : others) {
      start(node);
    }
    write(10, 100);
    start(deposed);
    assertConverges(nodes);
    deposed.stop();
    start(deposed);
    assertConverges(nodes);
    assertThat(journal(deposed).contents()).doesNotContain(Arrays.hashCode(doomed));
  }

  @Test
  void aStalledLaneHoldsUpNeitherItsGroupNorTheOthers() throws IOException {
    found(3);
    write(1, 8);
    TestNode slow = follower();
    CountDownLatch resume = new CountDownLatch(1);
    slow.lane.execute(() -> Uninterruptibles.awaitUninterruptibly(resume));
    try {
      write(3000, 100);
      TestNode leader = leader();
      assertThat(leader.lane.call(journal(leader).log::members)).hasSize(3);
      await(
          "backpressure",
          () -> leader.lane.call(journal(leader).log::lagging).contains(slow.member(1)));
    } finally {
      resume.countDown();
    }
    assertConverges(nodes);
  }

  @Test
  void aLeaderWhoseStoreFallsBehindWritesNothingToItAndGivesWay() throws IOException {
    found(3);
    write(10, 100);
    TestNode slow = leader();
    slow.store.behind = true;
    long applied = slow.lane.call(() -> journal(slow).count);

    write(100, 100);

    assertThat(leader()).isNotSameAs(slow);
    assertThat(journal(slow).count).isEqualTo(applied);
    slow.store.behind = false;
    assertConverges(nodes);
  }

  @Test
  void leadershipGoesRoundWithoutGaps() throws IOException {
    found(3);
    for (TestNode next : List.of(nodes.get(1), nodes.get(2), nodes.get(0))) {
      write(20, 100);
      TestNode leader = leader();
      byte[] inFlight = randomEntry(4 * Fragments.BYTES_MAX);
      leader.lane.execute(() -> journal(leader).propose(inFlight));
      change(log -> log.transferLeadership(next.member(1)));
      await("the successor to lead", () -> journal(next).term != 0);
    }
    assertConverges(nodes);
  }

  @Test
  void aFailedHandoverEndsTheTerm() throws IOException {
    found(3);
    assertConverges(nodes);
    TestNode leader = leader();
    TestNode dead = follower();
    long term = journal(leader).term;
    dead.stop();
    assertThatThrownBy(
            () ->
                leader.lane.call(
                    () -> journal(leader).log.transferLeadership(dead.member(1)).await()))
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.isTransient()).isTrue());
    write(10, 100);
    assertThat(journal(leader()).term).isGreaterThanOrEqualTo(term);
    start(dead);
    assertConverges(nodes);
  }

  @Test
  void membersAreAddedAndRemoved() throws IOException {
    found(3);
    write(100, 100);
    TestNode added = newNode(Checkpoints.Policy.DEFAULT);
    added.start();
    added.open(GROUP, added.member(1), List.of());
    change(log -> log.add(added.member(1)));
    change(log -> log.add(added.member(1)));
    TestNode removed = leader();
    change(log -> log.remove(removed.member(1)));
    RecordingMachine gone = removed.journals.remove(GROUP);
    removed.lane.call(() -> gone.log.destroy().await());
    List<TestNode> kept = nodes.stream().filter(node -> node != removed).toList();
    assertConverges(kept);

    nodes.forEach(TestNode::stop);
    for (TestNode node : kept) {
      start(node);
    }
    assertConverges(kept);
    List<Member> members = kept.stream().map(node -> node.member(1)).toList();
    for (TestNode node : kept) {
      assertThat(node.lane.call(journal(node).log::members))
          .containsExactlyInAnyOrderElementsOf(members);
    }
  }

  @Test
  void aDestroyedMemberNeverRunsAgain() throws IOException {
    found(1);
    write(5, 100);
    TestNode node = nodes.getFirst();
    node.lane.call(() -> journal(node).log.destroy().await());
    node.stop();
    RecordingMachine again = start(node);
    assertThat(node.lane.call(again.log::members)).isEmpty();
    assertThat(node.outdated).isNull();
  }
}
