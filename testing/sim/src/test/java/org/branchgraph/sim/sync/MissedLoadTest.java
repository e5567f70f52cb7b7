package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.sync.LoadByFilesTest.commit;
import static org.branchgraph.sim.sync.LoadByFilesTest.commitToTwin;
import static org.branchgraph.sim.sync.LoadByFilesTest.rows;
import static org.branchgraph.sim.sync.LoadByFilesTest.send;
import static org.branchgraph.sim.sync.LoadByFilesTest.spool;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.api.Edit;
import org.branchgraph.api.LoadState.Phase;
import org.branchgraph.core.store.Room;
import org.branchgraph.pump.BulkLoad;
import org.branchgraph.pump.LoadSpool;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** A node is down from a load's first row to its end. */
class MissedLoadTest {
  private static final SimSpec SPEC =
      SimSpec.of(3).withShards(1, 1).withRules(rules -> rules.setBalance(false));

  /** Enough for the load, but not for a second copy of its shard. */
  private static final Room TIGHT = new Room(1 << 20, 600 << 10, 0);

  @Test
  void replicaCatchesUpInTheRoomThatTheLoadNeeds() {
    Seeds.run(
        4,
        world -> {
          Site site = new Site(world, SPEC);
          List<Edit> rows = rows(world);
          SimBranch small = site.branch("main").fork("small");
          SimBranch large = site.branch("main").fork("large");
          assertThat(site.cluster.shardOf(large, "root").getId())
              .isEqualTo(site.cluster.shardOf(small, "root").getId());
          fill(site, large);
          boolean isRefused = world.seed() % 2 == 0;
          if (isRefused) {
            ((Edits) rows::add).link("e1", "to", "nobody");
          }
          SimNode absent = loadWithoutOneNode(site, small, rows);

          setRoom(absent, TIGHT);
          absent.start();

          world.sleep(10_000);

          assertThat(site.cluster.shardOf(small, "root").getBehindList()).isEmpty();
          assertThat(site.cluster.shardOf(small, "root").getLagMillis()).isLessThan(3000);
          Set<String> stored = LoadByFilesTest.storedIds(List.of(absent), small.id());
          assertThat(stored).hasSize(isRefused ? 0 : 61);
          site.assertSound();
        });
  }

  @Test
  void statusListsAReplicaThatHasNoRoomForTheRows() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SPEC);
          SimBranch main = site.branch("main");
          SimNode absent = loadWithoutOneNode(site, main, rows(world));

          setRoom(absent, new Room(1L << 30, 0, 0));
          absent.start();
          world.sleep(10_000);

          assertThat(site.cluster.shardOf(main, "root").getBehindList()).contains(absent.name());
          assertThat(site.cluster.status().getHealthy()).isFalse();
          setRoom(absent, Room.ENDLESS);
          world.sleep(30_000);
          site.cluster.awaitHealthy();
          site.assertSound();
        });
  }

  @Test
  void replicaTakesNoRowsFromOneThatHasPrunedSome() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SPEC.withRetention(10_000));
          List<Edit> rows = rows(world);
          commitToTwin(site, rows);
          SimNode absent = loadWithoutOneNode(site, site.branch("main"), rows);
          for (String name : List.of("main", "twin")) {
            site.branch(name).write(tx -> tx.put("e1", "Lake", Map.of(), ByteString.EMPTY));
          }
          site.age();

          absent.start();

          site.cluster.awaitHealthy();
          assertThat(site.digest("main")).isEqualTo(site.digest("twin"));
          site.assertSound();
        });
  }

  @Test
  @KnownIssue(
      cause = "once the others have pruned a load's layer, only a snapshot of the shard helps",
      failsWith = "replicas that are behind")
  void replicaCatchesUpInThatRoomAlsoAfterTheOthersHavePruned() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SPEC.withRetention(10_000));
          SimBranch small = site.branch("main").fork("small");
          fill(site, site.branch("main").fork("large"));
          SimNode absent = loadWithoutOneNode(site, small, rows(world));
          small.write(tx -> tx.put("e1", "Lake", Map.of(), ByteString.EMPTY));
          site.age();

          setRoom(absent, TIGHT);
          absent.start();
          world.sleep(30_000);

          assertThat(site.cluster.shardOf(small, "root").getBehindList())
              .as("replicas that are behind")
              .isEmpty();
        });
  }

  private static void fill(Site site, SimBranch branch) {
    for (int i = 0; i < 6; i++) {
      byte[] noise = new byte[256 << 10];
      site.world.random().nextBytes(noise);
      String id = "scan" + i;
      branch.write(
          tx -> {
            tx.create(id, "Scan", Map.of(), ByteString.copyFrom(noise));
            tx.link("root", "has", id);
          });
    }
  }

  private static void setRoom(SimNode node, Room room) {
    node.host().store().setRoom(room);
    node.host().folder().setUsableBytes(room.freeBytes());
  }

  private static SimNode loadWithoutOneNode(Site site, SimBranch branch, List<Edit> rows) {
    SimNode absent = site.world.pick(site.cluster.nodes());
    site.world.sleep(3000);
    absent.stop();
    List<LoadSpool> all = spool(rows, 1);
    BulkLoad load = new BulkLoad(site.client.remote(), branch.name(), "job");
    assertThat(load.begin("").getPhase()).isEqualTo(Phase.OPEN);
    send(site, load, all.getFirst());
    commit(load, all);
    return absent;
  }
}
