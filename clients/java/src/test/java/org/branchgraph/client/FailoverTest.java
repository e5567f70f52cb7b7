package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.branchgraph.client.ScriptedNode.CRASH;
import static org.branchgraph.client.ScriptedNode.FREEZE;
import static org.branchgraph.client.ScriptedNode.committed;
import static org.branchgraph.client.ScriptedNode.problem;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.Committed;
import org.branchgraph.api.Entities;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Found;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.Resolve;
import org.branchgraph.api.Snapshot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FailoverTest {
  private ScriptedNode first;
  private ScriptedNode second;
  private Database db;
  private Branch branch;

  @BeforeEach
  void start() throws IOException {
    first = new ScriptedNode();
    second = new ScriptedNode();
    connect(Config.of(List.of(first.address(), second.address()), "t"));
    // The first connection of a process is slow enough to look like a frozen node.
    while (first.commits().isEmpty()) {
      write();
    }
    first.received.clear();
    second.received.clear();
  }

  @AfterEach
  void stop() {
    db.close();
    first.close();
    second.close();
  }

  @Test
  void theSharedStreamOutlivesTheContextOfItsFirstCaller() {
    db.close();
    connect(Config.of(List.of(first.address()), "t"));
    first.script =
        request -> Reply.newBuilder().setSnapshot(7).setEntities(Entities.getDefaultInstance());
    Transaction tx = branch.transaction(Isolation.STRONG);
    try (Context.CancellableContext request = Context.ROOT.withCancellation()) {
      request.run(tx::snapshot);
    }

    assertThat(tx.getMany(List.of(), false)).isEmpty();
    assertThat(first.received).filteredOn(Request::hasBegin).hasSize(1);
  }

  @Test
  void aCommitOnABranchThatIsGoneHasNoOutcomeAndResolvingItFindsNoBranch() {
    first.script =
        request ->
            ScriptedNode.problem(
                request.hasResolve() ? ErrorCode.NOT_FOUND : ErrorCode.OUTCOME_UNKNOWN);
    second.script = first.script;

    assertThatThrownBy(this::write)
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class,
            unknown -> assertThatThrownBy(unknown::resolve).isInstanceOf(NotFoundException.class));
  }

  @Test
  void anUnfinishedCommitIsSentAgainUnderANewIdWithoutItsEdits() {
    Reply.Builder unfinished =
        Reply.newBuilder().setCommitted(Committed.newBuilder().setUnfinished(true));
    first.script = request -> first.commits().size() < 3 ? unfinished : committed(7);
    Transaction tx = branch.transaction(Isolation.WEAK);
    tx.delete("hub");

    assertThat(tx.commit()).isEqualTo(7);
    assertThat(first.received).extracting(Request::getEditsCount).containsExactly(1, 0, 0);
    assertThat(first.received).filteredOn(Request::hasBegin).hasSize(1);
    assertThat(first.received).extracting(Request::getCommit).doesNotHaveDuplicates();
  }

  @Test
  void aCommitThatCameLateIsSentAgainWithinItsFirstTimeout() {
    var late = Committed.newBuilder().setUnfinished(true).setLate(true);
    first.script =
        request -> {
          if (first.commits().size() > 2) {
            return committed(7);
          }
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
          return Reply.newBuilder().setCommitted(late);
        };
    Transaction tx = branch.transaction(Isolation.WEAK);
    tx.delete("a");
    tx.commit();

    List<Request> sent = first.commits();
    assertThat(sent.get(2).getTimeoutMillis()).isLessThan(sent.get(1).getTimeoutMillis() - 50);
  }

  @Test
  void theInspectorRefusesToBlockACallback() {
    var attached = new CountDownLatch(1);
    first.script =
        request -> {
          Uninterruptibles.awaitUninterruptibly(attached);
          return committed(7);
        };
    second.script = first.script;
    Transaction tx = branch.transaction(Isolation.WEAK);
    tx.delete("a");
    Snapshot any = Snapshot.getDefaultInstance();
    var diffed = tx.commitAsync().thenRun(() -> db.inspector().diff(any, any, page -> {}));
    attached.countDown();

    assertThatThrownBy(() -> diffed.get(1, TimeUnit.MINUTES))
        .hasCauseInstanceOf(IllegalStateException.class);
  }

  @Test
  void propsThatComeInPagesAreSetOverOneAnother() {
    first.script =
        request -> {
          boolean more = !request.getGet().getPropsCursor().isEmpty();
          Reply.Builder reply = Reply.newBuilder().setSnapshot(7);
          var entity = reply.getEntitiesBuilder().addFoundBuilder().getEntityBuilder().setId("e");
          entity.addAllProps(
              Values.encode(more ? Map.of("b", 3L) : Map.of("a", 1L, "b", 2L, "c", 4L)));
          if (more) {
            entity.addPropsBuilder().setName("a");
          } else {
            reply.getEntitiesBuilder().setPropsCursor(ByteString.copyFromUtf8("next"));
          }
          return reply;
        };

    assertThat(branch.transaction(Isolation.STRONG).get("e").orElseThrow().props())
        .isEqualTo(Map.of("b", 3L, "c", 4L));
  }

  @Test
  void aWriteIsOneRequestAndCarriesTheLastStamp() {
    first.script = request -> committed(7);
    write();
    write();
    assertThat(first.received)
        .hasSize(2)
        .allMatch(request -> request.hasBegin() && request.hasCommit());
    assertThat(first.received.get(1).getBegin().getOwnLast()).isEqualTo(7);
  }

  @Test
  void theWorkOfALostNodeGoesToItsPartner() throws IOException {
    try (var partner = new ScriptedNode()) {
      first.partners = List.of(partner.address());
      write();
      first.script = request -> CRASH;
      partner.script = request -> committed(9);
      assertThat(write()).isEqualTo(9);
      assertThat(second.received).isEmpty();
    }
  }

  @Test
  void refusalsEverywhereDoNotMakeAClientConnectToEveryNode() throws IOException {
    List<ScriptedNode> many = new ArrayList<>();
    try {
      while (many.size() < 20) {
        many.add(new ScriptedNode());
        many.get(many.size() - 1).script = request -> ScriptedNode.problem(ErrorCode.UNAVAILABLE);
      }
      db.close();
      connect(Config.of(many.stream().map(ScriptedNode::address).toList(), "t"));
      first.script = many.get(0).script;
      for (int i = 0; i < 100; i++) {
        assertThatThrownBy(this::write).isInstanceOf(UnavailableException.class);
      }
      assertThat(many).filteredOn(node -> !node.received.isEmpty()).hasSizeBetween(2, 10);
    } finally {
      many.forEach(ScriptedNode::close);
    }
  }

  @Test
  void anOverloadedNodeGetsFewRetries() {
    var overloaded = Problem.newBuilder().setCode(ErrorCode.UNAVAILABLE).setOverloaded(true);
    first.script = request -> Reply.newBuilder().setProblem(overloaded);
    for (int i = 0; i < 300; i++) {
      assertThatThrownBy(this::write).isInstanceOf(UnavailableException.class);
    }
    assertThat(first.commits().size() + second.commits().size()).isBetween(301, 500);
  }

  @Test
  void aRequestOverTheLimitIsNotSent() {
    try (Transaction tx = branch.transaction(Isolation.WEAK)) {
      assertThatThrownBy(() -> tx.linksFrom("a", "x".repeat(100 << 20)).iterator().hasNext())
          .isInstanceOf(InvalidArgumentException.class)
          .hasMessageContaining("95 MiB");
    }
    write();
    assertThat(first.received).hasSize(1);
  }

  @Test
  void aLostReplyIsResolvedElsewhereAndNeverSentAgain() {
    first.script = request -> CRASH;
    second.script = request -> committed(9);
    assertThat(write()).isEqualTo(9);
    Resolve question = second.received.get(0).getResolve();
    assertThat(question.getId()).isEqualTo(first.commits().get(0).getCommit().getId());
    assertThat(question.getId().getSent()).isEqualTo(42);
    assertThat(question.getAnchor()).isEqualTo("a");
    assertThat(second.commits()).isEmpty();
  }

  @Test
  void aWriteThatAFrozenNodeNeverCommittedIsTriedUnderANewId() {
    first.script = request -> FREEZE;
    second.script = request -> committed(request.hasResolve() ? 0 : 5);
    assertThat(write()).isEqualTo(5);
    assertThat(second.received.get(0).hasResolve()).isTrue();
    assertThat(second.commits().get(0).getCommit().getId().getSequence())
        .isNotEqualTo(first.commits().get(0).getCommit().getId().getSequence());
  }

  @Test
  void aTransactionThatHasReadIsNotReplayed() {
    first.script = request -> request.hasCommit() ? CRASH : nothingFound();
    second.script = request -> committed(0);
    Transaction tx = branch.transaction(Isolation.STRONG);
    tx.get("a");
    tx.delete("b");
    assertThatThrownBy(tx::commit).isInstanceOf(UnavailableException.class);
    assertThat(second.received).allMatch(Request::hasResolve);
  }

  @Test
  void anUnknownOutcomeCanBeResolvedLater() {
    db.close();
    connect(db.config().withNodes(List.of(first.address())).withTimeout(Duration.ofSeconds(3)));
    first.script =
        request -> problem(request.hasCommit() ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE);
    var unknown = catchThrowableOfType(OutcomeUnknownException.class, this::write);
    first.script = request -> committed(3);
    assertThat(unknown.resolve()).hasValue(3);
    assertThat(first.commits()).hasSize(1);
  }

  @Test
  void aFirstReadMovesWithItsEdits() {
    first.script = request -> CRASH;
    second.script = request -> nothingFound();
    Transaction tx = branch.transaction(Isolation.WEAK);
    tx.delete("a");
    assertThat(tx.get("a")).isEmpty();
    assertThat(second.received.get(0).getEdits(0).getDelete()).isEqualTo("a");
  }

  @Test
  void hintsAreFollowedUnlessTheNodesWereGiven() {
    first.script = request -> committed(1).setBetterNode(second.address());
    write();
    write();
    assertThat(second.commits()).hasSize(1);
    db.close();
    connect(db.config().withNodes(List.of(first.address())));
    write();
    write();
    assertThat(second.commits()).hasSize(1);
  }

  @Test
  void newTransactionsLeaveADrainingNode() {
    first.draining = true;
    write();
    write();
    assertThat(first.commits()).hasSize(1);
    assertThat(second.commits()).hasSize(1);
  }

  @Test
  void runCountsItsRetries() {
    first.script =
        request -> request.getBegin().getRetries() < 6 ? problem(ErrorCode.CONFLICT) : committed(1);
    CompletableFuture<String> result =
        branch.runAsync(
            Isolation.STRONG, tx -> CompletableFuture.completedFuture(tx.link("a", "t", "b")));
    assertThat(result.join()).isEqualTo(first.commits().get(6).getEdits(0).getLink().getKey());
  }

  @Test
  void largeEditsGoInPieces() {
    first.script = request -> request.hasCommit() ? committed(1) : Reply.newBuilder();
    Transaction tx = branch.transaction(Isolation.WEAK);
    List.of("a", "b", "c").forEach(id -> tx.setContent(id, ByteString.copyFrom(new byte[3 << 20])));
    tx.commit();
    assertThat(first.received).extracting(Request::getEditsCount).containsExactly(1, 1, 1);
  }

  @Test
  void badValuesAreRefusedAtTheCall() {
    Transaction tx = branch.transaction(Isolation.WEAK);
    for (Object bad : List.of(BigInteger.TWO.pow(63), List.of(List.of(1)), "\uD800", Map.of())) {
      assertThatThrownBy(() -> tx.set("a", Map.of("x", bad)))
          .isInstanceOf(InvalidArgumentException.class);
    }
    assertThatThrownBy(() -> tx.get("\uDC00x")).isInstanceOf(InvalidArgumentException.class);
  }

  @Test
  void aClientOutlivesTheNodesOfItsConfig() {
    db.close();
    first.peers = List.of(second.address());
    connect(Config.of(List.of(first.address()), "t"));
    write();
    first.close();
    second.script = request -> request.hasResolve() ? committed(0) : committed(7);
    assertThat(write()).isEqualTo(7);
  }

  @Test
  void theLaneThatANodeNamesGetsOneSessionOfItsOwn() {
    first.script = request -> committed(1).setBetterLane(3);
    for (int i = 0; i < 5; i++) {
      write();
    }
    assertThat(first.lanesAskedFor).containsExactly("3");
    assertThat(first.commits()).hasSize(5);
  }

  @Test
  void anOverloadedLeaderIsAskedAgainAndNoOtherNode() {
    Reply.Builder overloaded = problem(ErrorCode.UNAVAILABLE);
    overloaded.getProblemBuilder().setOverloaded(true);
    first.script = request -> first.commits().size() < 3 ? overloaded : committed(5);
    assertThat(write()).isEqualTo(5);
    assertThat(second.received).isEmpty();
  }

  @Test
  void newWorkAvoidsALateNodeBeforeItsCallsAreMoved() {
    var answer = new CompletableFuture<Reply.Builder>();
    first.script = request -> answer.join();
    Session session = db.newAttempts().next(first.address()).session();
    CompletableFuture<Long> waiting = CompletableFuture.supplyAsync(this::write);
    while (!session.isLate()) {
      pause(0);
    }

    Node chosen = db.newAttempts().next(first.address());
    answer.complete(committed(8));
    assertThat(chosen.address()).isEqualTo(second.address());
    assertThat(waiting.join()).isEqualTo(8);
    assertThat(second.received).isEmpty();
    write();
    assertThat(first.commits()).as("it is used again once it has answered").hasSize(2);
  }

  @Test
  void aNodeThatRefusesSlowlyIsShunnedAndOneThatRefusesAtOnceIsNot() {
    first.script = request -> problem(ErrorCode.UNAVAILABLE);
    write();
    write();
    assertThat(first.commits()).hasSize(2);

    first.script =
        request -> {
          pause(Attempts.SLOW);
          return problem(ErrorCode.UNAVAILABLE);
        };
    write();
    write();
    assertThat(first.commits()).hasSize(3);
    assertThat(second.commits()).hasSize(4);
  }

  @Test
  void aNodeThatRefusesSlowlyButStillCommitsIsNotShunned() {
    Attempts slow = db.newAttempts();
    Node node = slow.next(first.address());
    pause(Attempts.SLOW);
    write();
    slow.failed(node);

    write();
    assertThat(first.commits()).hasSize(2);
  }

  @Test
  void aRetryNeedsNoThreadOfTheCommonPool() throws Exception {
    first.script =
        request -> request.getBegin().getRetries() < 6 ? problem(ErrorCode.CONFLICT) : committed(1);
    var done = new CountDownLatch(1);
    for (int i = 0; i < 2 * ForkJoinPool.getCommonPoolParallelism() + 2; i++) {
      ForkJoinPool.commonPool().execute(() -> Uninterruptibles.awaitUninterruptibly(done));
    }
    try {
      branch
          .runAsync(
              Isolation.STRONG, tx -> CompletableFuture.completedFuture(tx.link("a", "t", "b")))
          .get(10, TimeUnit.SECONDS);
    } finally {
      done.countDown();
    }
    assertThat(first.commits()).hasSize(7);
  }

  private static void pause(long nanos) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(nanos).plusMillis(10));
  }

  private void connect(Config config) {
    db = Database.connect(config);
    branch = db.branch(BranchInfo.newBuilder().setId(1).setBestNode(first.address()).build());
  }

  private long write() {
    Transaction tx = branch.transaction(Isolation.WEAK);
    tx.set("a", Map.of("n", 1));
    return tx.commit();
  }

  private static Reply.Builder nothingFound() {
    return Reply.newBuilder()
        .setSnapshot(1)
        .setEntities(Entities.newBuilder().addFound(Found.getDefaultInstance()));
  }
}
