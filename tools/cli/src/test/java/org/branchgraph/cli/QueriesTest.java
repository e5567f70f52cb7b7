package org.branchgraph.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.client.Isolation.STRONG;
import static org.branchgraph.client.Isolation.WEAK;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Entity;
import org.branchgraph.client.GraphPath;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.client.Query;
import org.branchgraph.client.QueryResult;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Queries through the Java client and the command line, against a real node. */
class QueriesTest {
  private static final Query COUNT = Query.of("MATCH (r:Reach) RETURN count(r)");
  private static final Query MANY = Query.of("UNWIND range(1, 200000) AS i RETURN i");
  private static LocalCluster cluster;
  private static Database db;
  private Branch branch;
  private long made;

  @BeforeAll
  static void start() {
    cluster =
        LocalCluster.temporary(ClusterSpec.defaults().withNodes(1).withPort(Ports.freeFor(1)));
    db = cluster.connect();
  }

  @AfterAll
  static void stop() {
    db.close();
    cluster.close();
  }

  @BeforeEach
  void makeARiver() {
    branch = db.branch("main").fork(UUID.randomUUID().toString());
    String river =
        "CREATE (:Reach {`~id`: 'a', q: 1.5})-[:flows {km: 2}]->(:Reach {`~id`: 'b', code: '007'})";
    made = branch.query(Query.of(river)).stamp();
  }

  private static Object only(QueryResult result) {
    List<List<Object>> rows = result.rows().toList();
    assertThat(rows).hasSize(1);
    return rows.getFirst().getFirst();
  }

  @Test
  void parametersComeBackAsTheyWent() {
    Object value =
        Arrays.asList(
            1L, 2.5, "é", true, null, ByteString.copyFromUtf8("x"), Map.of("k", List.of()));
    assertThat(only(branch.query("RETURN $v", Map.of("v", value)))).isEqualTo(value);
  }

  @Test
  void aRowHoldsEntitiesAndLinksAsOtherReadsGiveThem() {
    var path = (GraphPath) only(branch.query(Query.of("MATCH p = (:Reach)-->() RETURN p")));
    try (Transaction tx = branch.transaction(STRONG)) {
      assertThat(path.entities()).containsExactly(tx.get("a").get(), tx.get("b").get());
      assertThat(path.links()).isEqualTo(tx.linksFrom("a").toList());
    }
  }

  @Test
  void aLoneWriteCommitsAndThePastStays() {
    QueryResult written = branch.query(Query.of("CREATE (:Reach)").isolation(WEAK));
    assertThat(written.stamp()).isGreaterThan(made);
    assertThat(only(branch.query(COUNT.isolation(WEAK)))).isEqualTo(3L);
    assertThat(only(branch.query(COUNT.at(made)))).isEqualTo(2L);
  }

  @Test
  void loneWritesThatMeetAreRunAgain() {
    Query add = Query.of("MATCH (r {`~id`: 'a'}) SET r.q = r.q + 1");
    IntStream.range(0, 40).parallel().forEach(i -> branch.query(add));
    assertThat(only(branch.query(Query.of("MATCH (r {`~id`: 'a'}) RETURN r.q")))).isEqualTo(41.5);
  }

  @Test
  void aQueryInATransactionSharesItsEditsAndAFailedOneChangesNothing() {
    try (Transaction tx = branch.transaction(STRONG)) {
      tx.query(Query.of("CREATE (:Reach {`~id`: 'c'})"));
      tx.create("d", "Reach", Map.of());
      assertThatThrownBy(() -> tx.query(Query.of("CREATE (:Reach) RETURN 1 / 0")))
          .isInstanceOf(InvalidArgumentException.class)
          .hasMessageContaining("line 1");
      assertThat(tx.scan("Reach").map(Entity::id)).containsExactlyInAnyOrder("a", "b", "c", "d");
      assertThat(only(branch.query(COUNT))).isEqualTo(2L);
      tx.commit();
    }
    assertThat(only(branch.query(COUNT))).isEqualTo(4L);
  }

  @Test
  void aLongResultComesWholeOrSaysThatItWasClosed() {
    assertThat(branch.query(MANY).rows().mapToLong(row -> (long) row.getFirst()).sum())
        .isEqualTo(200_000L * 200_001 / 2);
    try (Transaction tx = branch.transaction(WEAK)) {
      for (QueryResult closed : List.of(branch.query(MANY), tx.query(MANY))) {
        closed.close();
        assertThatThrownBy(() -> closed.rows().toList()).hasMessageContaining("closed");
      }
      assertThat(only(tx.query(COUNT))).isEqualTo(2L);
    }
  }

  @Test
  void aGlobReadsEachBranchAndWritesNone() {
    List<String> names = IntStream.range(10, 50).mapToObj(i -> branch.name() + "-" + i).toList();
    branch.forkMany(names).getLast().query(Query.of("CREATE (:Reach)"));
    List<String> glob = List.of(branch.name() + "-*");
    QueryResult counts = db.query(glob, COUNT);
    assertThat(counts.columns()).containsExactly("branch", "count(r)");
    assertThat(counts.rows())
        .isEqualTo(names.stream().map(n -> List.of(n, n.endsWith("-49") ? 3L : 2L)).toList());
    assertThatThrownBy(() -> db.query(glob, Query.of("CREATE ()")))
        .isInstanceOf(InvalidArgumentException.class);
    assertThatThrownBy(() -> db.query(List.of("none-*"), COUNT))
        .isInstanceOf(NotFoundException.class);
  }

  @Test
  void aFunctionThatRunAsyncRepeatsMayStillQuery() {
    String raise = "MATCH (r:Reach) SET r.raised = coalesce(r.raised, 0) + 1";
    AtomicInteger runs = new AtomicInteger();
    branch
        .runAsync(
            Isolation.STRONG,
            tx -> {
              tx.query(Query.of(raise)).close();
              if (runs.incrementAndGet() == 1) {
                branch.query(Query.of(raise)).close();
              }
              return CompletableFuture.completedFuture(0);
            })
        .join();
    assertThat(runs).hasValueGreaterThan(1);
  }

  private Cli cli(Object... arguments) {
    Stream<Object> target = Stream.of("--branch", branch, "--config", cluster.clientConfig());
    return Cli.run(Stream.concat(Stream.of(arguments), target).toArray());
  }

  @Test
  void theCommandPrintsATableOrADocument() {
    String text = "MATCH p = (b {code: $code})<-[l]-(a) RETURN a, l.km AS km, p";
    assertThat(cli("query", text, "--param", "code=007").out())
        .isEqualTo(
            """
            a                   km  p
            (a:Reach {q: 1.5})  2   (b)<-[:flows {km: 2}]-(a)
            """);
    JsonNode document = cli("query", text, "--param", "code=007", "--json").document();
    assertThat(document.get("columns")).hasToString("[\"a\",\"km\",\"p\"]");
    assertThat(document.at("/rows/0/0"))
        .hasToString("{\"id\":\"a\",\"props\":{\"q\":1.5},\"type\":\"Reach\"}");
    assertThat(document.at("/rows/0/2/links/0/target").asText()).isEqualTo("b");
    assertThat(Long.parseLong(document.get("stamp_text").asText())).isGreaterThanOrEqualTo(made);
    assertThat(cli("query", "RETURN $t AS t", "--param", "t=a\n\033[2J").out())
        .isEqualTo("t\na\\n\\u001b[2J\n");
  }

  @Test
  void theShellRunsAScriptUpToItsFirstError() {
    String script =
        """
        :param id=c;d
        CREATE (:Reach {`~id`: $id});
        MATCH (r:Reach)
        RETURN count(r) AS now;
        :at %s
        MATCH (r:Reach) RETURN count(r) AS then;
        :at
        RETURN nobody;
        MATCH (r:Reach) DETACH DELETE r;
        """;
    InputStream real = System.in;
    System.setIn(new ByteArrayInputStream(script.formatted(made).getBytes(UTF_8)));
    try {
      Cli run = cli("shell");
      assertThat(run.out()).isEqualTo("now\n3\nthen\n2\n");
      assertThat(run.err()).contains("nobody");
      assertThat(run.exitCode()).isOne();
    } finally {
      System.setIn(real);
    }
    assertThat(only(branch.query(COUNT))).isEqualTo(3L);
  }
}
