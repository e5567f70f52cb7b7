package org.branchgraph.sim.model;

import java.util.List;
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
    World world = source.world();
    int chunkSize = world.pick(List.of(1, 3, 20, 0));
    new Pump(source.client().remote(), new SimWorkers(world, 1 + world.random().nextInt(4)))
        .sync(partner.client().remote(), "", List.of(branch.name()), chunkSize, moved -> {});
  }

  public SimBranch of(SimBranch branch) {
    return partner.client().branch("origin/" + branch.name());
  }
}
