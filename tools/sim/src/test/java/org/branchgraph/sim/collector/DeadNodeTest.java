package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.collector.Scene.draw;
import static org.branchgraph.sim.collector.Scene.entities;

import org.branchgraph.sim.SimNode;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

class DeadNodeTest {
  @Test
  @KnownIssue(
      cause = "a silent node may only be cut off, so the fence stays a day behind until it retires",
      failsWith = "Expecting empty but was: ..a..")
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
}
