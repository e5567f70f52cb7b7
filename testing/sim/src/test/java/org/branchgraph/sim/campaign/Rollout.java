package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.FinishUpgradeRequest;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.shard.Progress;
import org.branchgraph.core.shard.state.MetaKeys;
import org.branchgraph.core.store.Column;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.world.World;

/** An operator who takes nodes to the next release and back, and at last finishes the upgrade. */
final class Rollout {
  private static final ClusterVersion OLD = ClusterVersion.SPOKEN;
  private static final ClusterVersion NEXT =
      new ClusterVersion("next", OLD.newest(), OLD.newest() + 1);
  private static final long PATIENCE_MILLIS = 180_000;

  private final SimCluster cluster;
  private final World world;
  private final Insistence admin;
  private final Set<SimNode> upgraded = new HashSet<>();

  Rollout(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    admin = new Insistence(world, cluster.client().withTimeout(3000));
  }

  void play() {
    // One node stays behind meanwhile, so not even a late copy of a call may finish the upgrade.
    SimNode last = world.pick(cluster.nodes());
    for (int turns = world.random().nextInt(5); turns > 0; turns--) {
      SimNode node = world.pick(cluster.nodes());
      restart(node, node == last || upgraded.contains(node) ? OLD : NEXT);
      assertUnfinished();
    }
    for (SimNode node : cluster.nodes()) {
      if (!upgraded.contains(node)) {
        assertUnfinished();
        restart(node, NEXT);
      }
    }
    assertThat(finishUpgrade()).isEqualTo(NEXT.newest());
  }

  /** The cluster must be healthy. */
  void finish() {
    assertThat(status().getVersion()).isEqualTo(NEXT.newest());
    for (ShardStatus shard : status().getShardsList()) {
      if (shard.getId() != 0) {
        assertThat(loggedVersion(cluster.leaderOf(shard.getId()), shard))
            .as("the version of shard %d", shard.getId())
            .isEqualTo(NEXT.newest());
      }
    }
  }

  private void restart(SimNode node, ClusterVersion release) {
    world.sleep(world.random().nextLong(3000));
    node.stop();
    node.crash();
    node.install(release);
    node.start();
    if (release.equals(NEXT)) {
      upgraded.add(node);
    } else {
      upgraded.remove(node);
    }
    for (long limit = world.millis() + PATIENCE_MILLIS; !shows(node, release); world.sleep(200)) {
      assertThat(world.millis()).as("the time that `status` takes to show it").isLessThan(limit);
    }
  }

  private boolean shows(SimNode node, ClusterVersion release) {
    return status().getNodesList().stream()
        .anyMatch(
            row -> row.getName().equals(node.name()) && row.getRelease().equals(release.release()));
  }

  private void assertUnfinished() {
    assertThat(ClientError.codeOf(this::finishUpgrade)).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(status().getVersion()).isEqualTo(OLD.newest());
  }

  private int finishUpgrade() {
    var request = FinishUpgradeRequest.newBuilder().setVersion(NEXT.newest()).build();
    return admin.call(SettingsGrpc.getFinishUpgradeMethod(), request).getVersion();
  }

  private ClusterStatus status() {
    return admin.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance());
  }

  private static int loggedVersion(SimNode node, ShardStatus shard) {
    byte[] stored = node.host().store().get(Column.META, new MetaKeys(shard.getId()).progress());
    return stored == null ? 0 : Protos.parse(Progress.parser(), stored).getVersion();
  }
}
