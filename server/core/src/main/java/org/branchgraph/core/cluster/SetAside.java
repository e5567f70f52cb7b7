package org.branchgraph.core.cluster;

import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Figure;
import org.jspecify.annotations.Nullable;

/** Data that a node has put out of use, and not erased. Thread-safe. */
public interface SetAside {
  /** Within one history, a majority of a group holds all that any member has acknowledged. */
  record History(long cluster, long revivals) {
    static History of(CatalogView view) {
      return new History(Figure.CLUSTER_ID.in(view), Figure.REVIVALS.in(view));
    }
  }

  /** That of the data in use, as last noted. */
  @Nullable History history();

  /** Durably, and so that the note goes along if the data is ever distrusted. */
  void note(History history);

  /** Durably sets a copy of the store aside, which belongs to no history. Slow. */
  void keepStore(String reason);

  boolean holdsDataOf(History history);

  /** Slow. */
  void eraseDataOf(History history);
}
