package org.branchgraph.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One call's way from node to node: where to try next, how long to wait, and when to give up. */
final class Attempts {
  /** A refusal that took this long suggests a node without a majority, not a busy one. */
  static final long SLOW = MILLISECONDS.toNanos(500);

  /** Too little time for another attempt. */
  private static final long RESERVE = MILLISECONDS.toNanos(150);

  private final Nodes nodes;

  /** The one pool that connects to lanes: a second connection to a lane would halve its batches. */
  private final Nodes lanes;

  private final long deadline;
  private @Nullable Node failedNode;
  private @Nullable FreshSearch search;
  private long startedAt = System.nanoTime();
  private int failures;
  private int slowFailures;

  Attempts(Nodes nodes, Nodes lanes, long deadline) {
    this.nodes = nodes;
    this.lanes = lanes;
    this.deadline = deadline;
  }

  long deadline() {
    return deadline;
  }

  /**
   * Whether to leave a silent node. When several seem silent, a slow line is the likelier cause.
   */
  boolean mayMove() {
    return slowFailures < 2 || (search != null && !search.isExhausted());
  }

  Node next(String hint) {
    return next(hint, 0);
  }

  /** With the lane of the hinted node to use, or 0 for any. */
  Node next(String hint, int lane) {
    startedAt = System.nanoTime();
    if (search != null) {
      return search.next();
    }
    Node onLane = lane == 0 || failedNode != null ? null : lanes.onLane(hint, lane);
    if (onLane == null) {
      return nodes.choose(hint, failedNode);
    }
    // The node's other connections may be idle, and would take as long again to notice its fault.
    return onLane.isHealthy() ? onLane : nodes.choose(hint, nodes.named(hint));
  }

  /** The deadline of an attempt that could be repeated: the first leaves time for other nodes. */
  long attemptDeadline() {
    return failures == 0 && search == null && nodes.hasSeveral() ? share(1, 4) : deadline;
  }

  /** Whether a node besides the one just chosen might have a fresh snapshot. */
  boolean wantsFresh() {
    return search == null ? nodes.hasChoice() : !search.isExhausted();
  }

  /** Notes that the node is cut off from the replicas with these addresses. */
  void cutOff(Node node, List<String> unreached) {
    node.shun();
    if (search == null) {
      search = new FreshSearch(nodes, node, unreached);
    } else {
      search.cutOff(node);
    }
  }

  /** The moment at which this share of the remaining time is over. */
  long share(int numerator, int denominator) {
    long now = System.nanoTime();
    return now + (deadline - now) / denominator * numerator;
  }

  /** Notes a failed attempt, and returns whether there is time for another. */
  boolean failed(Node node) {
    long now = System.nanoTime();
    failures++;
    failedNode = nodes.named(node.address());
    if (now - startedAt > SLOW) {
      // One that still commits is only busy, and the others would have to pass its work on to it.
      if (!node.hasCommittedSince(now - SLOW)) {
        node.shun();
        failedNode.shun();
      }
      slowFailures++;
    }
    return deadline - now > RESERVE;
  }

  /** Has the same node tried again after a pause, and returns whether there is time for that. */
  boolean postponed() {
    failures += 2;
    return deadline - System.nanoTime() > RESERVE;
  }

  /** Completes when the next attempt may start. The first change of node is immediate. */
  CompletableFuture<Boolean> pause() {
    return failures <= 1 ? CompletableFuture.completedFuture(true) : Futures.backoff(failures);
  }
}
