package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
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
import org.branchgraph.sim.client.SimTransaction;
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

  @Test
  void aUserWhoHasAllOfALanesTransactionsOpenKeepsNobodyElseOut() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(1).withLanes(1).withShards(1, 1));
          cluster.node(0).crash();
          cluster.node(0).setHeapBytes(8L << 30);
          cluster.node(0).start();
          cluster.awaitHealthy();
          SimBranch main = cluster.client().branch("main");
          SimUser user = SimUser.create(cluster.client(), "greedy", TokenRole.READER);
          SimBranch greedy = user.via(cluster.nodes()).branch(main);

          assertThatThrownBy(
                  () -> IntStream.range(0, 100_001).forEach(i -> greedy.weak().get("root")))
              .hasMessageContaining("overloaded");

          assertThat(main.write(tx -> tx.create("a", "T", Map.of()))).isPositive();
        });
  }

  /** The simulation fails a run in which one step of a lane reads too many records. */
  @Test
  void largeCommitsThatOvertakeEachOtherAreNotCheckedAgainInOneStep() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(1).withLanes(1).withShards(1, 1));
          SimBranch main = cluster.client().withTimeout(60_000).branch("main");
          List<String> ids = IntStream.range(0, 9000).mapToObj(i -> "r" + i).toList();
          main.write(tx -> ids.forEach(id -> tx.create(id, "Reach", Map.of())));

          for (int round = 0; round < 3; round++) {
            List<Promise<Long>> commits = new ArrayList<>();
            for (int i = 0; i < 24; i++) {
              Map<String, Integer> props = Map.of("q", i);
              commits.add(
                  world.lane().spawn(() -> main.write(tx -> ids.forEach(id -> tx.set(id, props)))));
              world.sleep(1);
            }

            assertThat(Promise.awaitAll(commits)).doesNotHaveDuplicates();
          }
        });
  }

  @Test
  void largeCommitsThatOvertakeEachOtherCannotOverfillAnEntity() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(1).withLanes(1).withShards(1, 1));
          SimBranch main = cluster.client().withTimeout(60_000).branch("main");
          plantTree(main);
          main.write(tx -> tx.set("r0", Map.of("series", "x".repeat(15 << 20))));

          List<Promise<String>> commits = new ArrayList<>();
          for (int i = 0; i < 4; i++) {
            SimTransaction tx = main.weak();
            tx.set("r0", Map.of("more" + i, "x".repeat(600_000)));
            IntStream.range(1, REACHES).forEach(reach -> tx.set("r" + reach, Map.of("q", 1)));
            commits.add(world.lane().spawn(() -> String.valueOf(catchThrowable(tx::commit))));
          }

          assertThat(Promise.awaitAll(commits))
              .filteredOn(end -> end.contains("16 MiB"))
              .hasSize(3);
        });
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
