package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.List;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.LostNodeReply;
import org.branchgraph.api.Revival;
import org.branchgraph.api.TokenInfo;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.world.World;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog's disks go back in time, while those of the shards do not. */
class OldCatalogTest {
  private static final int MAIN = 1;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void snapshotsOfDifferentMomentsLoseNoShardThatHasMovedAndSplitBetweenThem(int moved) {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = apart(world, 9);
          List<Runnable> snapshots = Rollbacks.snapshot(cluster.nodes().subList(0, 3));
          Rollbacks.place(cluster, MAIN, 6, moved > 1 ? 7 : 4, moved > 2 ? 8 : 5);
          Rollbacks.split(cluster, MAIN);
          cluster.nodes().forEach(node -> node.host().store().flush());
          cluster.nodes().forEach(SimNode::cutPower);
          snapshots.forEach(Runnable::run);
          cluster.replication().forgetHistory();
          cluster.nodes().forEach(SimNode::start);
          world.sleep(60_000);

          cluster.awaitHealthy();
          assertThat(Checks.entities(cluster.client().branch("main"))).isEqualTo(31);
        });
  }

  @Test
  void aReplicaThatOnlyTheCatalogHasGivenUpIsKeptAndStatusSaysSo() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = apart(world, 9);
          List<Runnable> snapshots = Rollbacks.snapshot(cluster.nodes().subList(0, 3));
          Rollbacks.place(cluster, MAIN, 6, 7, 8);
          cluster.nodes().subList(7, 9).forEach(SimNode::crash);
          snapshots.forEach(Runnable::run);
          cluster.replication().forgetHistory();
          cluster.nodes().subList(0, 3).forEach(SimNode::start);
          world.sleep(60_000);

          assertThat(cluster.statusFrom(cluster.node(0)).getProblemsList())
              .anyMatch(each -> each.startsWith("Kept") && each.contains("shard 1 on n6"));
          cluster.nodes().forEach(SimNode::start);
          cluster.awaitHealthy();
          assertThat(Checks.entities(cluster.client().branch("main"))).isEqualTo(31);
        });
  }

  @Test
  void retiringALostMemberKeepsAllThatAnyCopyOfTheCatalogHas() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = apart(world, 7);
          SimClient admin = cluster.client(cluster.node(3));
          TokenInfo token = Rollbacks.createToken(admin, "otto");
          SimNode lost =
              Rollbacks.loseAlone(
                  cluster.nodes().subList(0, 3),
                  cluster,
                  () -> {
                    Checks.create(admin.branch("main").fork("study"), "work", 1);
                    Rollbacks.tag(admin, "main", "v1");
                    admin.protect("main", "admin");
                    Rollbacks.place(cluster, MAIN, 4, 5, 6);
                    Rollbacks.split(cluster, MAIN);
                    Rollbacks.revoke(admin, token);
                  });

          LostNodeReply reply = cluster.declareLost(lost);

          assertThat(reply.getRevived().getRevivalsList())
              .extracting(Revival::getShard)
              .containsExactly(0);
          world.sleep(10_000);
          assertThat(Checks.entities(admin.branch("study"))).isEqualTo(32);
          assertThat(Rollbacks.tags(admin, "main")).containsExactly("v1");
          assertThat(admin.branch("main").info().getWritersList()).containsExactly("admin");
          for (SimNode node : cluster.nodes().stream().filter(SimNode::isUp).toList()) {
            assertThat(codeOf(new SimClient(world, List.of(node), token.getSecret())::branches))
                .isEqualTo(ErrorCode.DENIED);
          }
        });
  }

  @Test
  void itIsRefusedWhileANodeThatMayHaveANewerCopyIsSilent() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = apart(world, 7);
          SimNode lost =
              Rollbacks.loseAlone(
                  cluster.nodes().subList(0, 3),
                  cluster,
                  () -> cluster.client().branch("main").fork("study"));
          cluster.node(6).crash();

          assertThatThrownBy(() -> cluster.declareLost(lost))
              .hasMessageContaining("n6 does not answer");
        });
  }

  @Test
  void aRevocationOutlastsARollbackOfAllItsMembers() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = apart(world, 6);
          TokenInfo token = Rollbacks.createToken(cluster.client(), "otto");

          rollAllBack(cluster, () -> Rollbacks.revoke(cluster.client(), token));

          for (SimNode node : cluster.nodes()) {
            assertThat(codeOf(new SimClient(world, List.of(node), token.getSecret())::branches))
                .isEqualTo(ErrorCode.DENIED);
          }
        });
  }

  @Test
  @KnownIssue(
      cause = "a catalog whose disks have all gone back replaces the nodes' newer copies",
      failsWith = "the branches")
  void soDoesAFork() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = apart(world, 6);

          rollAllBack(cluster, () -> cluster.client().branch("main").fork("study"));

          assertThat(cluster.client().branches()).as("the branches").hasSize(2);
        });
  }

  private static void rollAllBack(SimCluster cluster, Runnable work) {
    List<Runnable> snapshots = Rollbacks.snapshot(cluster.nodes().subList(0, 3));
    work.run();
    cluster.world().sleep(3000);
    snapshots.forEach(Runnable::run);
    cluster.replication().forgetHistory();
    cluster.nodes().forEach(SimNode::start);
    cluster.world().sleep(20_000);
  }

  /** The catalog is on the first three, and both shards are on the next three. */
  private static SimCluster apart(World world, int nodes) {
    SimCluster cluster = Rollbacks.cluster(world, nodes);
    Rollbacks.place(cluster, 0, 0, 1, 2);
    Rollbacks.place(cluster, MAIN, 3, 4, 5);
    Rollbacks.place(cluster, 2, 3, 4, 5);
    Checks.create(cluster.client().branch("main"), "old", 30);
    return cluster;
  }
}
