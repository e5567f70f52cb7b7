package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.collector.Scene.draw;
import static org.branchgraph.sim.collector.Scene.entities;
import static org.branchgraph.sim.collector.Scene.present;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Entity;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An open transaction sees its whole snapshot, and keeps what it has read. */
class HoldsTest {
  /** For how long the collector waits for transactions that are newer than its flags. */
  static final long WAIT_MILLIS = 600_000;

  @Test
  void passBetweenTwoReadsTakesNeitherEntity() {
    Scene.play(
        scene -> {
          flag(scene, "a", "b");
          SimTransaction tx = scene.world.seed() % 2 == 0 ? scene.main.weak() : scene.main.strong();
          present(tx, "a");
          scene.collect();
          tx.link("root", "to", present(tx, "b").getId());
          tx.commit();
          assertThat(entities(scene.main)).contains("b");
        });
  }

  @Test
  void whatIsReadDuringAShortCutIsHeldHoweverOldItsFlag() {
    Scene.play(
        scene -> {
          SimTransaction older = scene.main.strong();
          draw(scene.main, "a");
          present(older, "root");
          scene.age();
          assertThat(scene.collect().getDeferred()).isOne();
          SimNode remote = notCoordinating(scene);
          scene.world.sleep(WAIT_MILLIS + 1000);
          SimTransaction tx = scene.cluster.client(remote).branch("main").weak();
          present(tx, "root");
          scene.world.sleep(2000);
          scene.cluster.isolate(List.of(remote));
          present(tx, "a");
          scene.world.network().heal();
          scene.cluster.awaitHealthy();
          older.rollback();
          scene.collect();
          tx.link("root", "to", "a");
          tx.commit();
          assertThat(entities(scene.main)).containsExactly("a");
        });
  }

  @Test
  void nodeThatIsCutOffForLongKeepsWhatItsTransactionsHaveRead() {
    Scene.play(
        1,
        Scene.SPEC,
        scene -> {
          draw(scene.main, "a>b");
          SimNode remote = notCoordinating(scene);
          SimTransaction tx = scene.cluster.client(remote).branch("main").strong();
          present(tx, "a");
          scene.cluster.isolate(List.of(remote));
          scene.world.sleep(WAIT_MILLIS + 200_000);
          Scene others = scene.without(remote);
          others.collect();
          assertThat(entities(others.main)).containsExactly("a", "b");
          scene.world.network().heal();
          scene.cluster.awaitHealthy();
          tx.link("root", "to", present(tx, "b").getId());
          tx.commit();
        });
  }

  @Test
  void itsWeakTransactionCommitsInTheMomentAfterACutOfMinutes() {
    Scene.play(
        scene -> {
          draw(scene.main, "a>b");
          SimNode remote = notCoordinating(scene);
          SimTransaction tx = weakReaderOn(scene, remote);
          scene.cluster.isolate(List.of(remote));
          scene.world.sleep(130_000 + scene.world.random().nextLong(5000));
          scene.without(remote).collect();
          scene.world.network().heal();
          tx.link("root", "to", "a");
          tx.commit();
          assertThat(entities(scene.main)).containsExactly("a", "b");
        });
  }

  @Test
  void weakTransactionIsNeverToldOfAConflictThoughItsNodeLacksTheCatalog() {
    Scene.play(
        scene -> {
          draw(scene.main, "a>b");
          SimNode remote = notCoordinating(scene);
          SimTransaction tx = weakReaderOn(scene, remote);
          scene.age();
          assertThat(scene.collect().getDeferred()).isEqualTo(2);
          scene.cluster.starveOfCatalog(remote);
          scene.world.sleep(130_000);
          tx.link("root", "to", "a");
          assertThat(ClientError.codeOf(tx::commit)).isIn(null, ErrorCode.UNAVAILABLE);
        });
  }

  private static SimTransaction weakReaderOn(Scene scene, SimNode node) {
    scene.world.sleep(2000);
    SimTransaction tx = scene.cluster.client(node).branch("main").weak();
    present(tx, "a");
    return tx;
  }

  @Test
  void deadNodeIsGivenUpOnceItIsRetired() {
    Scene.play(
        1,
        SimSpec.of(4).withRetention(Scene.RETENTION_MILLIS),
        scene -> {
          SimNode dead = notCoordinating(scene);
          Scene others = scene.without(dead);
          draw(others.main, "a");
          dead.crash();
          scene.world.sleep(200_000);
          assertThat(others.collect().getDeferred()).isOne();
          scene.cluster.retire(dead);
          scene.world.sleep(160_000);
          others.collect();
          assertThat(entities(others.main)).isEmpty();
        });
  }

  @Test
  void cutBetweenTheFenceAndTheDeletionLosesNothingThatWasRead() {
    Scene.play(
        1,
        Scene.SPEC,
        scene -> {
          draw(scene.main, "a");
          scene.age();
          SimNode remote = notCoordinating(scene);
          Scene others = scene.without(remote);
          List<Entity> read = new ArrayList<>();
          Runnable cutAndRead =
              () -> {
                SimTransaction tx = scene.cluster.client(remote).branch("main").weak();
                present(tx, "root");
                scene.world.sleep(2000);
                scene.cluster.isolate(List.of(remote));
                ClientError.codeOf(() -> read.add(present(tx, "a")));
              };
          others.sweep(scene.cluster.leaderOf(1), others.main, List.of("a"), cutAndRead);
          assertThat(entities(others.main)).containsAll(Lists.transform(read, Entity::getId));
        });
  }

  @Test
  void restartInASweepDoesNotMakeANodeForgetIt() {
    Scene.play(
        scene -> {
          draw(scene.main, "a");
          scene.age();
          SimNode remote = notCoordinating(scene);
          Scene others = scene.without(remote);
          Runnable restartAndRead =
              () -> {
                remote.crash();
                remote.start();
                scene.world.await("its return", 30_000, remote::isReady);
                SimTransaction tx = scene.cluster.client(remote).branch("main").weak();
                present(tx, "root");
                scene.world.sleep(2000);
                scene.cluster.isolate(List.of(remote));
                assertThat(ClientError.codeOf(() -> tx.get("a"))).isEqualTo(ErrorCode.UNAVAILABLE);
              };
          others.sweep(scene.cluster.leaderOf(1), others.main, List.of("a"), restartAndRead);
        });
  }

  @Test
  void transactionOfANodeThatWasGivenUpCannotCommit() {
    Scene.play(
        1,
        SimSpec.of(4).withRetention(Scene.RETENTION_MILLIS),
        scene -> {
          SimNode remote = notCoordinating(scene);
          Scene others = scene.without(remote);
          draw(others.main, "a");
          SimTransaction tx = scene.cluster.client(remote).branch("main").strong();
          present(tx, "a");
          scene.cluster.retire(remote);
          scene.cluster.isolate(List.of(remote));
          scene.world.sleep(200_000);
          others.collect();
          assertThat(entities(others.main)).isEmpty();
          scene.world.network().heal();
          scene.world.sleep(10_000);
          tx.set("root", Map.of("saw", "a"));
          assertThat(ClientError.codeOf(tx::commit))
              .isIn(ErrorCode.UNAVAILABLE, ErrorCode.EXPIRED, ErrorCode.CONFLICT);
        });
  }

  @Test
  void nodeThatTheCoordinatorHasNotHeardOfKeepsWhatItsTransactionsHaveRead() {
    Scene.play(
        scene -> {
          draw(scene.main, "a>b");
          scene.age();
          SimNode coordinator = scene.cluster.bystander();
          Runnable feed = scene.cluster.starveOfCatalog(coordinator);
          // The answer to a call that is under way still arrives.
          scene.without(coordinator).main.fork("news");
          scene.without(coordinator).client.deleteBranch("news");
          SimNode joined = scene.cluster.addNode();
          scene.world.await("it to join", 30_000, joined::isReady);
          SimTransaction tx = scene.cluster.client(joined).branch("main").strong();
          present(tx, "a");

          scene.sweep(coordinator, scene.main, List.of("a", "b"), () -> {});
          feed.run();

          assertThat(entities(scene.main)).containsExactly("a", "b");
          tx.link("root", "to", "a");
          tx.commit();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"get", "scan", "links from", "links to"})
  void whatIsReadUnderAnOverdueFlagIsHeldThroughLaterPasses(String read) {
    Scene.play(
        scene -> {
          draw(scene.main, "root>live", "a>b>live", "c");
          SimTransaction older = scene.main.strong();
          present(older, "root");
          scene.age();
          assertThat(scene.collect().getDeferred()).isEqualTo(3);
          scene.world.sleep(WAIT_MILLIS + 1000);
          SimTransaction tx = scene.world.seed() % 2 == 0 ? scene.main.weak() : scene.main.strong();
          switch (read) {
            case "get" -> present(tx, "a");
            case "scan" -> tx.scan();
            case "links from" -> tx.linksFrom("a");
            default -> tx.linksTo("b");
          }
          older.rollback();
          scene.collect();
          scene.world.sleep(WAIT_MILLIS + 1000);
          scene.collect();

          assertThat(entities(scene.main)).contains("a", "b");
          assertThat(entities(scene.main).contains("c")).isEqualTo(read.equals("scan"));
          tx.link("root", "to", "a");
          tx.commit();
        });
  }

  @Test
  void weakReaderThatASweepHasOutrunSeesItsWholeSnapshotAndMayWriteElsewhere() {
    Scene.play(
        scene -> {
          SimTransaction tx = outrun(scene);
          assertThat(Lists.transform(tx.scan(), Entity::getId))
              .containsExactlyInAnyOrder("root", "hub", "a", "b");
          assertThat(tx.traverse("a")).containsExactly("b", "hub");
          assertThat(tx.linksTo("hub")).hasSize(2);
          tx.set("hub", Map.of("inflows", 2));
          tx.commit();
          assertThat(entities(scene.main)).containsExactly("hub");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"link", "set", "put", "put of a target"})
  void commitThatUsesWhatASweepTookIsRefused(String use) {
    Scene.play(
        scene -> {
          SimTransaction tx = outrun(scene);
          assertThat(tx.linksFrom("a")).hasSize(1);
          switch (use) {
            case "link" -> tx.link("root", "to", "a");
            case "set" -> tx.set("a", Map.of("level", 1));
            case "put" -> tx.put("a", "", Map.of("level", 1), ByteString.EMPTY);
            default -> tx.put("b", "", Map.of("level", 1), ByteString.EMPTY);
          }
          assertThat(ClientError.codeOf(tx::commit)).isEqualTo(ErrorCode.EXPIRED);
          assertThat(entities(scene.main)).containsExactly("hub");
        });
  }

  @Test
  void whatASweptEntityLinkedToIsHeldThoughItsFlagIsOverdue() {
    Scene.play(
        scene -> {
          draw(scene.main, "a>c");
          SimTransaction older = scene.main.strong();
          present(older, "root");
          scene.age();
          assertThat(scene.collect().getDeferred()).isEqualTo(2);
          scene.world.sleep(WAIT_MILLIS + 1000);
          SimTransaction tx = scene.main.weak();
          present(tx, "root");
          older.rollback();
          scene.sweep(scene.cluster.leaderOf(1), scene.main, List.of("a"), () -> {});
          assertThat(entities(scene.main)).contains("c").doesNotContain("a");
          assertThat(tx.linksFrom("a")).hasSize(1);
          scene.collect();
          tx.link("root", "to", "c");
          tx.commit();
        });
  }

  /** A weak transaction whose snapshot has {@code a} and {@code b}, which are gone. */
  private static SimTransaction outrun(Scene scene) {
    draw(scene.main, "root>hub", "a>b>hub");
    scene.age();
    SimTransaction tx = scene.main.weak();
    scene.sweep(scene.cluster.node(0), scene.main, List.of("a", "b"), () -> present(tx, "root"));
    return tx;
  }

  private static SimNode notCoordinating(Scene scene) {
    return scene.cluster.node(scene.cluster.node(0).equals(scene.cluster.leaderOf(1)) ? 1 : 0);
  }

  /** Leaves the entities flagged, by a pass that was deferred. */
  private static void flag(Scene scene, String... ids) {
    draw(scene.main, ids);
    SimTransaction older = scene.main.strong();
    present(older, "root");
    scene.age();
    assertThat(scene.collect().getDeferred()).isEqualTo(ids.length);
    older.rollback();
  }
}
