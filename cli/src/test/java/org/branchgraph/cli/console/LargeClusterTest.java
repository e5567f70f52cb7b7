package org.branchgraph.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.branchgraph.console.Console;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.Test;

/** The console in a browser, on more than one screen can show. */
class LargeClusterTest {
  private final LargeCluster cluster = new LargeCluster();

  @Test
  void putsTroubleFirstAndFindsTheRest() throws IOException {
    int port = Ports.freeFor(1);
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", port), 0);
    server.createContext("/", new Console(cluster, headers -> ""));
    server.start();
    try (Browser browser = new Browser()) {
      browser.signIn("http://127.0.0.1:" + port + "/", "any");
      nodesAndShards(browser);
      branches(browser);
      jobs(browser);
      assertThat(browser.errors()).isEmpty();
      outage(browser);
    } finally {
      server.stop(0);
    }
  }

  private static void nodesAndShards(Browser browser) throws IOException {
    browser.awaitText("Partly unavailable", "1 down", "999 up", "1 leaderless", "5 degraded");
    assertThat(browser.count(".dots a")).isEqualTo(1000 + 2001);
    browser.screenshot("large-overview");

    browser.visit("nodes");
    browser.awaitText("1–50 of 1,000", "node-737");
    browser.type("input[type=search]", "db912.");
    browser.awaitText("node-912");
    assertThat(browser.count("tbody tr")).isOne();

    browser.visit("shards");
    browser.awaitText("1–50 of 2,001", "node-737 behind");
    browser.screenshot("large-shards");
    browser.click("th:nth-child(7) button");
    browser.awaitText("shard 2000");
  }

  private static void branches(Browser browser) throws IOException {
    browser.visit("branches");
    browser.awaitText("3,001 branches", "2,990 forks", "run-2000", "2,940 left");
    browser.click("li li .toggle");
    browser.awaitText("run-3000");
    browser.screenshot("large-branches");
    browser.type("input[type=search]", "run-2777");
    browser.awaitText("run-2777");
    assertThat(browser.count(".row")).isOne();
  }

  private static void jobs(Browser browser) throws IOException {
    browser.visit("jobs");
    browser.awaitText("1,200 of 3,000", "No pass has ended", "25%", "" + (Long.MAX_VALUE - 1));
    browser.screenshot("large-jobs");
  }

  private void outage(Browser browser) {
    browser.visit("overview");
    browser.awaitText("999 up");
    cluster.answers = false;
    browser.awaitText("has not joined", "999 up");
    assertThat(browser.count(".stale")).isOne();
  }
}
