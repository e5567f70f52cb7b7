package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Reply;
import org.junit.jupiter.api.Test;

class BranchesQueryTest {
  @Test
  void readingItsRowsInACallbackThrows() throws IOException {
    var attached = new CompletableFuture<Long>();
    try (var node = new ScriptedNode();
        Database db = Database.connect(Config.of(List.of(node.address()), "t"))) {
      node.script =
          request ->
              request.hasQuery()
                  ? Reply.newBuilder()
                      .setSnapshot(1)
                      .setQuery(QueryPage.newBuilder().addColumns("n"))
                  : ScriptedNode.committed(attached.join());
      List<Branch> branches =
          IntStream.rangeClosed(1, 40)
              .mapToObj(i -> db.branch(BranchInfo.newBuilder().setId(i).setName("s" + i).build()))
              .toList();
      QueryResult result = BranchesQuery.run(branches, Query.of("RETURN 1 AS n"));
      Transaction tx = branches.get(0).transaction(Isolation.WEAK);
      tx.delete("a");

      CompletableFuture<Long> rows = tx.commitAsync().thenApply(stamp -> result.rows().count());
      attached.complete(2L);

      assertThatThrownBy(() -> rows.get(20, TimeUnit.SECONDS))
          .hasCauseInstanceOf(IllegalStateException.class)
          .hasMessageContaining("a blocking call in a callback");
    }
  }
}
