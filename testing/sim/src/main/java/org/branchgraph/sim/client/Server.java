package org.branchgraph.sim.client;

import org.branchgraph.core.node.Frontend;
import org.branchgraph.sim.world.SimProcess;
import org.jspecify.annotations.Nullable;

/** A node, as far as a client needs one. */
public interface Server {
  /** Where a new connection would land, or null if it would be refused. */
  @Nullable Door door();

  /** One lane of one life of a node. */
  record Door(SimProcess process, Frontend frontend) {}
}
