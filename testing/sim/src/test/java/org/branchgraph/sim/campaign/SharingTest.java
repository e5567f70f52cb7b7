package org.branchgraph.sim.campaign;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Nemesis.Fault;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.model.Mirrors;
import org.branchgraph.sim.model.Shapes;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * A lab under faults: its members undo, pick and rebase, meet their quotas and are cancelled, while
 * the cluster is collected, synced and upgraded. Each compares every answer with a model.
 */
class SharingTest {
  private static final long STORM_MILLIS = 30_000;
  private static final long RETENTION_MILLIS = 12_000;

  @Test
  void everyAnswerEqualsTheModelsBesideCollectionSyncAndAnUpgrade() {
    Seeds.run(12, world -> new Lab(world).play());
  }

  private static final class Lab {
    private final World world;
    private final SimCluster cluster;
    private final List<Promise<Done>> members = new ArrayList<>();
    private boolean over;

    Lab(World world) {
      this.world = world;
      cluster = SimCluster.start(world, Shapes.any(world).withRetention(RETENTION_MILLIS));
    }

    void play() {
      Mirrors mirrors = Mirrors.of(cluster);
      cluster.client().branch("main").fork("basin");
      boolean hogHasMain = world.chance(0.5);
      Reviser ann = new Reviser(mirrors, "ann", hogHasMain ? "basin" : "main");
      Reviser hog = new Reviser(mirrors, "hog", hogHasMain ? "main" : "basin");
      Allowances allowances = new Allowances(cluster);
      Rollout rollout = new Rollout(cluster);

      for (Reviser reviser : List.of(ann, hog)) {
        repeat(reviser::step, 300);
        repeat(reviser::sync, 3000);
      }
      repeat(hog::cancelWork, 300);
      repeat(hog::forgetATransaction, 3000);
      repeat(allowances::step, 1000);
      repeat(() -> ClientError.codeOf(() -> cluster.client().collect(false)), 4000);
      Promise<Done> upgraded = world.start(rollout::play);
      storm();
      upgraded.await();
      over = true;
      Promise.awaitAll(members);

      allowances.finish();
      rollout.finish();
      ann.finish();
      hog.finish();
    }

    private void storm() {
      Set<Fault> faults = Nemesis.someFaults(world);
      // Either could bring in a node of the old release after the upgrade, which rightly halts.
      faults.removeAll(Set.of(Fault.NEW_NODE, Fault.RETIREMENT));
      Nemesis nemesis = Nemesis.start(cluster, faults, world.pick(List.of(1500L, 6000L)));
      world.sleep(STORM_MILLIS);
      nemesis.stop();
    }

    private void repeat(Runnable step, long longestGapMillis) {
      members.add(
          world.start(
              () -> {
                while (!over) {
                  world.sleep(world.random().nextLong(longestGapMillis));
                  step.run();
                }
              }));
    }
  }
}
