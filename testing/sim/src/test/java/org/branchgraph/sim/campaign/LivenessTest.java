package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Nemesis.Fault;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** A fault that ends can hide a livelock, so here one node's faults stay for good. */
class LivenessTest {
  private static final int GAUGES = 8;
  private static final long RECOVERY_MILLIS = 30_000;
  private static final Set<Fault> STORM =
      EnumSet.of(Fault.CRASH, Fault.ONE_WAY_CUTS, Fault.SLOW_DISK, Fault.USURPER, Fault.SPLIT);

  @Test
  void theHealthyNodesGoOnCommittingOnEveryShard() {
    Seeds.run(
        20,
        world -> {
          SimSpec spec = SimSpec.of(3 + world.random().nextInt(2)).withShards(3, 1).withLanes(2);
          SimCluster cluster = SimCluster.start(world, spec);
          Nemesis nemesis = Nemesis.start(cluster, STORM, 700);
          world.sleep(5000);
          nemesis.stop();
          SimNode sick = world.pick(cluster.nodes());
          List<SimNode> healthy = cluster.nodes().stream().filter(node -> node != sick).toList();
          List<SimBranch> doors =
              healthy.stream()
                  .map(node -> cluster.client(node).withTimeout(3000).branch("main"))
                  .toList();

          for (int i = world.random().nextInt(3); i >= 0; i--) {
            harm(world, sick, world.pick(healthy));
          }

          for (int level = 0; level < 3; level++) {
            world.sleep(3000);
            raiseAll(world, doors, level);
          }
        });
  }

  private static void harm(World world, SimNode sick, SimNode other) {
    switch (world.random().nextInt(7)) {
      case 0 -> sick.crash();
      case 1 -> sick.pause();
      case 2 -> sick.host().setDiskStuck(true);
      case 3 -> sick.host().setDiskMillis(world.pick(List.of(150L, 600L, 1500L)));
      case 4 -> world.network().cut(sick.address(), other.address());
      case 5 -> world.network().cut(other.address(), sick.address());
      default -> world.network().partition(List.of(sick.address()), List.of(other.address()));
    }
  }

  /** Through any node, since one that is cut off from a leader cannot commit on its shard. */
  private static void raiseAll(World world, List<SimBranch> doors, long level) {
    long limit = world.millis() + RECOVERY_MILLIS;
    while (doors.stream().noneMatch(main -> ClientError.codeOf(() -> raise(main, level)) == null)) {
      assertThat(world.millis()).as("the time without a commit").isLessThan(limit);
      world.sleep(100);
    }
  }

  private static void raise(SimBranch main, long level) {
    SimTransaction tx = main.strong();
    for (int i = 0; i < GAUGES; i++) {
      tx.put("gauge/" + i, "Gauge", Map.of("level", level), ByteString.EMPTY);
    }
    tx.commit();
  }
}
