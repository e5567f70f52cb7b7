package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entity with props that replaces an inherited one gets a mark. Others must not pay for it. */
class PutReadsTest {
  private static final List<Method<?, ?>> READS =
      List.of(ShardCalls.GET, ShardCalls.SCAN, ShardCalls.POINT_READS);

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 5000})
  void putsOfNewIdsReadNoMoreForHavingProps(int puts) {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(4).withShards(1, 1));
          SimBranch main = cluster.client().branch("main");
          List<String> holders = cluster.shardOf(main, "root").getReplicasList();
          SimNode gateway =
              cluster.nodes().stream()
                  .filter(node -> !holders.contains(node.name()))
                  .findFirst()
                  .orElseThrow();
          SimBranch fork = cluster.client(gateway).branch(main.fork("fork"));
          put(fork, "first", 1, Map.of());

          int bare = readsDuring(world, () -> put(fork, "bare", puts, Map.of()));
          assertThat(readsDuring(world, () -> put(fork, "full", puts, Map.of("peak", 1))))
              .isPositive()
              .isEqualTo(bare);
        });
  }

  private static void put(SimBranch branch, String prefix, int count, Map<String, Object> props) {
    branch.write(
        tx ->
            IntStream.range(0, count)
                .forEach(i -> tx.put(prefix + i, "Reach", props, ByteString.EMPTY)));
  }

  private static int readsDuring(World world, Runnable work) {
    AtomicInteger reads = new AtomicInteger();
    Runnable untap =
        world
            .network()
            .tap(
                (_, _, frame) -> {
                  if (READS.stream().anyMatch(read -> Frames.calls(frame, read))) {
                    reads.incrementAndGet();
                  }
                  return 0;
                });
    work.run();
    untap.run();
    return reads.get();
  }
}
