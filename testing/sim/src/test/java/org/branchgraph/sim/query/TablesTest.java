package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.branchgraph.api.Datum;
import org.branchgraph.api.Query;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Request;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Large scans and walks are answered from tables, and keep their transactions' promises. */
class TablesTest {
  private static final long REACHES = 5000;
  private static final long RETENTION_MILLIS = 30_000;
  private static final long UNTIL_FLAGS_ARE_DUE = 601_000;
  private static final String SCAN = "MATCH (r:Reach) RETURN sum(r.area)";
  private static final String WALK =
      "MATCH ({`~id`: 'r0'})<-[:flows_to*0..]-(r) WITH DISTINCT r RETURN sum(r.area)";

  /** One long river, whose reaches each have an area of 1. */
  private record Scene(World world, SimCluster cluster, SimBranch main) {}

  private static void play(int shards, Consumer<Scene> script) {
    play(shards, _ -> {}, script);
  }

  private static void play(int shards, Consumer<SimCluster> setUp, Consumer<Scene> script) {
    Seeds.run(
        1,
        world -> {
          SimSpec spec = SimSpec.of(3).withShards(shards, 1).withRetention(RETENTION_MILLIS);
          SimCluster cluster = SimCluster.empty(world, spec);
          setUp.accept(cluster);
          IntStream.range(0, spec.nodes()).forEach(_ -> cluster.addNode());
          cluster.awaitHealthy();
          SimBranch main = cluster.client(cluster.node(0)).withTimeout(600_000).branch("main");
          SimTransaction tx = main.weak();
          for (long i = 0; i < REACHES; i++) {
            addReach(tx, i);
          }
          tx.commit();
          script.accept(new Scene(world, cluster, main));
        });
  }

  private static void addReach(SimTransaction tx, long number) {
    tx.create("r" + number, "Reach", Map.of("area", 1));
    tx.keep("r" + number);
    if (number > 0) {
      tx.link("r" + number, "flows_to", "r" + (number - 1));
    }
  }

  private static void assertSum(SimBranch branch, String query, long expected) {
    List<List<Object>> rows = branch.read(tx -> tx.query(query));
    assertThat(rows).as(query).containsExactly(List.of(expected));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SCAN,
        WALK,
        "MATCH (r:Reach) WHERE r.area > 1 RETURN r",
        "MATCH (r {area: 2}) RETURN r",
        "MATCH (r:Reach) RETURN DISTINCT r.area",
        "MATCH (r:Reach) RETURN percentileCont(r.area, 0.5), stDev(r.area), collect(r.area)",
        "MATCH ({`~id`: 'r4999'})-[*]->(r) WITH DISTINCT r RETURN collect(elementId(r))",
        "MATCH (r:Reach) WITH r, 2 * r.area AS a RETURN r ORDER BY a DESC LIMIT 3",
        "MATCH ({`~id`: 'r0'})<-[*]-(r) RETURN r.area, count(r)",
        "MATCH ({`~id`: 'r0'}) (()<--(x) WHERE x.area > 0)+ (r) RETURN count(DISTINCT r)",
        "MATCH p = ({`~id`: 'r4999'})-[*]->(r) WHERE NOT (r)-[:flows_to]->() RETURN length(p)"
      })
  void fewRowsReachTheGateway(String query) {
    play(
        3,
        scene -> {
          SimBranch fork = scene.main.fork("fork");
          fork.write(tx -> tx.set("r7", Map.of("area", 2)));
          for (SimBranch branch : List.of(fork, scene.main)) {
            List<List<Object>> steps = branch.read(tx -> tx.query("PROFILE " + query));
            assertThat(steps).allMatch(step -> (Long) step.getLast() < 20);
          }
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "MATCH (r:Reach) WHERE (r)<-[:flows_to]-() RETURN count(*); 4999",
        "MATCH (r:Reach) RETURN max(COUNT { (r)-[:flows_to]-() }); 3",
        "MATCH ()-[l:flows_to]->() RETURN count(l); 5000",
        "MATCH ({`~id`: 'r9'}) (()--(x) WHERE x.area > 0)+ (r) RETURN count(DISTINCT r); 5000",
        "MATCH p = ANY SHORTEST ({`~id`: 'r9'})--+(r WHERE r.area > 1) RETURN length(p); 4001"
      })
  void tablesAnswerForLinksAndAroundBraids(String query, long expected) {
    play(
        3,
        scene -> {
          SimBranch fork = scene.main.fork("fork");
          fork.write(tx -> tx.link("r10", "flows_to", "r8"));
          fork.write(tx -> tx.set("r4010", Map.of("area", 2)));
          SimTransaction tx = fork.at(fork.latestStamp());
          assertThat(tx.query(query)).containsExactly(List.of(expected));
          assertThat(tx.query("PROFILE " + query)).allMatch(step -> (Long) step.getLast() < 20);
        });
  }

  @Test
  void aCollectedWalkKeepsItsOrderAcrossAForksChanges() {
    play(
        1,
        scene -> {
          SimBranch fork = scene.main.fork("fork");
          fork.write(tx -> tx.put("r7", "Lake", Map.of(), ByteString.EMPTY));
          String query = "MATCH ({`~id`: 'r0'})<-[:flows_to*0..]-(r) RETURN collect(elementId(r))";
          List<String> ids = LongStream.range(0, REACHES).mapToObj(i -> "r" + i).toList();
          assertThat(fork.strong().query(query)).containsExactly(List.of(ids));
        });
  }

  @Test
  void aNameThatHasLeftItsScopeIsNotTakenForTheWalksEnd() {
    play(
        1,
        scene ->
            assertSum(
                scene.main,
                "MATCH ({`~id`: 'r0'})<-[*0..]-(r) WITH 1 AS one WITH one WHERE EXISTS { (r)<--() } RETURN sum(one)",
                REACHES));
  }

  @Test
  void scansHaveAnImageBuiltAndOutlastItsHolder() {
    play(
        3,
        // Some seeds give the nodes caches in which no image fits.
        cluster -> cluster.limitInheritedBytes(16 << 20),
        scene -> {
          SimBranch fork = scene.main.fork("fork");
          assertSum(fork, SCAN, REACHES);
          List<SimNode> nodes = scene.cluster.nodes();
          scene.world.await(
              "an image", 60_000, () -> nodes.stream().anyMatch(it -> it.images().heldBytes() > 0));
          SimNode holder = Iterables.find(nodes, it -> it.images().heldBytes() > 0);
          SimNode other = Iterables.find(nodes, it -> !it.equals(holder));
          SimBranch there = scene.cluster.client(other).withTimeout(600_000).branch("fork");
          assertSum(there, WALK, REACHES);
          String confluent = "MATCH (r:Reach) WHERE (r)<-[:flows_to]-() RETURN count(*)";
          assertThat(fork.at(fork.latestStamp()).query(confluent))
              .containsExactly(List.of(REACHES - 1));
          holder.pause();
          assertSum(there, SCAN, REACHES);
          assertSum(there, WALK, REACHES);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {SCAN, WALK})
  void aPhantomStaysOutOfTheSnapshotAndFailsAStrongCommit(String query) {
    play(
        3,
        scene -> {
          for (SimBranch branch : List.of(scene.main.fork("fork"), scene.main)) {
            SimTransaction reader = branch.strong();
            assertThat(reader.query(query)).containsExactly(List.of(REACHES));
            branch.write(tx -> addReach(tx, REACHES));
            assertSum(branch, query, REACHES + 1);
            assertThat(reader.query(query)).containsExactly(List.of(REACHES));
            reader.create("note", "Note", Map.of());
            assertThatThrownBy(reader::commit).hasMessageContaining("CONFLICT");
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {SCAN, WALK})
  void aDeletionCountsAfterItsTombstonesArePruned(String query) {
    play(
        1,
        scene -> {
          assertSum(scene.main, query, REACHES);
          scene.main.write(tx -> tx.delete("r" + (REACHES - 1)));
          for (int pass = 0; pass < 3; pass++) {
            scene.world.sleep(2 * RETENTION_MILLIS);
            scene.cluster.client().collect(false);
          }
          assertSum(scene.main, query, REACHES - 1);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {SCAN, WALK})
  void whatATableCountsIsHeldFromTheCollector(String query) {
    play(
        1,
        scene -> {
          String spring = "r" + (REACHES - 1);
          List<SimBranch> branches = List.of(scene.main.fork("fork"), scene.main);
          branches.forEach(branch -> branch.write(tx -> tx.release(spring)));
          // While these are open, a pass only flags the spring.
          List<SimTransaction> older = branches.stream().map(SimBranch::strong).toList();
          older.forEach(tx -> tx.get("root"));
          scene.world.sleep(RETENTION_MILLIS + 1000);
          assertThat(scene.cluster.client().collect(false).getDeferred()).isEqualTo(2);
          scene.world.sleep(UNTIL_FLAGS_ARE_DUE);

          List<SimTransaction> readers = branches.stream().map(SimBranch::weak).toList();
          readers.forEach(tx -> assertThat(tx.query(query)).containsExactly(List.of(REACHES)));
          older.forEach(SimTransaction::rollback);
          scene.cluster.client().collect(false);
          for (SimTransaction tx : readers) {
            tx.keep(spring);
            tx.commit();
          }
        });
  }

  @Test
  void aLoneStrongReadOfManyShardsMeetsNoConflictAfterItsFirstPage() {
    play(
        20,
        scene -> {
          String text =
              "UNWIND ['r1', 'r2'] AS id CALL (id) { UNWIND [id] AS one MATCH (r {`~id`: one})"
                  + " UNWIND range(1, 50000) AS i RETURN r.area AS area } RETURN area";
          SimTransaction reader = scene.main.strong();
          Request.Builder request = Request.newBuilder().setLast(true);
          QueryPage page =
              reader.send(request.clone().setQuery(Query.newBuilder().setText(text))).getQuery();
          scene.main.write(tx -> List.of("r1", "r2").forEach(id -> tx.set(id, Map.of("area", 2))));
          long sum = 0;
          while (true) {
            sum += page.getValuesList().stream().mapToLong(Datum::getInteger).sum();
            if (page.getCursor() == 0) {
              break;
            }
            Query.Builder next = Query.newBuilder().setCursor(page.getCursor());
            page = reader.send(request.clone().setQuery(next)).getQuery();
          }
          assertThat(sum).isEqualTo(100_000);
        });
  }

  @Test
  void aQueryThatRunsOutOfTimeSaysSo() {
    play(
        3,
        scene -> {
          SimTransaction tx = scene.cluster.client().withTimeout(300).branch("main").weak();
          assertThatThrownBy(() -> tx.query("MATCH p = ()-[*]->() RETURN count(p)"))
              .hasMessageContaining("the query did not finish within its timeout");
        });
  }
}
