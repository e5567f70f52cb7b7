package org.branchgraph.pump;

import io.grpc.MethodDescriptor;
import java.time.Duration;

/** A cluster's API. The Java client's {@code database::call} is one. */
public interface Remote {
  /** Long enough for a node to be started again, and for the largest page. */
  Duration PATIENCE = Duration.ofMinutes(2);

  /** Calls any node, and others if that one is lost or unavailable, while the timeout lasts. */
  <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout);

  default <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
    return call(method, request, PATIENCE);
  }
}
