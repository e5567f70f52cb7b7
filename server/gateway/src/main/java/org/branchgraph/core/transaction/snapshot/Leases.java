package org.branchgraph.core.transaction.snapshot;

import static org.branchgraph.core.runtime.Failure.Kind.CONTENDED;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.Claim;
import org.branchgraph.core.shard.Claims;
import org.branchgraph.core.shard.Contention;
import org.branchgraph.core.shard.LayerPages;
import org.branchgraph.core.shard.Reads;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.TurnRequest;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.commit.Participants;

/**
 * One strong transaction's leases on busy entities. A read takes those that are free, and is turned
 * back from one that is not. Unless it is the older, or has read under one or queued for it, the
 * transaction then gives its leases back and queues with empty hands: in a long queue they would
 * end unused, and hold up others.
 */
final class Leases {
  private static final long RELEASE_MILLIS = 1000;

  /** Shorter than the wait for an answer, so that a queue is never taken for a dead node. */
  private static final long ASK_MILLIS = 500;

  private final Router router;
  private final int layer;
  private final Claim claim;

  /** Where it may have a lease. */
  private final Set<Span> held = new LinkedHashSet<>(0);

  /** It has read under a lease or has queued for it, and so does not give that back. */
  private boolean inUse;

  Leases(Router router, int layer, Claim claim) {
    this.router = router;
    this.layer = layer;
    this.claim = claim;
  }

  void noteRead(List<Span> spans, LayerPages reply) {
    if (reply.tookLease()) {
      inUse = true;
      held.addAll(spans);
    }
  }

  /**
   * Waits for the lease that a read of these spans lacked, and returns a stamp to read at. It
   * spends at most half of its time on that, so that no lease goes to a caller who is about to give
   * up.
   */
  long queue(Contention contention, List<Span> spans, Deadline deadline) {
    Span contended = Span.of(contention.getSpan());
    boolean keeps = inUse || Claims.OLDEST_FIRST.compare(claim, contention.getHolder()) < 0;
    if (spans.size() > 1) {
      held.addAll(spans);
    }
    if (!keeps) {
      release();
    }
    held.add(contended);
    TurnRequest.Builder request =
        TurnRequest.newBuilder()
            .setLayer(layer)
            .setReads(Reads.newBuilder().addSpans(contention.getSpan()))
            .setClaim(claim)
            .setHolding(keeps);
    Deadline patience = deadline.within(deadline.millisLeft() / 2);
    while (!patience.passed()) {
      request.setWaitMillis((int) Math.min(ASK_MILLIS, patience.millisLeft()));
      long stamp = ask(contended.position(layer), request.build(), deadline);
      if (stamp != 0) {
        inUse = true;
        return stamp;
      }
    }
    throw CONTENDED.because("many transactions are queuing for the same entity");
  }

  private long ask(long position, TurnRequest request, Deadline deadline) {

    return router
        .routed(
            deadline,
            map ->
                router.leaderCall(
                    map.shardAt(position).getId(), ShardCalls.QUEUE, request, deadline))
        .getStamp();
  }

  /** Lets others go on at once, instead of when the leases run out. Does not wait. */
  void release() {
    if (held.isEmpty()) {
      return;
    }
    Reads reads = Reads.newBuilder().addAllSpans(Span.toMessages(held)).build();
    held.clear();
    TurnRequest.Builder request = TurnRequest.newBuilder().setLayer(layer).setClaim(claim);

    Deadline deadline = router.lane().deadline(RELEASE_MILLIS);
    router
        .lane()
        .start(
            () ->
                Participants.split(router.map(), layer, reads)
                    .forEach(
                        (shard, part) ->
                            router.send(
                                router.leaderOf(shard, deadline),
                                shard,
                                ShardCalls.RELEASE,
                                request.setReads(part).build(),
                                deadline)));
  }
}
