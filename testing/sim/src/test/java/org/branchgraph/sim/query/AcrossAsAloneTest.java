package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.query.AcrossTest.pages;
import static org.branchgraph.sim.query.AcrossTest.rows;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.Begin;
import org.branchgraph.api.Query;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Request;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each branch of a query runs as it would alone, and their rows meet as if they were of one. */
class AcrossAsAloneTest {
  private static Query.Builder across(String text, List<SimBranch> branches) {
    Query.Builder query = Query.newBuilder().setText(text).setColumnar(true);
    branches.forEach(
        it -> query.addAcrossBuilder().setBranch(it.id()).setGeneration(it.info().getGeneration()));
    return query;
  }

  @Test
  void aRandomSampleDrawsEachRowAlike() {
    Seeds.run(
        1,
        world -> {
          SimBranch main = SimCluster.start(world, SimSpec.of(1)).client().branch("main");
          List<SimBranch> forks = main.forkMany(List.of("small", "large"), 0);
          String text =
              "UNWIND range(1, CASE branch() WHEN 'small' THEN 100 ELSE 9900 END) AS n"
                  + " RETURN branch() ORDER BY rand() LIMIT 100";
          List<List<Object>> drawn = rows(pages(main.weak(), across(text, forks)));
          assertThat(drawn).hasSize(100).filteredOn(List.of("small")::equals).hasSizeLessThan(15);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "WITH r ORDER BY r.peak "})
  void aNodeThatStandsForAllBranchesHasNoProps(String before) {
    Seeds.run(
        1,
        world -> {
          SimBranch main = SimCluster.start(world, SimSpec.of(1)).client().branch("main");
          main.write(tx -> tx.create("x", "Reach", Map.of("peak", 3)));
          List<SimBranch> both = List.of(main, main.fork("wet"));
          both.getLast().write(tx -> tx.set("x", Map.of("peak", 9)));
          String start = "MATCH (r:Reach) " + before + "WITH collect(DISTINCT r) AS all ";

          String ids = start + "RETURN [r IN all | elementId(r)]";
          assertThat(rows(pages(main.strong(), across(ids, both))))
              .containsExactly(List.of(List.of("x")));
          Query.Builder peak = across(start + "UNWIND all AS r RETURN max(r.peak)", both);
          QueryPage refusal =
              main.strong().send(Request.newBuilder().setQuery(peak).setLast(true)).getQuery();
          assertThat(refusal.getProblem().getMessage()).contains("only its elementId()");
        });
  }

  @Test
  void aNodeThatIsCutOffRefusesOrTellsTheAge() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimBranch main = cluster.client(cluster.node(0)).branch("main");
          SimBranch cutOff = cluster.client(cluster.node(2)).branch(main);
          main.write(tx -> tx.create("x", "Reach", Map.of("peak", 1)));
          world.sleep(3000);
          // Or the node would refuse for not knowing the time.
          cutOff.weak().get("x");
          cluster.isolate(List.of(cluster.node(2)));
          world.sleep(10_000);
          Query.Builder peak = across("MATCH (r:Reach) RETURN max(r.peak)", List.of(main));

          SimTransaction choosy = cutOff.begin(Begin.newBuilder().setFreshOnly(true));
          assertThatThrownBy(() -> pages(choosy, peak.clone()))
              .hasMessageContaining("cut off from every replica");
          SimTransaction stale = cutOff.weak();
          assertThat(rows(pages(stale, peak.clone()))).containsExactly(List.of(1L));
          assertThat(stale.snapshotAgeMillis()).isBetween(5000L, 60_000L);
        });
  }

  @Test
  void branchesThatFitAloneDoNotCrowdEachOtherOut() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(1));
          cluster.node(0).crash();
          cluster.node(0).setHeapBytes(32 << 20);
          cluster.node(0).start();
          cluster.awaitHealthy();
          SimBranch main = cluster.client().branch("main");
          List<String> names = IntStream.range(0, 12).mapToObj(i -> "f" + i).toList();
          String text =
              "CALL { UNWIND range(1, 60000) AS n RETURN count(DISTINCT n) AS flows }"
                  + " RETURN sum(flows)";
          assertThat(rows(pages(main.weak(), across(text, main.forkMany(names, 0)))))
              .containsExactly(List.of(720_000L));
        });
  }

  @Test
  void aPropThatWasRemovedIsMissing() {
    Seeds.run(
        1,
        world -> {
          SimBranch main = SimCluster.start(world, SimSpec.of(1)).client().branch("main");
          main.write(tx -> tx.create("x", "Reach", Map.of("flow", 3, "km", 1)));
          main.write(tx -> tx.set("x", Map.of("flow", Props.NONE)));
          Query.Builder query =
              Query.newBuilder().setWarningsOf("MATCH (r) RETURN r.flow, r.km").setColumnar(true);
          assertThat(rows(pages(main.strong(), query)))
              .containsExactly(
                  List.of("no entity or link has the prop 'flow'; check its spelling"));
        });
  }
}
