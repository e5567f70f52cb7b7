package org.branchgraph.core.transaction.commit;

import org.branchgraph.api.Resolve;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.NoBranch;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.CommitAttempt;
import org.branchgraph.core.shard.route.Outcomes;
import org.branchgraph.core.view.Views;

/** Tells a client what became of a commit whose answer it missed, and makes that final. */
public record Resolver(Catalog catalog, Views views, Outcomes outcomes) {
  /** The commit's stamp, or 0 if it never will commit. */
  public long resolve(Resolve resolve, Deadline deadline) {
    Limits.checkId(resolve.getAnchor());
    views.requirePast(resolve.getId().getSent());
    // A deleted branch still answers while it has its records, since forks may hold the commit.
    BranchRef ref = BranchRef.requested(resolve.getBranch(), resolve.getGeneration());
    if (ref.in(catalog.view()) == null && ref.in(catalog.refresh(deadline)) == null) {
      throw NoBranch.anyMore();
    }
    long anchor = Keys.position(ref.id(), Keys.header(resolve.getAnchor()));
    return outcomes.resolve(CommitAttempt.withoutUnknownFields(resolve.getId()), anchor, deadline);
  }
}
