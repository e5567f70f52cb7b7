package org.branchgraph.core.shard;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.Empty;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.shard.state.ShardState;

/** Lets one lane's shards compare the last commits that they shared with others in earlier eras. */
public record SharedCommitService(Replicas replicas) {
  public static final Method<Empty, SharedCommitList> LIST =
      new Method<>("shard.shared-commits", Empty.parser(), SharedCommitList.parser());
  public static final Method<SharedCommitList, SharedCommitVerdict> JUDGE =
      new Method<>(
          "shard.judge-shared-commits", SharedCommitList.parser(), SharedCommitVerdict.parser());

  public void serve(Rpc rpc) {
    rpc.serve(LIST, (shard, request) -> list(replicas.get(shard)));
    rpc.serve(JUDGE, (shard, request) -> judge(replicas.get(shard), request));
  }

  private static SharedCommitList list(Replica replica) {
    replica.requireLeader();
    ShardState state = replica.state();
    long eraStart = state.progress().getEraStart();
    if (state.prepares.below(0) < eraStart) {
      throw UNAVAILABLE.because("shard " + replica.id() + " has yet to decide its former commits");
    }
    SharedCommitList.Builder list =
        SharedCommitList.newBuilder().addAllCommits(state.shared.upTo(eraStart));
    for (LayerState layer : state.layers()) {
      if (layer.getHold().getDecidedAt() != 0) {
        list.addMergesBuilder()
            .setLayer(layer.getLayer())
            .setEpoch(layer.getHold().getDecidedEpoch())
            .setStamp(layer.getHold().getDecidedAt());
      }
      if (layer.getLoad().getShownAt() != 0) {
        list.addMergesBuilder()
            .setLayer(layer.getLayer())
            .setEpoch(layer.getLoad().getShownEpoch())
            .setStamp(layer.getLoad().getShownAt())
            .setIsLoad(true);
      }
    }
    return list.build();
  }

  private static SharedCommitVerdict judge(Replica replica, SharedCommitList request) {
    replica.requireLeader();
    Progress progress = replica.state().progress();
    SharedCommitVerdict.Builder verdict = SharedCommitVerdict.newBuilder();
    long safe = progress.getFormerEra().getSafe();
    if (progress.hasFormerEra()
        && (request.getMergesList().stream()
                .anyMatch(merge -> merge.getStamp() > safe && lacks(replica, merge))
            || request.getCommitsList().stream()
                .anyMatch(commit -> commit.getStamp() > safe && lacks(replica, commit)))) {
      verdict.setWholeUntil(safe);
    }
    return verdict.build();
  }

  /** One that has the merge's hold serves nothing of it until it has been given its pieces. */
  private static boolean lacks(Replica replica, DecidedMerge merge) {
    LayerState layer = replica.state().layer(merge.getLayer());
    long epoch = merge.getIsLoad() ? layer.getLoad().getEpoch() : layer.getHold().getEpoch();
    return epoch < merge.getEpoch();
  }

  /** It may have been undecided when the era ended, and is then in the journal of the new one. */
  private static boolean lacks(Replica replica, SharedCommit commit) {
    int restores = replica.restores();
    Shard shard = replica.shard();
    boolean missing =
        replica.state().prepares.of(commit.getId()).isEmpty()
            && replica.committedUnder(commit.getId(), commit.getStamp()).isEmpty();
    replica.requireSameState(restores, shard);
    EraEnd end = replica.state().progress().getFormerEra();
    long stamp = commit.getStamp();
    long journaledFrom = stamp > end.getClosed() ? Math.max(stamp, end.getNextClosed()) : stamp;
    return missing && journaledFrom >= replica.horizon().getJournal();
  }
}
