package org.branchgraph.raft;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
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
    // As with a snapshot that includes memory, the tally goes back with the folder.
    Files.copy(restored.logFolder.resolve("synced"), restored.tally, REPLACE_EXISTING);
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
  void aFolderIsTrustedAgainAfterABootOnceAllHaveVouchedForIt() throws IOException {
    found(3);
    assertConverges(nodes);
    TestNode booted = follower();
    booted.stop();
    Files.delete(booted.tally);
    start(booted);
    assertConverges(nodes);
    await("a new seal", () -> !booted.mayBeOld());

    nodes.forEach(TestNode::stop);
    TestNode other = nodes.get((nodes.indexOf(booted) + 1) % nodes.size());
    start(booted);
    start(other);
    assertConverges(List.of(booted, other));
  }

  @Test
  void aBootOfEveryNodeKeepsNoneFromStarting() throws IOException {
    found(3);
    write(10, 100);
    for (TestNode node : nodes) {
      node.stop();
      Files.delete(node.tally);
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
}
