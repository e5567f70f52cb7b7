package org.branchgraph.core.collector.mark;

/** The bits that say what a layer holds on an entity. */
final class Traits {
  /** The layer created it. An id that two branches created names two entities. */
  static final int CREATED = 1;

  /** The layer has users' records for it, and has not deleted it. */
  static final int WRITTEN = 2;

  /** An earlier sweep left a flag on it. */
  static final int FLAGGED = 4;

  private Traits() {}
}
