package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** Commits with so many checks that leaders remember which entities exist. */
class BulkCommitTest {
  private static final int ENTITIES = 1500;

  @Test
  void anEntityDeletedBetweenThemCannotBeLinkedUntilItIsBack() {
    Site.play(
        2,
        site -> {
          site.populate("main", "r", ENTITIES);
          site.branch("main").fork("wet");
          for (String name : List.of("main", "wet")) {
            SimBranch branch = site.branch(name);
            branch.write(BulkCommitTest::linkAll);
            branch.write(tx -> tx.unlink("root", "feeds", "r7"));
            site.remove(name, "r7");
            assertThat(ClientError.codeOf(() -> branch.write(BulkCommitTest::linkAll)))
                .isEqualTo(ErrorCode.NOT_FOUND);
            branch.write(tx -> tx.create("r7", "Reach", Map.of()));
            branch.write(BulkCommitTest::linkAll);
          }
          site.assertSound();
        });
  }

  private static void linkAll(SimTransaction tx) {
    IntStream.range(0, ENTITIES).forEach(i -> tx.link("root", "feeds", "r" + i));
  }
}
