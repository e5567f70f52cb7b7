package org.branchgraph.console;

import io.grpc.MethodDescriptor;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;

/**
 * What the console needs of a node. Any thread may call; the methods block, and refuse by throwing
 * a {@link org.branchgraph.core.runtime.Failure}.
 */
public interface Backend {
  void requireReader(String token);

  <Q, R> R call(MethodDescriptor<Q, R> method, String token, Q request);

  /** Answers one request in a session of its own, which ends with the reply. */
  Reply ask(String token, Request request);
}
