package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.junit.jupiter.api.Test;

class CutOffQueryTest {
  @Test
  void aStrongQueryLeavesANodeThatIsCutOff() throws IOException {
    try (var parted = new ScriptedNode();
        var other = new ScriptedNode();
        var db =
            Database.connect(
                Config.of(List.of(parted.address(), other.address()), "t")
                    .withTimeout(Duration.ofMinutes(1)))) {
      parted.cutOff = true;
      parted.script = request -> ScriptedNode.STUCK;
      other.script = request -> Reply.newBuilder().setQuery(QueryPage.newBuilder().addColumns("n"));
      Branch main =
          db.branch(BranchInfo.newBuilder().setId(1).setBestNode(parted.address()).build());

      assertThat(main.transaction(Isolation.STRONG).query(Query.of("RETURN 1 AS n")).columns())
          .containsExactly("n");
    }
  }

  @Test
  void eachNodeThatRefusedIsAskedForAnOldSnapshot() throws IOException {
    try (var lacking = new ScriptedNode();
        var staleAndLacking = new ScriptedNode();
        var stale = new ScriptedNode();
        var db =
            Database.connect(
                Config.of(
                        List.of(lacking.address(), staleAndLacking.address(), stale.address()), "t")
                    .withTimeout(Duration.ofMinutes(1)))) {
      lacking.script = request -> refusal(request, true);
      staleAndLacking.script = request -> refusal(request, !request.getBegin().getFreshOnly());
      stale.script =
          request ->
              request.getBegin().getFreshOnly()
                  ? refusal(request, false)
                  : Reply.newBuilder()
                      .setSnapshot(1)
                      .setQuery(QueryPage.newBuilder().addColumns("n"));
      Branch fork =
          db.branch(BranchInfo.newBuilder().setId(1).setBestNode(lacking.address()).build());

      assertThat(fork.transaction(Isolation.WEAK).query(Query.of("RETURN 1 AS n")).columns())
          .containsExactly("n");
    }
  }

  @Test
  void aWeakTransactionThatIsBegunAgainTellsOfTheCut() throws IOException {
    try (var node = new ScriptedNode();
        var db =
            Database.connect(
                Config.of(List.of(node.address()), "t").withTimeout(Duration.ofMinutes(1)))) {
      Reply.Builder refusal = ScriptedNode.problem(ErrorCode.UNAVAILABLE);
      refusal.getProblemBuilder().setCutOff(true);
      node.script =
          request ->
              request.getQuery().getText().equals("beyond")
                  ? refusal
                  : Reply.newBuilder().setSnapshot(1).setQuery(QueryPage.getDefaultInstance());
      Branch main = db.branch(BranchInfo.newBuilder().setId(1).build());
      Transaction first = main.transaction(Isolation.WEAK);
      first.query(Query.of("near")).close();
      assertThatThrownBy(() -> first.query(Query.of("beyond")))
          .isInstanceOf(UnavailableException.class);

      for (String text : List.of("other", "near", "near")) {
        main.transaction(Isolation.WEAK).query(Query.of(text)).close();
      }

      assertThat(node.received)
          .filteredOn(Request::hasBegin)
          .extracting(request -> request.getBegin().getAfterCut())
          .containsExactly(false, false, true, false);
    }
  }

  /** A node waits for its replicas, unless it is told that the client has somewhere else to go. */
  private static Reply.Builder refusal(Request request, boolean lacksReplica) {
    if (!request.getBegin().getFreshOnly() && !request.getBegin().getHasOtherNodes()) {
      return ScriptedNode.STUCK;
    }
    Reply.Builder refusal = ScriptedNode.problem(ErrorCode.UNAVAILABLE);
    refusal.getProblemBuilder().setCutOff(true).setLacksReplica(lacksReplica);
    return refusal;
  }

  @Test
  void aWeakQueryThatNoNodeServesFreshTellsOfTheCut() throws IOException {
    try (var node = new ScriptedNode();
        var db =
            Database.connect(
                Config.of(List.of(node.address()), "t").withTimeout(Duration.ofMinutes(1)))) {
      Reply.Builder refusal = ScriptedNode.problem(ErrorCode.UNAVAILABLE);
      refusal.getProblemBuilder().setCutOff(true);
      node.script =
          request ->
              request.getBegin().getAfterCut()
                  ? Reply.newBuilder()
                      .setSnapshot(1)
                      .setQuery(QueryPage.newBuilder().addColumns("n"))
                  : refusal;
      Branch main = db.branch(BranchInfo.newBuilder().setId(1).build());

      assertThat(main.transaction(Isolation.WEAK).query(Query.of("MATCH (n) RETURN n")).columns())
          .containsExactly("n");
    }
  }
}
