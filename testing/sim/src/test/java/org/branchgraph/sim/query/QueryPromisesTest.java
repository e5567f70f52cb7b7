package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.api.ErrorCode.CONFLICT;
import static org.branchgraph.api.ErrorCode.DENIED;
import static org.branchgraph.sim.client.ClientError.codeOf;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.Query;
import org.branchgraph.api.TokenRole;
import org.branchgraph.api.TokensGrpc;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query keeps the promises of its transaction, and stays within its limits. */
class QueryPromisesTest {
  private static final long HEAP_BYTES = 128 << 20;

  private record Scene(World world, SimCluster cluster, SimBranch main, HeapBudget heap) {}

  private static void play(Consumer<Scene> script) {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimNode node = cluster.node(0);
          node.stop();
          node.setHeapBytes(HEAP_BYTES);
          node.start();
          cluster.awaitHealthy();
          SimBranch main = cluster.client(node).withTimeout(600_000).branch("main");
          main.write(
              tx ->
                  tx.query(
                      "CREATE (:Dam {`~id`: 'dam', code: 1})-[:on]->(:Reach {`~id`: 'reach'})"));
          script.accept(new Scene(world, cluster, main, node.gateway().heap()));
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (n:Gauge) RETURN count(n)",
        "UNWIND [5, 6, 7] AS code MATCH (n:Gauge {code: code}) RETURN count(n)",
        "MATCH (n {`~id`: 'gauge'}) RETURN count(n)",
        "MATCH ({`~id`: 'dam'})-[:on]->()<-[:measures]-(n) RETURN count(n)",
        "MATCH ({`~id`: 'dam'})-[*2..]-(n) RETURN count(DISTINCT n)"
      })
  void aPhantomStaysOutOfTheSnapshotAndFailsAStrongCommit(String count) {
    play(
        scene -> {
          for (SimBranch branch : List.of(scene.main.fork("fork"), scene.main)) {
            SimTransaction strong = branch.strong();
            SimTransaction weak = branch.weak();
            for (SimTransaction tx : List.of(strong, weak)) {
              assertThat(tx.query(count)).containsExactly(List.of(0L));
              tx.query("CREATE (:Note)");
            }
            branch.write(
                tx ->
                    tx.query(
                        "MATCH (r {`~id`: 'reach'}) CREATE (:Gauge {`~id`: 'gauge', code: 7})-[:measures]->(r)"));
            assertThat(weak.query(count)).containsExactly(List.of(0L));
            assertThat(codeOf(strong::commit)).isEqualTo(CONFLICT);
            weak.commit();
            assertThat(branch.strong().query(count)).containsExactly(List.of(1L));
          }
        });
  }

  @Test
  void onlyAWriterOfTheBranchMayWrite() {
    play(
        scene -> {
          SimClient admin = scene.cluster.client();
          admin.protect("main", "someone");
          for (TokenRole role : List.of(TokenRole.READER, TokenRole.WRITER)) {
            var request =
                CreateTokenRequest.newBuilder().setUser("user" + role.getNumber()).setRole(role);
            String token =
                admin.call(TokensGrpc.getCreateTokenMethod(), request.build()).getSecret();
            SimBranch main =
                new SimClient(scene.world, scene.cluster.nodes(), token).branch("main");
            assertThat(main.strong().query("MATCH (d:Dam) RETURN d.code"))
                .containsExactly(List.of(1L));
            assertThat(main.strong().query("EXPLAIN CREATE ()")).hasSize(1);
            for (String write :
                List.of(
                    "CREATE ()",
                    "PROFILE CREATE ()",
                    "CALL () { MATCH (d:Dam) SET d.code = 2 } RETURN 1")) {
              assertThat(codeOf(() -> main.strong().query(write))).as(write).isEqualTo(DENIED);
            }
          }
        });
  }

  @Test
  void scansAndLinksGoOnOverManyPages() {
    play(
        scene -> {
          for (int i = 0; i < 3; i++) {
            scene.main.write(
                tx ->
                    tx.query(
                        "MATCH (r {`~id`: 'reach'}) UNWIND range(1, 3000) AS i CREATE (:Gauge {n: i})-[:measures]->(r)"));
          }
          SimBranch fork = scene.main.fork("fork");
          fork.write(tx -> tx.query("MATCH (g:Gauge) SET g.m = 1, g.n = g.n + 1"));
          List<Object> sums = List.of(9000L, 3L * (3001 * 3002 / 2 - 1), 9000L);
          for (String match : List.of("(g:Gauge)", "(:Dam)-->()<-[:measures]-(g)")) {
            assertThat(
                    fork.strong().query("MATCH " + match + " RETURN count(g), sum(g.n), sum(g.m)"))
                .containsExactly(sums);
          }
          assertThat(fork.weak().query("MATCH (d:Dam) RETURN d.code")).containsExactly(List.of(1L));
          assertThat(fork.weak().query("MATCH (n) RETURN count(n)"))
              .containsExactly(List.of(9002L));
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UNWIND range(1, 1000000000) AS i RETURN collect(i)",
        "UNWIND range(1, 1000000000) AS i RETURN DISTINCT i SKIP 999999999",
        "UNWIND range(1, 1000000000) AS i RETURN i, count(*)",
        "UNWIND range(1, 1000000000) AS i RETURN i ORDER BY i",
        "UNWIND range(1, 1000000000) AS i CREATE ()",
        "RETURN size([i IN range(1, 1000000000) | i])",
        "RETURN size(range(1, 1000000000) + 1)",
        "RETURN range(1, 1000000000)",
        "RETURN size(reduce(s = 'x', i IN range(1, 40) | s + s))",
        "RETURN size(reduce(l = [], i IN range(1, 40) | [l, l]))",
        "RETURN size(COLLECT { UNWIND range(1, 1000000000) AS i RETURN i })",
        "WITH reduce(s = 'x', i IN range(1, 16) | s + s) AS s RETURN size(replace(s, 'x', s))"
      })
  void whatOutgrowsTheHeapIsRefusedAndGivenBack(String query) {
    play(
        scene -> {
          SimTransaction tx = scene.main.strong();
          assertThatThrownBy(() -> tx.query(query)).hasMessageMatching(".*(MiB|memory).*");
          tx.rollback();
          scene.world.await("the memory to be free", 5000, () -> scene.heap.heldBytes() == 0);
        });
  }

  @Test
  void valuesLargerThanABatchLoseNoRows() {
    play(
        scene -> {
          String rows =
              "UNWIND range(1, 40) AS i WITH i, [k IN range(1, 40000) | i / 10] AS large ";
          SimTransaction tx = scene.main.weak();
          assertThat(tx.query(rows + "RETURN count(large)")).containsExactly(List.of(40L));
          assertThat(tx.query(rows + "WITH DISTINCT tail(large) AS t RETURN count(t)"))
              .containsExactly(List.of(5L));
          assertThat(tx.query("UNWIND range(0, 99999) AS i RETURN DISTINCT toString(i / 99999)"))
              .hasSize(2);
        });
  }

  @Test
  void aLargeWriteIsNotCrowdedOutByItself() {
    play(
        scene -> {
          scene.main.write(
              tx -> tx.query("UNWIND range(1, 25000) AS i CREATE (:Gauge {n: i, m: i})"));
          assertThat(scene.main.weak().query("MATCH (g:Gauge) RETURN count(g)"))
              .containsExactly(List.of(25_000L));
        });
  }

  @Test
  void aWriteThatIsRefusedKeepsNoMemory() {
    play(
        scene -> {
          SimTransaction tx = scene.main.weak();
          for (int i = 0; i < 99_000; i++) {
            tx.keep("dam");
          }
          tx.query("RETURN 1");
          long before = scene.heap.heldBytes();
          assertThatThrownBy(() -> tx.query("UNWIND range(1, 2000) AS i CREATE ()"))
              .hasMessageContaining("100,000 edits");
          assertThat(scene.heap.heldBytes()).isEqualTo(before);
        });
  }

  @Test
  void whatStreamsNeedsLittleMemory() {
    play(
        scene -> {
          SimTransaction tx = scene.main.strong();
          String rows = "UNWIND range(1, 1000000) AS i WITH i, 'reach/' + i AS s ";
          assertThat(tx.query(rows + "RETURN count(s)")).containsExactly(List.of(1_000_000L));
          assertThat(tx.query(rows + "RETURN s ORDER BY i DESC LIMIT 1"))
              .containsExactly(List.of("reach/1000000"));
          assertThat(tx.query(rows + "WHERE EXISTS { RETURN [s, s] } RETURN max(i)"))
              .containsExactly(List.of(1_000_000L));
          assertThat(tx.queryPage(Query.newBuilder().setText(rows + "RETURN s")).getCursor())
              .isPositive();
          assertThat(scene.heap.heldBytes()).isBetween(1L, 8L << 20);
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UNWIND range(1, 2000000000) AS i UNWIND range(1, i) AS k RETURN count(*)",
        "WITH reduce(s = 'ß', i IN range(1, 20) | s + s) AS s UNWIND range(1, 2000000000) AS i RETURN max(toUpper(s))",
        "RETURN none(i IN range(1, 2000000000) WHERE -1 IN range(1, 2000000000))",
        "RETURN reduce(s = 'a', i IN range(1, 23) | s + s) =~ '(.*a){300}b'"
      })
  void anEndlessQueryGivesWayAndEndsWhenItsCallerLeaves(String query) {
    play(
        scene -> {
          SimTransaction tx = scene.main.weak();
          Promise<Done> asking = scene.world.start(() -> codeOf(() -> tx.query(query)));
          scene.world.sleep(20);
          scene.main.write(other -> other.set("dam", Map.of("code", 2)));
          assertThat(asking.isDone()).isFalse();
          tx.rollback();
          scene.world.await(
              "the query to end", 1000, () -> asking.isDone() && scene.heap.heldBytes() == 0);
        });
  }

  @Test
  void whatIsTooLongOrTooDeepIsRefused() {
    play(
        scene -> {
          SimTransaction tx = scene.main.weak();
          for (String query :
              List.of(
                  "RETURN 1" + " ".repeat(70_000),
                  "RETURN " + "(".repeat(20_000) + "1" + ")".repeat(20_000),
                  "RETURN " + "CASE WHEN true THEN ".repeat(2000) + "1" + " END".repeat(2000),
                  "RETURN " + "CASE ".repeat(10_000),
                  "RETURN " + "NOT ".repeat(10_000) + "true",
                  "RETURN 1" + "+1".repeat(20_000),
                  "RETURN 1" + "<1".repeat(20_000),
                  "RETURN {}" + ".a".repeat(20_000),
                  "RETURN " + "(".repeat(40) + "1" + ("+1".repeat(200) + ")").repeat(40),
                  "WITH 1 AS a " + "WITH a ".repeat(5000) + "RETURN a",
                  "WITH 1 AS a " + "WITH [a] AS a ".repeat(100) + "RETURN a",
                  "MATCH ()" + "--()".repeat(5000) + " RETURN 1",
                  "RETURN reduce(l = [], i IN range(1, 100000) | [l])",
                  "RETURN "
                      + ("EXISTS { " + "WITH 1 AS b ".repeat(100) + "RETURN ").repeat(15)
                      + "1"
                      + " }".repeat(15),
                  "RETURN 'a' =~ '((a{1000}){1000,}){0,1000}'",
                  "RETURN 'a' =~ '(?i)[a-\\u2000]'")) {
            assertThatThrownBy(() -> tx.query(query), Ascii.truncate(query, 60, ""))
                .hasMessageMatching("(?s).*line 1, column \\d+: .*");
          }
          assertThat(
                  tx.query(
                      "RETURN 'a' =~ '" + "^?".repeat(100) + "b', 'Ab1' =~ '(?i)a[a-z]{1,3}\\d'"))
              .containsExactly(List.of(false, true));
          assertThat(tx.query("RETURN " + "[".repeat(49) + "]".repeat(49) + " IS NULL"))
              .containsExactly(List.of(false));
        });
  }
}
