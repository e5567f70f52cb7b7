package org.branchgraph.core.node;

import io.grpc.MethodDescriptor;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.api.Requests;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.transaction.read.ReplyBatch;
import org.branchgraph.core.transaction.session.Session;
import org.branchgraph.core.transaction.session.Surroundings;

/**
 * Where clients enter one lane. The methods that take a token run in a fiber of that lane, and
 * throw {@code DENIED} for a bad token or {@code UNAVAILABLE} before the node has joined its
 * cluster.
 */
public interface Frontend {
  Lane lane();

  /** The unary calls. They are the same on every lane, and known before the node starts. */
  Collection<MethodDescriptor<?, ?>> methods();

  Caller authenticate(String token, Deadline deadline);

  <Q, R> R call(MethodDescriptor<Q, R> method, String token, Q request, Deadline deadline);

  /**
   * Opens a stream of transactions.
   *
   * @param ended told if the node ends the stream, which it does when the token is revoked
   */
  Stream open(String token, Consumer<ReplyBatch> replies, Consumer<Failure> ended);

  /** A client's stream of requests. Use it on the lane. */
  interface Stream {
    /** The task runs once all of them have started: a busy lane keeps new transactions waiting. */
    void receive(Requests requests, Runnable started);

    /**
     * The same for an encoded {@link Requests}, whose array must not change afterwards. If it is
     * malformed, this throws {@code INVALID_ARGUMENT} and starts none of it.
     */
    void receive(byte[] frame, Runnable started);

    /** Whether no caller was blocked by the last batch, nor waited for it to send the next. */
    default boolean isPipelined() {
      return false;
    }

    void meterWith(Session.Meter meter);

    /** The client has given another sign of life than a batch. */
    void renew();

    /** The branch is 0 if none matters. For any other it may wait a moment, in a fiber. */
    Surroundings surroundings(int branch);

    /** As {@link Surroundings#reached}, without those that fail a ping. It waits, in a fiber. */
    List<String> answering();

    void close();
  }
}
