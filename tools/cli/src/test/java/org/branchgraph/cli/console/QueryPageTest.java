package org.branchgraph.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URLEncoder;
import java.util.Map;
import org.branchgraph.client.Database;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.branchgraph.server.Address;
import org.junit.jupiter.api.Test;

/** The console's query page in a browser, served by a real node. */
class QueryPageTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final String RIVER =
      """
      UNWIND [['spring', 'weir'], ['brook', 'weir'], ['weir', 'arm'], ['arm', 'sea'], ['weir', 'sea'],
              [$id, 'sea'], ['weir', 'spring']] AS ends
      MERGE (a:Reach {`~id`: ends[0]}) MERGE (b:Reach {`~id`: ends[1]}) CREATE (a)-[:flows_to]->(b)
      """;

  @Test
  void showsRowsAndDrawsPathsButNeverWrites() throws IOException {
    ClusterSpec spec = ClusterSpec.defaults().withNodes(1).withReplicas(1);
    try (Browser browser = new Browser();
        LocalCluster cluster = LocalCluster.temporary(spec.withPort(Ports.freeFor(1)));
        Database db = cluster.connect()) {
      db.branch("main").query(RIVER, Map.of("id", MARKUP)).close();
      browser.signIn(Address.parse(cluster.node(0).address()).forBrowsers(), db.config().token());
      browser.click("a[href='#query']");
      browser.awaitText("Ctrl+Enter");
      browser.type("textarea", "MATCH p = (r)<--() RETURN p, r");
      browser.click("button.primary");
      browser.awaitText("7 rows", "(sea)<-[:flows_to]-(" + MARKUP + ")", "(weir:Reach)");
      assertThat(browser.count(".network .neighbour")).isEqualTo(6);
      assertThat(browser.count(".network .arrow")).isEqualTo(7);
      assertThat(browser.count("main img")).isZero();
      browser.screenshot("query");

      ask(browser, "RETURN [null, false, 0, [], {a: 1.0}] AS x", "[null, false, 0, [], {a: 1.0}]");
      ask(browser, "RETURN 9007199254740992 + 1 AS x", "9007199254740993");
      ask(browser, "UNWIND range(1, 10000000) AS i RETURN i", "The first ");
      assertThat(browser.count("tbody tr")).isEqualTo(50);
      ask(browser, "RETURN nothing", "line 1, column 8");
      ask(browser, "MATCH (r) DETACH DELETE r", "column 11: this query may only read");
      ask(browser, "CREATE INDEX FOR (r:Reach) ON (r.x)", "column 1: this query may only read");
      assertThat(browser.errors()).isEmpty();
    }
  }

  private static void ask(Browser browser, String query, String shown) {
    browser.visit("query?text=" + URLEncoder.encode(query, UTF_8));
    browser.awaitText(shown);
  }
}
