package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.OUTCOME_UNKNOWN;
import static org.branchgraph.api.ErrorCode.UNAVAILABLE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Found;
import org.branchgraph.api.Get;
import org.branchgraph.api.Link;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * Parents keep changing a few entities, and are forked between the changes. The forks that are
 * never written must show their parent as it was, through caches that they all share, while nodes
 * fail and shards move.
 */
class InheritanceUnderFaultsTest {
  private static final List<String> IDS = IntStream.range(0, 24).mapToObj(i -> "e" + i).toList();
  private static final long RUN_MILLIS = 15_000;
  private static final int READS_MIN = 500;
  private static final int FORKS_MIN = 20;

  /** On both sides of the sizes at which a page is cached or sent in another way. */
  private static final List<Integer> TEXT_LENGTHS = List.of(0, 5, 5, 5, 200, 3000, 40_000);

  private record State(Map<String, Object> props, Set<String> loops) {}

  private record Copy(SimBranch branch, Map<String, State> entities) {}

  @Test
  void everyForkShowsItsParentAsItWas() {
    Seeds.run(6, world -> new Run(world).play());
  }

  private static final class Run {
    private final World world;
    private final SimCluster cluster;
    private final List<Copy> parents = new ArrayList<>();
    private final List<Copy> unwritten = new ArrayList<>();
    private long end;
    private int names;
    private int reads;

    Run(World world) {
      this.world = world;
      cluster =
          SimCluster.start(
              world, SimSpec.of(6).withLanes(world.random().nextInt(1, 4)).withShards(5, 2));
    }

    void play() {
      parents.add(new Copy(cluster.client().branch("main"), new TreeMap<>()));
      IDS.forEach(id -> change(parents.getFirst(), id));
      unwritten.add(fork(parents.getFirst()));
      end = world.millis() + RUN_MILLIS;
      Nemesis nemesis = Nemesis.start(cluster, Nemesis.someFaults(world), 1500);
      List<Promise<Done>> users = new ArrayList<>();
      users.add(repeat(this::changeAndFork));
      for (int i = 0; i < 4; i++) {
        SimClient client = cluster.client(cluster.node(i / 2), cluster.node(2), cluster.node(3));
        users.add(repeat(() -> unlessRefused(() -> check(client, world.pick(unwritten)))));
      }
      world.sleep(RUN_MILLIS);
      nemesis.stop();
      world.await("enough forks and reads", 60_000, this::isOver);
      Promise.awaitAll(users);
    }

    private boolean isOver() {
      return world.millis() >= end && reads >= READS_MIN && unwritten.size() >= FORKS_MIN;
    }

    private Promise<Done> repeat(Runnable step) {
      return world.start(
          () -> {
            while (!isOver()) {
              step.run();
              // In step, so that the misses of several reads meet.
              world.sleep(20 - world.millis() % 20);
            }
          });
    }

    private void changeAndFork() {
      Copy parent = world.chance(0.5) ? parents.getFirst() : world.pick(parents);
      change(parent, world.chance(0.3) ? IDS.getFirst() : world.pick(IDS));
      unlessRefused(() -> (world.chance(0.15) ? parents : unwritten).add(fork(parent)));
    }

    private Copy fork(Copy parent) {
      return new Copy(parent.branch().fork("fork" + names++), new TreeMap<>(parent.entities()));
    }

    private void change(Copy parent, String id) {
      State before = parent.entities().get(id);
      if (before == null) {
        Map<String, Object> props = Map.of("born", world.millis());
        parent.branch().write(tx -> tx.create(id, "Reach", props));
        parent.entities().put(id, new State(props, Set.of()));
        return;
      } else if (world.chance(0.15)) {
        parent.branch().write(tx -> tx.delete(id));
        parent.entities().remove(id);
        return;
      }
      State after = new State(new TreeMap<>(before.props()), new TreeSet<>(before.loops()));
      String name = "n" + world.random().nextInt(4);
      if (world.chance(0.5)) {
        String text = world.millis() + "x".repeat(world.pick(TEXT_LENGTHS));
        parent.branch().write(tx -> tx.set(id, Map.of(name, text)));
        after.props().put(name, text);
      } else if (after.loops().add(name)) {
        parent.branch().write(tx -> tx.link(id, "loop", id, name, Map.of()));
      } else {
        parent.branch().write(tx -> tx.unlink(id, "loop", id, name));
        after.loops().remove(name);
      }
      parent.entities().put(id, after);
    }

    private void check(SimClient client, Copy fork) {
      List<String> ids =
          IntStream.range(0, world.pick(List.of(1, 1, 3, 16, 20)))
              .mapToObj(i -> world.pick(IDS))
              .toList();
      SimTransaction tx = client.branch(fork.branch()).weak();
      try {
        List<Found> found = tx.get(Get.newBuilder().addAllIds(ids).build());
        for (int i = 0; i < ids.size(); i++) {
          State state = fork.entities().get(ids.get(i));
          Found one = found.get(i);
          assertThat(one.hasEntity() ? Props.toMap(one.getEntity().getPropsList()) : null)
              .as("%s on %s", ids.get(i), fork.branch())
              .isEqualTo(state == null ? null : state.props());
        }
        String id = ids.getFirst();
        State state = fork.entities().getOrDefault(id, new State(Map.of(), Set.of()));
        assertThat(world.chance(0.5) ? tx.linksFrom(id) : tx.linksTo(id))
            .as("the links of %s on %s", id, fork.branch())
            .extracting(Link::getKey)
            .containsExactlyInAnyOrderElementsOf(state.loops());
        reads++;
      } finally {
        tx.rollback();
      }
    }

    private static void unlessRefused(Runnable call) {
      ErrorCode error = ClientError.codeOf(call);
      assertThat(error).isIn(null, UNAVAILABLE, OUTCOME_UNKNOWN);
    }
  }
}
