package org.branchgraph.core.cluster.recovery;

import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogView;
import org.jspecify.annotations.Nullable;

/** Data that a node has put out of use, which only an operator erases. Thread-safe. */
public interface SetAside {
  /** A cluster, and how many revivals it has had. */
  record History(long cluster, long revivals) {
    public static History of(CatalogView view) {
      return new History(CatalogScalar.CLUSTER_ID.in(view), CatalogScalar.REVIVALS.in(view));
    }
  }

  /** That of the data in use, as last noted. */
  @Nullable History history();

  /** Durably. */
  void note(History history);

  /** Durably sets a copy of the store aside. Slow. */
  void keepStore(String reason);

  /** Sets the store and the logs aside, and starts the node again on an empty folder. */
  void startAfresh(String reason);
}
