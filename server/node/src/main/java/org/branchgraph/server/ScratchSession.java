package org.branchgraph.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.api.CommitId;
import org.branchgraph.api.OpenSession;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;
import org.branchgraph.api.Rollback;

/** The least client that can run transactions on a scratch node. Thread-safe; its calls wait. */
final class ScratchSession implements AutoCloseable {
  private static final int REPLY_SECONDS = 10;

  /** So that the lanes both gather and do not. */
  private static final int HURRIED_ONE_IN = 4;

  private static final int BLOCKING_ONE_IN = 3;

  private static final Reply SILENCE =
      Reply.newBuilder().setProblem(Problem.getDefaultInstance()).build();

  private final long client = ThreadLocalRandom.current().nextLong();
  private final AtomicLong numbers = new AtomicLong();
  private final Map<Long, CompletableFuture<Reply>> waiting = new ConcurrentHashMap<>();
  private final FramedSocket socket;
  private final AtomicLong failures = new AtomicLong();
  private volatile long now;
  private volatile long ownLast;

  ScratchSession(FramedSocket socket, String token, int lane) throws IOException {
    this.socket = socket;
    socket.send(OpenSession.newBuilder().setToken(token).setLane(lane).build());
    now = socket.receive().getNow();
    Thread.ofPlatform().name("scratch-session").daemon().start(this::listen);
  }

  long failures() {
    return failures.get();
  }

  /**
   * Runs each request as a transaction of its own, all in one batch. Those with edits commit.
   * Returns whether the last one's branch is best served here.
   */
  @CanIgnoreReturnValue
  boolean run(Request.Builder... requests) {
    for (Request.Builder request : requests) {
      long number = numbers.incrementAndGet();
      request.setTransaction(number);
      if (request.getEditsCount() > 0) {
        addCommit(request, number);
      } else {
        request.setLast(true);
      }
    }
    Reply last = ask(requests);
    ownLast = Math.max(ownLast, last.getCommitted().getStamp());
    return last.getBetterNode().isEmpty() && last.getBetterLane() == 0;
  }

  private void addCommit(Request.Builder request, long number) {
    CommitId.Builder id = CommitId.newBuilder().setClient(client).setSequence(number).setSent(now);
    request.getCommitBuilder().setId(id).setIdIsNew(true).setOwnLast(ownLast);
  }

  /** Begins a transaction and rolls it back. Returns its snapshot. */
  long abandon(Request.Builder request) {
    long number = numbers.incrementAndGet();
    long snapshot = ask(request.setTransaction(number)).getSnapshot();
    var rollback =
        Request.newBuilder().setTransaction(number).setRollback(Rollback.getDefaultInstance());
    send(Requests.newBuilder().addRequests(rollback));
    return snapshot;
  }

  /** Runs one transaction, whose last step commits it. */
  void commit(Request.Builder... steps) {
    long number = numbers.incrementAndGet();
    addCommit(steps[steps.length - 1], number);
    for (Request.Builder step : steps) {
      Reply reply = ask(step.setTransaction(number).setSnapshotUnseen(!step.hasBegin()));
      if (reply.hasProblem()) {
        return;
      }
      ownLast = reply.getCommitted().getStamp();
    }
  }

  /** Waits for all the replies, and returns the last. */
  private Reply ask(Request.Builder... asked) {
    Requests.Builder batch = Requests.newBuilder();
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (Request.Builder request : asked) {
      if (request.hasBegin()) {
        request.getBeginBuilder().setOwnLast(ownLast);
      }
      request.setId(numbers.incrementAndGet()).setTimeoutMillis(REPLY_SECONDS * 1000);
      var reply = new CompletableFuture<Reply>();
      waiting.put(request.getId(), reply);
      replies.add(reply.completeOnTimeout(SILENCE, REPLY_SECONDS, SECONDS));
      batch.addRequests(request);
    }
    send(batch);
    failures.addAndGet(replies.stream().filter(reply -> reply.join().hasProblem()).count());
    return replies.getLast().join();
  }

  private void send(Requests.Builder batch) {
    try {
      socket.send(
          batch
              .setNow(now)
              .setPipelined(ThreadLocalRandom.current().nextInt(BLOCKING_ONE_IN) > 0)
              .setPatient(ThreadLocalRandom.current().nextInt(HURRIED_ONE_IN) > 0)
              .build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void listen() {
    try {
      while (true) {
        deliver(socket.receive());
      }
    } catch (IOException closed) {
      waiting.values().forEach(asked -> asked.complete(SILENCE));
    }
  }

  private void deliver(Replies replies) {
    now = replies.getNow();
    for (Reply reply : replies.getRepliesList()) {
      CompletableFuture<Reply> asked = waiting.remove(reply.getId());
      if (asked != null) {
        asked.complete(reply);
      }
    }
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
