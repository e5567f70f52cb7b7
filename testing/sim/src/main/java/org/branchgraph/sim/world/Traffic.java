package org.branchgraph.sim.world;

/** The kinds of frames. As between real nodes, each has connections of its own. */
public enum Traffic {
  CALLS,
  LOG,
  PULSE,
  BULK,
  REJOIN
}
