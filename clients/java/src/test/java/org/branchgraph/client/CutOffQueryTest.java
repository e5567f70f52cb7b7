package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Reply;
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
