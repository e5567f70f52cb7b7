package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.api.TokenRole;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimUser;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** A user's share of a lane does not grow with that user's connections. */
class FairnessTest {
  private static final int CONNECTIONS = 48;
  private static final int REACHES = 3000;
  private static final long MILLIS = 1500;

  @Test
  void aFloodOfWalksLeavesAnotherUserHalfItsRate() {
    assertFair(main -> assertThat(main.weak().traverse("r0")).hasSizeGreaterThan(REACHES / 2));
  }

  @Test
  void aFloodOfScansLeavesAnotherUserHalfItsRate() {
    assertFair(main -> assertThat(main.weak().scan()).hasSizeGreaterThan(REACHES));
  }

  @Test
  void aFloodOfForksLeavesAnotherUserHalfItsRate() {
    AtomicInteger forks = new AtomicInteger();
    assertFair(main -> main.fork("fork-" + forks.incrementAndGet()));
  }

  private static void assertFair(Consumer<SimBranch> flood) {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(1).withLanes(1).withShards(1, 1));
          SimBranch main = cluster.client().branch("main");
          plantTree(main);
          cluster.node(0).host().setSlowness(30);
          Runnable edit = () -> WideStage.setLevel(main, "r1", world.millis());
          int alone = repeat(world, edit).await();

          SimUser greedy = SimUser.create(cluster.client(), "greedy", TokenRole.WRITER);
          List<Promise<Integer>> floods =
              IntStream.range(0, CONNECTIONS)
                  .mapToObj(i -> greedy.via(cluster.nodes()).withTimeout(60_000).branch(main))
                  .map(branch -> repeat(world, () -> flood.accept(branch)))
                  .toList();

          int beside = repeat(world, edit).await();
          assertThat(beside).isGreaterThan(alone / 2);
          assertThat(Promise.awaitAll(floods)).doesNotContain(0);
        });
  }

  private static void plantTree(SimBranch main) {
    main.write(
        tx -> {
          IntStream.range(0, REACHES).forEach(i -> tx.create("r" + i, "Reach", Map.of()));
          IntStream.range(1, REACHES).forEach(i -> tx.link("r" + (i - 1) / 3, "feeds", "r" + i));
        });
  }

  private static Promise<Integer> repeat(World world, Runnable work) {
    long end = world.millis() + MILLIS;
    return world
        .lane()
        .spawn(
            () -> {
              int times = 0;
              for (; world.millis() < end; times++) {
                work.run();
              }
              return times;
            });
  }
}
