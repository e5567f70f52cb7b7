package org.branchgraph.sim.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.CommitRange;
import org.branchgraph.api.CommitsGrpc;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.GetCommitRequest;
import org.branchgraph.api.LogPage;
import org.branchgraph.api.LogRequest;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.core.compare.Snapshots;

/** Reads the logs of a cluster's branches, and replays their commits. */
record Commits(Site site) {
  LogPage page(LogRequest request) {
    return site.client.call(CommitsGrpc.getLogMethod(), request);
  }

  /** In pages of a random size. */
  List<CommitInfo> log(LogRequest.Builder request) {
    LogPage page = page(request.setLimit(site.world.pick(List.of(1, 3, 0))).build());
    List<CommitInfo> all = new ArrayList<>(page.getCommitsList());
    while (page.hasRest()) {
      page = page(page.getRest());
      all.addAll(page.getCommitsList());
    }
    return all;
  }

  List<Long> stamps(LogRequest.Builder request) {
    return log(request).stream().map(CommitInfo::getStamp).toList();
  }

  static LogRequest.Builder of(String branch) {
    return LogRequest.newBuilder().setBranch(branch);
  }

  CommitInfo get(String branch, long stamp) {
    return site.client.call(
        CommitsGrpc.getGetCommitMethod(),
        GetCommitRequest.newBuilder().setBranch(branch).setStamp(stamp).build());
  }

  DiffPage diff(String branch, long from, long to) {
    int id = site.branch(branch).id();
    DiffPage.Builder all = DiffPage.newBuilder();
    site.inspector.diff(Snapshots.of(id, from), Snapshots.of(id, to), all::mergeFrom);
    return all.clearRest().build();
  }

  MergeResult revert(String branch, long stamp, MergeRequest.Side prefer) {
    return run(branch, branch, request -> request.setRevert(only(stamp)).setPrefer(prefer));
  }

  MergeResult pick(String source, long stamp, String target, MergeRequest.Side prefer) {
    return run(source, target, request -> request.setPick(only(stamp)).setPrefer(prefer));
  }

  MergeResult reset(String branch, long stamp) {
    return run(branch, branch, request -> request.setResetTo(stamp));
  }

  MergeResult rebase(String branch, MergeRequest.Side prefer) {
    return run(branch, branch, request -> request.setRebaseAt(0).setPrefer(prefer));
  }

  MergeResult run(String source, String target, UnaryOperator<MergeRequest.Builder> kind) {
    Merges merges = new Merges(site);
    return merges.run(kind.apply(merges.request(source, target)));
  }

  private static CommitRange only(long stamp) {
    return CommitRange.newBuilder().setFirst(stamp).setLast(stamp).build();
  }
}
