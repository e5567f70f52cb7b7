package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.INVALID_ARGUMENT;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.stream.LongStream;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimClient;
import org.junit.jupiter.api.Test;

/** Every node holds every branch's list of writers in its heap. */
class WriterListsTest {
  @Test
  void listsThatTogetherAreTooLongForTheHeapAreRefused() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(1));
          cluster.node(0).crash();
          cluster.node(0).setHeapBytes(16 << 20);
          cluster.node(0).start();
          cluster.awaitHealthy();
          SimClient client = cluster.client();
          client.branch("main").fork("wet");
          client.branch("main").fork("dry");
          long overHalf = 50_000;
          String[] users =
              LongStream.range(0, overHalf).mapToObj(i -> "u" + i).toArray(String[]::new);
          users[0] = "admin";
          client.protect("wet", users);

          assertThat(codeOf(() -> client.protect("dry", users)))
              .as("the second list")
              .isEqualTo(INVALID_ARGUMENT);
          client.protect("dry", "olga");
          client.protect("wet");
          client.protect("dry", users);
          client.deleteBranch("dry");
        });
  }
}
