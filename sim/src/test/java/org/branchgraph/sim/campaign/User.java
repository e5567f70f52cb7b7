package org.branchgraph.sim.campaign;

import org.branchgraph.api.Begin;
import org.branchgraph.sim.campaign.Recorded.Level;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;

/** One client of a campaign, about to do one piece of work on one branch. */
record User(World world, History history, int number, SimClient client, SimBranch branch) {
  /** Now and then it claims to be a retry, which makes it queue for what it reads. */
  Recorded strong() {
    int retries = world.chance(0.2) ? 1 + world.random().nextInt(3) : 0;
    return record(Level.STRONG, branch.begin(Begin.newBuilder().setStrong(true).setRetries(retries)));
  }

  Recorded weak() {
    return record(Level.WEAK, branch.weak());
  }

  Recorded either() {
    return world.chance(0.5) ? strong() : weak();
  }

  Recorded at(long stamp) {
    return record(Level.PAST, branch.at(stamp));
  }

  /** Leaves time for other users and for faults, in the middle of a transaction. */
  void hesitate() {
    if (world.chance(0.3)) {
      world.sleep(world.random().nextLong(world.chance(0.05) ? 3000 : 30));
    }
  }

  /** The stamp of one of the branch's latest commits, or 0 if it has none. */
  long recentStamp() {
    return history.transactions.reversed().stream()
        .filter(tx -> tx.branch.id() == branch.id() && tx.wrote())
        .skip(world.random().nextInt(5))
        .mapToLong(tx -> tx.stamp)
        .findFirst()
        .orElse(0);
  }

  private Recorded record(Level level, SimTransaction tx) {
    Recorded recorded = new Recorded(world, number, branch, level, tx);
    history.transactions.add(recorded);
    return recorded;
  }
}
