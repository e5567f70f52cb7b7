package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.branchgraph.api.Link;
import org.branchgraph.api.ListLinks;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * Sync while both clusters and the pump fail, and while the source is edited, forked and pruned.
 */
class SyncUnderFaultsTest {
  private static final int HUB_LINKS = 30;

  @Test
  void readersSeeOnlyWholeSnapshotsAndTheMirrorsConverge() {
    Pair.play(12, SimSpec.of(3).withRetention(20_000), SyncUnderFaultsTest::play);
  }

  private static void play(Pair pair) {
    World world = pair.world;
    pair.source.populate("main", "r", HUB_LINKS);
    rewire(pair.source.branch("main"), 0);
    pair.sync(0, "main");
    Set<Nemesis.Fault> faults = Nemesis.someFaults(world);
    List<Nemesis> nemeses =
        Stream.of(pair.source, pair.target)
            .map(site -> Nemesis.start(site.cluster, faults, 2500))
            .toList();
    SimBranch mirror = pair.target.branch("origin/main");
    Promise<Done> syncing = world.start(() -> editAndSync(pair));
    int reads = 0;
    while (!syncing.isDone()) {
      reads += ClientError.codeOf(() -> assertWhole(mirror.weak())) == null ? 1 : 0;
      world.sleep(100);
    }
    nemeses.forEach(Nemesis::stop);

    pair.sync(0, "*");
    pair.assertMirrored(pair.source.branchNames().toArray(String[]::new));
    assertThat(reads).isPositive();
  }

  private static void editAndSync(Pair pair) {
    World world = pair.world;
    for (int round = 1; round <= 6; round++) {
      int version = round;
      ClientError.codeOf(
          () -> {
            rewire(pair.source.branch("main"), version);
            String name =
                pair.source
                    .branch(world.pick(pair.source.branchNames()))
                    .fork("s" + version)
                    .name();
            pair.source.populate(name, name + "-", 4);
          });
      int lifetime = world.random().nextInt(1, 60);
      try {
        pair.pump.sync(
            pair.target.client.remote(),
            "",
            List.of(world.pick(List.of("*", "*", "main", "s*"))),
            world.pick(List.of(3, 8, 100)),
            moved -> {
              if (moved.chunks() == lifetime) {
                throw new CancellationException();
              }
            });
      } catch (CancellationException | ClientError died) {
        assertThat(String.valueOf(died.getMessage())).doesNotStartWith("INVALID_ARGUMENT");
      }
    }
  }

  /** The root is an owner that spans chunks: a version, and as many links that carry it. */
  private static void rewire(SimBranch main, int version) {
    main.write(
        tx -> {
          tx.set("root", Map.of("version", version));
          for (Link old : tx.links(ListLinks.newBuilder().setId("root").setType("feeds"))) {
            tx.unlink("root", "feeds", old.getTarget(), old.getKey());
          }
          for (int i = 0; i < HUB_LINKS; i++) {
            tx.link("root", "feeds", "r" + i, "v" + version, Map.of());
          }
        });
  }

  private static void assertWhole(SimTransaction tx) {
    String key = "v" + tx.number("root", "version");
    assertThat(tx.links(ListLinks.newBuilder().setId("root").setType("feeds")))
        .hasSize(HUB_LINKS)
        .allMatch(link -> link.getKey().equals(key));
    assertThat(tx.linksTo("r7")).extracting(Link::getKey).containsExactlyInAnyOrder("k", key);
    tx.rollback();
  }
}
