package org.branchgraph.server.front;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.util.concurrent.Semaphore;
import org.branchgraph.core.runtime.Failure;

/** Bounds the number of open streams of the services that it intercepts, over all connections. */
final class Places implements ServerInterceptor {
  private final Semaphore free;

  Places(int count) {
    free = new Semaphore(count);
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (!free.tryAcquire()) {
      Failure full = UNAVAILABLE.because("this node has too many streams open; try again shortly");
      call.close(LaneCall.statusOf(full), LaneCall.trailersOf(full));
      return new ServerCall.Listener<>() {};
    }
    // However a stream ends, its context is cancelled.
    Context.current().addListener(ended -> free.release(), Runnable::run);
    return next.startCall(call, headers);
  }
}
