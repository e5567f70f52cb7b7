package org.branchgraph.server.front;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;
import org.branchgraph.console.Backend;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Promise;

/** Carries the web server's calls to a lane, and waits for them. */
final class LaneBackend implements Backend {
  private static final long CALL_MILLIS = 15_000;

  private final Frontend frontend;
  private final HeapBudget heap;

  LaneBackend(Frontend frontend, HeapBudget heap) {
    this.heap = heap;
    this.frontend = frontend;
  }

  @Override
  public void requireReader(String token) {
    onLane(LaneCall.AUTHENTICATION_MILLIS, deadline -> frontend.authenticate(token, deadline))
        .require(Caller.Role.READER);
  }

  @Override
  public <Q, R> R call(MethodDescriptor<Q, R> method, String token, Q request) {
    return onLane(CALL_MILLIS, deadline -> frontend.call(method, token, request, deadline));
  }

  @Override
  public ByteString ask(String token, Request request) {
    return onLane(CALL_MILLIS, deadline -> ask(token, request, deadline));
  }

  private ByteString ask(String token, Request request, Deadline deadline) {
    Promise<ByteString> reply = new Promise<>();
    Frontend.Stream stream =
        frontend.open(
            token,
            batch -> {
              if (!batch.replies().isEmpty()) {
                reply.complete(batch.encode());
              }
            },
            reply::fail);
    try {
      stream.receive(Requests.newBuilder().addRequests(request).build(), () -> {});
      return reply.await(deadline, "a read");
    } finally {
      stream.close();
    }
  }

  @Override
  public Account reserve(long bytes) {
    Account account = heap.open();
    try {
      return onLane(
          CALL_MILLIS,
          deadline -> {
            account.take(bytes, deadline);
            return account;
          });
    } catch (RuntimeException refused) {
      account.close();
      throw refused;
    }
  }

  private <T> T onLane(long millis, Function<Deadline, T> body) {
    try {
      return frontend.lane().submit(() -> body.apply(frontend.lane().deadline(millis))).join();
    } catch (CompletionException e) {
      Throwables.throwIfInstanceOf(Throwables.getRootCause(e), Failure.class);
      throw e;
    }
  }
}
