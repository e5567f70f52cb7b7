package org.branchgraph.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.branchgraph.console.Console;
import org.branchgraph.console.Response;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.Test;

/** The console in a browser, on more than one screen can show. */
class LargeClusterTest {
  private final LargeCluster cluster = new LargeCluster();

  @Test
  void putsTroubleFirstAndFindsTheRest() throws IOException {
    int port = Ports.freeFor(1);
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", port), 0);
    Console console = new Console(cluster);
    server.createContext("/", exchange -> answer(console, exchange));
    server.start();
    try (Browser browser = new Browser()) {
      browser.signIn("http://127.0.0.1:" + port + "/", "any");
      nodesAndShards(browser);
      exactTiles(browser);
      refreshes(browser);
      branches(browser);
      jobs(browser);
      assertThat(browser.errors()).isEmpty();
      outage(browser);
    } finally {
      server.stop(0);
    }
  }

  private static void nodesAndShards(Browser browser) throws IOException {
    browser.awaitText(
        "Partly unavailable", "1 down", "1 slow", "998 up", "1 leaderless", "5 degraded");
    assertThat(browser.count(".dots a")).isEqualTo(1000 + 2001);
    browser.screenshot("large-overview");

    browser.visit("nodes");
    browser.awaitText("1–50 of 1,000", "node-737");
    assertThat(browser.evaluate("document.querySelector('tbody tr').innerText"))
        .contains("down")
        .doesNotContain("0 B");
    assertThat(browser.evaluate("document.querySelector('tbody tr:nth-child(2)').innerText"))
        .contains("node-900", "slow");
    browser.type("input[type=search]", "db912.");
    browser.awaitText("node-912");
    assertThat(browser.count("tbody tr")).isOne();

    browser.visit("shards");
    browser.awaitText("1–50 of 2,001", "node-737 behind");
    browser.screenshot("large-shards");
    browser.click("th:nth-child(7) button");
    browser.awaitText("shard 2000");
  }

  private static void exactTiles(Browser browser) {
    browser.visit("overview");
    browser.awaitText("In the last day", "Overloaded: node-3");
    browser.click("a[title^='node-1:']");
    browser.awaitText("db1.test");
    assertThat(browser.count("tbody tr")).isOne();
  }

  private void refreshes(Browser browser) {
    for (String page : List.of("overview", "shards")) {
      browser.visit(page);
      browser.awaitText(page.equals("shards") ? "node-737 behind" : "1 leaderless");
      String focused = page.equals("shards") ? "th button" : ".heading a";
      browser.evaluate("document.querySelector('main %s').focus()".formatted(focused));
      browser.evaluate(
          "getSelection().selectAllChildren(document.querySelector('td, .verdict li'))");
      String state = "document.activeElement.outerHTML + getSelection()";
      String before = browser.evaluate(state);
      assertThat(browser.evaluate("getSelection().toString()")).isNotEmpty();
      assertThat(browser.evaluate("document.activeElement.tagName")).isNotEqualTo("BODY");
      int seen = cluster.statuses.get();
      assertThat(Poll.until(Duration.ofMinutes(1), () -> cluster.statuses.get() > seen + 1))
          .isTrue();
      assertThat(browser.evaluate(state)).isEqualTo(before);
    }
  }

  private static void branches(Browser browser) throws IOException {
    browser.visit("branches");
    browser.awaitText("3,001 branches", "2,990 forks", "run-2000", "2,940 left");
    browser.click("li li .toggle");
    browser.awaitText("run-3000");
    browser.screenshot("large-branches");
    browser.type("input[type=search]", "run-2777 ");
    browser.awaitText("run-2777");
    assertThat(browser.count(".row")).isOne();
    browser.visit("nodes");
    browser.awaitText("node-737");
    browser.back();
    browser.awaitText("run-2777");
    assertThat(browser.count(".row")).isOne();
  }

  private static void jobs(Browser browser) throws IOException {
    browser.visit("jobs");
    browser.awaitText("1,200 of 3,000", "No pass has ended", "25%", "" + (Long.MAX_VALUE - 1));
    browser.awaitText("is under way", "stalled", "10 min ago", "100 records received; 50% of 2");
    browser.screenshot("large-jobs");
  }

  private void outage(Browser browser) {
    browser.visit("overview");
    browser.awaitText("998 up");
    cluster.hasLeaders = false;
    browser.awaitText("Unavailable");
    cluster.answers = false;
    browser.awaitText("has not joined", "998 up");
    assertThat(browser.count(".stale")).isOne();
  }

  private static void answer(Console console, HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getRawPath();
      Response response =
          console.answer(exchange.getRequestMethod(), path, "", exchange.getRequestBody());
      response.headers().forEach(exchange.getResponseHeaders()::set);
      exchange.getResponseHeaders().set("Content-Type", response.type());
      exchange.sendResponseHeaders(response.status(), response.body().size());
      response.body().writeTo(exchange.getResponseBody());
    }
  }
}
