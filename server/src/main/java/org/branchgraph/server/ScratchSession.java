package org.branchgraph.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.Channel;
import io.grpc.stub.StreamObserver;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.api.CommitId;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;
import org.branchgraph.api.TransactionsGrpc;

/** The least client that can run transactions on a scratch node. Thread-safe; its calls wait. */
final class ScratchSession implements StreamObserver<Replies> {
  private static final long REPLY_SECONDS = 10;
  private static final Reply SILENCE =
      Reply.newBuilder().setProblem(Problem.getDefaultInstance()).build();

  private final long client = ThreadLocalRandom.current().nextLong();
  private final AtomicLong numbers = new AtomicLong();
  private final Map<Long, CompletableFuture<Reply>> waiting = new ConcurrentHashMap<>();
  private final CompletableFuture<Replies> greeted = new CompletableFuture<>();
  private final StreamObserver<Requests> requests;
  private final AtomicLong failures = new AtomicLong();
  private volatile long now;

  ScratchSession(Channel node) {
    requests = TransactionsGrpc.newStub(node).session(this);
    greeted.orTimeout(REPLY_SECONDS, SECONDS).join();
  }

  long failures() {
    return failures.get();
  }

  void read(Request.Builder request) {
    ask(request.setTransaction(numbers.incrementAndGet()).setLast(true));
  }

  /** Runs one transaction, whose last step commits it. */
  void commit(Request.Builder... steps) {
    long number = numbers.incrementAndGet();
    CommitId.Builder id = CommitId.newBuilder().setClient(client).setSequence(number).setSent(now);
    steps[steps.length - 1].getCommitBuilder().setId(id);
    for (Request.Builder step : steps) {
      if (ask(step.setTransaction(number)).hasProblem()) {
        return;
      }
    }
  }

  private Reply ask(Request.Builder request) {
    var reply = new CompletableFuture<Reply>();
    request.setId(numbers.incrementAndGet());
    waiting.put(request.getId(), reply);
    synchronized (this) {
      requests.onNext(Requests.newBuilder().addRequests(request).build());
    }
    Reply answer = reply.completeOnTimeout(SILENCE, REPLY_SECONDS, SECONDS).join();
    if (answer.hasProblem()) {
      failures.incrementAndGet();
    }
    return answer;
  }

  @Override
  public void onNext(Replies replies) {
    now = replies.getNow();
    greeted.complete(replies);
    for (Reply reply : replies.getRepliesList()) {
      CompletableFuture<Reply> asked = waiting.remove(reply.getId());
      if (asked != null) {
        asked.complete(reply);
      }
    }
  }

  @Override
  public void onError(Throwable error) {
    greeted.completeExceptionally(error);
  }

  @Override
  public void onCompleted() {}
}
