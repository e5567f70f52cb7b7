package org.branchgraph.sim.sync;

import java.util.List;
import java.util.Map;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.client.SimBranch;

/**
 * Writes so few props and values that two sides often agree, conflict and change back.
 *
 * @param entities how many there are, from {@code r0} on
 */
record FewProps(Site site, int entities, int values) {
  void write(SimBranch branch, int edits) {
    var random = site.world.random();
    branch.write(
        tx -> {
          for (int i = 0; i < edits; i++) {
            int value = random.nextInt(values + 1);
            tx.set(
                "r" + random.nextInt(entities),
                Map.of(
                    site.world.pick(List.of("flow", "depth")),
                    value == values ? Props.NONE : value));
          }
        });
  }
}
