package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.branchgraph.api.Found;
import org.branchgraph.api.Get;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.route.LeaderReports;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** What a node that has no replica of {@code main} asks of those that have. */
class InheritedReadsTest {
  private static final int ENTITIES = 3000;
  private static final String HUB = "hub";

  @Test
  void aLayerIsReadAheadOnlyIfTheCacheIsOfAboutItsSize() {
    play(
        basin -> {
          SimBranch fork = basin.main.fork("fork");
          int reads = basin.count(InheritedReadsTest::isRead, () -> basin.requireWhole(fork, 0));
          // The simulation gives even seeds a cache of a few KiB.
          if (basin.world.seed() % 2 == 0) {
            assertThat(reads)
                .as("about a miss for each")
                .isBetween(ENTITIES, ENTITIES + ENTITIES / 20);
          } else {
            assertThat(reads).isLessThan(ENTITIES / 10);
          }
        });
  }

  @Test
  void whatWasReadAheadForOneForkDoesNotLeakIntoAnother() {
    play(
        basin -> {
          SimBranch early = basin.main.fork("early");
          basin.main.write(
              tx -> {
                IntStream.range(0, 300).forEach(i -> tx.unlink(id(i), "feeds", HUB, "a"));
                tx.delete("spare");
                tx.create("new", "Reach", Map.of());
              });
          SimBranch late = basin.main.fork("late");
          SimBranch deep = late.fork("middle").fork("deep");
          List<Runnable> checks = new ArrayList<>();
          checks.add(() -> basin.requireWhole(early, 0));
          checks.add(() -> basin.requireWhole(late, 300));
          checks.add(() -> basin.requireWhole(deep, 300));
          Collections.shuffle(checks, basin.world.random());
          checks.forEach(Runnable::run);

          for (SimBranch fork : List.of(early, late, deep)) {
            boolean old = fork.equals(early);
            assertThat(read(fork.weak(), "spare").hasEntity()).isEqualTo(old);
            assertThat(read(fork.weak(), "new").hasEntity()).isEqualTo(!old);
            assertThat(fork.weak().linksTo(HUB)).hasSize(2 * ENTITIES - (old ? 0 : 300));
          }
        });
  }

  @Test
  void emptyLayersArePassedOverAndOthersAreNot() {
    play(
        basin -> {
          SimBranch edited = basin.main.fork("first").fork("edited");
          SimBranch before = edited.fork("before").fork("before-too");
          edited.write(tx -> tx.unlink(id(0), "feeds", HUB, "a"));
          SimBranch empty = edited.fork("empty");
          SimBranch after = empty.fork("after").fork("after-too");
          empty.write(tx -> tx.unlink(id(0), "feeds", HUB, "b"));
          // What the layers hold is learned in the background, from the first round on.
          for (int round = 0; round < 3; round++) {
            assertThat(read(before.weak(), id(0)).getLinks().getLinksCount()).isEqualTo(2);
            assertThat(read(after.weak(), id(0)).getLinks().getLinksCount()).isEqualTo(1);
            assertThat(read(empty.weak(), id(0)).getLinks().getLinksCount()).isZero();
            basin.world.sleep(100);
          }
        });
  }

  @Test
  void aLateReadIsAskedAgainElsewhere() {
    play(
        basin -> {
          SimBranch fork = basin.main.fork("fork");
          read(fork.weak(), HUB);
          for (String slow : basin.replicas) {
            Runnable heal = basin.delayReadsFrom(slow);
            long began = basin.world.millis();
            IntStream.range(0, 8)
                .forEach(i -> read(fork.weak(), id(basin.world.random().nextInt(ENTITIES))));
            assertThat(basin.world.millis() - began).isLessThan(500);
            heal.run();
          }
        });
  }

  @Test
  void aTransactionAfterAPauseDoesNotAskWhoLeads() {
    play(
        basin -> {
          basin.main.write(tx -> tx.set(HUB, Map.of("level", 1)));
          basin.world.sleep(2000);
          Runnable raise =
              () -> {
                SimTransaction tx = basin.main.strong();
                tx.set(HUB, Map.of("level", tx.number(HUB, "level") + 1));
                tx.commit();
              };
          assertThat(basin.count(frame -> Frames.calls(frame, LeaderReports.WHO_LEADS), raise))
              .isZero();
        });
  }

  private static void play(Consumer<Basin> scene) {
    Seeds.run(4, world -> scene.accept(new Basin(world)));
  }

  private static boolean isRead(byte[] frame) {
    return Frames.calls(frame, ShardCalls.POINT_READS) || Frames.calls(frame, ShardCalls.SCAN);
  }

  private static String id(int index) {
    return "reach/" + index;
  }

  private static Found read(SimTransaction tx, String id) {
    Found found = tx.get(Get.newBuilder().addIds(id).setLinks(true).build()).getFirst();
    tx.rollback();
    return found;
  }

  /** Entities with two links each to a hub, on one shard, and a client of a node without it. */
  private static final class Basin {
    final World world;
    final SimBranch main;
    final List<String> replicas;
    private final int shard;
    private final SimNode gateway;

    Basin(World world) {
      this.world = world;
      SimSpec spec = SimSpec.of(4).withLanes(1).withShards(1, 1);
      SimCluster cluster =
          SimCluster.start(world, spec.withRules(rules -> rules.setBalance(false)));
      SimBranch anywhere = cluster.client().branch("main");
      shard = cluster.shardOf(anywhere, HUB).getId();
      replicas = cluster.leaderOf(shard).gateway().router().members(shard);
      gateway =
          cluster.nodes().stream()
              .filter(node -> !replicas.contains(node.address()))
              .findFirst()
              .orElseThrow();
      main = cluster.client(gateway).branch(anywhere);
      main.write(
          tx -> {
            tx.create(HUB, "Lake", Map.of());
            tx.create("spare", "Reach", Map.of());
            for (int i = 0; i < ENTITIES; i++) {
              tx.create(id(i), "Reach", Map.of("index", i));
              tx.link(id(i), "feeds", HUB, "a", Map.of());
              tx.link(id(i), "feeds", HUB, "b", Map.of());
            }
          });
      world.sleep(3000);
    }

    /** Reads every entity. The first so many have lost a link. */
    void requireWhole(SimBranch fork, int unlinked) {
      for (int i = 0; i < ENTITIES; i++) {
        Found found = read(fork.weak(), id(i));
        assertThat(found.getEntity().getId()).isEqualTo(id(i));
        assertThat(found.getLinks().getLinksCount()).isEqualTo(i < unlinked ? 1 : 2);
      }
    }

    Runnable delayReadsFrom(String node) {
      return world
          .network()
          .tap(
              (from, to, frame) ->
                  to.equals(node) && isRead(frame) && Frames.slot(frame) == shard ? 600 : 0);
    }

    /** How many such calls the gateway makes to the shard of {@code main} meanwhile. */
    int count(Predicate<byte[]> kind, Runnable work) {
      int[] calls = {0};
      Runnable stop =
          world
              .network()
              .tap(
                  (from, to, frame) -> {
                    boolean counts = from.equals(gateway.address()) && kind.test(frame);
                    calls[0] += counts && Frames.slot(frame) == shard ? 1 : 0;
                    return 0;
                  });
      work.run();
      stop.run();
      return calls[0];
    }
  }
}
