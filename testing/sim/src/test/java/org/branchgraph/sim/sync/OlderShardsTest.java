package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.branchgraph.api.Manifest;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.control.Admin;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;

/**
 * Nodes are put back from snapshots, and a backup was made between one node's and the catalog's.
 */
class OlderShardsTest {
  @Test
  void aBranchWithPartOfACommitIsQuarantinedAtItsLastWholeBackup() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, RunningCopiesTest.SPREAD);
          site.populate("main", "r", 40);
          Graph whole = site.graph("main");
          backUp(site, "*");
          putBackAround(site, () -> site.populate("main", "torn", 40));

          assertThatThrownBy(() -> site.graph("main")).hasMessageContaining("quarantined");
          site.cluster
              .client()
              .branch("main")
              .forkAt("whole", KeptStampTest.keptStamp(site, "main"));
          assertThat(site.graph("whole")).isEqualTo(whole);
        });
  }

  @Test
  void soIsOneWithPartOfALargeMergeThoughNoBackupCameBetween() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, RunningCopiesTest.SPREAD);
          site.branch("main").fork("wet");
          site.populate("wet", "dam", 40);
          Graph whole = site.graph("main");
          world.sleep(5000);
          Runnable older = site.cluster.node((int) (world.seed() % 2)).host().backUp();
          History.send(site, History.request("wet", "main").setPieceRecords(10));
          world.sleep(5000);
          site.cluster.nodes().forEach(node -> node.host().backUp().run());
          older.run();
          site.cluster.replication().forgetHistory();
          site.restartWithClockError(0);
          world.sleep(20_000);

          assertThatThrownBy(() -> site.graph("main")).hasMessageContaining("quarantined");
          site.branch("main").forkAt("whole", KeptStampTest.keptStamp(site, "main"));
          assertThat(site.graph("whole")).isEqualTo(whole);
        });
  }

  @Test
  void aRebaseThatTheOlderShardHasIsNotTakenBack() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, RunningCopiesTest.SPREAD);
          site.branch("main").fork("wet");
          site.populate("wet", "dam", 1);
          backUp(site, "*");
          site.populate("main", "news", 1);
          new Names(site).rebase("wet");
          site.populate("wet", "weir", 1);
          putBackAround(site, () -> {});

          long kept = KeptStampTest.keptStamp(site, "wet");
          assertThat(new Names(site).graphAt("wet", kept).entities())
              .containsOnlyKeys("root", "dam0");
          Admin.at(site.cluster).accept("*");
          assertThat(site.graph("wet").entities()).containsKeys("dam0", "news0", "weir0");
        });
  }

  private static void putBackAround(Site site, Runnable work) {
    SimCluster cluster = site.cluster;
    site.world.sleep(5000);
    int catalog = cluster.nodes().indexOf(cluster.leaderOf(CatalogMachine.GROUP));
    Runnable older = cluster.node(1 - catalog).host().backUp();
    work.run();
    backUp(site, "*");
    cluster.node(catalog).host().backUp().run();
    older.run();
    cluster.replication().forgetHistory();
    site.restartWithClockError(0);
    site.world.sleep(100_000);
  }

  static Manifest backUp(Site site, String branch) {
    return new Pump(site.client.remote(), site.workers)
        .backup(List.of(branch), 0, manifest -> {}, (worker, chunk) -> {})
        .manifest();
  }
}
