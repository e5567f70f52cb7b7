package org.branchgraph.sim.log;

import java.util.List;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.world.Host;
import org.junit.jupiter.api.Test;

/** A node moves to another machine, and back to the first with its volume as it was there. */
class FormerMachineTest {
  @Test
  void theThirdVoterFindsItOutThoughItStoppedRightAfterTheMove() {
    Seeds.run(
        10,
        world -> {
          Group group = new Group(world);
          group.demandProgress(5000);
          Host witness = group.hostOf(group.leader().self);
          List<Host> followers = group.followers();
          Host mover = followers.getFirst();
          group.quiet = true;
          world.sleep(3000);
          Runnable rollBack = mover.backUp();
          mover.cutPower();
          group.boot(mover);
          world.sleep(3000);
          followers.getLast().crash();
          group.quiet = false;
          group.demandProgress(5000);

          witness.crash();
          rollBack.run();
          // The first machine's memory fits the old volume.
          mover.folder().renew();
          followers.forEach(group::boot);

          world.await("the alarm", 10_000, () -> group.outdated.contains(mover));
          group.boot(witness);
          group.demandProgress(20_000);
        });
  }
}
