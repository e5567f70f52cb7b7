package org.branchgraph.core.commits;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import java.util.List;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.CommitsGrpc;
import org.branchgraph.api.GetCommitRequest;
import org.branchgraph.api.LogPage;
import org.branchgraph.api.LogRequest;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.JobGate;
import org.branchgraph.core.view.Views;

/** Serves the Commits calls on one lane. */
public final class CommitsApi {
  private static final int PAGES_AT_ONCE = 16;
  private static final int PAGES_WAITING = 4096;

  private final Views views;
  private final BranchLog.Factory logs;

  /** Bounds the memory of the pages, and the workers that read journals for them. */
  private final JobGate pages;

  public CommitsApi(Views views, BranchLog.Factory logs) {
    this.views = views;
    this.logs = logs;
    pages = new JobGate(logs.router().lane(), logs.heap(), PAGES_AT_ONCE, PAGES_WAITING);
  }

  public void register(Api api) {
    api.serve(CommitsGrpc.getLogMethod(), Caller.Role.READER, this::log);
    api.serve(CommitsGrpc.getGetCommitMethod(), Caller.Role.READER, this::get);
  }

  private LogPage log(Caller caller, LogRequest request, Deadline deadline) {
    if (request.getSince() < 0) {
      throw INVALID_ARGUMENT.because(request.getSince() + " is no stamp: it is not positive");
    } else if (!request.getId().isEmpty()) {
      Limits.checkId(request.getId());
    }
    for (Branch branch = views.branch(request.getBranch(), deadline); ; ) {
      try {
        return page(branch, request, deadline);
      } catch (Failure failure) {
        // A name may have passed to another branch meanwhile.
        Branch heir =
            failure.kind() == NOT_FOUND ? views.branch(request.getBranch(), deadline) : branch;
        if (heir.getId() == branch.getId()) {
          throw failure;
        }
        branch = heir;
      }
    }
  }

  private LogPage page(Branch branch, LogRequest request, Deadline deadline) {
    BranchLog log = logs.of(branch, deadline);
    return request.getFollow()
        ? log.follow(request, pages)
        : pages.pass(List.of(branch.getId(), request.getId()), deadline, () -> log.list(request));
  }

  private CommitInfo get(Caller caller, GetCommitRequest request, Deadline deadline) {
    Branch branch = views.branch(request.getBranch(), deadline);
    BranchLog.Found found =
        logs.find(
            branch,
            request.getStamp(),
            deadline,
            log ->
                pages.pass(branch.getId(), deadline, () -> log.commit(request.getStamp(), true)));
    CommitInfo commit = found.commit();
    if (found.shownBy().getId() == branch.getId()) {
      return commit;
    } else if (!commit.hasChanges() && !request.getTakesSnapshots()) {
      throw NOT_FOUND.because(
          "a rebase has brought this commit; ask '%s' for it, or use a newer client"
              .formatted(found.shownBy().getName()));
    }
    Snapshots snapshots = new Snapshots(logs.catalog(), views);
    return commit.toBuilder()
        .setBefore(snapshots.at(found.shownBy(), commit.getStampBefore(), deadline))
        .setAfter(snapshots.at(found.shownBy(), commit.getStamp(), deadline))
        .build();
  }
}
