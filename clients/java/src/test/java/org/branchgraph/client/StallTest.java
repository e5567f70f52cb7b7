package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.ScriptedNode.committed;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.Entities;
import org.branchgraph.api.Found;
import org.branchgraph.api.Reply;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One connection stalls while a second would answer, so no slower rule moves a call for hours. */
class StallTest {
  private final CountDownLatch over = new CountDownLatch(1);
  private ScriptedNode leader;
  private ScriptedNode partner;
  private Database db;
  private Branch branch;

  @BeforeEach
  void start() throws IOException {
    leader = new ScriptedNode();
    partner = new ScriptedNode();
    leader.partners = List.of(partner.address());
    Config config = Config.of(List.of(leader.address(), partner.address()), "t");
    db = Database.connect(config.withTimeout(Duration.ofDays(1)));
    branch = db.branch(BranchInfo.newBuilder().setId(1).setBestNode(leader.address()).build());
  }

  @AfterEach
  void stop() {
    over.countDown();
    db.close();
    leader.close();
    partner.close();
  }

  @Test
  void aSmallCommitIsResolvedAtAPartnerAndThenMadeThere() throws Exception {
    leader.script = request -> afterStall();
    partner.script = request -> committed(request.hasResolve() ? 0 : 5);

    assertThat(write().get(1, TimeUnit.MINUTES)).isEqualTo(5);
    assertThat(partner.received.get(0).getResolve().getId())
        .isEqualTo(leader.commits().get(0).getCommit().getId());
    assertThat(write().get(1, TimeUnit.MINUTES)).isEqualTo(5);
    assertThat(leader.commits()).hasSize(1);
  }

  @Test
  void aTransactionThatCannotBeRepeatedWaits() throws Exception {
    var nothing = Entities.newBuilder().addFound(Found.getDefaultInstance());
    partner.script = request -> Reply.newBuilder().setSnapshot(1).setEntities(nothing);
    leader.script = partner.script;
    Transaction tx = branch.transaction(Isolation.STRONG);
    tx.get("a");
    tx.delete("b");
    leader.script = request -> afterStall();
    partner.script = leader.script;
    CompletableFuture<Long> commit = tx.commitAsync();
    // The second line is opened long after a stall would have been noticed.
    leader.sessionsOpened.tryAcquire(2, 5, TimeUnit.SECONDS);
    over.countDown();

    assertThat(commit.get(1, TimeUnit.MINUTES)).isEqualTo(1);
    assertThat(partner.received).noneMatch(request -> request.hasResolve());
  }

  @Test
  void aBusyClientKeepsThePartnerWarm() {
    for (int i = 0; i < 100 && partner.commits().size() < 3; i++) {
      var writes = new CompletableFuture<?>[500];
      Arrays.setAll(writes, unused -> write());
      CompletableFuture.allOf(writes).join();
    }
    assertThat(partner.commits()).hasSizeGreaterThanOrEqualTo(3);
  }

  /** At the usual share, 100,000 commits would bring it about 100. */
  @Test
  void aPartnerThatSaysThatItIsColdGetsFarMore() {
    partner.partners = List.of(leader.address());
    partner.cold = true;
    for (int i = 0; i < 200 && partner.commits().size() < 800; i++) {
      var writes = new CompletableFuture<?>[500];
      Arrays.setAll(writes, unused -> write());
      CompletableFuture.allOf(writes).join();
    }
    assertThat(partner.commits()).hasSizeGreaterThanOrEqualTo(800);
  }

  private Reply.Builder afterStall() {
    Uninterruptibles.awaitUninterruptibly(over);
    return committed(1);
  }

  private CompletableFuture<Long> write() {
    Transaction tx = branch.transaction(Isolation.WEAK);
    tx.set("a", Map.of("n", 1));
    return tx.commitAsync();
  }
}
