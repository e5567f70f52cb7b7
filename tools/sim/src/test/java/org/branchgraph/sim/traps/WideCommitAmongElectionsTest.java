package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.route.Bundles;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Among thousands of shards, some leader changes while any commit on all of them is on its way. */
class WideCommitAmongElectionsTest {
  private static final int SHARDS = 64;
  private static final long ON_THE_WAY_MILLIS = 200;
  private static final long ELECTION_EVERY_MILLIS = 70;

  @Test
  void itCommitsWholeThoughLeadersChangeDuringEveryAttempt() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(6).withShards(SHARDS, 1));
          SimBranch main = cluster.client().branch("main");
          List<String> ids = IntStream.range(0, 8 * SHARDS).mapToObj(i -> "e" + i).toList();
          main.write(tx -> ids.forEach(id -> tx.put(id, "T", Map.of("n", 0L), ByteString.EMPTY)));
          String prepares = Bundles.nameFor(ShardCalls.COMMIT.name());
          world
              .network()
              .tap((from, to, frame) -> Frames.calls(frame, prepares) ? ON_THE_WAY_MILLIS : 0);
          world.lane().every(ELECTION_EVERY_MILLIS, () -> changeOneLeader(world, cluster));

          for (long n = 1; n <= 3; n++) {
            Map<String, Long> props = Map.of("n", n);
            main.write(tx -> ids.forEach(id -> tx.set(id, props)));
            List<Long> read = main.read(tx -> ids.stream().map(id -> tx.number(id, "n")).toList());
            assertThat(read).containsOnly(n);
          }
        });
  }

  private static void changeOneLeader(World world, SimCluster cluster) {
    Shard shard = world.pick(cluster.node(0).gateway().router().map().shardsOf(Charter.MAIN_ID));
    String leader = cluster.replication().leaderOf(shard.getId());
    shard.getMembersList().stream()
        .filter(member -> !member.getNode().equals(leader))
        .forEach(member -> cluster.replication().usurp(shard.getId(), member.getNode()));
  }
}
