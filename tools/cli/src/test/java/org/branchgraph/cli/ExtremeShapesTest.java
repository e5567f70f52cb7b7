package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.branchgraph.client.Isolation.WEAK;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.client.Query;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.branchgraph.testing.FairTime;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Requests on data of extreme shapes, to a real node with a small heap. The budget alone must keep
 * the node alive: a request that is stopped because the heap itself has filled fails the test.
 */
class ExtremeShapesTest {
  /** In {@link FairTime}. The client's timeout only ends a test that hangs. */
  private static final Duration CALL_TIME = Duration.ofSeconds(15);

  @AutoClose
  private final LocalCluster cluster =
      LocalCluster.temporary(
          ClusterSpec.defaults()
              .withNodes(1)
              .withPort(Ports.freeFor(1))
              .withJvmOptions(List.of("-Xmx192m", "-XX:+UseG1GC")));

  @AutoClose
  private final Database db =
      Database.connect(Config.load(cluster.clientConfig()).withTimeout(Duration.ofMinutes(2)));

  private final Branch main = db.branch("main");

  @Test
  void aListOfMillionsOfTinyValuesIsRefused() {
    for (String item :
        List.of(
            "{}",
            "[j IN [i] | j]",
            "{a: i}",
            "toString(i)",
            "datetime({epochSeconds: i * 9999})")) {
      assertRefusedByTheBudget("RETURN size([i IN range(1, 9000000) | " + item + "])");
    }
  }

  @Test
  void aSearchForOverAMillionIdsIsRefused() {
    assertRefusedByTheBudget(
        "MATCH (n) WHERE n.`~id` IN [i IN range(1, 1400000) | toString(i)] RETURN count(*)");
  }

  @Test
  void keepingValuesOfJustOverHalfARegionIsRefused() {
    for (int i = 0; i < 200; i++) {
      Transaction tx = main.transaction(WEAK);
      tx.create("basin/" + i, "Basin", Map.of("outline", zeros(530_000 + i)));
      FairTime.within(CALL_TIME, tx::commit);
    }

    assertRefusedByTheBudget("MATCH (b:Basin) RETURN count(DISTINCT b.outline)");
    assertRefusedByTheBudget("MATCH (b:Basin) RETURN b.outline AS outline ORDER BY outline");
  }

  @Test
  void aLongPathPicksOneOfManyParallelLinks() {
    int reaches = 1000;
    rows("UNWIND range(0, " + reaches + ") AS i CREATE (:Reach {`~id`: 'r/' + toString(i)})");
    for (int first = 0; first < reaches; first += 10) {
      Transaction tx = main.transaction(WEAK);
      for (int i = first; i < first + 10; i++) {
        for (int member = 0; member < 20; member++) {
          tx.link(
              "r/" + i, "FLOW", "r/" + (i + 1), Map.of("member", member, "series", zeros(10_000)));
        }
      }
      FairTime.within(CALL_TIME, tx::commit);
    }

    assertThat(rows("MATCH ({`~id`: 'r/0'})-[:FLOW*..2000 {member: 3}]->() RETURN count(*)"))
        .containsExactly(List.of((long) reaches));
  }

  @Test
  void aQueryOfManyBranchesDoesNotCrowdItselfOut() {
    List<String> names = IntStream.range(10, 26).mapToObj(i -> "s/" + i).toList();
    FairTime.within(CALL_TIME, () -> main.forkMany(names));
    // Each result has several pages, and holds half of what a request may until it has been read.
    Query query =
        Query.of(
            "WITH size([i IN range(1, 2000000) | i]) AS n UNWIND range(1, 40000) AS i RETURN i");

    Iterator<List<Object>> lastRows =
        FairTime.within(CALL_TIME, () -> db.query(List.of("s/*"), query))
            .rows()
            .filter(row -> row.contains(40_000L))
            .iterator();
    for (int i = 10; i < 26; i++) {
      assertThat(FairTime.within(CALL_TIME, lastRows::next)).startsWith("s/" + i);
    }
    assertThat(lastRows).isExhausted();
  }

  private void assertRefusedByTheBudget(String query) {
    assertThat(catchThrowable(() -> rows(query)))
        .isInstanceOf(InvalidArgumentException.class)
        .hasMessageContaining("has for one request");
  }

  private List<List<Object>> rows(String query) {
    return FairTime.within(CALL_TIME, () -> main.query(query, Map.of()).rows().toList());
  }

  private static ByteString zeros(int size) {
    return ByteString.copyFrom(new byte[size]);
  }
}
