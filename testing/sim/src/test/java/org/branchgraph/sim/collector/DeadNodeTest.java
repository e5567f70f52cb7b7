package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.collector.Scene.draw;
import static org.branchgraph.sim.collector.Scene.entities;
import static org.branchgraph.sim.collector.Scene.present;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.cluster.recovery.LeaseStops;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DeadNodeTest {
  private static final long HOUR = 3600 * Stamps.SECOND;
  private static final SimSpec FOUR = SimSpec.of(4).withRetention(Scene.RETENTION_MILLIS);

  /** By then a node is given up, even if its machine says nothing. */
  private static final long SILENCE_MILLIS = 1_000_000;

  @Test
  void aDeletedTagIsReleasedOnceNoTransactionOfASilentNodeCanBeOpenAtIt() {
    Scene.play(
        1,
        Scene.SPEC,
        scene -> {
          scene.cluster.node(2).crash();
          scene.world.sleep(10_000);
          Gateway node = scene.cluster.node(0).gateway();
          long now = node.clock().now();
          Pin longDeleted = Pins.of(scene.main.id(), now - 50 * HOUR);
          Pin justDeleted = Pins.of(scene.main.id(), now - 49 * HOUR);
          Consumer<Catalog.Update> deletions =
              update -> {
                Pins.letLinger(update, longDeleted, now - 25 * HOUR);
                Pins.letLinger(update, justDeleted, now - 23 * HOUR);
              };
          Lane lane = node.lane();
          scene
              .world
              .lane()
              .on(
                  lane,
                  () ->
                      lane.start(() -> node.catalog().change(lane.deadline(5000), deletions))
                          .await())
              .await();

          scene.world.sleep(15_000);

          assertThat(node.catalog().view().rows(Pins.LINGERING, "").values())
              .containsExactly(justDeleted);
        });
  }

  @Test
  void aNodeThatDiedLongAgoDelaysNoGarbage() {
    Scene.play(
        1,
        Scene.SPEC,
        scene -> {
          SimNode dead = scene.cluster.node(2);
          dead.crash();
          Scene others = scene.without(dead);
          scene.world.sleep(300_000);
          draw(others.main, "a");
          others.age();
          others.collect();
          assertThat(entities(others.main)).isEmpty();
        });
  }

  @Test
  void beforeTheUpgradeIsFinishedNoNodeIsGivenUp() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.empty(world, Scene.SPEC);
          for (int i = 0; i < 3; i++) {
            SimNode node = cluster.addNode();
            node.crash();
            node.install(new ClusterVersion("0.5.0", 1, ClusterVersion.SINCE_0_5_0));
            node.start();
          }
          cluster.awaitHealthy();
          Scene scene = new Scene(cluster, cluster.client());
          SimNode dead = scene.cluster.node(2);
          dead.crash();
          Scene others = scene.without(dead);
          scene.world.sleep(300_000);
          draw(others.main, "a");
          others.age();
          assertThat(others.collect().getDeferred()).isOne();
        });
  }

  @Test
  void withoutASilentMachineVersionsArePrunedAndDeletedForksErased() {
    pruneAndEraseWithout(scene -> scene.world.pick(scene.cluster.nodes()));
  }

  @Test
  void aNodeThatComesBackShowsNoErasedForkThoughItMustAskOthersForWhatThatInherited() {
    pruneAndEraseWithout(DeadNodeTest::lackingTheShardOfA);
  }

  /** A purge does not wait for the horizon, so a few seconds of absence are enough to miss it. */
  @Test
  void norAForkThatWasPurgedDuringAShortCut() {
    Scene.play(
        2,
        FOUR.withRetention(10_000),
        scene -> {
          SimNode silent = lackingTheShardOfA(scene);
          Scene others = scene.without(silent);
          draw(others.main, "root>a");
          others.main.write(tx -> tx.set("a", Map.of("n", 1L)));
          SimBranch fork = others.main.fork("done");
          others.main.write(tx -> tx.set("a", Map.of("n", 2L)));
          scene.world.sleep(30_000);
          SimTransaction open = scene.cluster.client(silent).branch(fork).weak();
          present(open, "root");
          others.client.deleteBranch("done");
          scene.world.sleep(500);
          scene.cluster.isolate(List.of(silent));
          scene.world.sleep(4000);
          others.client.call(
              BranchesGrpc.getPurgeBranchMethod(), BranchName.newBuilder().setName("done").build());
          scene.world.sleep(40_000);

          scene.cluster.starveOfCatalog(silent);
          scene.world.network().heal();
          ClientError.codeOf(() -> assertThat(open.number("a", "n")).isEqualTo(1));
        });
  }

  private static SimNode lackingTheShardOfA(Scene scene) {
    int shard = scene.cluster.shardOf(scene.main, "a").getId();
    List<String> holders =
        scene.cluster.replication().votersOf(shard).stream().map(Member::getNode).toList();
    return scene.cluster.nodes().stream()
        .filter(node -> !holders.contains(node.address()))
        .findFirst()
        .orElseThrow();
  }

  private static void pruneAndEraseWithout(Function<Scene, SimNode> chosen) {
    Scene.play(
        1,
        FOUR,
        scene -> {
          SimNode silent = chosen.apply(scene);
          Scene others = scene.without(silent);
          draw(others.main, "root>a");
          long first = others.main.write(tx -> tx.set("a", Map.of("n", 1L)));
          SimBranch fork = others.main.fork("done");
          SimBranch stale = scene.cluster.client(silent).branch(fork);
          SimTransaction open = stale.weak();
          present(open, "root");
          scene.cluster.isolate(List.of(silent));
          scene.world.sleep(10_000);
          others.main.write(tx -> tx.set("a", Map.of("n", 2L)));
          others.client.deleteBranch("done");

          scene.world.sleep(SILENCE_MILLIS + 360_000);

          CatalogView catalog = others.cluster.leaderOf(1).gateway().catalog().view();
          assertThat(catalog.horizon()).isGreaterThan(first);
          assertThat(catalog.branch(fork.id())).isNull();
          scene.cluster.starveOfCatalog(silent);
          scene.world.network().heal();
          // Its copy of the catalog still has the fork, whose parent has lost what that held.
          ClientError.codeOf(() -> assertThat(open.number("a", "n")).isEqualTo(1));
        });
  }

  /**
   * Transactions on the absent node have read rings that are garbage, and link them up again as it
   * comes back, beside passes. A put would bring a swept entity back without its ring.
   */
  @ParameterizedTest
  @EnumSource
  void aNodeThatComesBackAtAnyMomentBreaksNoRing(Absence absence) {
    Scene.play(
        1,
        // A short one would end these transactions by itself.
        FOUR.withRetention(20_000),
        scene -> {
          World world = scene.world;
          SimNode node = world.pick(scene.cluster.nodes());
          Scene others = scene.without(node);
          SimBranch branch = world.chance(0.5) ? others.main : others.main.fork("fork");
          SimBranch remote = scene.cluster.client(node).branch(branch);
          List<String> rings = IntStream.range(0, 12).mapToObj(i -> "ring" + i).toList();
          rings.forEach(ring -> draw(branch, "%s>%<s/b>%<s/c>%<s".formatted(ring)));
          List<SimTransaction> early = rings.stream().limit(4).map(r -> read(remote, r)).toList();

          Runnable comeBack = absence.begin(scene, node);
          world.await("it to be given up", 2 * SILENCE_MILLIS, () -> isGivenUp(scene, node));
          Promise<Done> passes =
              world.start(
                  () -> {
                    for (int i = 0; i < 10; i++) {
                      world.sleep(world.random().nextLong(1500));
                      ClientError.codeOf(() -> others.pass(false));
                    }
                  });
          world.sleep(world.random().nextLong(world.chance(0.5) ? 2000 : 15_000));
          comeBack.run();

          Set<String> saved = new TreeSet<>();
          List<Promise<Done>> users = new ArrayList<>(List.of(passes));
          for (String ring : rings) {
            int index = rings.indexOf(ring);
            Runnable use =
                () -> {
                  world.sleep(world.chance(0.5) ? 0 : world.random().nextLong(8000));
                  SimTransaction tx = index < early.size() ? early.get(index) : read(remote, ring);
                  if (index < early.size() || tx.get(ring) != null) {
                    world.sleep(world.chance(0.5) ? 0 : world.random().nextLong(3000));
                    tx.put(ring, "T", Map.of("saved", 1L), ByteString.EMPTY);
                    tx.link("root", "to", ring);
                    tx.commit();
                    saved.add(ring);
                  }
                };
            users.add(
                world.start(
                    () -> assertThat(ClientError.codeOf(use)).isNotEqualTo(ErrorCode.NOT_FOUND)));
          }
          Promise.awaitAll(users);

          scene.cluster.awaitHealthy();
          world.sleep(70_000);
          assertThat(isGivenUp(scene, node)).isFalse();
          List<String> left = entities(branch);
          assertThat(left).containsAll(saved);
          for (String ring : rings.stream().filter(left::contains).toList()) {
            assertThat(left).contains(ring + "/b", ring + "/c");
          }
          holdsAgain(others, branch, remote);
        });
  }

  /** The node reaches the shards but not the catalog, so only they can tell it. */
  @Test
  void shardsTakeNoCommitFromANodeThatHasNotHeardThatItWasGivenUp() {
    Scene.play(
        1,
        FOUR.withRetention(20_000),
        scene -> {
          SimNode node = scene.cluster.bystander();
          Scene others = scene.without(node);
          draw(others.main, "ring>ring/b>ring");
          SimBranch remote = scene.cluster.client(node).branch(others.main);
          remote.read(tx -> tx.get("ring"));
          SimTransaction open = remote.weak();
          present(open, "ring");
          scene.cluster.isolate(List.of(node));
          scene.world.sleep(SILENCE_MILLIS);
          others.collect();
          assertThat(entities(others.main)).isEmpty();

          scene.cluster.starveOfCatalog(node);
          scene.world.network().heal();
          scene.world.sleep(5000);
          open.put("ring", "T", Map.of(), ByteString.EMPTY);
          assertThat(ClientError.codeOf(open::commit)).isEqualTo(ErrorCode.UNAVAILABLE);
          assertThat(entities(others.main)).isEmpty();
        });
  }

  /** The operator takes the retirement back, so only a fence can end the node's transactions. */
  @Test
  void aNodeThatWasRetiredInACutCommitsNothingOverWhatWasSwept() {
    Scene.play(
        1,
        FOUR.withRetention(20_000),
        scene -> {
          SimNode node = scene.cluster.bystander();
          Scene others = scene.without(node);
          draw(others.main, "ring>ring/b>ring");
          SimBranch remote = scene.cluster.client(node).branch(others.main);
          remote.read(tx -> tx.get("ring"));
          SimTransaction open = remote.weak();
          present(open, "ring");
          scene.cluster.isolate(List.of(node));
          scene.world.sleep(10_000);
          RetireRequest.Builder retirement = RetireRequest.newBuilder().setNode(node.name());
          others.client.call(ClusterGrpc.getRetireNodeMethod(), retirement.build());
          scene.world.sleep(190_000);
          others.collect();
          assertThat(entities(others.main)).isEmpty();

          others.client.call(ClusterGrpc.getRetireNodeMethod(), retirement.setCancel(true).build());
          scene.world.network().heal();
          scene.world.sleep(5000);
          open.put("ring", "T", Map.of(), ByteString.EMPTY);
          assertThat(ClientError.codeOf(open::commit)).isEqualTo(ErrorCode.UNAVAILABLE);
          assertThat(entities(others.main)).isEmpty();
        });
  }

  private static void holdsAgain(Scene scene, SimBranch branch, SimBranch remote) {
    draw(branch, "held");
    SimTransaction tx = remote.strong();
    present(tx, "held");
    scene.world.sleep(25_000);
    scene.collect();
    tx.link("root", "to", "held");
    tx.commit();
  }

  /** A strong read makes the ring known to the client, which a weak one need not see yet. */
  private static SimTransaction read(SimBranch branch, String ring) {
    branch.read(tx -> tx.get(ring));
    SimTransaction tx = ring.hashCode() % 4 == 0 ? branch.strong() : branch.weak();
    tx.get(ring);
    return tx;
  }

  private static boolean isGivenUp(Scene scene, SimNode node) {
    SimNode other = scene.cluster.node(scene.cluster.node(0).equals(node) ? 1 : 0);
    return LeaseStops.isGivenUp(other.gateway().catalog().view(), node.address());
  }

  enum Absence {
    CUT,
    CRASH,
    /** It starts while it is cut off, with its old copy of the catalog. */
    RESTART_BEHIND_A_CUT,
    PAUSE;

    /** Returns what ends it. */
    Runnable begin(Scene scene, SimNode node) {
      if (this == PAUSE) {
        node.pause();
        return node::resume;
      } else if (this == CUT) {
        scene.cluster.isolate(List.of(node));
        return scene.world.network()::heal;
      }
      node.crash();
      if (this == CRASH) {
        return node::start;
      }
      return () -> {
        scene.cluster.isolate(List.of(node));
        node.start();
        scene.world.start(
            () -> {
              scene.world.sleep(scene.world.random().nextLong(6000));
              scene.world.network().heal();
            });
      };
    }
  }
}
