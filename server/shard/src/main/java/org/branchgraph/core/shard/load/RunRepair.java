package org.branchgraph.core.shard.load;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.List;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.JobGate;
import org.branchgraph.core.shard.LoadRun;
import org.branchgraph.core.shard.Replica;

/**
 * Fetches the runs that a replica lacks from the others. Stores do not keep runs apart, so it takes
 * all of the load's rows in their range.
 */
record RunRepair(
    Rpc rpc, Replica replica, Deposits deposits, JobGate copies, int layer, long epoch) {
  private static final long ASK_MILLIS = 3000;
  private static final long PAGE_MILLIS = 20_000;

  /** False if every other member has answered that it lacks one too. */
  boolean complete() {
    List<LoadRun> lacking = lacking();
    Failure trouble = null;
    for (Member other : replica.log().members()) {
      if (!lacking.isEmpty() && !other.getNode().equals(rpc.self())) {
        try {
          copies.pass(other.getNode(), () -> copy(other.getNode(), lacking()));
        } catch (Failure failure) {
          trouble = failure;
        }
        lacking = lacking();
      }
    }
    if (!lacking.isEmpty() && trouble != null) {
      throw UNAVAILABLE.because("rows cannot be fetched: " + trouble.getMessage());
    }
    return lacking.isEmpty();
  }

  private List<LoadRun> lacking() {
    LoadService.requireOpen(replica, layer, epoch);
    int restores = replica.restores();
    Shard shard = replica.shard();
    List<LoadRun> named = replica.state().runs.of(layer);
    List<LoadRun> lacking = rpc.lane().offload(() -> deposits.lacking(shard, named)).await();
    replica.requireSameState(restores, shard);
    return lacking;
  }

  private Done copy(String node, List<LoadRun> lacking) {
    int restores = replica.restores();
    Shard shard = replica.shard();
    RowsRequest.Builder request = RowsRequest.newBuilder().setLayer(layer).setEpoch(epoch);
    lacking.forEach(run -> request.addRuns(run.getId()));
    List<Long> theirs = ask(node, request, ASK_MILLIS).getRunsList();
    List<LoadRun> runs = lacking.stream().filter(run -> theirs.contains(run.getId())).toList();
    if (runs.isEmpty()) {
      return Done.DONE;
    }
    long first = runs.stream().mapToLong(LoadRun::getFrom).min().orElseThrow();
    long last = runs.stream().mapToLong(LoadRun::getTo).max().orElseThrow();
    long from = Math.max(shard.getFrom(), first);
    long to = Math.min(shard.getTo(), last);
    request.clearRuns().addAllRuns(theirs).setTo(to);
    request.setFrom(ByteString.copyFrom(Longs.toByteArray(from)));
    DepositPiece.Builder piece =
        DepositPiece.newBuilder().setShard(replica.id()).setFrom(from).setTo(to);
    while (!request.getFrom().isEmpty()) {
      RowsPage page = ask(node, request, PAGE_MILLIS);
      if (!page.getRunsList().equals(theirs)) {
        throw UNAVAILABLE.because("node " + node + " no longer has the rows");
      }
      store(piece.setRows(page.getRows()));
      request.setFrom(page.getResume());
    }
    // A snapshot may have replaced the earlier pages. If one still does, the tallies will differ.
    replica.requireSameState(restores, shard);
    store(piece.clearRows().addAllRuns(theirs));
    return Done.DONE;
  }

  private RowsPage ask(String node, RowsRequest.Builder request, long millis) {
    return rpc.call(
            node, replica.id(), LoadCalls.ROWS, request.build(), rpc.lane().deadline(millis))
        .await();
  }

  private void store(DepositPiece.Builder piece) {
    Deposit deposit = Deposit.newBuilder().setLayer(layer).setEpoch(epoch).addPieces(piece).build();
    if (rpc.lane().offload(() -> deposits.store(deposit)).await().getShardsCount() == 0) {
      throw UNAVAILABLE.because("the replica no longer takes the rows");
    }
  }
}
