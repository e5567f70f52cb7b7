package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.core.shard.ShardCalls.DECIDE;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.junit.jupiter.api.Test;

/** As many weak commits as one client keeps under way, all of the same entities on four shards. */
class BusyGaugesTest {
  private static final List<String> GAUGES =
      IntStream.range(0, 8).mapToObj(i -> "gauge/" + i).toList();

  @Test
  void commitsThatSetAllLand() {
    allLand((tx, id) -> {});
  }

  @Test
  void commitsThatSetAndAddAllLand() {
    allLand((tx, id) -> tx.add(id, Map.of("readings", 1)));
  }

  @Test
  void sumsThatWaitedForOneDecisionAreLoggedTogetherOnABusyLane() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withLanes(1).withShards(4, 1));
          SimBranch main = cluster.client().branch("main");
          main.write(tx -> GAUGES.forEach(id -> tx.create(id, "Gauge", Map.of())));
          world.sleep(3000);
          Runnable add =
              () -> main.write(tx -> GAUGES.forEach(id -> tx.add(id, Map.of("readings", 1))));
          long decidedAt = world.millis() + 500;
          Runnable endDelay =
              world.network().tap((from, to, frame) -> Frames.calls(frame, DECIDE) ? 500 : 0);
          add.run();
          endDelay.run();
          Promise.awaitAll(Stream.generate(() -> world.start(add)).limit(200).toList());
          cluster.nodes().forEach(node -> keepBusy(node.gateway().lane(), 2000));

          for (String id : GAUGES) {
            assertThat(main.strong().number(id, "readings")).isEqualTo(201);
          }
          assertThat(world.millis() - decidedAt).isLessThan(500);
        });
  }

  /** Each task then waits some milliseconds for its turn. */
  private static void keepBusy(Lane lane, long millis) {
    Deadline end = lane.deadline(millis);
    Runnable spin =
        () -> {
          while (!end.passed()) {
            Fiber.stepBack();
          }
        };
    IntStream.range(0, 500).forEach(i -> lane.execute(() -> lane.start(spin)));
  }

  private static void allLand(BiConsumer<SimTransaction, String> furtherEdit) {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(4, 1));
          SimBranch main = cluster.client().branch("main");
          main.write(tx -> GAUGES.forEach(id -> tx.create(id, "Gauge", Map.of())));
          world.network().setDelay(1, 100);
          Multiset<ErrorCode> errors = HashMultiset.create();
          List<Promise<Done>> commits = new ArrayList<>();
          for (int level = 0; level < 1024; level++) {
            SimTransaction tx = main.weak();
            for (String id : GAUGES) {
              tx.set(id, Map.of("level", level));
              furtherEdit.accept(tx, id);
            }
            world.sleep(level % 2);
            commits.add(world.start(() -> commit(tx, errors)));
          }

          Promise.awaitAll(commits);
          assertThat(errors.entrySet()).isEmpty();
        });
  }

  private static void commit(SimTransaction tx, Multiset<ErrorCode> errors) {
    ErrorCode error = ClientError.codeOf(tx::commit);
    if (error != null) {
      errors.add(error);
    }
  }
}
