package org.branchgraph.server.front;

import io.grpc.Context;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Ends a stream from any thread, and drops what it has buffered. Closing its call would not: the
 * status queues behind the replies that the client has not taken.
 */
final class StreamReset {
  private volatile Context.@Nullable CancellableContext context;

  /** The context that the call must run in. */
  Context within(Context parent) {
    Context.CancellableContext child = parent.withCancellation();
    context = child;
    return child;
  }

  void because(String reason) {
    Context.CancellableContext call = context;
    if (call != null) {
      // The only cause for which gRPC resets the stream.
      call.cancel(new TimeoutException(reason));
    }
  }
}
