package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.client.ScriptedNode.CRASH;
import static org.branchgraph.client.ScriptedNode.FREEZE;
import static org.branchgraph.client.ScriptedNode.STUCK;
import static org.branchgraph.client.ScriptedNode.committed;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Reply;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A branch's node reports a long queue, and the program makes further commits all the same. */
class OverloadedNodeTest {
  private static final int COMMITS = 100;

  private ScriptedNode busy;
  private ScriptedNode other;
  private Database db;
  private Branch branch;
  private List<CompletableFuture<Long>> further;

  @BeforeEach
  void overload() throws IOException {
    busy = new ScriptedNode();
    other = new ScriptedNode();
    db = Database.connect(Config.of(List.of(busy.address()), "t").withTimeout(Duration.ofHours(1)));
    branch = db.branch(BranchInfo.newBuilder().setId(1).setBestNode(busy.address()).build());

    busy.queuedMillis = 500;
    busy.script = request -> busy.commits().size() <= 2 ? STUCK : committed(1);
    commit(2);
    awaitPings();
    further = commit(COMMITS);
  }

  @AfterEach
  void stop() {
    db.close();
    busy.close();
    other.close();
  }

  @Test
  void theyAreSentOnlyOnceTheQueueHasGoneThoughEarlierCallsAreStuck() {
    awaitPings();
    assertThat(busy.commits()).hasSize(2);

    busy.queuedMillis = 0;
    further.forEach(CompletableFuture::join);
    assertThat(busy.commits()).hasSize(2 + COMMITS);
  }

  @Test
  void theyGoToAnotherNodeIfItDies() {
    introduceOther();
    busy.script = request -> CRASH;
    busy.close();

    further.forEach(CompletableFuture::join);
    assertThat(other.commits()).hasSizeGreaterThan(COMMITS / 2);
  }

  @Test
  @Timeout(60)
  void theyRunOutOfTimeIfItDiesAndThereIsNoOther() {
    db.close();
    db =
        Database.connect(
            Config.of(List.of(busy.address()), "t").withTimeout(Duration.ofSeconds(4)));
    branch = db.branch(branch.info());
    busy.script = request -> STUCK;
    commit(2);
    awaitPings();
    List<CompletableFuture<Long>> held = commit(COMMITS);
    busy.close();

    for (CompletableFuture<Long> commit : held) {
      assertThatThrownBy(commit::get).hasCauseInstanceOf(BranchgraphException.class);
    }
  }

  @Test
  void theyGoToAnotherNodeIfItFreezes() {
    introduceOther();
    busy.script = request -> FREEZE;
    busy.queuedMillis = 0;

    further.forEach(CompletableFuture::join);
    assertThat(other.commits()).hasSizeGreaterThan(COMMITS / 2);
  }

  @Test
  void theyAllFollowTheBranchAtTheFirstAnswerThatNamesItsNewLeader() {
    busy.script = request -> committed(1).setBetterNode(other.address());
    int lulls = 0;
    for (; !further.stream().allMatch(CompletableFuture::isDone); lulls++) {
      busy.hasNoQueueOnce.set(true);
      awaitPings();
    }

    further.forEach(CompletableFuture::join);
    // By itself, a ping that finds no queue lets four go.
    assertThat(lulls).isLessThan(COMMITS / 5);
  }

  @Test
  void theyFailIfTheDatabaseIsClosed() {
    db.close();

    for (CompletableFuture<Long> commit : further) {
      assertThatThrownBy(commit::join).hasMessageContaining("closed");
    }
    assertThat(busy.commits()).hasSize(2);
  }

  @Test
  void allThatAreRefusedAfterALongWaitAreTriedAgain() {
    busy.queuedMillis = 0;
    further.forEach(CompletableFuture::join);
    int refusedUpTo = busy.commits().size() + 3 * COMMITS;
    var overloaded = Problem.newBuilder().setCode(ErrorCode.UNAVAILABLE).setOverloaded(true);
    var waited = new CompletableFuture<Boolean>();
    busy.script =
        request -> {
          waited.join();
          return busy.commits().size() <= refusedUpTo
              ? Reply.newBuilder().setProblem(overloaded)
              : committed(1);
        };
    // Too short a queue to hold any back.
    busy.queuedMillis = 75;
    awaitPings();

    long began = System.nanoTime();
    List<CompletableFuture<Long>> pile = commit(3 * COMMITS);
    long took = System.nanoTime() - began;
    waited.completeOnTimeout(true, 600, TimeUnit.MILLISECONDS).join();
    // On a machine that stalls meanwhile, the client rightly keeps the last ones back.
    assumeTrue(took < ShardGate.SILENCE_MAX);
    pile.forEach(CompletableFuture::join);
    assertThat(busy.commits()).hasSize(refusedUpTo + pile.size());
  }

  private void introduceOther() {
    busy.peers = List.of(other.address());
    awaitPings();
  }

  /** The client pings again only once it has taken in the last answer. */
  private void awaitPings() {
    busy.pings.drainPermits();
    busy.pings.acquireUninterruptibly(3);
  }

  private List<CompletableFuture<Long>> commit(int times) {
    return Stream.generate(
            () -> {
              Transaction tx = branch.transaction(Isolation.WEAK);
              tx.set("a", Map.of("n", 1));
              return tx.commitAsync();
            })
        .limit(times)
        .toList();
  }
}
