package org.branchgraph.client;

import java.util.concurrent.TimeUnit;
import org.branchgraph.api.Request;
import org.jspecify.annotations.Nullable;

/** One request of a session. Exactly one of its two callbacks is called. */
abstract class Call {
  /** The patience of a call that no other node could take over. */
  static final int STAYS = Integer.MAX_VALUE;

  /** The session adds the id, the timeout and a commit's {@code sent}. */
  final Request.Builder request;

  /** When to give up, on {@link System#nanoTime}. */
  final long deadline;

  /** How many times the usual silence it waits before it leaves the node for another. */
  final int patience;

  final long madeAt = System.nanoTime();
  final Caller caller = Caller.current();

  /** Whether a slower answer would hold up the caller's next call. */
  boolean hurried;

  /** Whether its caller does nothing else until it has ended. */
  boolean blocks;

  /** Whether it leaves a node that says that it is cut off, once it has waited a moment. */
  boolean leavesIfCutOff;

  /** Whether it is so cheap to repeat that it leaves a node that has stalled for a moment. */
  boolean leavesIfStalled;

  /** Whether the node may have received the request. */
  boolean sent;

  /** The thread that blocks for it and serves the socket meanwhile, if any. */
  @Nullable Thread waiter;

  /** Whether one of its callbacks has run. */
  volatile boolean ended;

  /** Its size, once it is sent. */
  int bytes;

  /** Set if the node has ended the session over this call. */
  @Nullable BranchgraphException refusal;

  Call(Request.Builder request, long deadline, int patience) {
    this.request = request;
    this.deadline = deadline;
    this.patience = patience;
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
