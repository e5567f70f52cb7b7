package org.branchgraph.core.shard;

import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;

import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.state.CommitIndex;
import org.branchgraph.core.shard.state.MetaKeys;
import org.branchgraph.core.store.Store;

/** Answers for one lane's shards which commits a layer has. */
public final class CommitService {
  public static final Method<CommitsQuery, IndexedCommits> COMMITS =
      new Method<>("commits.read", CommitsQuery.parser(), IndexedCommits.parser());

  private CommitService() {}

  public static void serve(Rpc rpc, Store store, Replicas replicas) {
    rpc.serve(COMMITS, (shard, query) -> read(replicas.get(shard), store, query, rpc.lane()));
  }

  /**
   * Waits. Any replica answers that has all of the layer's commits up to the query's end. So does
   * one that holds none of the layer any more, since its journal can get no more of them.
   */
  public static IndexedCommits read(Replica replica, Store store, CommitsQuery query, Lane lane) {
    int layer = query.getLayer();
    int restores = replica.restores();
    requireSameJournal(replica, restores);
    long first = Keys.firstPosition(layer);
    long from = Math.max(0, replica.shard().getFrom() - first);
    long to = Math.min(Spans.HASHES, replica.shard().getTo() - first);
    if (from < to) {
      replica.awaitReadable(layer, Spans.hashes(from, to), query.getUntil(), true);
    }
    CommitIndex index = new CommitIndex(store, new MetaKeys(replica.id()));
    IndexedCommits.Builder answer = lane.offload(() -> index.read(query)).await();
    requireSameJournal(replica, restores);
    return answer
        .setStatus(replica.status(layer))
        .setForgottenUntil(
            Math.max(
                replica.horizon().getJournal() - 1, replica.state().progress().getIndexedSince()))
        .build();
  }

  /** A snapshot replaces the journal, and the removal of a replica erases it. */
  private static void requireSameJournal(Replica replica, int restores) {
    if (!replica.hasState() || replica.restores() != restores) {
      throw WRONG_REPLICA.because("this replica of shard " + replica.id() + " is catching up");
    }
  }
}
