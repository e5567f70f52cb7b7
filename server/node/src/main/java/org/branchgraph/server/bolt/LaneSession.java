package org.branchgraph.server.bolt;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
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
import org.branchgraph.core.transaction.session.Surroundings;
import org.jspecify.annotations.Nullable;

/** One user's session on a lane, for a thread that waits for each answer. */
final class LaneSession implements AutoCloseable {
  private static final long CALL_MILLIS = 15_000;

  private static final long CHECK_MILLIS = 2000;

  /** A request ends by its own timeout, unless its session has been closed under it. */
  private static final long GRACE_MILLIS = 10_000;

  /** It waits for the reply with this id, or for an empty batch if that is 0. */
  private record Waiter(long request, CompletableFuture<ByteString> batch) {}

  private final Frontend frontend;
  private final String token;
  private final Frontend.Stream stream;
  private final long client = new SecureRandom().nextLong();

  /** These two belong to the lane. */
  private @Nullable Waiter waiter;

  private boolean closed;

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
    if (waiter != null && answers(batch, waiter.request())) {
      waiter.batch().complete(batch.encode());
      waiter = null;
    }
  }

  private static boolean answers(ReplyBatch batch, long request) {
    return request == 0
        ? batch.replies().isEmpty()
        : batch.replies().stream().anyMatch(reply -> reply.id() == request);
  }

  /** Throws the call's {@link Failure}. */
  <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
    return onLane(deadline -> frontend.call(method, token, request, deadline));
  }

  /** Throws if the session ends first, so that nobody knows what became of the request. */
  Reply ask(Request request) throws IOException {
    return ask(request, () -> {});
  }

  /** The same, with a task that it runs now and then. If that throws, the reply is dropped. */
  Reply ask(Request request, Runnable meanwhile) throws IOException {
    long id = ++sequence;
    Requests requests = Requests.newBuilder().addRequests(request.toBuilder().setId(id)).build();
    return Iterables.find(
        exchange(requests, id, request.getTimeoutMillis(), meanwhile).getRepliesList(),
        reply -> reply.getId() == id);
  }

  private Replies exchange(Requests requests, long id, long millis, Runnable meanwhile)
      throws IOException {
    Waiter next = new Waiter(id, new CompletableFuture<>());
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
      Replies batch = Replies.parseFrom(await(next.batch(), millis + GRACE_MILLIS, meanwhile));
      now = batch.getNow();
      heardNanos = System.nanoTime();

      return batch;
    } catch (InterruptedException | ExecutionException | TimeoutException e) {
      throw new IOException("the session has ended", e);
    }
  }

  private static ByteString await(
      CompletableFuture<ByteString> batch, long millis, Runnable meanwhile)
      throws InterruptedException, ExecutionException, TimeoutException {
    for (long waited = 0; waited < millis; waited += CHECK_MILLIS) {
      try {
        return batch.get(CHECK_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException notYet) {
        meanwhile.run();
      }
    }
    throw new TimeoutException();
  }

  /** Also ends the transaction's running query. Any thread may call it. */
  void rollBack(long transaction) {
    var request =
        Request.newBuilder().setTransaction(transaction).setRollback(Rollback.getDefaultInstance());
    Requests requests = Requests.newBuilder().addRequests(request).build();
    frontend.lane().execute(() -> stream.receive(requests, () -> {}));
  }

  /** Keeps its transactions open. Any thread may call it. */
  void renew() {
    frontend.lane().execute(stream::renew);
  }

  long nextTransaction() {
    return ++sequence;
  }

  CommitId nextCommitId() throws IOException {
    if (System.nanoTime() - heardNanos > TimeUnit.SECONDS.toNanos(1)) {
      exchange(Requests.getDefaultInstance(), 0, CALL_MILLIS, () -> {});
    }
    return CommitId.newBuilder().setClient(client).setSequence(++sequence).setSent(now).build();
  }

  List<String> answering() {
    return onLane(_ -> stream.answering());
  }

  Surroundings surroundings() {
    return surroundings(0);
  }

  Surroundings surroundings(int branch) {
    return onLane(_ -> stream.surroundings(branch));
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
