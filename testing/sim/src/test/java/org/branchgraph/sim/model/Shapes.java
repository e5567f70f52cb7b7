package org.branchgraph.sim.model;

import java.util.List;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.world.World;

/** Draws clusters of different shapes. */
public final class Shapes {
  private Shapes() {}

  public static SimSpec any(World world) {
    int nodes = world.pick(List.of(1, 3, 3, 3, 4, 4, 5, 6));
    int replicas = nodes >= 5 && world.chance(0.4) ? 5 : Math.min(nodes, 3);
    return SimSpec.of(nodes)
        .withLanes(1 + world.random().nextInt(3))
        .withShards(world.pick(List.of(1, 2, 3, 5)), 1 + world.random().nextInt(2))
        .withRules(
            rules ->
                rules
                    .setReplicas(replicas)
                    // Low enough, sometimes, for repairs and splits to start by themselves within a
                    // run.
                    .setAbsentAfterMillis(world.pick(List.of(3000L, 60_000L)))
                    .setSplitLoad(world.pick(List.of(40, 2000, 2000))));
  }
}
