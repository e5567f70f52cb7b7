package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.collector.Scene.cut;
import static org.branchgraph.sim.collector.Scene.draw;
import static org.branchgraph.sim.collector.Scene.entities;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Pass;
import org.branchgraph.api.SetRetentionRequest;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.store.Column;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** Collection on a branch that has a longer retention than its cluster. */
class BranchRetentionTest {
  private static final long LONG_MILLIS = 90_000;

  @Test
  void openTransactionKeepsItsSnapshotWhenTheBranchReturnsToTheDefault() {
    Scene.play(scene -> readThroughChange(scene, 0));
  }

  @Test
  void openTransactionKeepsItsSnapshotWhenTheTimeIsShortened() {
    Scene.play(scene -> readThroughChange(scene, 2 * Scene.RETENTION_MILLIS));
  }

  private static void readThroughChange(Scene scene, long millis) {
    retain(scene, "main", LONG_MILLIS);
    draw(scene.main, "root>a");
    long first = scene.main.write(tx -> tx.set("a", Map.of("n", 1L)));
    scene.main.write(tx -> tx.set("a", Map.of("n", 2L)));
    scene.world.sleep(20_000);
    SimTransaction open = scene.main.at(first);
    Scene.present(open, Keys.ROOT);

    retain(scene, "main", millis);
    assertThat(ClientError.codeOf(() -> scene.main.at(first).get("a")))
        .isEqualTo(ErrorCode.EXPIRED);
    scene.world.sleep(15_000);
    assertThat(open.number("a", "n")).isEqualTo(1);

    open.rollback();
    scene.awaitStored("props", 1, key -> Keys.storedPart(key) == Part.PROP);
    scene.age();
    assertThat(Retention.ownHorizons(scene.cluster.node(0).gateway().catalog().view()))
        .hasSize(millis == 0 ? 0 : 1);
  }

  @Test
  void dryRunCallsItsGarbageNotYetDue() {
    Scene.play(
        scene -> {
          leaveGarbage(scene);
          Pass dry = scene.pass(true);
          assertThat(dry.getGarbageList()).isEmpty();
          assertThat(dry.getNotYetDue()).isEqualTo(3);
        });
  }

  @Test
  void passesWriteNothingOnItsGarbageUntilThatIsDue() {
    Scene.play(
        scene -> {
          SimBranch branch = leaveGarbage(scene);
          assertThat(scene.collect().getRescued()).isZero();
          assertThat(scene.stored(Column.GRAPH, key -> Keys.storedPart(key).isCollectors()))
              .isZero();
          assertThat(entities(branch)).hasSize(3);

          scene.world.sleep(LONG_MILLIS);
          scene.collect();
          assertThat(entities(branch)).isEmpty();
        });
  }

  @Test
  void itsForksOwnGarbageGoesByTheClustersRetention() {
    Scene.play(
        scene -> {
          retain(scene, "main", LONG_MILLIS);
          draw(scene.main, "root>a");
          SimBranch fork = scene.main.fork("wet");
          draw(fork, "stray>a");
          scene.age();
          scene.collect();
          assertThat(entities(fork)).containsExactly("a");
        });
  }

  private record Stray(String id, long millis, long stamp) {}

  @Test
  void whatWasWithinRetentionWhenThatGrewOutlastsFaultyPasses() {
    Scene.play(
        scene -> {
          Nemesis nemesis = Nemesis.start(scene.cluster, Nemesis.someFaults(scene.world), 2000);
          List<Stray> strays = new ArrayList<>();
          strayBesidePasses(scene, strays);
          String subject = scene.world.pick(List.of("", "main"));
          while (ClientError.codeOf(() -> retain(scene, subject, 10 * LONG_MILLIS)) != null) {
            scene.world.sleep(100);
          }
          long grewAt = scene.world.millis();
          strays.removeIf(stray -> grewAt - stray.millis() > Scene.RETENTION_MILLIS - 500);
          strayBesidePasses(scene, strays);
          nemesis.stop();

          scene.collect();
          assertThat(entities(scene.main)).containsAll(strays.stream().map(Stray::id).toList());
          for (Stray stray : strays) {
            SimTransaction past = scene.main.at(stray.stamp());
            assertThat(past.number(stray.id(), "n")).isEqualTo(1);
            past.rollback();
          }
        });
  }

  private static void strayBesidePasses(Scene scene, List<Stray> strays) {
    for (long end = scene.world.millis() + 12_000; scene.world.millis() < end; ) {
      long began = scene.world.millis();
      String id = "s" + began;
      ClientError.codeOf(
          () -> {
            long stamp = scene.main.write(tx -> tx.create(id, "", Map.of("n", 1L)));
            strays.add(new Stray(id, began, stamp));
            scene.main.write(tx -> tx.set(id, Map.of("n", 2L)));
          });
      scene.world.start(() -> ClientError.codeOf(() -> scene.pass(false)));
      scene.world.sleep(scene.world.random().nextLong(1, 300));
    }
  }

  /** It is past the cluster's retention, and within the branch's. */
  private static SimBranch leaveGarbage(Scene scene) {
    boolean onFork = scene.world.seed() % 2 == 0;
    SimBranch branch = onFork ? scene.main.fork("wet") : scene.main;
    retain(scene, onFork ? "wet" : "main", LONG_MILLIS);
    draw(branch, "root>a>b", "stray");
    cut(branch, Keys.ROOT, "a");
    scene.age();
    return branch;
  }

  private static void retain(Scene scene, String branch, long millis) {
    scene.client.call(
        SettingsGrpc.getSetRetentionMethod(),
        SetRetentionRequest.newBuilder().setBranch(branch).setMillis(millis).build());
  }
}
