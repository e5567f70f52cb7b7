package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.TokenRole;
import org.branchgraph.api.TokensGrpc;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An index spares the scan, and never changes an answer. */
class IndexesTest {
  private static final String CREATE = "CREATE INDEX by_code FOR (r:Reach) ON (r.code)";
  private static final int REACHES = 3000;

  private record Scene(World world, SimCluster cluster, SimBranch main) {
    List<List<Object>> query(String text) {
      return main.read(tx -> tx.query(text));
    }

    /** How far the stores' cursors move for the query. */
    long stepsFor(SimBranch branch, String query, long count) {
      long before = steps();
      assertThat(branch.<Object>read(tx -> tx.query(query)))
          .as(query)
          .isEqualTo(List.of(List.of(count)));
      return steps() - before;
    }

    private long steps() {
      return cluster.nodes().stream().mapToLong(node -> node.host().store().steps()).sum();
    }
  }

  /** Each replica scans once to make its list, and a search may go to any. */
  private static void playCountingSteps(Consumer<Scene> script) {
    play(SimSpec.of(3).withRules(rules -> rules.setReplicas(1)), script);
  }

  private static void play(Consumer<Scene> script) {
    play(SimSpec.of(3), script);
  }

  private static void play(SimSpec spec, Consumer<Scene> script) {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, spec.withShards(3, 1));
          cluster.awaitHealthy();
          Scene scene =
              new Scene(
                  world,
                  cluster,
                  cluster.client(cluster.node(0)).withTimeout(60_000).branch("main"));
          scene.main.write(
              tx ->
                  tx.query(
                      "UNWIND range(1, "
                          + REACHES
                          + ") AS i CREATE (:Reach {`~id`: 'r' + i, code: i, name: 'n' + i})"));
          scene.query(CREATE);
          script.accept(scene);
        });
  }

  @Test
  void searchesEqualScansUnderFaults() {
    Seeds.run(
        8,
        world -> {
          SimCluster cluster =
              SimCluster.start(world, SimSpec.of(4).withShards(1 + world.random().nextInt(3), 1));
          List<SimBranch> branches = Lists.newArrayList(cluster.client().branch("main"));
          Searches searches = new Searches(world);
          searches.setUp(branches.getFirst());
          Set<Nemesis.Fault> faults = EnumSet.of(Nemesis.Fault.SPLIT, Nemesis.Fault.MOVE);
          faults.addAll(Nemesis.someFaults(world));
          Nemesis nemesis = Nemesis.start(cluster, faults, 1500);
          List<Supplier<SimTransaction>> past = new ArrayList<>();
          for (int done = 0, tries = 0; done < 150; tries++) {
            if (tries == 150) {
              nemesis.stop();
            }
            try {
              step(searches, branches, past);
              done++;
            } catch (ClientError error) {
              assertThat(error.code())
                  .as("%s", error)
                  .isIn(ErrorCode.UNAVAILABLE, ErrorCode.CONFLICT, ErrorCode.OUTCOME_UNKNOWN);
            }
            world.sleep(100);
          }
        });
  }

  private static void step(
      Searches searches, List<SimBranch> branches, List<Supplier<SimTransaction>> past) {
    World world = searches.world();
    SimBranch branch = world.pick(branches);
    if (world.chance(0.04)) {
      branches.add(branch.fork("fork" + world.millis()));
    } else if (!past.isEmpty() && world.chance(0.2)) {
      SimTransaction then = world.pick(past).get();
      searches.compare(then);
      then.rollback();
    } else {
      SimTransaction tx =
          world.chance(0.5) ? branch.strong() : branch.weakAfter(branch.latestStamp());
      searches.compare(tx);
      IntStream.range(0, 5).forEach(_ -> searches.edit(tx));
      searches.compareAfterWrites(tx);
      long stamp = tx.commit();
      past.add(() -> branch.at(stamp));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "MATCH (r:Reach {code: 7}) | 1",
        "MATCH (r {code: 7.0}) | 1",
        "MATCH (r:Reach) WHERE r.code IN [1, 2, -1] | 2",
        "MATCH (r:Reach) WHERE 10 <= r.code < 15 | 5",
        "MATCH (r:Reach) WHERE r.code > 2995 AND r.name <> '' | 5",
        "MATCH (r:Reach) WHERE r.name STARTS WITH 'n299' | 11",
        "MATCH (r:Reach) WHERE r.code > 990 AND r.name > 'n4' | 9",
        "UNWIND range(1, 20) AS code MATCH (r:Reach {code: code}) | 20",
        "MATCH (a:Reach {flow: 1})-->(r:Reach {code: 7}) | 0",
        "MERGE (r:Reach {code: 7}) | 1"
      })
  void aSearchReadsOnlyWhatItFinds(String match, long count) {
    playCountingSteps(
        scene -> {
          scene.query("CREATE INDEX FOR (r:Reach) ON r.name");
          for (SimBranch branch : List.of(scene.main, scene.main.fork("wet"))) {
            assertThat(scene.stepsFor(branch, match + " RETURN count(r)", count))
                .isLessThan(REACHES / 10);
          }
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "CREATE (:Reach {code: -5}) | true",
        "MATCH (r {`~id`: 'r9'}) SET r.code = -5 | true",
        "MATCH (r {`~id`: 'r1'}) SET r.code = 9 | true",
        "MATCH (r {`~id`: 'r1'}) DELETE r | true",
        "MATCH (r {`~id`: 'lake'}) REMOVE r:Lake SET r:Reach | true",
        "CREATE (:Reach {code: 5000}) | false",
        "MATCH (r {`~id`: 'r9'}) SET r.flow = -5 | false"
      })
  void aStrongSearchConflictsOnlyWithWhatChangesItsAnswer(String rival, boolean conflicts) {
    play(
        scene -> {
          scene.main.write(tx -> tx.query("CREATE (:Lake {`~id`: 'lake', code: 0})"));
          for (SimBranch branch : List.of(scene.main.fork("wet"), scene.main)) {
            SimTransaction tx = branch.strong();
            String count = "MATCH (r:Reach) WHERE r.code <= 1 RETURN count(r)";
            assertThat(tx.query(count)).containsExactly(List.of(1L));
            tx.query("CREATE (:Note)");
            branch.write(other -> other.query(rival));

            assertThat(tx.query(count)).containsExactly(List.of(1L));
            assertThat(ClientError.codeOf(tx::commit) == ErrorCode.CONFLICT).isEqualTo(conflicts);
            assertThat(branch.strong().query("MATCH (n:Note) RETURN 1")).hasSize(conflicts ? 0 : 1);
          }
        });
  }

  @Test
  void anIndexIsListedAndPlannedUntilItIsDropped() {
    play(
        scene -> {
          String explain = "EXPLAIN MATCH (r:Reach {code: 7}) RETURN r";
          HeapBudget heap = scene.cluster.node(0).gateway().heap();
          scene.query("CREATE INDEX other IF NOT EXISTS FOR (r:Reach) ON (r.code)");
          assertThat(scene.query("SHOW INDEXES"))
              .containsExactly(
                  List.of("by_code", "RANGE", "NODE", List.of("Reach"), List.of("code")));
          assertThat(scene.query(explain).getFirst())
              .containsExactly("IndexSeek", "(r:Reach) by code in the index by_code");
          long held = heap.heldBytes();

          scene.query("DROP INDEX by_code");
          scene.query("DROP INDEX by_code IF EXISTS");
          scene.world.sleep(70_000);

          assertThat(scene.query("SHOW INDEXES")).isEmpty();
          assertThat(scene.query(explain).getFirst()).startsWith("Search");
          assertThat(heap.heldBytes()).isLessThan(held - 10 * REACHES);
        });
  }

  @Test
  void wrongCommandsAreRefused() {
    play(
        scene -> {
          for (String wrong :
              List.of(
                  CREATE,
                  "DROP INDEX other",
                  "CREATE INDEX FOR (r:Reach) ON (s.x)",
                  "CREATE INDEX FOR (r:Reach) ON (r.`~id`)",
                  "CREATE INDEX FOR (r:Reach) ON (r.``)",
                  "CREATE INDEX FOR ()-[r:to]-() ON (r.x)",
                  "CREATE TEXT INDEX FOR (r:Reach) ON (r.x)",
                  "EXPLAIN DROP INDEX by_code")) {
            assertThat(ClientError.codeOf(() -> scene.query(wrong)))
                .as(wrong)
                .isEqualTo(ErrorCode.INVALID_ARGUMENT);
          }
          var request = CreateTokenRequest.newBuilder().setUser("guest").setRole(TokenRole.READER);
          String token =
              scene
                  .cluster
                  .client()
                  .call(TokensGrpc.getCreateTokenMethod(), request.build())
                  .getSecret();
          SimBranch guests =
              new SimClient(scene.world, scene.cluster.nodes(), token).branch("main");
          assertThat(ClientError.codeOf(() -> guests.weak().query("DROP INDEX by_code")))
              .isEqualTo(ErrorCode.DENIED);
          assertThat(guests.weak().query("SHOW INDEXES")).hasSize(1);
        });
  }

  @Test
  void withThreeReplicasEachScansOnceAtMost() {
    play(
        scene -> {
          String query = "MATCH (r:Reach {code: 7}) RETURN count(r)";
          scene.main.fork("wet");
          List<Long> steps = new ArrayList<>();
          for (int i = 0; i < 60; i++) {
            SimClient client = scene.cluster.client(scene.cluster.node(i % 3)).withTimeout(60_000);
            steps.add(scene.stepsFor(client.branch(i % 2 == 0 ? "main" : "wet"), query, 1));
          }
          // One replica of each of the three shards made its list for CREATE INDEX.
          assertThat(steps).filteredOn(it -> it >= REACHES / 10).hasSizeLessThanOrEqualTo(3 * 2);
        });
  }

  @Test
  void withoutMemoryItScansUntilThereIsSome() {
    playCountingSteps(
        scene -> {
          String query = "MATCH (r:Reach {code: 7}) RETURN count(r)";
          assertThat(scene.cluster.nodes())
              .allMatch(node -> node.gateway().heap().shortage().isTransient());
          scene.world.sleep(100);
          assertThat(scene.stepsFor(scene.main, query, 1)).isGreaterThan(REACHES);
          scene.world.sleep(70_000);
          scene.query(query);
          assertThat(scene.stepsFor(scene.main, query, 1)).isLessThan(REACHES / 10);
        });
  }
}
