package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.core.shard.ShardCalls.ADMIN_COMMAND;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.Get;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.junit.jupiter.api.Test;

/** A strong read costs what it reads, however many shards its branch has. */
class WideReadTest {
  private static final int SHARDS = 128;

  @Test
  void aStrongReadOfFewerEntitiesThanShardsClosesNoShard() {
    Seeds.run(
        1,
        world -> {
          SimSpec spec = SimSpec.of(4).withShards(SHARDS, 1);
          SimCluster cluster =
              SimCluster.start(world, spec.withRules(rules -> rules.setBalance(false)));
          SimBranch main = cluster.client().branch("main");
          List<String> ids = IntStream.range(0, 70).mapToObj(i -> "e" + i).toList();
          main.write(tx -> ids.forEach(id -> tx.create(id, "Gauge", Map.of())));
          long[] closings = {0};
          world
              .network()
              .tap(
                  (from, to, frame) -> {
                    closings[0] += Frames.calls(frame, ADMIN_COMMAND) ? 1 : 0;
                    return 0;
                  });

          SimTransaction tx = main.strong();

          assertThat(tx.get(Get.newBuilder().addAllIds(ids).build()))
              .extracting(found -> found.getEntity().getId())
              .isEqualTo(ids);
          assertThat(closings[0]).isZero();
        });
  }
}
