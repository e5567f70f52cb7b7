package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.collector.Scene.cut;
import static org.branchgraph.sim.collector.Scene.draw;
import static org.branchgraph.sim.collector.Scene.entities;
import static org.branchgraph.sim.collector.Scene.now;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.Edit;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Link;
import org.branchgraph.api.ListLinks;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.StoredShards;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** Entities with more links than a commit can hold go whole or not at all, deleted or collected. */
class HubTest {
  private static final int LEAVES = 50;
  private static final int LINKS = 24_000;
  private static final SimSpec WIDE = Scene.SPEC.withShards(3, 2);

  @Test
  void deleteTakesAllLinksAtOneStampAlsoInForksTakenAtOnce() {
    Scene.play(
        2,
        WIDE,
        scene -> {
          hub(scene.main);
          SimBranch fork = scene.main.fork("fork");
          for (SimBranch branch : List.of(fork, scene.main)) {
            long stamp = branch.write(tx -> tx.delete("hub"));
            SimBranch later = branch.fork("later" + stamp);
            assertThat(linksAt(branch, stamp)).isZero();
            assertThat(linksAt(later, now(later))).isZero();
            assertThat(linksAt(branch, stamp - 1)).isEqualTo(LINKS);
            assertThatThrownBy(() -> branch.write(tx -> tx.link("root", "to", "hub")))
                .hasMessageContaining("no entity");
          }
          awaitDrained(scene);
          assertThat(linksAt(fork, now(fork))).isZero();
          assertThat(entities(scene.main)).hasSize(LEAVES);
        });
  }

  @Test
  void editsAroundALargeDeleteSeeItAndCommitWithIt() {
    Scene.play(
        1,
        WIDE,
        scene -> {
          hub(scene.main);
          assertThatThrownBy(
                  () ->
                      scene.main.write(
                          tx -> {
                            tx.link("root", "to", "hub");
                            tx.delete("hub");
                          }))
              .hasMessageContaining("cannot be deleted");
          scene.main.write(
              tx -> {
                tx.link("hub", "new", "leaf2");
                tx.delete("hub");
                assertThat(tx.linksTo("leaf49")).hasSize(1);
                tx.unlink("root", "to", "leaf49");
                tx.delete("leaf49");
                tx.create("hub", "Again", Map.of());
                tx.edit(link(LINKS - 2));
                assertThat(tx.linksFrom("hub")).hasSize(1);
              });
          awaitDrained(scene);
          SimTransaction tx = scene.main.strong();
          assertThat(tx.linksFrom("hub")).containsExactly(link(LINKS - 2).getLink());
          assertThat(entities(scene.main)).hasSize(LEAVES).contains("hub").doesNotContain("leaf49");
        });
  }

  @Test
  void deleteIsWholeOrVoidWhenANodeCrashesAndALinkIsAddedMeanwhile() {
    Scene.play(
        6,
        WIDE,
        scene -> {
          hub(scene.main);
          Promise<Done> delete =
              scene.world.start(() -> tolerate(() -> scene.main.write(tx -> tx.delete("hub"))));
          scene.world.sleep(scene.world.random().nextLong(60));
          boolean added = tolerate(() -> scene.main.write(tx -> tx.edit(link(LINKS))));
          SimNode node = scene.cluster.node(scene.world.random().nextInt(3));
          node.crash();
          delete.await();
          node.start();
          scene.cluster.awaitHealthy();
          assertThat(linksAt(scene.main, now(scene.main))).isIn(0, added ? LINKS + 1 : LINKS);
          awaitDrained(scene);
        });
  }

  @Test
  void collectedHubGoesWholeWhileCommitsGoOn() {
    Scene.play(
        2,
        WIDE,
        scene -> {
          hub(scene.main);
          draw(scene.main, "up>hub>down");
          scene.age();
          Promise<Done> pass =
              scene.world.start(() -> assertThat(scene.collect().getCollected()).isEqualTo(3));
          while (!pass.isDone()) {
            long stamp = scene.main.write(tx -> tx.set("leaf1", Map.of("n", 1)));
            assertThat(linksAt(scene.main, stamp)).isIn(0, LINKS);
          }
          pass.await();
          awaitDrained(scene);
          assertThat(entities(scene.main)).hasSize(LEAVES);
        });
  }

  @Test
  void hubThatIsLinkedAgainAtAnyMomentKeepsAllItsLinksOrWasGone() {
    Scene.play(
        8,
        WIDE,
        scene -> {
          hub(scene.main);
          scene.age();
          Promise<Done> relinked = new Promise<>();
          Runnable relink =
              () -> {
                scene.world.sleep(scene.world.random().nextLong(80));
                boolean linked =
                    tolerate(() -> scene.main.write(tx -> tx.link("root", "to", "hub")));
                scene.world.sleep(2000);
                assertThat(linksAt(scene.main, now(scene.main))).isEqualTo(linked ? LINKS : 0);
              };
          scene.sweep(
              scene.cluster.node(0),
              scene.main,
              List.of("hub"),
              () -> relinked.follow(scene.world.start(relink)));
          relinked.await();
          awaitDrained(scene);
        });
  }

  @Test
  void hubIsDeferredForAnOpenTransactionAndHeldByOneThatReadsALinkOfIt() {
    Scene.play(
        1,
        WIDE,
        scene -> {
          hub(scene.main);
          draw(scene.main, "root>hub");
          cut(scene.main, "root", "hub");
          scene.age();
          SimTransaction older = scene.main.strong();
          older.get("root");
          assertThat(scene.collect().getDeferred()).isOne();
          older.rollback();
          SimTransaction reader = scene.main.strong();
          assertThat(reader.linksTo("leaf7")).hasSize(LINKS / LEAVES + 1);
          assertThat(scene.collect().getCollected()).isZero();
          reader.rollback();
          assertThat(scene.collect().getCollected()).isOne();
        });
  }

  /** Nothing links to it, and its targets are reachable. */
  private static void hub(SimBranch branch) {
    draw(branch, IntStream.range(0, LEAVES).mapToObj(i -> "root>leaf" + i).toArray(String[]::new));
    branch.write(
        tx -> {
          tx.create("hub", "Hub", Map.of());
          IntStream.range(0, LINKS).forEach(i -> tx.edit(link(i)));
        });
  }

  private static Edit link(int number) {
    Link.Builder link =
        Link.newBuilder().setSource("hub").setType("feeds").setTarget("leaf" + number % LEAVES);
    return Edit.newBuilder().setLink(link.setKey("k" + number)).build();
  }

  /** How many links the hub has, which must be the same at both ends, and none if it is gone. */
  private static int linksAt(SimBranch branch, long stamp) {
    SimTransaction tx = branch.at(stamp);
    int outgoing = tx.links(ListLinks.newBuilder().setId("hub").setType("feeds")).size();
    int incoming =
        IntStream.range(0, LEAVES)
            .map(
                i ->
                    tx.links(
                            ListLinks.newBuilder()
                                .setId("leaf" + i)
                                .setIncoming(true)
                                .setType("feeds"))
                        .size())
            .sum();
    assertThat(incoming).isEqualTo(outgoing);
    assertThat(tx.get("hub") != null).isEqualTo(outgoing > 0);
    tx.rollback();
    return outgoing;
  }

  /** Waits until no node stores a staged record. */
  private static void awaitDrained(Scene scene) {
    scene.world.await(
        "the stages to end",
        90_000,
        () -> scene.cluster.nodes().stream().noneMatch(HubTest::hasStaged));
  }

  private static boolean hasStaged(SimNode node) {
    return StoredShards.all(node.host().store()).stream()
        .anyMatch(
            shard -> {
              try (Cursor cursor = node.host().store().scan(KeyRange.ofKind(shard.getId(), 'u'))) {
                return cursor.valid();
              }
            });
  }

  private static boolean tolerate(Runnable commit) {
    try {
      commit.run();
      return true;
    } catch (ClientError error) {
      assertThat(error.code()).isIn(ErrorCode.NOT_FOUND, ErrorCode.UNAVAILABLE);
      return false;
    }
  }
}
