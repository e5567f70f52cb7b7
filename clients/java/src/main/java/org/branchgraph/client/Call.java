package org.branchgraph.client;

import java.util.concurrent.TimeUnit;
import org.branchgraph.api.Request;

/** One request of a session. Exactly one of its two callbacks is called. */
abstract class Call {
  /** The session adds the id, the timeout and a commit's {@code sent}. */
  final Request.Builder request;

  /** When to give up, on {@link System#nanoTime}. */
  final long deadline;

  /** Whether to give up as soon as the node falls silent, because another could take over. */
  final boolean movable;

  final long madeAt = System.nanoTime();
  final Caller caller = Caller.current();

  /** Whether a slower answer would hold up the caller's next call. */
  final boolean hurried;

  /** Whether the node may have received the request. */
  boolean sent;

  Call(Request.Builder request, long deadline, boolean movable) {
    this.request = request;
    this.deadline = deadline;
    this.movable = movable;
    hurried = !request.hasRollback() && caller.isHurried(madeAt, request.hasBegin());
  }

  /** The node answered, perhaps with a problem. */
  abstract void answered(Answer answer);

  /** No answer will come. */
  abstract void failed(BranchgraphException error);

  /** The time that the node gets: less than the client's, so that its answer arrives. */
  final int nodeTimeoutMillis(long now) {
    long left = TimeUnit.NANOSECONDS.toMillis(deadline - now);
    return (int) Math.max(1, left - Math.min(left / 4, 250));
  }
}
