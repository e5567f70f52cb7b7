package org.branchgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.junit.jupiter.api.Test;

class SnapshotTest extends ClusterFixture {
  @Test
  void aMemberLeftBehindGetsASnapshotUnderLoad() throws IOException {
    found(3, TestNode.EAGER);
    TestNode behind = leaveBehind();
    RecordingMachine journal = start(behind);
    await("a snapshot", () -> keepWriting() && journal.restores > 0);
    assertConverges(nodes);
    behind.stop();
    start(behind);
    assertConverges(nodes);
    assertThat(behind.logFiles(".snapshot")).isEmpty();
  }

  /** Some member is always behind, for longer in all than entries are kept for one. */
  @Test
  void membersThatAreDownInTurnNeedNoSnapshot() throws IOException {
    found(3, new Checkpoints.Policy(100, 50, Duration.ofHours(1), 8, 50));
    for (int turn = 0; turn < 6; turn++) {
      TestNode down = nodes.get(turn % 3);
      GroupLedger witness = nodes.get((turn + 1) % 3).entries(GROUP).ledger();
      down.stop();
      for (int round = 0; round < 2; round++) {
        long flushed = witness.state().getFlushedIndex();
        write(60, 100);
        await("a checkpoint", () -> witness.state().getFlushedIndex() > flushed);
      }
      RecordingMachine journal = start(down);
      assertConverges(nodes);
      assertThat(journal.restores).isZero();
    }
    await("a shorter log", () -> keepWriting() && leader().entries(GROUP).baseIndex() > 600);
  }

  /** It has begun to send them when a checkpoint drops them. */
  @Test
  void aLeaderOutlivesTheLossOfEntriesThatItIsAboutToSendALaggard() throws IOException {
    for (int i = 0; i < 3; i++) {
      founders.add(newNode(Checkpoints.Policy.DEFAULT).member(1));
    }
    start(nodes.get(0));
    start(nodes.get(1));
    write(20, 100);
    TestNode leader = leader();
    EntryLog entries = leader.entries(GROUP);
    leader.store.flush();
    leader.lane.execute(() -> entries.compact(entries.pointAt(entries.lastIndex() - 5)));

    start(nodes.get(2));
    for (int beat = 0; beat < 8; beat++) {
      write(1, 100);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2 * LaneDriver.TICK_MILLIS));
    }
    assertThat(leader.failure).isNull();

    leader.stop();
    assertConverges(nodes.stream().filter(TestNode::isUp).toList());
  }

  @Test
  void theReceiverClearsWhatOnlyItHeld() throws IOException {
    found(3, TestNode.EAGER);
    TestNode behind = leaveBehind();
    byte[] splitOff = Longs.toByteArray((GROUP + 1L) << 32);
    Batch batch = new Batch();
    batch.put(Column.GRAPH, splitOff, new byte[1]);
    behind.store.write(batch);
    behind.start();
    RecordingMachine journal = new RecordingMachine(GROUP, behind.store, founders);
    journal.rows = KeyRange.ofPositions(Column.GRAPH, (long) GROUP << 32, (GROUP + 2L) << 32);
    behind.open(GROUP, behind.member(1), journal);
    assertConverges(nodes);
    assertThat(behind.store.get(Column.GRAPH, splitOff)).isNull();
  }

  @Test
  void aHalfLoadedSnapshotIsFinishedAtRestart() throws IOException {
    found(3, TestNode.EAGER);
    TestNode behind = leaveBehind();
    CompletableFuture<TestNode.Backup> crash = new CompletableFuture<>();
    behind.store.afterWrite =
        () -> {
          boolean cleared = behind.store.get(Column.META, KeyRange.ofGroup(GROUP).from()) == null;
          if (cleared && !crash.isDone()) {
            behind.store.flush();
            crash.complete(backUp(behind));
          }
        };
    // Nobody may hear of anything later than the copy, or that would be an old disk.
    CompletableFuture<Void> cutOff = crash.thenRun(behind::silence);
    start(behind);
    await("the load to begin", cutOff::isDone);
    behind.stop();
    behind.restore(crash.join());

    RecordingMachine journal = start(behind);
    assertThat(journal.contents()).containsSubsequence(acknowledged);
    assertConverges(nodes);
  }

  @Test
  void aJoinerThatRestartsGoesOnThoughItsSnapshotNamesOnlyFormerMembers() throws IOException {
    found(3);
    for (TestNode founder : List.copyOf(nodes)) {
      TestNode heir = newNode(Checkpoints.Policy.DEFAULT);
      start(heir);
      change(log -> log.add(heir.member(1)));
      change(log -> log.remove(founder.member(1)));
      founder.stop();
    }
    // With fewer, the library would count the joiner as caught up from the start.
    write(3000, 8);
    TestNode joiner = newNode(Checkpoints.Policy.DEFAULT);
    RecordingMachine first = start(joiner);
    joiner.store.afterWrite = joiner::silence;
    TestNode leader = leader();
    leader.lane.call(() -> journal(leader).log.add(joiner.member(1)));
    await("the snapshot", () -> first.restores > 0);
    joiner.stop();

    start(joiner);
    change(log -> log.add(joiner.member(1)));
    assertConverges(nodes.subList(3, 7));
  }

  @Test
  void aSnapshotWaitsWhileAnotherReplicaHoldsItsKeys() throws IOException {
    found(1);
    write(10, 100);
    TestNode added = newNode(Checkpoints.Policy.DEFAULT);
    added.start();
    RecordingMachine parent =
        new RecordingMachine(GROUP - 1, added.store, List.of(added.member(1)));
    KeyRange narrow = parent.rows;
    parent.rows = KeyRange.ofPositions(Column.GRAPH, 0, Long.MAX_VALUE);
    parent.found();
    added.open(GROUP - 1, added.member(1), parent);
    RecordingMachine child = added.open(GROUP, added.member(1), List.of());
    TestNode leader = leader();
    var adding = leader.lane.call(() -> journal(leader).log.add(added.member(1)));
    assertThatThrownBy(() -> leader.lane.call(() -> adding.await(leader.lane.deadline(1500), "it")))
        .isInstanceOf(Failure.class);
    assertThat(child.restores).isZero();

    parent.rows = narrow;
    change(log -> log.add(added.member(1)));
    assertConverges(nodes);
  }

  @Test
  void aGroupThatCannotDropItsEntriesHoldsNoOldSegment() throws IOException {
    found(1, TestNode.EAGER);
    TestNode node = nodes.getFirst();
    RecordingMachine idle = node.open(GROUP + 1, node.member(1), founders);
    await("a proposal", () -> node.lane.call(() -> idle.propose(new byte[] {42})));
    await("a commit", () -> idle.count == 1);
    node.stop();
    Path oldest = node.logFiles(".wal").getFirst();
    start(node);
    await(
        "the oldest segment to go", () -> keepWriting() && !node.logFiles(".wal").contains(oldest));

    node.stop();
    start(node);
    RecordingMachine reopened = node.open(GROUP + 1, node.member(1), founders);
    await("the idle group's entry", () -> reopened.count == 1);
    assertConverges(nodes);
  }

  /** Stops a follower, and writes until the others' logs no longer reach back to it. */
  private TestNode leaveBehind() {
    write(10, 100);
    TestNode behind = follower();
    behind.stop();
    for (TestNode node : nodes) {
      if (node != behind) {
        await("a shorter log", () -> keepWriting() && !hasFirstSegment(node));
      }
    }
    return behind;
  }

  private static boolean hasFirstSegment(TestNode node) {
    return node.logFiles("0000000001.wal").size() == 1;
  }

  private boolean keepWriting() {
    write(2, 16 << 10);
    return true;
  }

  private static TestNode.Backup backUp(TestNode node) {
    try {
      return node.backUp();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
