package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.Entities;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TrailingSnapshotTest {
  private static final long TRAILING = 5;
  private static final long CAUGHT_UP = 9;
  private static final ByteString READ_SET = ByteString.copyFromUtf8("read");

  private final ScriptedNode node = new ScriptedNode();
  private final Database db =
      Database.connect(Config.of(List.of(node.address()), "t").withTimeout(Duration.ofMinutes(1)));
  private final Branch main =
      db.branch(BranchInfo.newBuilder().setId(1).setBestNode(node.address()).build());
  private volatile boolean confirmed;
  private volatile boolean hasSilentShard;

  TrailingSnapshotTest() throws IOException {
    node.script = this::answer;
  }

  @AfterEach
  void stop() throws IOException {
    db.close();
    node.close();
  }

  @Test
  void aSnapshotThatMayTrailIsAskedForOnce() {
    hasSilentShard = true;
    Transaction tx = main.transaction(Isolation.STRONG);

    assertThat(tx.get("gauge")).isEmpty();

    assertThat(List.of(tx.snapshot(), tx.snapshot())).containsOnly(CAUGHT_UP);
    assertThat(node.received).filteredOn(TrailingSnapshotTest::isDemand).hasSize(1);
  }

  @Test
  void aReadersCommitAsksForTheStampThatItReturns() {
    hasSilentShard = true;
    Transaction tx = main.transaction(Isolation.STRONG);
    assertThat(tx.get("gauge")).isEmpty();

    assertThat(tx.commit()).isEqualTo(CAUGHT_UP);
  }

  @Test
  void runAsksForNoStampAndShowsNoneThatIsUnconfirmed() {
    Transaction ended = main.run(Isolation.STRONG, tx -> List.of(afterRead(tx))).get(0);

    assertThat(confirmed).isFalse();
    assertThatThrownBy(ended::snapshot).isInstanceOf(InvalidArgumentException.class);
    assertThatThrownBy(ended::commit).isInstanceOf(InvalidArgumentException.class);
  }

  @Test
  void aTransactionOutsideRunHasItsStampAfterTheEnd() {
    Transaction tx = afterRead(main.transaction(Isolation.STRONG));
    tx.set("gauge", Map.of("level", 1));
    tx.commit();

    assertThat(tx.snapshot()).isEqualTo(CAUGHT_UP);
  }

  @Test
  void soHasOneThatRunReturns() {
    assertThat(main.run(Isolation.STRONG, TrailingSnapshotTest::afterRead).snapshot())
        .isEqualTo(CAUGHT_UP);
  }

  @Test
  void aQuerysStampIsThereWithoutAnotherRequest() {
    QueryResult inRun = main.run(Isolation.STRONG, tx -> tx.query("RETURN 1", Map.of()));
    confirmed = false;
    QueryResult alone = main.query("RETURN 1", Map.of());

    assertThat(List.of(inRun.stamp(), alone.stamp())).containsOnly(CAUGHT_UP);
    assertThat(node.received).noneMatch(TrailingSnapshotTest::isDemand);
  }

  @Test
  void aCallbackThatWantsTheStampRunsAgainWithIt() {
    long stamp =
        main.runAsync(
                Isolation.STRONG, tx -> tx.getAsync("gauge", false).thenApply(any -> tx.snapshot()))
            .join();

    assertThat(stamp).isEqualTo(CAUGHT_UP);
  }

  @Test
  void besideASilentShardItIsToldThatTheStampIsUnavailable() {
    hasSilentShard = true;

    var stamp =
        main.runAsync(
            Isolation.STRONG, tx -> tx.getAsync("gauge", false).thenApply(any -> tx.snapshot()));

    assertThatThrownBy(stamp::join).hasCauseInstanceOf(UnavailableException.class);
  }

  @Test
  void aLoneQuerysStampIsConfirmedWhenItIsLookedAt() {
    hasSilentShard = true;
    QueryResult result = main.query("RETURN 1", Map.of());

    assertThat(result.rows()).isEmpty();
    assertThat(node.received).noneMatch(TrailingSnapshotTest::isDemand);
    assertThat(List.of(result.stamp(), result.stamp())).containsOnly(CAUGHT_UP);
    assertThat(node.received)
        .filteredOn(TrailingSnapshotTest::isDemand)
        .extracting(request -> request.getBegin().getResumes())
        .containsExactly(READ_SET);
  }

  private static Transaction afterRead(Transaction tx) {
    assertThat(tx.get("gauge")).isEmpty();
    return tx;
  }

  private static boolean isDemand(Request request) {
    return request.hasGet() && request.getGet().getIdsCount() == 0;
  }

  /** Only a demand waits for a silent shard. */
  private Reply.Builder answer(Request request) {
    boolean wanted =
        (request.hasBegin() && !request.getBegin().getStampOnDemand())
            || request.getCommit().getShowsSnapshot();
    confirmed |= isDemand(request) || (wanted && !hasSilentShard);
    long stamp = confirmed ? CAUGHT_UP : TRAILING;
    var reply = Reply.newBuilder().setSnapshot(stamp).setSnapshotMayTrail(!confirmed);
    if (request.hasCommit()) {
      reply.getCommittedBuilder().setStamp(stamp);
    } else if (request.hasQuery()) {
      reply.setQuery(QueryPage.getDefaultInstance()).setReadSet(READ_SET);
    } else {
      var entities = Entities.newBuilder();
      request.getGet().getIdsList().forEach(id -> entities.addFoundBuilder());
      reply.setEntities(entities);
    }
    return reply;
  }
}
