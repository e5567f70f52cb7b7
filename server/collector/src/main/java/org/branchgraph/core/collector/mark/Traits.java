package org.branchgraph.core.collector.mark;

/** The bits that say what a layer holds on an entity. */
final class Traits {
  /** The layer has had a header for it: it created the entity, or changed its type. */
  static final int CREATED = 1;

  /** The layer has users' records for it, and has not deleted it. */
  static final int WRITTEN = 2;

  /** An earlier sweep left a flag on it. */
  static final int FLAGGED = 4;

  /** This and the next stay in a {@link LayerSegment}, and are not sent. */
  static final int DELETED = 8;

  static final int KEPT = 16;

  private Traits() {}
}
