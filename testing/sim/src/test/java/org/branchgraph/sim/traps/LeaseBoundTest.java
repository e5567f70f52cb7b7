package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Readers hold a writer up for one lease in all, whatever they or others usually do. */
class LeaseBoundTest {
  private static final long LEASE_AND_A_COMMIT_MILLIS = 150;

  @Test
  void aCommitOfManyEntitiesWaitsOnceForTheirReaders() {
    Seeds.run(
        3,
        world -> {
          SimBranch main = start(world);
          List<String> ids = IntStream.range(0, 10).mapToObj(i -> "e" + i).toList();
          main.write(tx -> ids.forEach(id -> tx.create(id, "Gauge", Map.of("level", 0))));
          long end = world.millis() + 2500;
          List<Promise<Done>> readers = new ArrayList<>();
          for (String id : ids) {
            readers.add(
                world.start(
                    () -> {
                      while (world.millis() < end) {
                        think(world, main, id, 50);
                      }
                    }));
            world.sleep(7);
          }

          while (world.millis() < end) {
            assertThat(millisToSet(world, main, ids)).isLessThan(LEASE_AND_A_COMMIT_MILLIS);
            world.sleep(100);
          }
          Promise.awaitAll(readers);
        });
  }

  @Test
  void othersWhoThinkDoNotLengthenTheLeaseOfAnIdleReader() {
    Seeds.run(
        2,
        world -> {
          SimBranch main = start(world);
          for (int i = 0; i < 40; i++) {
            think(world, main, "root", 170);
          }
          main.write(tx -> tx.create("dam", "Dam", Map.of("level", 0)));
          main.strong().get("dam");

          assertThat(millisToSet(world, main, List.of("dam")))
              .isBetween(50L, LEASE_AND_A_COMMIT_MILLIS);
        });
  }

  private static SimBranch start(World world) {
    return SimCluster.start(world, SimSpec.of(1).withLanes(1).withShards(1, 1))
        .client()
        .branch("main");
  }

  private static void think(World world, SimBranch branch, String id, long millis) {
    SimTransaction reader = branch.strong();
    reader.get(id);
    world.sleep(millis);
    reader.commit();
  }

  private static long millisToSet(World world, SimBranch branch, List<String> ids) {
    SimTransaction writer = branch.weak();
    long began = world.millis();
    ids.forEach(id -> writer.set(id, Map.of("level", began)));
    writer.commit();
    return world.millis() - began;
  }
}
