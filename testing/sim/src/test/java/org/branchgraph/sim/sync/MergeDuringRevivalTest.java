package org.branchgraph.sim.sync;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.pump.Merger;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.control.Admin;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * A shard with a large merge's source or spool is revived, and the target's shard loses nothing.
 */
class MergeDuringRevivalTest {
  private static final int REACHES = 200;

  @Test
  void aMergeWhoseSpoolHasLostRecordsBeginsAnew() {
    Seeds.run(
        4,
        world -> {
          Stage stage = new Stage(world, false);
          Promise<MergeResult> merging = stage.startMerging();
          stage.awaitSpooling();

          stage.loseAndRevive();

          assertThat(merging.await().getEntities()).isEqualTo(REACHES);
          assertThat(stage.site.graph("main")).isEqualTo(stage.site.graph("wet"));
        });
  }

  @Test
  void aMergeWhoseSourceHasLostACommitLeavesNoPartOfItInTheTarget() {
    Seeds.run(
        4,
        world -> {
          Stage stage = new Stage(world, true);
          Graph before = stage.site.graph("main");
          var merging =
              world.lane().spawn(() -> Optional.ofNullable(ClientError.codeOf(stage::merge)));
          stage.awaitSpooling();

          stage.loseAndRevive();
          Admin.at(stage.cluster, stage.driver).accept("wet");

          // It is refused if it meets the quarantine before the admin has lifted it.
          merging.await().ifPresent(code -> assertThat(code).isEqualTo(ErrorCode.INVALID_ARGUMENT));
          assertThat(stage.site.graph("wet")).isEqualTo(before);
          assertThat(stage.site.graph("main")).isEqualTo(before);
        });
  }

  @Test
  void aCommittedMergeWhoseSpoolHasLostRecordsQuarantinesItsTarget() {
    Seeds.run(
        4,
        world -> {
          Stage stage = new Stage(world, false);
          SimBranch main = stage.site.branch("main");
          Graph before = stage.site.graph("main");
          Promise<MergeResult> merging = stage.startMerging();
          while (!isDecided(stage.driver)) {
            world.sleep(1);
          }
          // What was staged on the target's shard expires meanwhile.
          stage.cluster.nodes().forEach(SimNode::crash);
          world.sleep(90_000);
          stage.cluster.nodes().stream()
              .filter(node -> !stage.lost.contains(node))
              .forEach(SimNode::start);

          stage.loseAndRevive();
          merging.await();

          assertThatThrownBy(() -> stage.site.graph("main"))
              .hasMessageContaining("'main' is quarantined");
          long kept = Admin.at(stage.cluster).plan(List.of()).getQuarantined(0).getKeptStamp();
          assertThat(Site.graph(main.at(kept))).isEqualTo(before);
        });
  }

  @Test
  void aTargetWhoseSurvivorMissedTheEndOfAMergeTakesCommitsOnceItIsAccepted() {
    Seeds.run(
        4,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withShards(1, 1));
          SimCluster cluster = site.cluster;
          SimBranch main = site.branch("main");
          main.fork("wet");
          site.populate("wet", "r", REACHES);
          int shard = cluster.shardOf(main, "root").getId();
          List<SimNode> lost = new ArrayList<>(cluster.nodes());
          SimNode survivor = lost.remove(cluster.leaderOf(shard) == cluster.node(0) ? 1 : 0);
          cluster.nodes().forEach(node -> node.host().setDiskMillis(20));
          Merges merges = new Merges(site);
          var merging =
              world
                  .lane()
                  .spawn(() -> merges.run(merges.request("wet", "main").setPieceRecords(2)));
          while (!isDecided(survivor)) {
            world.sleep(1);
          }
          cluster.replication().hold(shard, survivor.address());
          merging.await();
          world.sleep(1000);

          lost.forEach(SimNode::crash);
          cluster.replication().releaseAll();
          world.sleep(10_000);
          Admin.at(cluster, survivor).reviveAndAccept(lost);
          world.sleep(15_000);

          main.write(tx -> tx.create("weir", "Dam", Map.of()));
          assertThat(main.strong().get("weir")).isNotNull();
        });
  }

  private static boolean isDecided(SimNode node) {
    CatalogView catalog = node.gateway().catalog().view();
    return requireNonNull(catalog.branch(Charter.MAIN_ID)).getReadableUntil() != 0;
  }

  /** Three nodes have only the doomed shard. One of them misses all that is written to it. */
  private static final class Stage {
    final Site site;
    final SimCluster cluster;
    final SimNode driver;
    final List<SimNode> lost;

    Stage(World world, boolean ofSource) {
      SimSpec spec = SimSpec.of(6).withShards(1, 2).withRules(rules -> rules.setBalance(false));
      site = new Site(world, spec);
      cluster = site.cluster;
      site.populate("main", "r", REACHES);
      SimBranch wet = site.branch("main").fork("wet");
      List<ShardStatus> shards = cluster.status().getShardsList();
      int ofMain = cluster.shardOf(site.branch("main"), "r0").getId();
      int ofWet = cluster.shardOf(wet, "r0").getId();
      int doomed =
          shards.stream()
              .map(ShardStatus::getId)
              .filter(id -> id != 0 && id != ofMain && (id == ofWet) == ofSource)
              .findFirst()
              .orElseThrow();
      List<String> safe = shards.getFirst().getReplicasList();
      List<String> others =
          cluster.nodes().stream().map(SimNode::name).filter(n -> !safe.contains(n)).toList();
      shards.forEach(shard -> moveTo(shard, shard.getId() == doomed ? others : safe));
      driver = named(safe.getFirst());
      world.sleep(5000);

      lost = new ArrayList<>(others.stream().map(this::named).toList());
      SimNode survivor = lost.get(lost.getFirst() == cluster.leaderOf(doomed) ? 1 : 0);
      lost.remove(survivor);
      cluster.replication().hold(doomed, survivor.address());
      wet.write(tx -> IntStream.range(0, REACHES).forEach(i -> tx.set("r" + i, Map.of("wet", 1))));
      cluster.nodes().forEach(node -> node.host().setDiskMillis(20));
    }

    private SimNode named(String name) {
      return cluster.nodes().stream().filter(n -> n.name().equals(name)).findAny().orElseThrow();
    }

    private void moveTo(ShardStatus shard, List<String> nodes) {
      List<String> free = new ArrayList<>(nodes);
      free.removeAll(shard.getReplicasList());
      for (String node : shard.getReplicasList()) {
        if (!nodes.contains(node)) {
          var move = MoveRequest.newBuilder().setShard(shard.getId()).setFrom(node);
          site.client.call(
              ClusterGrpc.getMoveReplicaMethod(), move.setTo(free.removeFirst()).build());
          site.world.sleep(10_000);
        }
      }
    }

    CatalogView catalog() {
      return driver.gateway().catalog().view();
    }

    Promise<MergeResult> startMerging() {
      return site.world.lane().spawn(this::merge);
    }

    MergeResult merge() {
      MergeRequest request = new Merges(site).request("wet", "main").setPieceRecords(2).build();
      var remote = cluster.client(driver).withTimeout(180_000).remote();
      return Merger.merge(remote, request, progress -> {});
    }

    void awaitSpooling() {
      while (catalog().branches().noneMatch(layer -> layer.getName().isEmpty())) {
        site.world.sleep(1);
      }
      site.world.sleep(site.world.random().nextLong(50, 200));
    }

    void loseAndRevive() {
      lost.forEach(SimNode::crash);
      cluster.replication().releaseAll();
      site.world.sleep(10_000);
      Admin.at(cluster, driver).revive(lost);
    }
  }
}
