package org.branchgraph.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.Isolation.STRONG;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.branchgraph.server.Address;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A modeler's ways through the console's tables, plots and logs, on a real node. */
class WhatIsShownTest {
  private static Browser browser;
  private static LocalCluster cluster;
  private static Database db;

  @BeforeAll
  static void start() {
    browser = new Browser();
    ClusterSpec spec = ClusterSpec.defaults().withNodes(1).withReplicas(1);
    cluster = LocalCluster.temporary(spec.withPort(Ports.freeFor(1)));
    db = cluster.connect();
    run(
        db.branch("main"),
        "UNWIND range(1, 30) AS i CREATE (:Reach {`~id`: 'r' + i, km: i, flow: 1.0, name: 'a b'})");
    browser.signIn(Address.parse(cluster.node(0).address()).forBrowsers(), db.config().token());
    browser.click("a[href='#query']");
  }

  @AfterAll
  static void stop() {
    if (browser != null) {
      browser.close();
      db.close();
      cluster.close();
    }
  }

  private static void run(Branch branch, String query) {
    branch.query(query, Map.of()).close();
  }

  private static void ask(String params, String query, String shown) {
    browser.visit("query?" + params + "&text=" + URLEncoder.encode(query, UTF_8));
    browser.awaitText(shown);
  }

  private static String column(int number) {
    return browser.evaluate(
        "[...document.querySelectorAll('td:nth-child(%d)')].map(td => td.textContent).join(' ')"
            .formatted(number));
  }

  @Test
  void aColumnOfMixedValuesSortsAsOrderByDoes() {
    String values =
        "WITH [0.5, 'dry', 0.25, null, [10], 0.125, true, [9, 1], 'Wet', 2, {a: 1}, 's10', 's9', [9],"
            + " false, 0.0/0, '\uD83D\uDE00', '\uFF21'] AS all UNWIND range(0, size(all) - 1) AS i"
            + " RETURN all[i] AS mixed, i";
    String ordered =
        db.branch("main")
            .query(values + " ORDER BY mixed", Map.of())
            .rows()
            .map(row -> row.get(1).toString())
            .collect(Collectors.joining(" "));
    ask("", values, "mixed");
    browser.click("th button");
    assertThat(column(2)).isEqualTo(ordered);
  }

  @Test
  void aFilterFindsATextWithTheQuotesThatItIsShownIn() {
    ask("", "UNWIND range(1440460, 1440480) AS i RETURN toString(i) AS quoted", "quoted");
    browser.type(".tools input", "\"1440477\"");
    assertThat(column(1)).isEqualTo("\"1440477\"");
  }

  @Test
  void aDiffFindsANameWithItsValueAndShowsSpacesThatCannotBeSeen() {
    Branch fork = db.branch("main").fork("spaces");
    run(fork, "MATCH (r:Reach) SET r.flow = r.km * 0.5 + 10");
    run(fork, "MATCH (r {km: 3}) SET r.flow = 1.5, r.name = 'a\u00a0b\u200b'");
    browser.visit("diff?to=spaces");
    browser.awaitText("30 entities", "\"a\\u00a0b\\u200b\"");
    browser.type(".tools input", "flow 1.5");
    assertThat(column(2)).isEqualTo("r3");
  }

  @Test
  void goingBackKeepsTheSortAndThePage() {
    ask("", "UNWIND range(1, 120) AS i RETURN i AS paged", "paged");
    browser.click("th button");
    browser.click(".pager button:last-child");
    String shown = column(1);
    assertThat(shown).startsWith("70 69");
    browser.visit("branches");
    browser.awaitText("Branches");
    browser.back();
    browser.awaitText("paged");
    assertThat(column(1)).isEqualTo(shown);
  }

  @Test
  void theLogGoesOnBeforeARebaseAndACommitsPageSaysWhoAndWhy() {
    Branch fork = db.branch("main").fork("rebased");
    Transaction edit = fork.withMessage("Widen the weir").transaction(STRONG);
    edit.set("r7", Map.of("width", 12));
    edit.commit();
    fork.rebase(0, MergeRequest.Side.NEITHER);

    browser.visit("log?branch=rebased&id=r7");
    browser.awaitText("Widen the weir");
    browser.click("tbody tr:last-child a");
    browser.awaitText("1 entity and 0 links differ", "width", "Widen the weir", "admin");
  }

  @Test
  void labelsAreShownAndSearchedAndChooseTheBranchesOfAQuery() {
    List<Branch> forks = db.branch("main").forkMany(List.of("wet-1", "wet-2", "wet-3"));
    forks.get(0).setLabels(Map.of("state", "done", "rain", "<b>4,5</b>"));
    forks.get(1).setLabels(Map.of("state", "done"));

    browser.visit("branches");
    browser.awaitText("rain=<b>4,5</b>");
    browser.type("input[type=search]", "state=done");
    assertThat(browser.count(".row")).isEqualTo(2);
    ask("branch=wet-*&where=state=done", "RETURN 1", "From 2 branches");
    ask("branch=wet-*&where=state=done,rain=<b>4,5</b>", "RETURN 1", "From 1 branch");
    assertThat(column(1)).isEqualTo("\"wet-1\"");
  }

  @Test
  void aHistogramCountsARoundNumberInTheBarThatBeginsThere() {
    ask("branch=main", "UNWIND range(0, 29) AS i RETURN i / 10.0 AS level", "30 rows");
    browser.click("option[value=histogram]");
    assertThat(browser.count(".plot .bar[data-rows='1']")).isEqualTo(30);
  }

  @Test
  void aQueryOfAGlobIsPlottedAndSaved(@TempDir Path folder) throws IOException {
    List<Branch> forks = db.branch("main").forkMany(List.of("s-1", "s-2", "s-10"));
    forks.forEach(fork -> run(fork, "MATCH (r:Reach) SET r.flow = r.km * " + fork.name().length()));
    run(forks.getFirst(), "MATCH (r {km: 1}) SET r.name = '=1+1,\"x\"'");

    ask("branch=s-*", "MATCH (r:Reach) RETURN r.km, r.flow, r.name ORDER BY r.km", "90 rows");
    browser.click("option[value=line]");
    assertThat(browser.count(".plot .line")).isEqualTo(3);
    browser.screenshot("query-lines");
    browser.click("option[value=histogram]");
    String counted =
        "[...document.querySelectorAll('.plot .bar')].reduce((sum, bar) => sum + +bar.dataset.rows, 0)";
    assertThat(browser.evaluate(counted)).isEqualTo("90");
    browser.screenshot("query-histogram");

    List<String> lines = browser.download("button.save", folder).lines().toList();
    assertThat(lines)
        .hasSize(91)
        .startsWith("\uFEFFbranch,r.km,r.flow,r.name", "s-1,1,3,\"'=1+1,\"\"x\"\"\"", "s-1,2,6,a b")
        .contains("s-10,30,120,a b");
    assertThat(browser.errors()).isEmpty();
  }
}
