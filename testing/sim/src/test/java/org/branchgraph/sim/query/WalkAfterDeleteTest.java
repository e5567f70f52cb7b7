package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transaction deletes an entity that a walk does not reach, but whose links it tests. */
class WalkAfterDeleteTest {
  private static final int REACHES = 500;

  /** The first walks are ordinary ones, and pay for the table that answers the others. */
  private static final int WALKS = 60;

  @ParameterizedTest
  @CsvSource({
    "gauge/7, NOT (r)<-[:measures]-()",
    "farm/7, NOT (r)-[:waters]->()",
  })
  void itsLinksAreGone(String deleted, String condition) {
    Seeds.run(
        2,
        world -> {
          SimBranch main = SimCluster.start(world, SimSpec.of(3)).client().branch("main");
          SimTransaction tx = main.weakAfter(loadRiver(main));
          tx.query("MATCH (n {`~id`: '" + deleted + "'}) DETACH DELETE n");
          String query =
              "MATCH ({`~id`: 'outlet'})<-[:flows*]-(r) WHERE " + condition + " RETURN id(r)";
          for (int walk = 0; walk < WALKS; walk++) {
            assertThat(tx.query(query)).as("walk %s", walk).containsExactly(List.of("reach/7"));
          }
        });
  }

  private static long loadRiver(SimBranch branch) {
    SimTransaction tx = branch.weak();
    tx.create("outlet", "Reach", Map.of());
    for (int i = 1; i <= REACHES; i++) {
      tx.create("reach/" + i, "Reach", Map.of());
      tx.create("gauge/" + i, "Gauge", Map.of());
      tx.create("farm/" + i, "Farm", Map.of());
      tx.link("reach/" + i, "flows", i == 1 ? "outlet" : "reach/" + i / 2);
      tx.link("gauge/" + i, "measures", "reach/" + i);
      tx.link("reach/" + i, "waters", "farm/" + i);
    }
    return tx.commit();
  }
}
