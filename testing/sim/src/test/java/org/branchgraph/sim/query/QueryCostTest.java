package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BiConsumer;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Common questions take linear time. The simulated clock follows a query's counted work. */
class QueryCostTest {
  private static final int SLOWDOWN_MAX = 3;

  private static void assertAboutAsCheap(String query, String linear) {
    compare(
        query,
        linear,
        (actual, expected) -> {
          assertThat(actual.rows()).isEqualTo(expected.rows());
          assertThat(actual.micros()).isLessThan(SLOWDOWN_MAX * expected.micros());
        });
  }

  private static void compare(String query, String other, BiConsumer<Run, Run> check) {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          cluster.awaitHealthy();
          SimBranch main = cluster.client().withTimeout(600_000).branch("main");
          Run expected = Run.of(world, main, other);
          check.accept(Run.of(world, main, query), expected);
        });
  }

  private record Run(List<List<Object>> rows, long micros) {
    static Run of(World world, SimBranch branch, String query) {
      long began = world.unixMicros();
      SimTransaction tx = branch.weak();
      Run run = new Run(tx.query(query), world.unixMicros() - began);
      tx.rollback();
      return run;
    }
  }

  @Test
  void aLongListIsNotSearchedForEachRow() {
    String rows = "WITH [i IN range(1, 10000) | 2 * i] AS even UNWIND range(1, 20000) AS i ";
    assertAboutAsCheap(
        rows + "WITH i WHERE i IN even RETURN sum(i)",
        rows + "WITH i WHERE i % 2 = 0 RETURN sum(i)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[]", "[null]", "[0.0 / 0, [1], [null, 2], {a: null}, 'a', true, -0.0]"})
  void aListThatIsSearchedOftenGivesTheSameAnswers(String more) {
    String rows =
        "WITH range(1, 50) + [9007199254740993] + "
            + more
            + " AS list UNWIND range(1, 9) AS round UNWIND [1, 1.0, 0, 1.5, 0.0 / 0, null, [1],"
            + " [1, 2], {a: 1}, 'a', '1', true, 9007199254740992.0, 9007199254740993] AS x ";
    compare(
        rows + "RETURN x IN list",
        rows + "RETURN any(y IN list WHERE y = x)",
        (actual, expected) -> assertThat(actual.rows()).isEqualTo(expected.rows()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"range(-10000, 10000) AS i WITH -abs(i)", "range(1, 20000) AS i WITH i % 10000"})
  void aPercentileCostsTheSameInAnyOrder(String flows) {
    String rows = "UNWIND " + flows + " AS flow, i ORDER BY ";
    String median = " RETURN percentileCont(flow, 0.5)";
    assertAboutAsCheap(rows + "i" + median, rows + "flow" + median);
  }

  @Test
  void aPathIsSpelledOutOnlyIfItIsUsed() {
    String river =
        "UNWIND range(0, 15000) AS i CREATE ({`~id`: toString(i)}) WITH count(*) AS n"
            + " UNWIND range(1, 15000) AS i MATCH (a {`~id`: toString(i - 1)}), (b {`~id`: toString(i)})"
            + " CREATE (a)-[:flows_to]->(b) WITH count(*) AS n ";
    String toOutlet = "({`~id`: '0'})-[*]->(outlet) WHERE NOT (outlet)-->() ";
    assertAboutAsCheap(
        river + "MATCH p = " + toOutlet + "RETURN length(p)",
        river + "MATCH " + toOutlet + "RETURN 15000");
  }
}
