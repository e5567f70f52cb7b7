package org.branchgraph.core.commits;

import java.util.function.Function;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.shard.CommitsQuery;
import org.branchgraph.core.shard.IndexedCommit;
import org.branchgraph.core.shard.IndexedCommits;

/**
 * Shows a rebase as one commit, at the stamp from which the name means the new branch. Its changes
 * are the difference between the two branches, so it comes without keys.
 */
final class RebaseCommit {
  private RebaseCommit() {}

  static IndexedCommits amongThose(
      Branch branch,
      CommitsQuery.Builder query,
      Function<CommitsQuery.Builder, IndexedCommits> stored) {
    long shownAt = branch.getRebasedAt();
    long since = query.getSince();
    if (since >= shownAt) {
      return stored.apply(query);
    } else if (query.getUntil() < shownAt) {
      return IndexedCommits.newBuilder().setReached(since).build();
    }
    long storedAt = branch.getRebaseMergedAt();
    IndexedCommits.Builder found = stored.apply(query.setSince(storedAt - 1)).toBuilder();
    for (IndexedCommit.Builder commit : found.getCommitsBuilderList()) {
      if (commit.getStamp() == storedAt) {
        commit.setStamp(shownAt).clearKeys().setMoreKeys(true);
      }
    }
    long reached = found.getReached();
    return found.setReached(reached < storedAt ? since : Math.max(reached, shownAt)).build();
  }
}
