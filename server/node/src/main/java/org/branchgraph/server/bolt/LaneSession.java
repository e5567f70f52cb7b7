package org.branchgraph.server.bolt;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.io.EOFException;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.branchgraph.api.CommitId;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;
import org.branchgraph.api.Rollback;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.transaction.read.ReplyBatch;
import org.jspecify.annotations.Nullable;

/** One user's session on a lane, for a thread that waits for each answer. */
final class LaneSession implements AutoCloseable {
  private static final long CALL_MILLIS = 15_000;

  /** A request ends by its own timeout, unless its session has been closed under it. */
  private static final long GRACE_MILLIS = 10_000;

  private record Waiter(boolean needsReply, CompletableFuture<ByteString> batch) {}

  private final Frontend frontend;
  private final String token;
  private final Frontend.Stream stream;
  private final long client = new SecureRandom().nextLong();

  /** These two belong to the lane. */
  private @Nullable Waiter waiter;

  private boolean closed;

  /** What the node last said of the cluster. */
  private volatile List<String> nodes = List.of();

  private volatile boolean draining;
  private long now;
  private long heardNanos;
  private long sequence;

  /**
   * @param revoked runs on the lane if the token stops being good
   */
  LaneSession(Frontend frontend, String token, Runnable revoked) {
    this.frontend = frontend;
    this.token = token;
    stream =
        onLane(
            deadline -> {
              frontend.authenticate(token, deadline).require(Caller.Role.READER);
              return frontend.open(token, this::received, _ -> revoked.run());
            });
  }

  private void received(ReplyBatch batch) {
    boolean hasReply = !batch.replies().isEmpty();
    if (waiter != null && waiter.needsReply() == hasReply) {
      waiter.batch().complete(batch.encode());
      waiter = null;
    } else if (!hasReply) {
      noteNews(batch.parse());
    }
  }

  private void noteNews(Replies batch) {
    draining = batch.getDraining();
    if (batch.getNodesCount() > 0) {
      nodes = List.copyOf(batch.getNodesList());
    }
  }

  /** Throws the call's {@link Failure}. */
  <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
    return onLane(deadline -> frontend.call(method, token, request, deadline));
  }

  /** Throws if the session ends first, so that nobody knows what became of the request. */
  Reply ask(Request request) throws IOException {
    return exchange(Requests.newBuilder().addRequests(request).build(), request.getTimeoutMillis())
        .getReplies(0);
  }

  private Replies exchange(Requests requests, long millis) throws IOException {
    Waiter next = new Waiter(requests.getRequestsCount() > 0, new CompletableFuture<>());
    frontend
        .lane()
        .execute(
            () -> {
              if (closed) {
                next.batch().completeExceptionally(new EOFException());
              } else {
                waiter = next;
                stream.receive(requests, () -> {});
              }
            });
    try {
      Replies batch =
          Replies.parseFrom(next.batch().get(millis + GRACE_MILLIS, TimeUnit.MILLISECONDS));
      now = batch.getNow();
      heardNanos = System.nanoTime();
      noteNews(batch);
      return batch;
    } catch (InterruptedException | ExecutionException | TimeoutException e) {
      throw new IOException("the session has ended", e);
    }
  }

  /** Also ends the transaction's running query. Any thread may call it. */
  void rollBack(long transaction) {
    var request =
        Request.newBuilder().setTransaction(transaction).setRollback(Rollback.getDefaultInstance());
    Requests requests = Requests.newBuilder().addRequests(request).build();
    frontend.lane().execute(() -> stream.receive(requests, () -> {}));
  }

  /** Keeps its transactions open, and learns the node's news. */
  void renew() throws IOException {
    exchange(Requests.getDefaultInstance(), CALL_MILLIS);
  }

  long nextTransaction() {
    return ++sequence;
  }

  CommitId nextCommitId() throws IOException {
    if (System.nanoTime() - heardNanos > TimeUnit.SECONDS.toNanos(1)) {
      renew();
    }
    return CommitId.newBuilder().setClient(client).setSequence(++sequence).setSent(now).build();
  }

  /** The client addresses of some nodes in service. */
  List<String> nodes() {
    return nodes;
  }

  /** Whether this node is about to stop. */
  boolean isDraining() {
    return draining;
  }

  /** Any thread may call it. */
  @Override
  public void close() {
    frontend
        .lane()
        .execute(
            () -> {
              closed = true;
              stream.close();
              if (waiter != null) {
                waiter.batch().completeExceptionally(new EOFException());
              }
            });
  }

  private <T> T onLane(Function<Deadline, T> body) {
    try {
      return frontend.lane().submit(() -> body.apply(frontend.lane().deadline(CALL_MILLIS))).join();
    } catch (CompletionException e) {
      Throwables.throwIfInstanceOf(Throwables.getRootCause(e), Failure.class);
      throw e;
    }
  }
}
