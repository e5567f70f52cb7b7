package org.branchgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An old disk comes back while the only member that saw its later writes is down. */
class AbsentWitnessTest extends ClusterFixture {
  private TestNode witness;
  private TestNode restored;
  private TestNode unaware;

  @Test
  void aCopiedFolderWaitsForTheWitnessAndNothingIsLost() throws Exception {
    rollBackBehindTheWitness();
    start(restored);
    start(unaware);
    Thread.sleep(5000); // Several elections' time.
    assertThat(currentLeader()).isEmpty();

    start(witness);
    await("the alarm", () -> restored.outdated != null);
    assertConverges(List.of(witness, unaware));
  }

  @Test
  void aDiskRolledBackInPlaceIsFoundOutHoweverFarItHasComeSince() throws IOException {
    rollBackBehindTheWitness();
    // As with a snapshot of the volume, the node finds no trace when it starts in earnest.
    restored.start();
    restored.stop();
    for (Path seal : sealsOf(restored)) {
      Files.delete(seal);
    }
    acknowledged.clear();
    start(unaware);
    for (int life = 0; life < 2; life++) {
      restored.stop();
      start(restored);
      write(200, 100);
    }

    for (int life = 0; life < 2; life++) {
      witness.stop();
      witness.expectsFailure = true;
      start(witness);
      await("the witness to halt", () -> witness.failure != null);
      assertThat(witness.failure).hasMessageContaining("old disk");
      assertThat(witness.outdated).isNull();
      assertConverges(List.of(restored, unaware));
    }
  }

  @Test
  void aFolderThatWasOnlyMovedIsTrustedAgainOnceAllHaveVouchedForIt() throws IOException {
    found(3);
    assertConverges(nodes);
    TestNode moved = follower();
    moved.stop();
    moved.restore(moved.backUp());
    Path broken = moved.logFolder.resolve("seal-broken");
    start(moved);
    assertConverges(nodes);
    await("a new seal", () -> !Files.exists(broken));

    nodes.forEach(TestNode::stop);
    TestNode other = nodes.get((nodes.indexOf(moved) + 1) % nodes.size());
    start(moved);
    start(other);
    assertConverges(List.of(moved, other));
  }

  @Test
  void aFalseAlarmOnEveryNodeKeepsNoneFromStarting() throws IOException {
    found(3);
    write(10, 100);
    for (TestNode node : nodes) {
      node.stop();
      node.restore(node.backUp());
    }
    for (TestNode node : nodes) {
      start(node);
    }
    assertConverges(nodes);
  }

  private void rollBackBehindTheWitness() throws IOException {
    found(3);
    assertConverges(nodes);
    witness = leader();
    restored = follower();
    unaware = nodes.stream().filter(n -> n != witness && n != restored).findAny().orElseThrow();
    unaware.stop();
    restored.stop();
    TestNode.Backup backup = restored.backUp();
    start(restored);
    write(50, 100);
    witness.stop();
    restored.stop();
    restored.restore(backup);
  }

  private static List<Path> sealsOf(TestNode node) {
    return node.logFiles("").stream()
        .filter(file -> file.getFileName().toString().startsWith("seal-"))
        .toList();
  }
}
