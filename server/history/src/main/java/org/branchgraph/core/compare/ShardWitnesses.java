package org.branchgraph.core.compare;

import java.util.List;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StatusRequest;
import org.branchgraph.core.shard.route.Bundles;
import org.branchgraph.core.shard.route.Router;

/**
 * Lets work that only reads go on while the catalog is out of reach. This node's copy will do if
 * the shards' leaders say that the branches live, and that no later version has removed anything.
 */
record ShardWitnesses(Catalog catalog, Router router) {
  private static final long TRY_MILLIS = 2000;

  /** A catalog that is right about the branches. Without any, only the current one will do. */
  CatalogView currentAbout(List<Integer> branches, Deadline deadline) {
    for (int tries = 0; ; tries++) {
      CatalogView copy = catalog.view();
      try {
        boolean vouched =
            !catalog.isInReach()
                && !branches.isEmpty()
                && branches.stream().allMatch(id -> vouchFor(copy, id, deadline));
        return vouched ? copy : catalog.refresh(deadline.within(TRY_MILLIS));
      } catch (Failure failure) {
        deadline.backOff(tries, failure);
      }
    }
  }

  /** A sync can replace a mirror without telling its shards. */
  private boolean vouchFor(CatalogView copy, int id, Deadline deadline) {
    for (int layer = id; layer != 0; ) {
      Branch branch = copy.branch(layer);
      if (branch == null || branch.getMirror() || !vouchFor(copy, layer, layer == id, deadline)) {
        return false;
      }
      layer = branch.getParent();
    }
    return true;
  }

  private boolean vouchFor(CatalogView copy, int layer, boolean mustLive, Deadline deadline) {
    List<Shard> shards = copy.shardsOf(layer);
    List<Promise<ReplicaStatus>> answers =
        new Bundles(router)
            .callLeaders(
                shards.stream().map(Shard::getId).toList(),
                ShardCalls.LEADER_STATUS,
                StatusRequest.newBuilder().setLayer(layer).setConfirm(true).build(),
                deadline.halfWithin(TRY_MILLIS));
    for (int i = 0; i < shards.size(); i++) {
      Promise<ReplicaStatus> answer = answers.get(i);
      ReplicaStatus status =
          answer.settle() == null ? answer.await() : ReplicaStatus.getDefaultInstance();
      if (!status.hasRemovedIn()
          || status.getRemovedIn() > copy.version()
          || status.getShard().getTo() != shards.get(i).getTo()
          || (mustLive && !status.getWritable())) {
        return false;
      }
    }
    return true;
  }
}
