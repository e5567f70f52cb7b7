package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.Consumer;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;

/** Reaches a, b and c flow in a row, a canal leads from a to c, d is dry, and a has a gauge. */
final class SmallRiver {
  private SmallRiver() {}

  static void ask(Consumer<SimTransaction> questions) {
    Seeds.run(1, world -> questions.accept(in(world).strong()));
  }

  static SimBranch in(World world) {
    SimBranch main =
        SimCluster.start(world, SimSpec.of(1)).client().withTimeout(600_000).branch("main");
    main.write(
        tx ->
            tx.query(
                """
                CREATE (a:Reach {`~id`: 'a', name: 'a', flow: 1}), (b:Reach {`~id`: 'b', name: 'b', flow: 20}),
                  (c:Reach {`~id`: 'c', name: 'c', flow: 300}), (:Reach {`~id`: 'd', name: 'd', flow: 0}),
                  (a)-[:flows]->(b)-[:flows]->(c), (a)-[:canal {`~key`: 'k'}]->(c),
                  (:Gauge {`~id`: 'g', name: 'g'})-[:on]->(a)
                """));
    return main;
  }

  static void expect(SimTransaction tx, String query, String rows) {
    assertThat(tx.query(query)).as(query).hasToString(rows);
  }

  static void expectRefusal(SimTransaction tx, String query, String reason) {
    assertThatThrownBy(() -> tx.query(query), "%s", query).hasMessageContaining(reason);
  }
}
