package org.branchgraph.core.transaction.session;

import java.util.List;
import org.branchgraph.api.Begin;
import org.branchgraph.api.Commit;
import org.branchgraph.api.Request;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Attempt;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.transaction.commit.CommitTerms;
import org.branchgraph.core.transaction.commit.Committer;
import org.branchgraph.core.transaction.plan.BlindPlan;
import org.branchgraph.core.transaction.plan.Weights;
import org.branchgraph.core.transaction.read.ReplyDraft;
import org.jspecify.annotations.Nullable;

/**
 * A whole transaction in one request, whose few edits depend on nothing stored, on a branch whose
 * only shard this lane leads. It has read nothing, so it is the same whether weak or strong.
 */
final class DirectCommit extends DirectRequest {
  /** In {@link Weights}. A heavier commit gains little here, and may have to give way. */
  private static final int WEIGHT_MAX = 64 << 10;

  /** Its edits, their records, and those in the request, the log entry and the store's batch. */
  private static final int COPIES = 5;

  private final BlindPlan plan = new BlindPlan();

  DirectCommit(
      DirectPath path,
      ClientTransaction transaction,
      Request request,
      Deadline deadline,
      ReplyDraft reply,
      DirectPath.Outcome outcome) {
    super(path, transaction, request, deadline, reply, outcome);
  }

  static boolean suits(Request request) {
    return request.hasBegin()
        && request.getCommit().getIdIsNew()
        && BlindPlan.suits(request.getEditsList());
  }

  @Override
  @Nullable Promise<List<Page>> prepare() {
    Branch branch = path.views().branchAtOnce(request.getBegin());
    Commit commit = request.getCommit();
    if (branch == null
        || leadingReplica() == null
        || !path.views().isPast(commit.getId().getSent())
        || !path.views().isIssued(commit.getOwnLast())) {
      return null;
    }
    long weight = Weights.ofEdits(request.getEditsList());
    if (weight > WEIGHT_MAX || !deadline.account().tryTake(COPIES * weight)) {
      return null;
    }
    transaction.caller().requireWriterOf(branch);
    for (int i = 0; i < request.getEditsCount(); i++) {
      Limits.check(request.getEdits(i));
      plan.add(request.getEdits(i));
    }
    return path.fetchInherited(branch, plan.inheritedSpans(), 0, deadline);
  }

  /** The catalog and the leader may have changed while the pages came. */
  @Override
  @Nullable Promise<?> finish(List<Page> inherited) {
    Begin begin = request.getBegin();
    Branch branch = path.views().branchAtOnce(begin);
    Replica leader = branch == null ? null : leadingReplica();
    CommitRequest.Builder whole = CommitRequest.newBuilder();
    if (branch == null || leader == null || !plan.addTo(whole, inherited)) {
      return null;
    }
    Committer.Factory committers = path.committers();
    whole
        .setLayer(branch.getId())
        .setId(Attempt.withoutUnknownFields(request.getCommit().getId()))
        .setAfter(CommitTerms.after(branch, begin, request.getCommit().getOwnLast()))
        .setMessage(Limits.checkMessage(begin.getMessage()))
        .setClaim(CommitTerms.claim(begin, committers.clock().now(), deadline.lane().random()));
    Promise<Long> stamp = committers.until(deadline).commitOn(leader, whole, transaction.caller());
    stamp.onDone(
        done -> {
          if (done.failure() == null) {
            reply.setCommitted(done.await());
          }
        });
    return stamp;
  }

  private @Nullable Replica leadingReplica() {
    Shard shard = path.router().map().onlyShardOf(request.getBegin().getBranch());
    Replica replica = shard == null ? null : path.router().replicaHere(shard.getId());
    return replica != null && replica.isLeader() ? replica : null;
  }
}
