package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.branchgraph.client.ScriptedNode.CRASH;
import static org.branchgraph.client.ScriptedNode.TOO_HEAVY;
import static org.branchgraph.client.ScriptedNode.committed;
import static org.branchgraph.client.ScriptedNode.problem;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entities;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Frame;
import org.branchgraph.api.LinkPage;
import org.branchgraph.api.ListBranchesRequest;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a caller learns when answers are lost or late. */
@Timeout(120)
class OutcomesTest {
  private final ScriptedNode first = new ScriptedNode();
  private final ScriptedNode second = new ScriptedNode();
  private Database db;

  OutcomesTest() throws IOException {}

  @AfterEach
  void stop() {
    db.close();
    first.close();
    second.close();
  }

  @Test
  void aCommitIsResolvedAfterItsDatabaseWasClosed() {
    first.script =
        request -> problem(request.hasCommit() ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.EXPIRED);
    Branch main = connect(Duration.ofMinutes(1), first.address());
    var unknown =
        catchThrowableOfType(
            OutcomeUnknownException.class, () -> main.run(Isolation.WEAK, OutcomesTest::write));
    db.close();
    first.script = request -> committed(3);

    assertThat(unknown.resolve()).hasValue(3);
  }

  @Test
  void aCommitIsNotResolvedThroughANodeThatIsShutOut() {
    first.shutOut = List.of(second.address());
    first.script =
        request ->
            problem(request.hasCommit() ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.EXPIRED)
                .setBetterNode(second.address());
    Branch main = connect(Duration.ofMinutes(1), first.address());
    var unknown =
        catchThrowableOfType(
            OutcomeUnknownException.class, () -> main.run(Isolation.WEAK, OutcomesTest::write));
    db.close();
    first.script = request -> committed(3);

    assertThat(unknown.resolve()).hasValue(3);
    assertThat(second.sessionsOpened.availablePermits()).isZero();
  }

  @Test
  void aCommitThatIsTooHeavyIsRefusedOnceAndOthersLoseOnlyTheirNode() {
    first.script =
        request ->
            request.hasCommit()
                ? TOO_HEAVY
                : request.hasResolve() ? committed(0) : readOrCommit(request);
    Branch main = connect(Duration.ofMinutes(1), first.address());
    Transaction other = main.transaction(Isolation.WEAK);
    other.get("a");
    Transaction heavy = main.transaction(Isolation.WEAK);
    heavy.set("a", Map.of("series", "x".repeat(100_000)));

    assertThatThrownBy(heavy::commit).isInstanceOf(InvalidArgumentException.class);
    assertThat(first.commits()).hasSize(1);
    assertThatThrownBy(() -> other.get("b")).isInstanceOf(NodeLostException.class);
  }

  @Test
  void aReadThatThrowsBeforeItIsSentDropsNoEdit() {
    Transaction tx = connect(Duration.ofMinutes(1), first.address()).transaction(Isolation.WEAK);
    tx.keep("a");
    @SuppressWarnings("NullAway")
    Throwable thrown = catchThrowable(() -> tx.traverseAsync(null).join());
    tx.keep("b");
    tx.commit();

    assertThat(thrown).isNotNull();
    assertThat(first.commits().get(0).getEditsList())
        .extracting(Edit::getKeep)
        .containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallEndsIfItsNextNodeHasAnUnusableName(boolean commits) {
    first.script = request -> CRASH;
    Transaction tx =
        connect(Duration.ofMinutes(1), first.address(), "db_1:1").transaction(Isolation.WEAK);
    tx.keep("a");
    var call = commits ? tx.commitAsync() : tx.getAsync("a", false);

    assertThatThrownBy(call::get).hasMessageContainingAll("db_1", "hyphens");
  }

  @Test
  void everyStreamKnowsTheNodesThatOneHasHeardOf() {
    first.peers = List.of(first.address(), second.address());
    db = Database.connect(Config.of(List.of(first.address()), "t").withStreams(8));
    Branch main = db.branch(BranchInfo.newBuilder().setId(1).build());
    main.run(Isolation.WEAK, OutcomesTest::write);
    first.close();
    for (int i = 0; i < 20; i++) {
      main.run(Isolation.WEAK, OutcomesTest::write);
    }

    assertThat(second.received).hasSizeGreaterThanOrEqualTo(20);
  }

  @Test
  void aListingSeesEveryRowOfAFrame() {
    first.script = request -> Reply.newBuilder().setLinks(LinkPage.getDefaultInstance());
    Transaction tx = connect(Duration.ofMinutes(1), first.address()).transaction(Isolation.WEAK);
    Frame.Builder frame = Frame.newBuilder().addAllIds(List.of("a", "b", "c"));
    tx.edit(Edit.newBuilder().setSetFrame(frame).build());
    tx.link("a", "feeds", "b");

    assertThat(tx.linksFrom("a").iterator().hasNext()).isFalse();
    assertThat(first.received).extracting(Request::getEditsSeen).containsExactly(4);
  }

  @Test
  void runRetriesAConflictThatJoinHasWrapped() {
    first.script =
        request ->
            request.hasBegin() && request.getBegin().getRetries() == 0
                ? problem(ErrorCode.CONFLICT)
                : readOrCommit(request);
    var runs = new AtomicInteger();

    connect(Duration.ofMinutes(1), first.address())
        .run(
            Isolation.STRONG,
            tx -> {
              runs.incrementAndGet();
              return tx.getAsync("a", false).join();
            });

    assertThat(runs).hasValue(2);
  }

  @Test
  void runRepeatsATransactionThatASweepHasOutrun() {
    first.script =
        request -> first.received.size() == 1 ? problem(ErrorCode.EXPIRED) : readOrCommit(request);
    Branch main = connect(Duration.ofMinutes(1), first.address());

    boolean missing = main.run(Isolation.WEAK, tx -> tx.get("a").isEmpty());

    assertThat(missing).isTrue();
  }

  @Test
  void runQueuesAgainForABusyEntityButRunAsyncIsRefused() {
    Reply.Builder refusal = problem(ErrorCode.UNAVAILABLE);
    refusal.getProblemBuilder().setContended(true);
    var refusals = new AtomicInteger(20);
    first.script =
        request ->
            request.hasBegin() && refusals.getAndDecrement() > 0 ? refusal : readOrCommit(request);
    Branch main = connect(Duration.ofMinutes(1), first.address());

    assertThatThrownBy(() -> main.runAsync(Isolation.STRONG, tx -> tx.getAsync("a", false)).join())
        .hasCauseInstanceOf(UnavailableException.class);
    boolean missing = main.run(Isolation.STRONG, tx -> tx.get("a").isEmpty());

    assertThat(missing).isTrue();
  }

  @Test
  void aLongComputationDoesNotKeepRunFromLeavingALostNode() {
    Duration timeout = Duration.ofSeconds(20);
    first.script =
        request -> request.hasBegin() || request.hasCommit() ? readOrCommit(request) : CRASH;
    var runs = new AtomicInteger();

    connect(timeout, first.address())
        .run(
            Isolation.STRONG,
            tx -> {
              tx.get("a");
              if (runs.incrementAndGet() == 1) {
                Uninterruptibles.sleepUninterruptibly(timeout.dividedBy(2).plusMillis(1));
                tx.get("b");
              }
              return true;
            });

    assertThat(runs).hasValue(2);
  }

  @Test
  void aNodeWhoseAnswersQueueBehindALargeRequestIsNotLeft() {
    first.script =
        request -> {
          if (request.hasCommit()) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
          }
          return request.hasResolve() ? committed(0) : readOrCommit(request);
        };
    second.script = first.script;
    Transaction tx =
        connect(Duration.ofMinutes(1), first.address(), second.address())
            .transaction(Isolation.STRONG);
    tx.get("a");
    write(tx);

    assertThat(tx.commit()).isEqualTo(5);
  }

  @Test
  void aConnectionThatHasDiedAloneIsLeftWithinTheTimeout() {
    var over = new CountDownLatch(1);
    first.script =
        request -> {
          if (!request.hasBegin()) {
            Uninterruptibles.awaitUninterruptibly(over);
          }
          return readOrCommit(request);
        };
    second.script = OutcomesTest::readOrCommit;
    try {
      connect(Duration.ofSeconds(30), first.address(), second.address())
          .run(Isolation.WEAK, tx -> List.of(tx.get("a"), tx.get("b")));
    } finally {
      over.countDown();
    }

    assertThat(second.received).isNotEmpty();
  }

  @Test
  void slowFailuresElsewhereDoNotTieACallToAFrozenNode() throws IOException {
    try (var frozen = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + frozen.getLocalPort();
      connect(Duration.ofHours(1), first.address(), second.address(), address);
      Attempts attempts = db.newAttempts();
      for (ScriptedNode slow : List.of(first, second)) {
        Node node = attempts.next(slow.address());
        node.awaitGreeting(attempts.deadline(), Call.STAYS);
        Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(Attempts.SLOW + 1));
        attempts.failed(node);
      }
      Node last = attempts.next(address);

      assertThatThrownBy(() -> last.awaitGreeting(attempts.deadline(), attempts.patience()))
          .hasMessageContaining("fell silent");
    }
  }

  @Test
  void callersThatRedialOneNodeAtOnceGetOnlyTheClientsOwnErrors() {
    connect(Duration.ofHours(1), first.address());
    Attempts attempts = db.newAttempts();
    Node node = attempts.next(first.address());
    first.close();

    var callers = Executors.newFixedThreadPool(32);
    try {
      Runnable call =
          () ->
              node.call(
                  BranchesGrpc.getListBranchesMethod(),
                  ListBranchesRequest.getDefaultInstance(),
                  attempts.deadline(),
                  Call.STAYS);
      var calls = Stream.generate(() -> CompletableFuture.runAsync(call, callers)).limit(100_000);
      for (var outcome : calls.toList()) {
        assertThatThrownBy(outcome::join).hasCauseInstanceOf(UnavailableException.class);
      }
    } finally {
      callers.shutdownNow();
    }
  }

  @Test
  void anIdleClientWhoseSessionHasEndedConnectsAgain() throws InterruptedException {
    Branch main = connect(Duration.ofMinutes(1), first.address());
    main.run(Isolation.WEAK, OutcomesTest::write);
    assertThat(first.sessionsOpened.drainPermits()).isOne();
    first.script = request -> request.hasBegin() ? readOrCommit(request) : CRASH;
    Transaction tx = main.transaction(Isolation.WEAK);
    tx.get("a");
    assertThatThrownBy(() -> tx.get("b")).isInstanceOf(UnavailableException.class);

    assertThat(first.sessionsOpened.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
  }

  private Branch connect(Duration timeout, String... nodes) {
    db = Database.connect(Config.of(List.of(nodes), "t").withTimeout(timeout));
    return db.branch(BranchInfo.newBuilder().setId(1).setBestNode(nodes[0]).build());
  }

  private static boolean write(Transaction tx) {
    tx.set("a", Map.of("n", 1));
    return true;
  }

  private static Reply.Builder readOrCommit(Request request) {
    var nothing = Entities.newBuilder();
    nothing.addFoundBuilder();
    return request.hasCommit()
        ? committed(5)
        : Reply.newBuilder().setSnapshot(1).setEntities(nothing);
  }
}
