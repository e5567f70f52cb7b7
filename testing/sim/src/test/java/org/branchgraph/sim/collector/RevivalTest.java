package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.collector.Scene.cut;
import static org.branchgraph.sim.collector.Scene.draw;
import static org.branchgraph.sim.collector.Scene.entities;
import static org.branchgraph.sim.collector.Scene.entitiesAt;
import static org.branchgraph.sim.collector.Scene.present;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.branchgraph.api.Link;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.Pass;
import org.branchgraph.api.ReadFrame;
import org.branchgraph.api.Request;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.View;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Garbage that comes back to life at each step of its sweep, and marks that are simply wrong. */
class RevivalTest {
  private static final List<String> ALL = List.of("root", "a", "b", "c", "d", "hub");

  @Test
  void wrongMarkDeletesNothingLiveOrLatelyLive() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>a>b", "root>c>d");
          scene.age();
          cut(scene.main, "root", "c");
          assertThat(scene.sweep(scene.main, ALL).getCollected()).isZero();
          assertThat(scene.sweep(scene.main, List.of("b", "d")).getCollected()).isZero();
        });
  }

  @Test
  void youngRecordInAnInheritedLayerKeepsItsEntity() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>a>b");
          scene.age();
          cut(scene.main, "root", "a");
          assertThat(scene.sweep(scene.main.fork("fork"), ALL).getCollected()).isZero();
        });
  }

  @Test
  void linkBehindTheFenceKeepsItsTargetAndAllDownstream() {
    Scene.play(
        scene -> {
          Pass pass = sweepChain(scene, () -> scene.main.write(tx -> tx.link("root", "to", "b")));
          assertThat(pass.getRescued()).isEqualTo(2);
          assertThat(entities(scene.main)).containsExactly("b", "c", "hub");
          scene.awaitStored("flags", 0, key -> Keys.part(Keys.recordKey(key)).isCollectors());
        });
  }

  @Test
  void putThatChangesNothingKeepsACondemnedEntity() {
    Scene.play(
        scene -> {
          sweepChain(scene, () -> draw(scene.main, "b"));
          assertThat(entities(scene.main)).containsExactly("b", "c", "hub");
        });
  }

  @Test
  void linkOrReadThatRacesTheDeletingCommitWinsOrLosesWholly() {
    Scene.play(
        40,
        Scene.SPEC,
        scene -> {
          List<Promise<Boolean>> revived = new ArrayList<>();
          sweepChain(scene, () -> revived.add(scene.world.lane().spawn(() -> reviveSoon(scene))));
          List<String> left =
              revived.getFirst().await() ? List.of("b", "c", "hub") : List.of("hub");
          assertThat(entities(scene.main)).isEqualTo(left);
        });
  }

  private static boolean reviveSoon(Scene scene) {
    scene.world.sleep(scene.world.random().nextLong(12));
    SimTransaction tx = scene.main.weak();
    if (scene.world.chance(0.5)) {
      boolean found = tx.get("b") != null;
      assertThat(found).isEqualTo(entitiesAt(scene.main, tx.snapshot()).contains("b"));
      // Its pardon has been committed, so what the sweep has not taken by now must stay.
      return found && entitiesAt(scene.main, scene.main.latestStamp()).contains("b");
    }
    tx.link("root", "to", "b");
    return ClientError.codeOf(tx::commit) == null;
  }

  @Test
  void deletingACondemnedEntityKeepsItsTargetsAndIsNotUndone() {
    Scene.play(
        scene -> {
          sweepChain(scene, () -> scene.main.write(tx -> tx.delete("a")));
          assertThat(entities(scene.main)).containsExactly("b", "c", "hub");
        });
  }

  @Test
  void forkTakenBehindTheFenceKeepsEverythingAndInheritsNoFlag() {
    Scene.play(
        scene -> {
          sweepChain(scene, () -> scene.main.fork("fork"));
          SimBranch fork = scene.client.branch("fork");
          assertThat(entities(scene.main)).containsExactly("hub");
          fork.write(tx -> tx.link("root", "to", present(tx, "a").getId()));
          scene.age();
          scene.collect();
          assertThat(entities(fork)).containsExactly("a", "b", "c", "hub");
        });
  }

  @Test
  void readBehindTheFenceHoldsTheEntityAndAllDownstream() {
    Scene.play(
        scene -> {
          SimTransaction tx = scene.main.strong();
          sweepChain(scene, () -> present(tx, "b"));
          assertThat(scene.collect().getDeferred()).isEqualTo(2);
          tx.link("root", "to", "c");
          tx.rollback();
          assertThat(entities(scene.main)).containsExactly("b", "c", "hub");
        });
  }

  @Test
  void frameHoldsWhatItShowsAndNothingElse() {
    assertFrameHolds(ReadFrame.newBuilder().addIds("b"), "b", "c", "hub");
    assertFrameHolds(ReadFrame.newBuilder().setType("T"), "a", "b", "c", "hub");
    assertFrameHolds(ReadFrame.newBuilder().setLinks(true), "a", "b", "c", "hub");
    assertFrameHolds(ReadFrame.newBuilder().setType("none"), "hub");
    assertFrameHolds(ReadFrame.newBuilder().setLinks(true).setType("none"), "hub");
  }

  @Test
  void changesToAnInheritedFrameHoldWhatTheClientKeeps() {
    assertChangesHold(0);
  }

  @Test
  void soDoChangesThatAreTooManyToBeWorkedOutOnTheLane() {
    assertChangesHold(1 << 20);
  }

  private static void assertChangesHold(int ownBytes) {
    for (boolean links : List.of(false, true)) {
      Scene.play(
          scene -> {
            draw(scene.main, "root>hub", "a>b>c>hub");
            var fork = scene.main.fork("fork");
            if (ownBytes > 0) {
              fork.write(edit -> edit.set("hub", Map.of("survey", "#".repeat(ownBytes))));
            }
            scene.age();
            SimTransaction tx = fork.strong();
            var frame = ReadFrame.newBuilder().setLinks(links).setPart(ReadFrame.Part.CHANGES);
            Runnable read = () -> tx.send(Request.newBuilder().setFrame(frame));
            Pass pass = scene.sweep(scene.cluster.node(0), fork, List.of("a", "b", "c"), read);
            tx.rollback();
            assertThat(pass.getRescued()).isEqualTo(3);
            assertThat(entities(fork)).containsExactly("a", "b", "c", "hub");
          });
    }
  }

  private static void assertFrameHolds(ReadFrame.Builder frame, String... left) {
    Scene.play(
        scene -> {
          SimTransaction tx = scene.main.strong();
          sweepChain(scene, () -> tx.send(Request.newBuilder().setFrame(frame)));
          tx.rollback();
          assertThat(entities(scene.main)).containsExactly(left);
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "MATCH (n:T) RETURN count(*); a b c hub",
        "MATCH (n {`~id`: 'b'}) RETURN 1; b c hub",
        "MATCH ({`~id`: 'hub'})<--(n) RETURN count(*); c hub",
        "MATCH ({`~id`: 'hub'})<-[*..2]-(n) RETURN count(DISTINCT n); b c hub",
        "MATCH (n:None) RETURN count(*); hub"
      })
  void queryHoldsWhatItReads(String query, String left) {
    Scene.play(
        scene -> {
          SimTransaction tx = scene.main.strong();
          sweepChain(scene, () -> tx.query(query));
          tx.rollback();
          assertThat(entities(scene.main)).containsExactly(left.split(" "));
        });
  }

  @Test
  void listingIncomingLinksHoldsTheirSources() {
    Scene.play(
        scene -> {
          SimTransaction tx = scene.main.weak();
          sweepChain(scene, () -> assertThat(tx.linksTo("hub")).hasSize(2));
          tx.link("root", "to", "c");
          tx.commit();
          assertThat(entities(scene.main)).containsExactly("c", "hub");
        });
  }

  @Test
  void readAfterTheSweepShowsTheSnapshotAndTheIdsMayBeUsedAgain() {
    assertIdsMayBeUsedAgain(
        main -> {
          main.write(later -> later.set("root", Map.of("after", "the sweep")));
          return main.weak();
        });
    assertIdsMayBeUsedAgain(SimBranch::strong);
  }

  private static void assertIdsMayBeUsedAgain(Function<SimBranch, SimTransaction> begin) {
    Scene.play(
        scene -> {
          SimTransaction tx = scene.main.weak();
          sweepChain(scene, () -> present(tx, "root"));
          present(tx, "a");
          SimTransaction again = begin.apply(scene.main);
          assertThat(again.get("a")).isNull();
          assertThat(again.linksTo("hub")).extracting(Link::getSource).containsExactly("root");
          again.create("a", "New", Map.of());
          again.link("a", "new", "hub");
          assertThat(present(again, "a").getType()).isEqualTo("New");
          assertThat(again.linksFrom("a")).extracting(Link::getType).containsExactly("new");
          again.commit();
          assertThat(entities(scene.main)).containsExactly("a", "hub");
        });
  }

  @Test
  void snapshotsFromBeforeTheSweepStayWhole() {
    Scene.play(
        scene -> {
          List<Long> stamps = new ArrayList<>();
          sweepChain(scene, () -> stamps.add(Scene.now(scene.main)));
          assertThat(entitiesAt(scene.main, stamps.getFirst())).hasSize(4);
        });
  }

  @Test
  void olderTransactionDefersTheSweepAndMeetsNoConflictFromItsFlags() {
    Scene.play(
        scene -> {
          draw(scene.main, "a>b", "c");
          scene.age();
          SimTransaction tx = scene.main.strong();
          present(tx, "a");
          tx.linksTo("b");
          Pass pass = scene.collect();
          assertThat(pass.getCollected()).isZero();
          assertThat(pass.getDeferred()).isEqualTo(3);
          tx.link("root", "to", "a");
          tx.commit();
          assertThat(scene.collect().getCollected()).isOne();
          assertThat(entities(scene.main)).containsExactly("a", "b");
        });
  }

  @Test
  void transactionsThatOverlapWithoutEndDoNotStarveIt() {
    Scene.play(
        scene -> {
          draw(scene.main, "a>b");
          scene.age();
          SimTransaction open = scene.main.strong();
          present(open, "root");
          assertThat(scene.collect().getDeferred()).isEqualTo(2);
          long due = scene.world.millis() + HoldsTest.WAIT_MILLIS;
          // Neither the passes in between nor the new transactions may begin the wait anew.
          while (scene.world.millis() < due) {
            assertThat(scene.collect().getDeferred()).isEqualTo(2);
            scene.world.sleep(Math.clamp(due - scene.world.millis(), 0, 70_000));
            SimTransaction next = scene.main.strong();
            present(next, "root");
            open.rollback();
            open = next;
          }
          assertThat(scene.collect().getCollected()).isEqualTo(2);
        });
  }

  @Test
  void garbageThatWasDeferredGoesInTheFirstPassWithoutATransaction() {
    Scene.play(
        scene -> {
          draw(scene.main, "a>b");
          scene.age();
          SimTransaction first = scene.main.strong();
          present(first, "root");
          assertThat(scene.collect().getDeferred()).isEqualTo(2);
          present(scene.main.fork("other").strong(), "root");
          first.rollback();
          assertThat(scene.collect().getCollected()).isEqualTo(2);
        });
  }

  @Test
  void oldFlagDoesNotCountForAnEntityThatWasLinkedSince() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>hub", "a");
          scene.age();
          SimTransaction older = scene.main.strong();
          present(older, "root");
          assertThat(scene.sweep(scene.main, List.of("a")).getDeferred()).isOne();
          older.rollback();
          scene.main.write(tx -> tx.link("hub", "to", "a"));
          SimTransaction holder = scene.main.weak();
          assertThat(holder.linksFrom("hub")).hasSize(1);
          cut(scene.main, "hub", "a");
          scene.age();
          assertThat(scene.sweep(scene.main, List.of("a")).getCollected()).isZero();
          holder.link("root", "to", "a");
          holder.commit();
        });
  }

  @Test
  void aSecondSweepNeverOverwritesTheRecordThatAnEntityWasSwept() {
    Scene.play(
        60,
        Scene.SPEC,
        scene -> {
          draw(scene.main, "a>b>a");
          scene.age();
          scene.world.network().setDelay(0.2, 60);
          Promise.awaitAll(
              scene.cluster.nodes().stream()
                  .map(
                      node ->
                          scene.world.start(
                              () -> scene.sweep(node, scene.main, List.of("a", "b"), () -> {})))
                  .toList());
          scene.sweep(scene.main, List.of("a", "b"));

          Gateway gateway = scene.cluster.node(0).gateway();
          List<Span> records =
              List.of(Spans.of(Keys.condemned("a")), Spans.of(Keys.condemned("b")));
          Supplier<List<Page>> read =
              () -> {
                Deadline deadline = gateway.lane().deadline(5000);
                View now =
                    gateway.views().latest(gateway.views().branch("main", deadline), deadline);
                return gateway.reader().read(now, records, 0, false, deadline);
              };
          assertThat(scene.world.lane().on(gateway.lane(), read).await())
              .flatMap(Pages::versions)
              .map(Version::getValue)
              .containsExactly(Condemned.SWEPT, Condemned.SWEPT);
        });
  }

  @Test
  void steadyRescuesAndABusyHubDoNotStarveIt() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>hub");
          draw(scene.main, IntStream.range(0, 60).mapToObj(i -> i + ">hub").toArray(String[]::new));
          scene.age();
          Promise<Done> pass = scene.world.start(scene::collect);
          for (int i = 0; !pass.isDone(); i++) {
            String key = "k" + i;
            scene.main.write(
                tx -> {
                  tx.get("7");
                  tx.link("root", "to", "hub", key, Map.of());
                });
          }
          assertThat(entities(scene.main)).isSubsetOf("7", "hub");
        });
  }

  @Test
  void retiredNodeIsNotWaitedForWhileItIsStopped() {
    Scene.play(
        4,
        SimSpec.of(4).withRetention(Scene.RETENTION_MILLIS),
        scene -> {
          SimNode retired = scene.world.pick(scene.cluster.nodes());
          Scene others = scene.without(retired);
          scene.cluster.retire(retired);
          for (int seconds = 0; !isRetired(scene, retired); seconds++) {
            assertThat(seconds).isLessThan(120);
            scene.world.sleep(1000);
          }
          holdsBack(others, retired, "a");
          scene.world.network().heal();
          scene.world.sleep(5000);

          retired.stop();
          assertThat(others.collect().getDeferred()).isZero();
          assertThat(entities(others.main)).isEmpty();

          scene.cluster.isolate(List.of(retired));
          retired.start();
          scene.world.sleep(20_000);
          assertThat(retired.isReady()).as("serving, though passed over").isFalse();
          scene.world.network().heal();
          scene.world.await("its return", 60_000, retired::isReady);
          holdsBack(others, retired, "b");
        });
  }

  private static boolean isRetired(Scene scene, SimNode node) {
    return scene.cluster.status().getNodesList().stream()
        .anyMatch(
            each ->
                each.getName().equals(node.name()) && each.getState() == NodeStatus.State.RETIRED);
  }

  /** Cuts the node off while it has a transaction open, which may have read the new garbage. */
  private static void holdsBack(Scene others, SimNode node, String garbage) {
    long drawn = draw(others.main, garbage);
    // A shard that has just changed its leader stamps ahead of the clock.
    others.world.sleep(Math.max(0, Stamps.toUnixMicros(drawn) - others.world.unixMicros()) / 1000);
    present(others.cluster.client(node).branch("main").weak(), "root");
    others.cluster.isolate(List.of(node));
    others.age();
    assertThat(others.collect().getDeferred()).isOne();
  }

  private static Pass sweepChain(Scene scene, Runnable behindFence) {
    draw(scene.main, "root>hub", "a>b>c>hub");
    scene.age();
    return scene.sweep(scene.cluster.node(0), scene.main, List.of("a", "b", "c"), behindFence);
  }
}
