package org.branchgraph.pump;

import org.branchgraph.api.Carried;

/**
 * The calls in which the source's nodes carried chunks, and where the time of those went that
 * succeeded. Each time is a sum.
 *
 * @param repeated those that failed, so that their chunks were cut and sent again
 * @param deliveringMillis from the cut to the partner's answer
 * @param partnerMillis the part of that at the partner
 * @param writingMillis the part of that in which the partner wrote to its shards
 */
public record NodeCalls(
    long succeeded,
    long repeated,
    long cuttingMillis,
    long deliveringMillis,
    long partnerMillis,
    long writingMillis) {
  public static final NodeCalls NONE = new NodeCalls(0, 0, 0, 0, 0, 0);

  static NodeCalls of(Carried reply) {
    return reply.hasObstacle()
        ? new NodeCalls(0, 1, 0, 0, 0, 0)
        : new NodeCalls(
            1,
            0,
            reply.getCuttingMillis(),
            reply.getDeliveringMillis(),
            reply.getApplied().getMillis(),
            reply.getApplied().getWritingMillis());
  }

  NodeCalls plus(NodeCalls more) {
    return new NodeCalls(
        succeeded + more.succeeded,
        repeated + more.repeated,
        cuttingMillis + more.cuttingMillis,
        deliveringMillis + more.deliveringMillis,
        partnerMillis + more.partnerMillis,
        writingMillis + more.writingMillis);
  }
}
