package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.model.Query;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** The campaign's judge passes a true history, and objects once that is doctored. */
class HistoryTest {
  @Test
  void findsAWriteThatLosesToOneAcknowledgedJustBefore() {
    play(
        scene -> {
          Recorded earlier = scene.set(1, "a", 1);
          scene.world.sleep(2);
          Recorded later = scene.set(2, "a", 2);
          scene.objectsAfter(() -> later.stamp = earlier.stamp - 1, "misses");
        });
  }

  @Test
  void findsACommitBelowAnEarlierOneOfAnotherEntity() {
    play(
        scene -> {
          Recorded earlier = scene.set(1, "a", 1);
          scene.world.sleep(2 * History.CLOCK_ERROR_MILLIS);
          Recorded later = scene.set(2, "root", 2);
          scene.objectsAfter(() -> later.stamp = earlier.stamp - 1, "misses");
        });
  }

  @Test
  void findsARefusalFromAnOldState() {
    play(
        scene -> {
          Recorded tx = scene.user(1).weak();
          tx.set("a", Map.of("level", 1));
          scene.objectsAfter(() -> scene.refuse(tx, ErrorCode.NOT_FOUND), "refused");
        });
  }

  @Test
  void findsAConditionThatFailedBeforeAnAcknowledgedCommitOnItsEntity() {
    play(
        scene -> {
          Recorded unanswered = scene.set(1, "a", 1);
          unanswered.acknowledgedMillis = Long.MAX_VALUE;
          scene.set(2, "a", 2);
          scene.world.sleep(2);
          Recorded tx = scene.user(3).weak();
          tx.requireAtLeast("a", "level", 1);
          scene.objectsAfter(() -> scene.refuse(tx, ErrorCode.CONDITION_FAILED), "refused");
        });
  }

  @Test
  void findsARefusalThatShouldHaveBeenAConflict() {
    play(
        scene -> {
          Recorded loser = scene.user(1).strong();
          loser.number("a", "level");
          loser.create("b", "Gauge", Map.of());
          Recorded winner = scene.user(2).weak();
          winner.set("a", Map.of("level", 1));
          winner.create("b", "Gauge", Map.of());
          winner.commit();
          scene.objectsAfter(() -> scene.refuse(loser, ErrorCode.ALREADY_EXISTS), "refused");
        });
  }

  @Test
  void findsAnAgeThatIsTooLow() {
    play(
        scene -> {
          Recorded write = scene.set(1, "root", 1);
          scene.world.sleep(3000);
          Recorded read = scene.user(2).weak();
          read.number("a", "level");
          scene.objectsAfter(() -> read.snapshot = write.stamp - 1, "misses");
        });
  }

  private static void play(Consumer<Scene> script) {
    Seeds.run(1, world -> script.accept(new Scene(world)));
  }

  private static final class Scene {
    private static final long RETENTION_MILLIS = 3_600_000;

    final World world;
    private final History history = new History();
    private final SimCluster cluster;
    private final SimBranch main;
    private final Graph first;

    Scene(World world) {
      this.world = world;
      cluster = SimCluster.start(world, SimSpec.of(1));
      main = cluster.client().branch("main");
      first = main.read(Query::readThoroughly);
      Recorded tx = user(0).strong();
      tx.create("a", "Gauge", Map.of("level", 0));
      tx.commit();
      world.sleep(10);
    }

    User user(int number) {
      SimClient client = cluster.client();
      return new User(
          world, history, number, client, client.branch(main), RETENTION_MILLIS, branch -> false);
    }

    Recorded set(int user, String id, long level) {
      Recorded tx = user(user).weak();
      tx.set(id, Map.of("level", level));
      tx.commit();
      return tx;
    }

    void refuse(Recorded tx, ErrorCode code) {
      tx.refusal = code;
      tx.refusedMillis = world.millis();
    }

    void objectsAfter(Runnable doctoring, String objection) {
      judge();
      doctoring.run();
      assertThatThrownBy(this::judge).hasMessageContaining(objection);
    }

    private void judge() {
      history.judge(main.id(), first, true, tx -> true);
    }
  }
}
