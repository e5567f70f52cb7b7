package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.HistoryRequest;
import org.branchgraph.api.LogPage;
import org.branchgraph.api.LogRequest;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Revision;
import org.branchgraph.api.Revisions;
import org.branchgraph.api.Snapshot;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph;
import org.jspecify.annotations.Nullable;

/** What users do with the name of a branch, whichever stored branch it stands for. */
record Names(Site site) {
  /** Null if it succeeds. */
  @Nullable ErrorCode undelete(String name) {
    return ClientError.codeOf(
        () -> site.client.call(BranchesGrpc.getUndeleteBranchMethod(), of(name)));
  }

  /** Null if it succeeds. */
  @Nullable ErrorCode purge(String name) {
    return ClientError.codeOf(
        () -> site.client.call(BranchesGrpc.getPurgeBranchMethod(), of(name)));
  }

  long rebase(String name) {
    MergeResult result = new Commits(site).rebase(name, MergeRequest.Side.NEITHER);
    assertThat(result.getRebased()).isNotEmpty();
    return result.getStamp();
  }

  Graph graphAt(String name, long stamp) {
    SimTransaction past = site.branch(name).at(stamp);
    Graph graph = Site.graph(past);
    past.rollback();
    return graph;
  }

  long setFlow(String name, String id, long flow) {
    return site.branch(name).write(tx -> tx.set(id, Map.of("flow", flow)));
  }

  /** What a watch gives after the stamp, up to the branch's present. */
  List<CommitInfo> watch(String name, long after) {
    long now = site.branch(name).latestStamp();
    List<CommitInfo> commits = new ArrayList<>();
    LogRequest rest =
        Commits.of(name)
            .setSince(after)
            .setFollow(true)
            .setLimit(site.world.pick(List.of(1, 0)))
            .build();
    while (rest.getSince() < now) {
      LogPage page = new Commits(site).page(rest);
      commits.addAll(page.getCommitsList());
      rest = page.getRest();
    }
    return commits;
  }

  /** As clients read them where a commit comes without. */
  DiffPage changes(String name, CommitInfo commit) {
    LongFunction<Snapshot> at =
        stamp -> site.inspector.snapshots(List.of(name), stamp).get(0).getSnapshot();
    DiffPage.Builder all = DiffPage.newBuilder();
    site.inspector.diff(
        at.apply(commit.getStampBefore()), at.apply(commit.getStamp()), all::mergeFrom);
    return all.clearRest().build();
  }

  /** Newest first, read in pages of a random size. */
  List<Revision> history(String name, String id) {
    var request =
        HistoryRequest.newBuilder()
            .setBranch(name)
            .setId(id)
            .setLimit(site.world.pick(List.of(1, 2, 0)));
    List<Revision> all = new ArrayList<>();
    while (true) {
      Revisions page = site.client.call(CompareGrpc.getHistoryMethod(), request.build());
      all.addAll(page.getRevisionsList());
      if (!page.getMore()) {
        return all;
      }
      request.setBefore(all.getLast().getStamp());
    }
  }

  private static BranchName of(String name) {
    return BranchName.newBuilder().setName(name).build();
  }
}
