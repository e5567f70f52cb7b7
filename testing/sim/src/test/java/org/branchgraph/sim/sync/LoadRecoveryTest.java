package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.sync.LoadByFilesTest.assertSameAsTwin;
import static org.branchgraph.sim.sync.LoadByFilesTest.begin;
import static org.branchgraph.sim.sync.LoadByFilesTest.commit;
import static org.branchgraph.sim.sync.LoadByFilesTest.commitToTwin;
import static org.branchgraph.sim.sync.LoadByFilesTest.committed;
import static org.branchgraph.sim.sync.LoadByFilesTest.rows;
import static org.branchgraph.sim.sync.LoadByFilesTest.send;
import static org.branchgraph.sim.sync.LoadByFilesTest.spool;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Edit;
import org.branchgraph.api.LoadState;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.LayerHold;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.route.LayerStates;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.pump.BulkLoad;
import org.branchgraph.pump.LoadSpool;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.control.Admin;
import org.junit.jupiter.api.Test;

/** Disks go back to the middle of a load that was committed. Half a load must never be served. */
class LoadRecoveryTest {
  @Test
  void nodesPutBackFromDifferentMomentsGiveAllOrNothingOrAQuarantine() {
    Seeds.run(
        12,
        world -> {
          Site site = new Site(world, RunningCopiesTest.SPREAD);
          List<Edit> rows = rows(world);
          commitToTwin(site, rows);
          String empty = site.digest("main");
          String full = site.digest("twin");
          List<SimNode> nodes = site.cluster.nodes();
          world.sleep(5000);
          List<List<Runnable>> moments = new ArrayList<>();
          Runnable note =
              () -> moments.add(nodes.stream().map(node -> node.host().backUp()).toList());

          note.run();
          var load = world.lane().spawn(() -> LoadByFilesTest.load(site, rows));
          while (!load.isDone()) {
            world.sleep(world.random().nextInt(1, 600));
            note.run();
          }
          committed(load.await());
          world.sleep(2000);
          note.run();
          int newest = world.random().nextInt(nodes.size());
          for (int i = 0; i < nodes.size(); i++) {
            (i == newest ? moments.getLast() : world.pick(moments)).get(i).run();
          }
          site.cluster.replication().forgetHistory();
          site.restartWithClockError(0);
          // Its client is gone, so a load that the catalog has open is given up.
          world.sleep(20_000);
          abandon(site);
          world.sleep(20_000);

          if (isQuarantined(site)) {
            assertThatThrownBy(() -> site.graph("main")).hasMessageContaining("quarantined");
            assertThat(site.digest("main", KeptStampTest.keptStamp(site, "main"))).isEqualTo(empty);
            Admin.at(site.cluster).accept("*");
          } else {
            assertThat(site.digest("main")).isIn(empty, full);
          }
          site.populate("main", "later", 20);
        });
  }

  @Test
  void survivorThatMissedPartOfTheLoadIsQuarantinedAndThenTakesCommits() {
    Seeds.run(
        6,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withShards(2, 1));
          SimCluster cluster = site.cluster;
          String empty = site.digest("main");
          List<SimNode> lost = new ArrayList<>(cluster.nodes());
          SimNode survivor = lost.remove(world.random().nextInt(lost.size()));
          List<LoadSpool> parts = spool(rows(world), 2);
          BulkLoad load = begin(site);
          send(site, load, parts.getFirst());
          survivor.crash();
          send(site, load, parts.getLast());
          committed(commit(load, parts));
          String full = site.digest("main");
          if (world.seed() % 2 == 0) {
            // It gets the log, and stops at the seal.
            survivor.start();
            world.sleep(world.random().nextInt(500));
          }

          lost.forEach(SimNode::crash);
          if (!survivor.isUp()) {
            survivor.start();
          }
          world.sleep(40_000);
          Admin.at(cluster, survivor).revive(lost);
          world.sleep(20_000);
          abandon(site);

          if (isQuarantined(site)) {
            assertThat(site.digest("main", KeptStampTest.keptStamp(site, "main")))
                .isIn(empty, full);
            Admin.at(cluster, survivor).accept("*");
          } else {
            assertThat(site.digest("main")).isEqualTo(full);
          }
          site.populate("main", "later", 20);
        });
  }

  @Test
  void replicaThatLacksRowsKeepsItsOtherBranchesUntilItHasASnapshot() {
    Seeds.run(
        3,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withShards(1, 1));
          List<Edit> rows = rows(world);
          commitToTwin(site, rows);
          long before = site.branch("main").latestStamp();
          SimNode absent = world.pick(site.cluster.nodes());
          world.sleep(3000);
          absent.stop();
          long stamp = committed(LoadByFilesTest.load(site, rows));

          absent.start();
          for (int millis = 0; millis < 5000; millis += 5) {
            assertThat(LoadByFilesTest.storedIds(List.of(absent), site.branch("main").id()))
                .contains("root");
            world.sleep(5);
          }
          assertSameAsTwin(site, before, stamp);
        });
  }

  @Test
  void forkIsNotEmptyWhileItsParentHasYetToStoreAMerge() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withShards(2, 1));
          int main = site.branch("main").id();
          // The shards as a large merge leaves them between its decision and its first piece.
          LayerHold.Builder hold = LayerHold.newBuilder().setEpoch(1);
          hold.setPhase(LayerHold.Phase.DECIDED)
              .setReadableUntil(site.branch("main").latestStamp());
          site.branch("main").fork("wet");
          LayerState held = LayerState.newBuilder().setLayer(main).setHold(hold).build();
          SimNode node = site.cluster.node(0);
          Lane lane = node.gateway().lane();
          Router router = node.gateway().router();
          world.lane().on(lane, () -> LayerStates.tell(router, held, lane.deadline(5000))).await();

          LoadState state = new BulkLoad(site.client.remote(), "wet", "job").begin("");

          assertThat(state.getRefusal().getBranchInUse()).isTrue();
        });
  }

  private static void abandon(Site site) {
    ClientError.codeOf(() -> new BulkLoad(site.client.remote(), "main", "").undo());
  }

  private static boolean isQuarantined(Site site) {
    SimNode node = site.cluster.nodes().stream().filter(SimNode::isUp).findFirst().orElseThrow();
    return Quarantine.branches(node.gateway().catalog().view()).stream()
        .anyMatch(branch -> branch.getName().equals("main"));
  }
}
