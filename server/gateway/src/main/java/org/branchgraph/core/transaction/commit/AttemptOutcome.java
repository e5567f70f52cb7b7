package org.branchgraph.core.transaction.commit;

import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.runtime.Failure;

/** How one attempt of a commit ended, by what is to be done about it. */
sealed interface AttemptOutcome {
  record Committed(long stamp) implements AttemptOutcome {}

  /** Nothing was sent, since the request cannot be made yet. */
  record Unfinished() implements AttemptOutcome {}

  /** A lock or a change of leader was in the way. The same request may pass a little later. */
  record Busy(Failure why) implements AttemptOutcome {}

  /** It might have been stamped below an acknowledged commit of the same record. */
  record Unordered(Failure why, long tookMillis) implements AttemptOutcome {}

  /** A shard of that map has been split. */
  record RouteOutdated(Failure why, CatalogView map) implements AttemptOutcome {}

  /** The request must not be sent again. Its {@link CommitSource} says whether another may be. */
  record Failed(Failure why) implements AttemptOutcome {}
}
