package org.branchgraph.core.commits;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.CommitsGrpc;
import org.branchgraph.api.GetCommitRequest;
import org.branchgraph.api.LogPage;
import org.branchgraph.api.LogRequest;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.transaction.Gateway;

/** Serves the Commits calls on one lane. */
public record CommitsApi(Gateway gateway) {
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
    BranchLog log =
        new BranchLog(gateway, gateway.views().branch(request.getBranch(), deadline), deadline);
    return request.getFollow() ? log.follow(request) : log.list(request);
  }

  private CommitInfo get(Caller caller, GetCommitRequest request, Deadline deadline) {
    Branch branch = gateway.views().branch(request.getBranch(), deadline);
    return BranchLog.ofMaker(gateway, branch, request.getStamp(), deadline)
        .commit(request.getStamp(), true);
  }
}
