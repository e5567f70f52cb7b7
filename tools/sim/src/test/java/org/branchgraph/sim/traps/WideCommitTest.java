package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.core.shard.ShardCalls.DECIDE;
import static org.branchgraph.core.shard.ShardCalls.REFUSE;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.SimNetwork.Tap;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * If every participant of a late commit asks all the others, the asking makes more commits late.
 */
class WideCommitTest {
  private static final int SHARDS = 64;
  private static final int COMMITS = 20;

  /** How late every question and decision is. The simulation charges nothing for load. */
  private static final long LAG_MILLIS = 300;

  private static final int ASKERS_PER_COMMIT_MAX = SHARDS / 4;

  @Test
  void fewParticipantsOfAWideCommitRecoverItWhenItsGatewayDies() {
    Seeds.run(2, WideCommitTest::play);
  }

  private static void play(World world) {
    SimSpec spec = SimSpec.of(SHARDS).withLanes(2).withShards(SHARDS, 1);
    SimCluster cluster = SimCluster.start(world, spec.withRules(rules -> rules.setBalance(false)));
    SimNode gateway = cluster.node(7);
    SimBranch main = cluster.client(gateway).branch("main");
    main.write(tx -> onEveryShard(-1).forEach(id -> tx.create(id, "Gauge", Map.of())));
    world.sleep(3000);
    long[] questions = {0};
    world
        .network()
        .tap(
            (from, to, frame) -> {
              questions[0] += Frames.calls(frame, REFUSE) ? 1 : 0;
              return Frames.calls(frame, REFUSE) || Frames.calls(frame, DECIDE) ? LAG_MILLIS : 0;
            });
    Runnable mute =
        world
            .network()
            .tap(
                (from, to, frame) ->
                    from.equals(gateway.address()) && Frames.calls(frame, DECIDE) ? Tap.DROP : 0);

    Promise.awaitAll(
        IntStream.range(0, COMMITS)
            .mapToObj(WideCommitTest::onEveryShard)
            .map(
                ids ->
                    world.start(
                        () ->
                            main.write(tx -> ids.forEach(id -> tx.create(id, "Gauge", Map.of())))))
            .toList());
    gateway.crash();
    mute.run();

    SimBranch reader = cluster.client(cluster.node(0)).withTimeout(20_000).branch("main");
    assertThat(reader.<Integer>read(tx -> tx.scan().size())).isEqualTo(1 + (1 + COMMITS) * SHARDS);
    world.sleep(5000);
    assertThat(questions[0]).isBetween(1L, (long) COMMITS * SHARDS * ASKERS_PER_COMMIT_MAX);
  }

  private static List<String> onEveryShard(int commit) {
    return IntStream.range(0, SHARDS).mapToObj(shard -> idOn(shard, commit)).toList();
  }

  private static String idOn(int shard, int commit) {
    return IntStream.iterate(0, suffix -> suffix + 1)
        .mapToObj(suffix -> commit + "/" + suffix)
        .filter(id -> Keys.hash(Keys.header(id)) * SHARDS >> Integer.SIZE == shard)
        .findFirst()
        .orElseThrow();
  }
}
