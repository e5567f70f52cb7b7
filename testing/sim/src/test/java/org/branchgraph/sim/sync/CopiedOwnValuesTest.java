package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt32Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.CellBatch;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.PropScan;
import org.branchgraph.api.Query;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Request;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** A scan of a fork's own values gives the same on its mirror and after a restore. */
class CopiedOwnValuesTest {
  private static final int ENTITIES = 100;
  private static final Map<String, Object> INHERITED = Map.of("p", 1, "q", 1);

  @Test
  void mirrorsAndBackupChainsHaveTheWritesThatRepeatInheritedValues() {
    Pair.play(
        4,
        pair -> {
          Site source = pair.source;
          World world = source.world;
          SimBranch main = source.branch("main");
          main.write(tx -> ids().forEach(id -> tx.create(id, "Reach", INHERITED)));
          main.write(tx -> ids().forEach(id -> tx.set(id, Map.of("p", 1))));
          main.write(tx -> ids().forEach(id -> tx.edit(keep(id))));
          main.fork("wet");
          List<String> forks = new ArrayList<>(List.of("wet"));
          List<ByteString> chunks = new ArrayList<>();
          List<Manifest> manifests = new ArrayList<>();
          for (int round = 0; round < 3; round++) {
            for (int commit = 0; commit < 4; commit++) {
              String name = world.pick(forks);
              long stamp = source.branch(name).write(tx -> rewrite(world, tx));
              if (world.chance(0.2)) {
                source.tag(name, "t" + stamp, stamp);
              } else if (world.chance(0.2)) {
                source.branch(name).fork("f" + stamp);
                forks.add("f" + stamp);
              }
            }
            pair.sync(world.pick(List.of(0, 20)), "*");
            for (String name : forks) {
              assertThat(own(pair.target, "origin/" + name)).isEqualTo(own(source, name));
              pair.assertMirrored(name);
            }
            long since = manifests.isEmpty() ? 0 : manifests.getLast().getStamp();
            manifests.add(
                new Pump(source.client.remote(), source.workers)
                    .backup(List.of("*"), since, m -> {}, (w, chunk) -> chunks.add(chunk.bytes()))
                    .manifest());
          }
          Site heir = new Site(world, source.cluster.spec().named("heir"));
          heir.restore(chunks, manifests);
          for (String name : forks) {
            assertThat(own(heir, name)).isEqualTo(own(source, name));
            assertThat(heir.digest(name)).isEqualTo(source.digest(name));
          }
          heir.assertSound();
        });
  }

  @Test
  void aMirrorThatLiesOnAnotherStampOfItsParentRefuses() {
    Pair.play(
        1,
        pair -> {
          SimBranch main = pair.source.branch("main");
          pair.source.populate("main", "r", 2);
          long past = main.write(tx -> tx.set("r1", Map.of("p", 1)));
          main.write(tx -> tx.set("r1", Map.of("p", 2)));
          pair.sync(0, "main");
          main.forkAt("old", past);
          pair.sync(0, "old");

          assertThatThrownBy(() -> own(pair.target, "origin/old"))
              .hasMessageContaining("cannot tell its own values");
          pair.target.branch("origin/old").fork("local");
          pair.target.branch("local").write(tx -> tx.set("r1", Map.of("p", 1)));
          assertThat(own(pair.target, "local")).hasSize(1);
          assertThat(own(pair.target.restoredAs("heir"), "local")).hasSize(1);
        });
  }

  @Test
  void aBranchThatWasRebasedBeforeTheUpgradeRefusesForGood() {
    Pair.play(
        1,
        pair -> {
          Site site = pair.source;
          site.populate("main", "r", 2);
          site.branch("main").fork("wet").write(tx -> tx.set("r1", Map.of("p", 1)));
          site.changeCatalog(
              update ->
                  update.put(ClusterVersion.TABLE, "", UInt32Value.of(ClusterVersion.SINCE_0_6_0)));
          Runnable rebase =
              () -> {
                site.branch("main").write(tx -> tx.add("r1", Map.of("q", 1)));
                new Commits(site).rebase("wet", MergeRequest.Side.NEITHER);
              };
          rebase.run();
          site.finishUpgrade();
          rebase.run();

          assertThatThrownBy(() -> own(site, "wet")).hasMessageContaining("before 0.7.0");
          site.branch("wet").fork("again").write(tx -> tx.set("r1", Map.of("p", 1)));
          assertThat(own(site, "again")).hasSize(1);
        });
  }

  private static void rewrite(World world, SimTransaction tx) {
    for (String id : ids()) {
      switch (world.random().nextInt(16)) {
        case 0, 1 -> tx.set(id, Map.of("p", 1));
        case 2 -> tx.set(id, Map.of(world.pick(List.of("p", "q")), world.random().nextInt(2)));
        case 3 -> {
          tx.edit(Edit.newBuilder().setDelete(id).build());
          tx.create(id, "Reach", INHERITED);
          tx.edit(keep(id));
        }
        default -> {}
      }
    }
  }

  private static Edit keep(String id) {
    return Edit.newBuilder().setKeep(id).build();
  }

  private static List<String> ids() {
    return IntStream.range(0, ENTITIES).mapToObj(i -> "e" + i).toList();
  }

  private static List<CellBatch> own(Site site, String name) {
    Query.Builder query =
        Query.newBuilder()
            .setScan(
                PropScan.newBuilder().setOwn(true).setOnlyProps(true).addProps("p").addProps("q"));
    SimTransaction tx = site.branch(name).strong();
    List<CellBatch> batches = new ArrayList<>();
    do {
      QueryPage page = tx.send(Request.newBuilder().setQuery(query).setLast(true)).getQuery();
      assertThat(page.getProblem().getMessage()).isEmpty();
      batches.addAll(page.getBatchesList());
      query.setCursor(page.getCursor());
    } while (query.getCursor() != 0);
    return batches;
  }
}
