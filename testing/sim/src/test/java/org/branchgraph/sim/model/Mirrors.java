package org.branchgraph.sim.model;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.branchgraph.pump.Moved;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimWorkers;
import org.branchgraph.sim.world.World;

/** A partner cluster of any shape, to which a source syncs in chunks of any size. */
public record Mirrors(SimCluster source, SimCluster partner) {
  public static Mirrors of(SimCluster source) {
    World world = source.world();
    long retention = source.spec().rules().getRetentionMillis();
    return new Mirrors(
        source, SimCluster.start(world, Shapes.any(world).named("p").withRetention(retention)));
  }

  public void sync(SimBranch branch) {
    sync(branch, moved -> {});
  }

  /** The pump dies after its first few chunks, if it has that many. */
  public void syncAndDie(SimBranch branch) {
    int chunks = source.world().random().nextInt(1, 6);
    try {
      sync(
          branch,
          moved -> {
            if (moved.chunks() >= chunks) {
              throw new CancellationException();
            }
          });
    } catch (CancellationException died) {
      // What it sent stays with the partner, unfinished.
    }
  }

  private void sync(SimBranch branch, Consumer<Moved> progress) {
    World world = source.world();
    int chunkSize = world.pick(List.of(1, 3, 20, 0));
    new Pump(source.client().remote(), new SimWorkers(world, 1 + world.random().nextInt(4)))
        .sync(partner.client().remote(), "", List.of(branch.name()), chunkSize, progress);
  }

  public SimBranch of(SimBranch branch) {
    return partner.client().branch("origin/" + branch.name());
  }
}
