package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Reply;
import org.junit.jupiter.api.Test;

class ExtremeTimeoutsTest {
  @Test
  void aQuerysTimeoutDoesNotWrapAround() throws IOException {
    try (var node = new ScriptedNode();
        var db = Database.connect(Config.of(List.of(node.address()), "t"))) {
      node.script = request -> Reply.newBuilder().setQuery(QueryPage.newBuilder().addColumns("n"));
      Branch main = db.branch(BranchInfo.newBuilder().setId(1).build());
      main.query(Query.of("RETURN 1").timeout(Duration.ofMillis((1L << 32) + 600_000))).close();

      assertThat(Duration.ofMillis(node.received.get(0).getTimeoutMillis()))
          .isGreaterThan(Duration.ofDays(23));
    }
  }

  @Test
  void oneThatIsTooShortForTwoAttemptsGoesWholeToOne() throws IOException {
    try (var one = new ScriptedNode();
        var other = new ScriptedNode();
        var db = Database.connect(Config.of(List.of(one.address(), other.address()), "t"))) {
      Attempts attempts = db.newAttempts(Duration.ofMillis(80).toNanos());
      assertThat(attempts.attemptDeadline()).isEqualTo(attempts.deadline());
    }
  }
}
