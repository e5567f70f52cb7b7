package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.LOCKED;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.Claim;
import org.branchgraph.core.shard.Claims;
import org.branchgraph.core.shard.Contention;
import org.branchgraph.core.shard.ReadReply;
import org.branchgraph.core.shard.Reads;
import org.branchgraph.core.shard.Router;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.TurnRequest;

/**
 * One strong transaction's turns at busy entities. A read takes those that are free, and is turned
 * back from one that is not. The transaction then queues there with empty hands, unless it is the
 * older of the two: turns held in a long queue would run out unused, and hold up others meanwhile.
 */
final class Turns {
  private static final long RELEASE_MILLIS = 1000;

  /** Shorter than the wait for an answer, so that a queue is never taken for a dead node. */
  private static final long ASK_MILLIS = 500;

  /** A turn that came later than this before the deadline would go unused, and hold up others. */
  private static final long RESERVE_MILLIS = 100;

  private final Gateway gateway;
  private final int layer;
  private final Claim claim;

  /** Where it may have a turn. */
  private final Set<Span> held = new LinkedHashSet<>(0);

  /** It has read under a turn, and so cannot give that back. */
  private boolean inUse;

  Turns(Gateway gateway, int layer, Claim claim) {
    this.gateway = gateway;
    this.layer = layer;
    this.claim = claim;
  }

  void noteRead(List<Span> spans, ReadReply reply) {
    if (reply.getTookTurn()) {
      inUse = true;
      held.addAll(spans);
    }
  }

  /** Waits for the turn that a read of these spans lacked, and returns a stamp to read at. */
  long queue(Contention contention, List<Span> spans, Deadline deadline) {
    boolean keeps = inUse || Claims.OLDEST_FIRST.compare(claim, contention.getHolder()) < 0;
    if (spans.size() > 1) {
      held.addAll(spans);
    }
    if (!keeps) {
      release();
    }
    Span span = contention.getSpan();
    held.add(span);
    TurnRequest.Builder request =
        TurnRequest.newBuilder()
            .setLayer(layer)
            .setReads(Reads.newBuilder().addSpans(span))
            .setClaim(claim.toBuilder().setHolding(keeps))
            .setBound(inUse);
    long millis = deadline.millisLeft();
    Deadline patience = deadline.within(millis - Math.min(millis / 4, RESERVE_MILLIS));
    while (!patience.passed()) {
      request.setWaitMillis((int) Math.min(ASK_MILLIS, patience.millisLeft()));
      long stamp = ask(Keys.position(layer, span.getFrom()), request.build(), deadline);
      if (stamp != 0) {
        return stamp;
      }
    }
    throw LOCKED.because("many transactions are queuing for the same entity");
  }

  private long ask(long position, TurnRequest request, Deadline deadline) {
    Router router = gateway.router();
    return router
        .routed(
            deadline,
            map ->
                router.leaderCall(
                    map.shardAt(position).getId(), ShardCalls.QUEUE, request, deadline))
        .getStamp();
  }

  /** Lets others go on at once, instead of when the turns run out. Does not wait. */
  void release() {
    if (held.isEmpty()) {
      return;
    }
    Reads reads = Reads.newBuilder().addAllSpans(held).build();
    held.clear();
    TurnRequest.Builder request = TurnRequest.newBuilder().setLayer(layer).setClaim(claim);
    Router router = gateway.router();
    Deadline deadline = gateway.lane().deadline(RELEASE_MILLIS);
    gateway
        .lane()
        .start(
            () ->
                Participants.split(gateway.catalog().view(), layer, reads)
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
