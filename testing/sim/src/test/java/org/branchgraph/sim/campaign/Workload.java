package org.branchgraph.sim.campaign;

import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.model.Graph;

/** Something that users keep doing, with what must stay true meanwhile. */
interface Workload {
  /** Adds its entities to the first commit, reachable from the root. */
  default void setUp(Edits tx) {}

  /** One piece of work. It may end with any error that a fault can cause. */
  void step(User user);

  /** Must hold in every snapshot of every branch. It rests on no stamp and no history. */
  default void check(Graph snapshot) {}

  /** Runs once the faults are over. */
  default void finish(User user) {}
}
