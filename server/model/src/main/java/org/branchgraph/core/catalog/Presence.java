package org.branchgraph.core.catalog;

/**
 * What a node knows of whether the collector still asks it for its open transactions. It does not
 * once the catalog has given the node up, after a long absence. Any lane may ask.
 */
public interface Presence {
  /** For a gateway that belongs to no node. */
  Presence UNBROKEN =
      new Presence() {
        @Override
        public long returns() {
          return 0;
        }

        @Override
        public boolean isCertain(long nanos) {
          return true;
        }
      };

  /** How often this process has found that it had been given up, and has had that taken back. */
  long returns();

  /** Whether it cannot have been given up since its last return. */
  boolean isCertain(long nanos);

  /** Has it ask the catalog now. Does not wait. */
  default void inquire() {}
}
