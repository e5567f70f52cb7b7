package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.collector.Scene.draw;
import static org.branchgraph.sim.collector.Scene.entities;

import org.branchgraph.api.Pass;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Forks take up their parent's garbage after the mark has passed it. */
class ForksDuringAPassTest {
  @Test
  void theParentKeepsWhatAForkAtAnyDepthLinksOrKeeps() {
    Scene.play(
        3,
        Scene.SPEC,
        scene -> {
          draw(scene.main, "linked>below", "kept", "garbage");
          SimBranch near = scene.main.fork("near");
          scene.age();

          collectAround(
              scene,
              () -> {
                SimBranch fork = scene.world.chance(0.5) ? near : near.fork("far");
                fork.write(
                    tx -> {
                      tx.link("root", "to", "linked");
                      tx.keep("kept");
                    });
              });

          assertThat(entities(scene.main)).containsExactlyInAnyOrder("linked", "below", "kept");
          scene.age();
          scene.collect();
          assertThat(entities(scene.main)).containsExactlyInAnyOrder("linked", "below", "kept");
        });
  }

  @Test
  @KnownIssue(
      cause = "a sweep sees a fork's writes only to the swept branch's own garbage",
      failsWith = "to contain")
  void andWhatItReachesAgainThroughAnEntityOfItsOwn() {
    Scene.play(
        1,
        Scene.SPEC,
        scene -> {
          draw(scene.main, "inherited");
          SimBranch fork = scene.main.fork("fork");
          draw(fork, "own>inherited");
          scene.age();
          SimTransaction holder = fork.strong();
          holder.get("own");

          collectAround(
              scene,
              () -> {
                holder.link("root", "to", "own");
                holder.commit();
              });

          assertThat(entities(scene.main)).contains("inherited");
        });
  }

  /** An open transaction holds the parent's sweep at its fence meanwhile. */
  private static void collectAround(Scene scene, Runnable work) {
    SimTransaction open = scene.main.strong();
    open.get("root");
    Promise<Done> pass = scene.world.start(scene::collect);
    while (scene.status().getRunning().getPhase() != Pass.Phase.SWEEPING) {
      scene.world.sleep(20);
    }
    work.run();
    open.rollback();
    pass.await();
  }
}
