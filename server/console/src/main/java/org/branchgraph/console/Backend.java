package org.branchgraph.console;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import org.branchgraph.api.Request;
import org.branchgraph.core.runtime.Account;

/**
 * What the console needs of a node. Any thread may call; the methods block, and refuse by throwing
 * a {@link org.branchgraph.core.runtime.Failure}.
 */
public interface Backend {
  void requireReader(String token);

  <Q, R> R call(MethodDescriptor<Q, R> method, String token, Q request);

  /** Answers one request in a session of its own, which ends with the encoded {@code Replies}. */
  ByteString ask(String token, Request request);

  /** Draws on the node's memory until the account is closed. */
  default Account reserve(long bytes) {
    return Account.UNMETERED;
  }
}
