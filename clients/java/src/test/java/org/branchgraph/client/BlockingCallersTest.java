package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.Entities;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Threads that block for their answers read the socket themselves, and must leave nobody out. */
@Timeout(120)
class BlockingCallersTest {
  private final ScriptedNode node = new ScriptedNode();
  private final Database db =
      Database.connect(Config.of(List.of(node.address()), "t").withTimeout(Duration.ofMinutes(10)));
  private final Branch branch = db.branch(BranchInfo.newBuilder().setId(1).build());
  private final ExecutorService threads = Executors.newCachedThreadPool();

  BlockingCallersTest() throws IOException {
    node.script = BlockingCallersTest::echo;
    deleting(1).commit();
  }

  @AfterEach
  void stop() {
    threads.shutdownNow();
    db.close();
    node.close();
  }

  @Test
  void aBlockingCallNeedsNoOtherThread() {
    var attached = new CompletableFuture<Boolean>();
    var stuck = new CompletableFuture<Boolean>();
    var freed = new CompletableFuture<Boolean>();
    node.script = request -> attached.thenApply(now -> echo(request)).join();
    deleting(2).commitAsync().thenRun(() -> stuck.complete(true)).thenRun(freed::join);
    attached.complete(true);
    stuck.join();
    try {
      assertThat(deleting(3).commit()).isEqualTo(3);
    } finally {
      freed.complete(true);
    }
  }

  @Test
  void everyThreadGetsItsOwnAnswersAndCallbacksStayOnTheLoop() throws Exception {
    List<Future<?>> callers = new ArrayList<>();
    for (int thread = 1; thread <= 6; thread++) {
      long first = thread * 1_000_000L;
      callers.add(threads.submit(() -> callFrom(first)));
    }
    for (Future<?> caller : callers) {
      caller.get();
    }
  }

  private void callFrom(long first) {
    Thread own = Thread.currentThread();
    for (long number = first; number < first + 1000; number++) {
      assertThat(deleting(number).commit()).isEqualTo(number);
      if (number % 50 == 0) {
        var wellPlaced =
            deleting(number)
                .commitAsync()
                .thenApply(stamp -> Futures.isInCallback() || Thread.currentThread() == own);
        assertThat(wellPlaced.join()).isTrue();
      }
    }
  }

  @Test
  void anInterruptedThreadGetsItsAnswerAndLeavesTheSessionOpen() {
    Thread.currentThread().interrupt();
    assertThat(deleting(2).commit()).isEqualTo(2);
    assertThat(Thread.interrupted()).isTrue();
    assertThat(deleting(3).commit()).isEqualTo(3);
    assertThat(node.sessionsOpened.availablePermits()).isOne();
  }

  @Test
  void closingTheClientEndsTheWaitOfTheReaderAndOfThoseBehindIt() throws Exception {
    var arrived = new Semaphore(0);
    node.script =
        request -> {
          arrived.release();
          return ScriptedNode.FREEZE;
        };
    List<Future<Long>> commits =
        Stream.generate(() -> threads.submit(() -> deleting(2).commit())).limit(3).toList();
    arrived.acquire(3);
    db.close();
    for (Future<Long> commit : commits) {
      assertThatThrownBy(commit::get).hasCauseInstanceOf(OutcomeUnknownException.class);
    }
  }

  @Test
  void allRequestsOfATransactionThatACallbackBeganAreHurried() {
    var attached = new CompletableFuture<Boolean>();
    Reply.Builder read =
        Reply.newBuilder().setSnapshot(1).setEntities(Entities.getDefaultInstance());
    node.script = request -> attached.join() && request.hasGet() ? read : echo(request);
    var second =
        deleting(2)
            .commitAsync()
            .thenCompose(
                stamp ->
                    branch.runAsync(
                        Isolation.STRONG,
                        tx -> tx.getManyAsync(List.of(), false).thenRun(() -> tx.delete("3"))));
    attached.complete(true);
    // A join could run the callback on this thread.
    while (!second.isDone()) {
      Thread.yield();
    }

    assertThat(node.hurried).hasSize(2);
  }

  private Transaction deleting(long number) {
    Transaction tx = branch.transaction(Isolation.WEAK);
    tx.delete(Long.toString(number));
    return tx;
  }

  private static Reply.Builder echo(Request request) {
    return ScriptedNode.committed(Long.parseLong(request.getEdits(0).getDelete()));
  }
}
