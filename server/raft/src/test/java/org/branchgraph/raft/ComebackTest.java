package org.branchgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.branchgraph.raft.wal.Wal;
import org.junit.jupiter.api.Test;

class ComebackTest extends ClusterFixture {
  @Test
  void theClusterRestartsAfterAPowerCutWithAMinorityMissing() throws IOException {
    found(3);
    write(100, 100);
    TestNode missing = leader();
    nodes.forEach(TestNode::stop);
    List<TestNode> rest = nodes.stream().filter(node -> node != missing).toList();
    for (TestNode node : rest) {
      start(node);
    }
    assertConverges(rest);
  }

  @Test
  void aNodeThatRestartsAloneAppliesWhatItKnewToBeCommitted() throws IOException {
    found(3);
    write(100, 100);
    assertConverges(nodes);
    List<Integer> known = List.copyOf(acknowledged);
    assertConverges(nodes);
    assertConverges(nodes);
    nodes.forEach(TestNode::stop);
    RecordingMachine alone = start(nodes.getLast());
    await("the replay", () -> alone.count >= known.size());
    assertThat(alone.contents()).containsSubsequence(known);
    assertThat(alone.term).isZero();
  }

  @Test
  void anOldDiskIsFoundOutBeforeItCanOutvoteTheOnlyCopy() throws IOException {
    found(3);
    assertConverges(nodes);
    TestNode witness = leader();
    TestNode restored = follower();
    TestNode unaware =
        nodes.stream().filter(n -> n != witness && n != restored).findAny().orElseThrow();
    restored.stop();
    TestNode.Backup backup = restored.backUp();
    start(restored);
    unaware.stop();
    write(50, 100);
    restored.stop();
    restored.restore(backup);

    RecordingMachine old = start(restored);
    start(unaware);
    await("the alarm", () -> restored.outdated != null);
    assertThat(restored.outdated).contains("has seen write");
    assertThat(old.term).isZero();
    assertConverges(List.of(witness, unaware));
  }

  @Test
  void anEmptyDiskCannotFoundAgainAndRejoinsAsAStranger() throws IOException {
    found(3);
    write(50, 100);
    assertConverges(nodes);
    assertConverges(nodes);
    TestNode wiped = follower();
    wiped.stop();
    wiped.wipe();
    start(wiped);
    await("the alarm", () -> wiped.outdated != null);

    wiped.stop();
    wiped.wipe();
    wiped.start();
    wiped.open(GROUP, wiped.member(2), List.of());
    change(log -> log.add(wiped.member(2)));
    change(log -> log.remove(wiped.member(1)));
    assertConverges(nodes);
    TestNode other = nodes.stream().filter(node -> node != wiped).findFirst().orElseThrow();
    other.stop();
    assertConverges(nodes.stream().filter(TestNode::isUp).toList());
  }

  @Test
  void anEmptyDiskIsNotReadmittedUnderItsOldName() throws IOException {
    found(3);
    write(50, 100);
    assertConverges(nodes);
    TestNode wiped = follower();
    wiped.stop();
    wiped.wipe();
    wiped.start();
    RecordingMachine empty = wiped.open(GROUP, wiped.member(1), List.of());
    await("the alarm", () -> wiped.outdated != null);
    assertThat(empty.applied).isZero();
  }

  @Test
  void aFounderThatMissedTheFoundingStillMakesAMajority() throws IOException {
    for (int i = 0; i < 3; i++) {
      founders.add(newNode(Checkpoints.Policy.DEFAULT).member(1));
    }
    start(nodes.get(0));
    start(nodes.get(1));
    write(20, 100);
    leader().stop();
    TestNode late = nodes.get(2);
    late.start();
    late.open(GROUP, late.member(1), List.of());
    assertConverges(nodes.stream().filter(TestNode::isUp).toList());
  }

  @Test
  void aLostLogOrALostStoreRaisesTheAlarm() throws IOException {
    TestNode node = stoppedAfterACheckpoint();
    MemoryStore kept = node.store;
    node.store = new MemoryStore();
    start(node);
    assertThat(node.outdated).contains("had flushed");

    node.stop();
    node.wipe();
    node.store = kept;
    start(node);
    assertThat(node.outdated).contains("the log does not");
  }

  @Test
  void aLogThatLacksItsOldestSegmentIsRefused() throws IOException {
    TestNode node = stoppedAfterACheckpoint();
    List<Path> older = node.logFiles(".wal");
    try (Wal wal = new Wal(node.logFolder)) {
      // As after a checkpoint, a later segment has all but the entries.
      EntryLog own = new EntryLog(new GroupLedger(Ceiling.GROUP, wal, () -> 0), wal);
      wal.recover(
          (position, record) -> {
            if (record.getInt() == Ceiling.GROUP) {
              own.replay(position, record);
            }
          });
      wal.sync(own.ledger().restate());
    }
    for (Path segment : older) {
      Files.delete(segment);
    }

    assertThatThrownBy(node::start)
        .isInstanceOf(DamagedLogException.class)
        .hasMessageContaining("is missing");
  }

  @Test
  void shortLivesLeaveNoSegmentsBehind() throws IOException {
    found(1);
    TestNode node = nodes.getFirst();
    for (int life = 0; life < 4; life++) {
      node.stop();
      start(node);
      write(1, 100);
    }

    await("few segments", () -> node.logFiles(".wal").size() <= 2);
    node.stop();
    start(node);
    assertConverges(nodes);
  }

  @Test
  void aCorruptLogIsRefused() throws IOException {
    found(1);
    write(50, 1000);
    TestNode node = nodes.getFirst();
    node.stop();
    Path segment = node.logFiles(".wal").getFirst();
    byte[] bytes = Files.readAllBytes(segment);
    bytes[5000] ^= 1;
    Files.write(segment, bytes);
    assertThatThrownBy(node::start).isInstanceOf(DamagedLogException.class);
  }

  private TestNode stoppedAfterACheckpoint() throws IOException {
    found(1, TestNode.EAGER);
    TestNode node = nodes.getFirst();
    await(
        "a checkpoint",
        () -> {
          write(8, 64 << 10);
          return node.logFiles("0000000001.wal").isEmpty();
        });
    node.stop();
    return node;
  }
}
