package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.Entities;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.junit.jupiter.api.Test;

class TrailingSnapshotTest {
  private static final long TRAILING = 5;
  private static final long CAUGHT_UP = 9;

  @Test
  void aSnapshotThatMayTrailIsAskedForOnce() throws IOException {
    try (var node = new ScriptedNode();
        var db =
            Database.connect(
                Config.of(List.of(node.address()), "t").withTimeout(Duration.ofMinutes(1)))) {
      node.script = TrailingSnapshotTest::answer;
      Branch main = db.branch(BranchInfo.newBuilder().setId(1).setBestNode(node.address()).build());
      Transaction tx = main.transaction(Isolation.STRONG);
      assertThat(tx.get("gauge")).isEmpty();

      assertThat(List.of(tx.snapshot(), tx.snapshot())).containsOnly(CAUGHT_UP);
      assertThat(node.received)
          .filteredOn(request -> request.hasGet() && request.getGet().getIdsCount() == 0)
          .hasSize(1);
    }
  }

  private static Reply.Builder answer(Request request) {
    var entities = Entities.newBuilder();
    request.getGet().getIdsList().forEach(id -> entities.addFoundBuilder());
    boolean trails = entities.getFoundCount() > 0;
    return Reply.newBuilder()
        .setEntities(entities)
        .setSnapshot(trails ? TRAILING : CAUGHT_UP)
        .setSnapshotMayTrail(trails);
  }
}
