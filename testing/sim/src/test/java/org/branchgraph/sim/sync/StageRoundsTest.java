package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.Staging;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.StagedCommit;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.Props;
import org.junit.jupiter.api.Test;

class StageRoundsTest {
  private static final ByteString FLOW = Keys.prop("root", "flow");

  @Test
  void aLateCopyOfAnEarlierRoundDoesNotUndoAReplacement() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1));
          SimNode node = site.cluster.node(0);
          world
              .lane()
              .on(
                  node.gateway().lane(),
                  () -> {
                    StagedCommit commit =
                        node.gateway().transactions().stage(Charter.MAIN_ID, false);
                    commit.write(flow(1));
                    commit.replace(List.of(flow(2)));
                    Staging late =
                        Staging.newBuilder().setId(commit.id()).addWrites(flow(1)).build();
                    int shard =
                        node.gateway()
                            .catalog()
                            .view()
                            .shardAt(Keys.position(Charter.MAIN_ID, FLOW))
                            .getId();
                    Router router = node.gateway().router();
                    router.leaderCall(
                        shard,
                        ShardCalls.ADMIN_COMMAND,
                        AdminCommand.newBuilder().setStaging(late).build(),
                        router.lane().deadline(5000));
                    return commit.commit(0);
                  })
              .await();

          assertThat(site.branch("main").strong().number("root", "flow")).isEqualTo(2);
        });
  }

  private static Version flow(int value) {
    return Records.of(FLOW, Props.toValue(value));
  }
}
