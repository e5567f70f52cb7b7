package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.collector.Scene.draw;
import static org.branchgraph.sim.collector.Scene.entities;

import java.util.function.Consumer;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.sim.SimNode;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

class DeadNodeTest {
  private static final long HOUR = 3600 * Stamps.SECOND;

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
