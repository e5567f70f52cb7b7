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
        public boolean isGivenUp(CatalogView view) {
          return false;
        }
      };

  /** How often this process has found that it had been given up, and has had that taken back. */
  long returns();

  /** Whether the view says so, or the node has yet to count the return that the view shows. */
  boolean isGivenUp(CatalogView view);
}
