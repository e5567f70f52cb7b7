package org.branchgraph.core.transaction.commit;

import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.shard.CommitRequest;
import org.jspecify.annotations.Nullable;

/** Makes a commit's request, and makes it anew if what it rested on has changed. */
@FunctionalInterface
public interface CommitSource {
  /** Null if it cannot be made in this call. */
  CommitRequest.@Nullable Builder nextRequest();

  /** Throws unless an attempt may go by this copy of the catalog, whose version shards check. */
  default void requireAllowedBy(CatalogView view) {}

  /** Returns only if another request may fare better than the last, or than the making of it. */
  default void requireWorthAnother(Failure failure) {
    throw failure;
  }
}
