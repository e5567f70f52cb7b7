package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

class SearchAfterAddTest {
  @Test
  void aSearchThatPassesOverAnOwnSumHasReadItsOperand() {
    Seeds.run(
        1,
        world -> {
          SimBranch main = SmallRiver.in(world);
          main.weak().query("CREATE INDEX FOR (r:Reach) ON (r.flow)");
          List<SimTransaction> both = List.of(main.strong(), main.strong());
          for (SimTransaction tx : both) {
            tx.add("c", Map.of("flow", 60));
            assertThat(tx.query("MATCH (r:Reach) WHERE r.flow > 400 RETURN r.name")).isEmpty();
          }
          both.getFirst().commit();
          assertThat(codeOf(both.getLast()::commit)).isEqualTo(ErrorCode.CONFLICT);
        });
  }
}
