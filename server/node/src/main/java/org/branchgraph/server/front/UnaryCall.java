package org.branchgraph.server.front;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Deadline;

/** One request and its reply. */
final class UnaryCall<Q, R> extends LaneCall<Q, R> {
  private static final long DEFAULT_TIMEOUT_MILLIS = 60_000;
  private static final long LONGEST_TIMEOUT_MILLIS = Duration.ofDays(1).toMillis();

  /** Giving up a little early lets the client hear why, instead of only that its time ran out. */
  private static final long REPLY_MARGIN_MILLIS = 100;

  private final MethodDescriptor<Q, R> method;
  private final Semaphore places;
  private final Metrics metrics;
  private final Deadline deadline;
  private final long startNanos;
  private boolean received;

  UnaryCall(
      MethodDescriptor<Q, R> method,
      ServerCall<Q, R> call,
      Metadata headers,
      Connections.Connection connection,
      Frontend frontend,
      Semaphore places,
      Metrics metrics) {
    super(call, headers, connection, frontend);
    this.method = method;
    this.places = places;
    this.metrics = metrics;
    this.startNanos = lane.nanos();
    this.deadline = lane.deadline(timeoutMillis()).abandonedWhen(this::isOver);
  }

  private static long timeoutMillis() {
    io.grpc.Deadline clients = Context.current().getDeadline();
    if (clients == null) {
      return DEFAULT_TIMEOUT_MILLIS;
    }
    long millis = Math.clamp(clients.timeRemaining(MILLISECONDS), 0, LONGEST_TIMEOUT_MILLIS);
    return millis - Math.min(REPLY_MARGIN_MILLIS, millis / 10);
  }

  /** Checks the token first, so that a stranger cannot make the node read a large message. */
  UnaryCall<Q, R> start() {
    inFiber(
        () -> {
          admit(deadline.within(AUTHENTICATION_MILLIS));
          call.request(1);
        });
    return this;
  }

  @Override
  public void onMessage(Q request) {
    received = true;
    if (!share.isClosed()) {
      inFiber(() -> answer(request));
    }
  }

  @Override
  public void onHalfClose() {
    if (!received) {
      lane.execute(() -> fail(INVALID_ARGUMENT.because("the call ended without a request")));
    }
  }

  private void answer(Q request) {
    if (isOver()) {
      return;
    } else if (!places.tryAcquire()) {
      throw UNAVAILABLE.because("the node has too many calls under way; try again shortly");
    }
    try {
      send(frontend.call(method, token, request, deadline));
      succeed();
    } finally {
      places.release();
    }
  }

  @Override
  void ended(Status status) {
    metrics.called(method, status, lane.nanos() - startNanos);
  }
}
