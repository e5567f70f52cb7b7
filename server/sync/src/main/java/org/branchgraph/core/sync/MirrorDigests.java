package org.branchgraph.core.sync;

import static org.branchgraph.core.runtime.Failure.Kind.DENIED;

import com.google.common.collect.Lists;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.DigestPage;
import org.branchgraph.api.PageRequest;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.SnapshotList;
import org.branchgraph.api.SnapshotsRequest;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.sync.lineage.Copies;

/** Digests of what one source has sent, for a token that may read nothing else. */
record MirrorDigests(Api api, Catalog catalog) {
  SnapshotList snapshots(String origin, SnapshotsRequest request, Deadline deadline) {
    SnapshotsRequest own =
        request.toBuilder()
            .clearBranches()
            .addAllBranches(Lists.transform(request.getBranchesList(), name -> origin + "/" + name))
            .build();
    SnapshotList found =
        api.callWithin(CompareGrpc.getSnapshotsMethod(), Caller.SYSTEM, own, deadline);
    found
        .getSnapshotsList()
        .forEach(each -> requireFrom(origin, catalog.view(), each.getSnapshot()));
    return found;
  }

  DigestPage digest(String origin, PageRequest request, Deadline deadline) {
    CatalogView view = catalog.refresh(deadline);
    requireFrom(origin, view, request.getTo());
    if (request.hasFrom()) {
      requireFrom(origin, view, request.getFrom());
    }
    // A lease would hold back the pruning of all the partner's branches.
    PageRequest withoutLease = request.toBuilder().clearKeep().build();
    return api.callWithin(CompareGrpc.getDigestMethod(), Caller.SYSTEM, withoutLease, deadline);
  }

  private static void requireFrom(String origin, CatalogView view, Snapshot snapshot) {
    var branch = Snapshots.branch(view, snapshot.getBranch());
    if (!branch.getMirror() || !Copies.originOf(view, branch).equals(origin)) {
      throw DENIED.because("this call reads only the mirrors under '" + origin + "/'");
    }
  }
}
