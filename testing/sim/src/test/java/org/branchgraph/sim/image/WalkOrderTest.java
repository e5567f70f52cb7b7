package org.branchgraph.sim.image;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.Traverse;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** The order of a walk depends on the graph alone, and not on where its pages end. */
class WalkOrderTest {
  @Test
  void aLimitedWalkOverParallelLinksIsTheSameWithAndWithoutAnImage() {
    Seeds.run(
        1,
        world -> {
          River river = new River(world, 3_600_000);
          river.main.write(WalkOrderTest::addDelta);
          SimBranch fork = river.settledFork();
          Traverse walk = Traverse.newBuilder().setStart("apex").setLimit(5).build();
          List<String> without = fork.weak().traverse(walk.toBuilder());
          river.awaitImage(fork, false);

          assertThat(fork.weak().traverse(walk.toBuilder()))
              .containsExactly("a", "b", "x", "y", "p")
              .as("the walk with an image")
              .isEqualTo(without);
        });
  }

  private static void addDelta(SimTransaction tx) {
    List.of("apex", "a", "b", "p", "q", "x", "y").forEach(id -> tx.create(id, "Reach", Map.of()));
    tx.keep("apex");
    List.of("a", "b").forEach(id -> tx.link("apex", "feeds", id));
    for (int key = 0; key < 20; key++) {
      tx.link("a", "feeds", "x", "channel/" + key, Map.of());
    }
    tx.link("a", "feeds", "y");
    List.of("p", "q").forEach(id -> tx.link("b", "feeds", id));
  }
}
