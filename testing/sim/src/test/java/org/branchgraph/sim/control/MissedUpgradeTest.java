package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.List;
import java.util.Objects;
import org.branchgraph.api.FinishUpgradeRequest;
import org.branchgraph.api.Revival;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.shard.Progress;
import org.branchgraph.core.shard.state.MetaKeys;
import org.branchgraph.core.store.Column;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is away while an upgrade is finished. */
class MissedUpgradeTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShardThatIsRevivedFromItGetsTheVersion(boolean restarts) {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = Outages.filled(world, 6);
          FinishUpgradeRequest finish = Outages.installNextRelease(cluster);
          List<SimNode> others = Outages.offTheCatalog(cluster);
          SimNode survivor = others.getFirst();
          List<SimNode> lost = others.subList(1, 3);
          cluster
              .replication()
              .groups()
              .forEach(group -> cluster.replication().hold(group, survivor.address()));
          cluster.client().call(SettingsGrpc.getFinishUpgradeMethod(), finish);
          lost.forEach(SimNode::crash);
          if (restarts) {
            survivor.crash();
          }
          cluster.replication().releaseAll();
          survivor.start();
          world.sleep(15_000);
          List<Revival> revived = Admin.at(cluster).revive(lost).getRevivalsList();
          world.sleep(65_000);
          assertThat(revived)
              .extracting(each -> loggedVersion(survivor, each.getShard()))
              .containsOnly(finish.getVersion());
        });
  }

  @Test
  void itGoesOnIfItHasGoneBackToTheEarlierRelease() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          FinishUpgradeRequest finish = Outages.installNextRelease(cluster);
          SimNode node = cluster.node(2);
          node.stop();
          cluster.isolate(List.of(node));
          node.install(ClusterVersion.SPOKEN);
          node.start();
          codeOf(
              () ->
                  cluster
                      .client(cluster.node(0))
                      .call(SettingsGrpc.getFinishUpgradeMethod(), finish));
          world.network().heal();
          world.sleep(15_000);
          assertThat(cluster.problems()).isEmpty();
        });
  }

  private static int loggedVersion(SimNode node, int shard) {
    byte[] stored = node.host().store().get(Column.META, new MetaKeys(shard).progress());
    return Protos.parse(Progress.parser(), Objects.requireNonNull(stored)).getVersion();
  }
}
