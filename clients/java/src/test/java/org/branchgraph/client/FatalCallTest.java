package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

class FatalCallTest {
  @Test
  void aCallUnderWhichTwoNodesHaveDiedIsSentToNoThird() throws IOException {
    try (var a = new ScriptedNode();
        var b = new ScriptedNode();
        var c = new ScriptedNode();
        var d = new ScriptedNode()) {
      List<ScriptedNode> nodes = List.of(a, b, c, d);
      sendFatalCall(nodes);
      assertThat(nodes).filteredOn(node -> !node.received.isEmpty()).hasSize(2);
    }
  }

  @Test
  @KnownIssue(
      cause = "a client cannot tell a node that its call has ended from one that lost its power",
      failsWith = "nodes that got the call")
  void aFatalCallLeavesAMajorityOfThree() throws IOException {
    try (var a = new ScriptedNode();
        var b = new ScriptedNode();
        var c = new ScriptedNode()) {
      List<ScriptedNode> nodes = List.of(a, b, c);

      sendFatalCall(nodes);

      assertThat(nodes.stream().filter(node -> !node.received.isEmpty()).count())
          .as("nodes that got the call")
          .isEqualTo(1);
    }
  }

  private static void sendFatalCall(List<ScriptedNode> nodes) {
    nodes.forEach(FatalCallTest::dieOfAnyRequest);
    Config config = Config.of(nodes.stream().map(ScriptedNode::address).toList(), "t");
    try (Database db = Database.connect(config.withTimeout(Duration.ofSeconds(20)))) {
      Branch main = db.branch(BranchInfo.newBuilder().setId(1).setName("main").build());

      assertThatThrownBy(() -> main.query("RETURN 1", Map.of()))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("two nodes stopped");
    }
  }

  private static void dieOfAnyRequest(ScriptedNode node) {
    node.script =
        request -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(Attempts.SLOW).plusMillis(10));
          node.close();
          return ScriptedNode.CRASH;
        };
  }
}
