package org.branchgraph.core.branch;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Moment;
import org.branchgraph.core.shard.MomentRequest;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;

/**
 * Finds the stamp that holds the commits made by a time. That is the time itself, except while a
 * shard's stamps run ahead of the clock.
 */
record Moments(Router router) {
  long stampAt(Branch branch, long time, Deadline deadline) {
    List<Moment> moments = router.routed(deadline, map -> ask(map, branch, time, deadline));
    long lastBefore = moments.stream().mapToLong(Moment::getLastBefore).reduce(time, Math::max);
    long firstAfter =
        moments.stream().mapToLong(Moment::getFirstAfter).reduce(Long.MAX_VALUE, Math::min);
    if (firstAfter < lastBefore) {
      throw INVALID_ARGUMENT.because(
          "no stamp holds just the commits up to that time, since a shard's stamps ran ahead of the clock; stamp %s lacks the last of them, and %s has later ones too"
              .formatted(time, lastBefore));
    }
    return lastBefore;
  }

  private List<Moment> ask(CatalogView map, Branch branch, long time, Deadline deadline) {
    List<Promise<List<Moment>>> calls = new ArrayList<>();
    for (Layer layer : View.of(map, branch, Long.MAX_VALUE).layers()) {
      if (layer.stamp() > time) {
        MomentRequest request =
            MomentRequest.newBuilder()
                .setLayer(layer.id())
                .setTime(time)
                .setUntil(layer.stamp())
                .build();
        for (Shard shard : map.shardsOf(layer.id())) {
          calls.add(deadline.lane().spawn(() -> askWithParents(map, shard, request, deadline)));
        }
      }
    }
    return Promise.awaitAll(calls).stream().flatMap(List::stream).toList();
  }

  /** What was committed before a split is in the parent's journal. */
  private List<Moment> askWithParents(
      CatalogView map, Shard shard, MomentRequest request, Deadline deadline) {
    Moment own = askShard(shard.getId(), request, deadline);
    router.requireUnsplit(request.getLayer(), shard, own.getStatus());
    List<Moment> moments = new ArrayList<>(List.of(own));
    for (Shard child = own.getStatus().getShard();
        child.getBornAt() > request.getTime() && map.shard(child.getParent()) != null;
        child = moments.getLast().getStatus().getShard()) {
      moments.add(askShard(child.getParent(), request, deadline));
    }
    return moments;
  }

  private Moment askShard(int shard, MomentRequest request, Deadline deadline) {
    return router.replicaCall(shard, ShardCalls.MOMENT, request, deadline, Router.Patience.PATIENT);
  }
}
