package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Writers keep the lanes of the majority's side full while the third node is cut off. */
class LoadedPartitionTest {
  private static final int WRITERS = 1024;
  private static final int MESSAGE_MICROS = 300;
  private static final List<String> IDS =
      IntStream.range(0, 2000).mapToObj(i -> "gauge/" + i).toList();

  @Test
  void weakReadsOnTheMajoritysSideAreAnswered() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(4, 1));
          SimBranch main = cluster.client().branch("main");
          main.write(tx -> IDS.forEach(id -> tx.create(id, "Gauge", Map.of())));
          world.sleep(3000);
          SimBranch reader = cluster.client(cluster.node(0)).withTimeout(4000).branch(main);
          List<SimBranch> writers =
              IntStream.range(0, 2)
                  .mapToObj(i -> cluster.client(cluster.node(i)).branch(main))
                  .toList();
          cluster.nodes().forEach(node -> node.host().setMessageMicros(MESSAGE_MICROS));
          long end = world.millis() + 12_000;
          for (int i = 0; i < WRITERS; i++) {
            SimBranch writer = writers.get(i % 2);
            world.start(() -> writeUntil(world, writer, end));
          }
          world.sleep(1000);
          cluster.isolate(List.of(cluster.node(2)));
          world.sleep(6000);

          int answers = 0;
          for (; world.millis() < end; answers++) {
            SimTransaction read = reader.weak();
            assertThat(read.get(world.pick(IDS))).isNotNull();
            assertThat(read.get(world.pick(IDS))).isNotNull();
            assertThat(read.snapshotAgeMillis()).isLessThan(5000);
            read.rollback();
          }
          assertThat(answers).as("the answers in 5 s").isGreaterThanOrEqualTo(5);
        });
  }

  private static void writeUntil(World world, SimBranch branch, long end) {
    while (world.millis() < end) {
      SimTransaction tx = branch.weak();
      tx.set(world.pick(IDS), Map.of("level", 1));
      tx.add(world.pick(IDS), Map.of("flow", 1));
      if (ClientError.codeOf(tx::commit) != null) {
        world.sleep(500);
      }
    }
  }
}
