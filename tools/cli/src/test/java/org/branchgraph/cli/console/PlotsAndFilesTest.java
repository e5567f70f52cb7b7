package org.branchgraph.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.Isolation.WEAK;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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

/** The console's plots, saved files and searches give the true values, on a real node. */
class PlotsAndFilesTest {
  private static final String PERSIAN = "\u0645\u06cc\u200c\u0631\u0648\u062f";
  private static Browser browser;
  private static LocalCluster cluster;
  private static Database db;

  @BeforeAll
  static void start() {
    browser = new Browser();
    ClusterSpec spec = ClusterSpec.defaults().withNodes(1).withReplicas(1);
    cluster = LocalCluster.temporary(spec.withPort(Ports.freeFor(1)));
    db = cluster.connect();
    Branch main = db.branch("main");
    Transaction tx = main.transaction(WEAK);
    List<Object> mixed = List.of("\u05d0\u05d1", ByteString.copyFrom(new byte[21]), Long.MAX_VALUE);
    tx.create("r", "Reach", Map.of("flow", 1, "name", PERSIAN, "mixed", mixed));
    tx.link("root", "a\u202eb", "r");
    tx.commit();
    for (Branch fork : main.forkMany(List.of("s-1", "s-2", "s-3"))) {
      fork.query("MATCH (r:Reach) SET r.flow = " + fork.name().substring(2), Map.of()).close();
      fork.setLabels(Map.of("state", "failed", "set", fork.name().equals("s-2") ? "A" : "B"));
    }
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

  private static void ask(String branch, String query, String shown) {
    browser.visit(
        "query?branch=%s&text=%s"
            .formatted(URLEncoder.encode(branch, UTF_8), URLEncoder.encode(query, UTF_8)));
    browser.awaitText(shown);
  }

  /** A JavaScript expression of {@code it}, for each element. */
  private static List<String> each(String selector, String expression) {
    String all = "[...document.querySelectorAll('%s')].map(it => %s).join('|')";
    return List.of(browser.evaluate(all.formatted(selector, expression)).split("\\|"));
  }

  @Test
  void aDateOnTheAxisStandsUnderThatDaysValue() {
    ask(
        "main",
        "UNWIND range(0, 10) AS d RETURN date('2027-03-01') + duration({days: d}) AS day, d",
        "11 rows");
    browser.click("option[value=line]");

    String[] points = each(".plot .line", "it.getAttribute('d')").getFirst().split("[ML]");
    List<String> ticks = each(".plot text", "it.textContent + ' ' + it.getAttribute('x')");
    assertThat(ticks)
        .filteredOn(tick -> tick.startsWith("2027"))
        .hasSizeGreaterThan(2)
        .allSatisfy(
            tick ->
                assertThat(points[Integer.parseInt(tick.substring(8, 10))])
                    .startsWith(tick.substring(11) + ","));
  }

  @Test
  void theLabelsOfLargeValuesAreNotCutOff() {
    ask("main", "UNWIND range(1, 4) AS i RETURN i * 1e15 AS volume", "4 rows");
    browser.click("option[value=line]");

    assertThat(each(".plot .up", "it.getBBox().x >= 0")).containsOnly("true");
  }

  @Test
  void aHistogramOfNearlyEqualValuesHasOneBarAndCountsWholeRows() {
    ask("main", "UNWIND [0.3, 0.30000000000000004] AS level RETURN level", "2 rows");
    browser.click("option[value=histogram]");

    assertThat(browser.count(".plot .bar[data-rows='2']")).isEqualTo(1);
    assertThat(each(".plot .up", "it.textContent")).containsExactly("0", "1", "2");
  }

  @Test
  void aLineBreaksAtANullAndAPlotSaysWhenItLacksRows() {
    ask("main", "UNWIND [1, 2, null, 4, 5] AS gap RETURN gap", "5 rows");
    browser.click("option[value=line]");
    assertThat(each(".plot .line", "it.getAttribute('d').match(/M/g).length")).containsOnly("2");

    ask("main", "UNWIND range(1, 100000) AS many RETURN many", "The first");
    browser.click("option[value=line]");
    browser.awaitText("The plot has only the first");
  }

  @Test
  void oneValueForEachBranchIsPlottedAlongTheBranches() {
    ask("s-[123]", "MATCH (r:Reach) RETURN r.flow", "From 3 branches");
    browser.click("option[value=line]");

    assertThat(each(".plot text", "it.textContent")).contains("s-1", "s-2", "s-3");
    assertThat(each(".plot .line", "it.getAttribute('d').match(/L/g).length")).containsOnly("2");
  }

  @Test
  void aSavedFileHasExactValuesAndNoFormula(@TempDir Path folder) throws IOException {
    ask("main", "MATCH (r:Reach) RETURN r.mixed, 'ok;=1+1'", "1 row");

    assertThat(browser.download("button.save", folder).lines().toList().getLast())
        .isEqualTo(
            "\"[\"\"\u05d0\u05d1\"\",\"\"%s\"\",9223372036854775807]\",\"ok;'=1+1\""
                .formatted("A".repeat(28)));
  }

  @Test
  void aMisspeltPropIsNamed() {
    ask("main", "MATCH (r:Reach) RETURN sum(r.flwo)", "no entity or link has the prop 'flwo'");
    ask("s-*", "MATCH (r:Reach) RETURN sum(r.folw)", "no entity or link has the prop 'folw'");
  }

  @Test
  void aPastedWordFindsItsRowAndNoTextTurnsItsNeighbours() {
    ask("main", "MATCH (r:Reach) UNWIND range(1, 12) AS i RETURN r.name, i", "12 rows");
    browser.type("input[type=search]", PERSIAN);
    assertThat(browser.count("tbody tr")).isEqualTo(12);

    browser.visit("entity?branch=main&id=r");
    browser.awaitText("a\\u202eb");
    assertThat(browser.evaluate("document.body.textContent")).doesNotContain("\u202e");
  }

  @Test
  void branchesAreFoundBySeveralLabels() {
    browser.visit("branches");
    browser.awaitText("s-3");
    assertThat(browser.count("a[href='#log?branch=main']")).isEqualTo(1);

    browser.type("input[type=search]", "state=failed, set=A");
    assertThat(each(".tree b", "it.textContent")).containsExactly("s-2");
  }

  @Test
  void goingBackToALongLogShowsTheSameRows() {
    Branch busy = db.branch("main").fork("busy");
    for (int i = 0; i < 220; i++) {
      busy.query("MATCH (r:Reach) SET r.flow = $i", Map.of("i", i + 2)).close();
    }
    browser.visit("log?branch=busy");
    browser.awaitText("1–50 of 100");
    browser.click(".card + .tools button");
    browser.awaitText("1–50 of 200");
    for (int page = 1; page <= 3; page++) {
      browser.click(".pager button:last-child");
    }
    browser.click("tbody a");
    browser.awaitText("Message");

    browser.back();
    browser.awaitText("151–200 of 200");
  }
}
