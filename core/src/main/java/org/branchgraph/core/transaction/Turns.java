package org.branchgraph.core.transaction;

import java.util.List;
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

  private final Gateway gateway;
  private final int layer;
  private final Claim claim;

  /** It has read under a turn, and so cannot give that back. */
  private boolean inUse;

  Turns(Gateway gateway, int layer, Claim claim) {
    this.gateway = gateway;
    this.layer = layer;
    this.claim = claim;
  }

  void noteRead(ReadReply reply) {
    inUse |= reply.getTookTurn();
  }

  boolean inUse() {
    return inUse;
  }

  /** Waits for the turn that a read of these spans lacked, and returns a stamp to read at. */
  long queue(Contention contention, List<Span> spans, Deadline deadline) {
    boolean keeps = inUse || Claims.OLDEST_FIRST.compare(claim, contention.getHolder()) < 0;
    if (!keeps && spans.size() > 1) {
      release(Reads.newBuilder().addAllSpans(spans).build());
    }
    Span span = contention.getSpan();
    TurnRequest request =
        TurnRequest.newBuilder()
            .setLayer(layer)
            .setReads(Reads.newBuilder().addSpans(span))
            .setClaim(claim.toBuilder().setHolding(keeps))
            .build();
    Router router = gateway.router();
    long position = Keys.position(layer, span.getFrom());
    return router
        .routed(
            deadline,
            map ->
                router.leaderCall(
                    map.shardAt(position).getId(), ShardCalls.QUEUE, request, deadline))
        .getStamp();
  }

  /** Lets others go on at once, instead of when the turns run out. Does not wait. */
  void release(Reads reads) {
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
