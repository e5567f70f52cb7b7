package org.branchgraph.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.Latency;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import org.branchgraph.server.Address;
import org.junit.jupiter.api.Test;

/** The console in a browser, served by a real node. */
class RealClusterTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)> & #?é";
  private static final long BEYOND_DOUBLES = (1L << 53) + 1;

  @Test
  void showsWhatWasWrittenAsText() throws IOException {
    ClusterSpec spec = ClusterSpec.defaults().withNodes(1).withReplicas(1);
    try (Browser browser = new Browser();
        LocalCluster cluster = LocalCluster.temporary(spec.withPort(Ports.freeFor(1)));
        Database db = cluster.connect()) {
      long stamp = write(db);
      String url = Address.parse(cluster.node(0).address()).forBrowsers();
      browser.signIn(url, "guess");
      browser.click(".sign-in [role=alert]");
      browser.signIn(url, db.config().token());
      browser.awaitText("Healthy", "node-0", "2 branches");
      assertThat(browser.errors()).allMatch(error -> error.contains("403"));

      entities(browser, stamp);
      diff(browser);
      reusedName(browser, db);
      closeValues(browser, db);
      log(browser, db);
      longIds(browser, db);
      partialDiff(browser, db);
      browser.visit("usage?filter=many");
      browser.awaitText("Last write", "many", "admin", " UTC");
      assertThat(browser.count("tbody tr")).isOne();
      browser.visit("activity");
      browser.awaitText("Processor time", "admin", "Running now", "Slowest requests");
      browser.visit("jobs");
      browser.awaitText("Last collection", "No other cluster has synced");
      assertThat(browser.errors()).isEmpty();

      browser.visit("entity?branch=nowhere");
      browser.awaitText("'nowhere'");
      browser.click("#sign-out");
      browser.awaitText("Sign in");
      assertThat(Poll.until(Duration.ofMinutes(1), () -> timesCommits(db))).isTrue();
    }
  }

  private static long write(Database db) {
    Branch main = db.branch("main");
    long stamp;
    try (Transaction tx = main.transaction(Isolation.STRONG)) {
      tx.create(MARKUP, MARKUP, Map.of(MARKUP, MARKUP, "flow", BEYOND_DOUBLES));
      tx.create("sea", "Sea", Map.of());
      tx.link("root", "has", MARKUP);
      tx.link(MARKUP, MARKUP, "sea");
      stamp = tx.commit();
    }
    try (Transaction tx = main.fork("trial").transaction(Isolation.STRONG)) {
      tx.set(MARKUP, Map.of("flow", 2.5));
      tx.link("sea", "feeds", MARKUP);
      tx.commit();
    }
    return stamp;
  }

  private static void entities(Browser browser, long stamp) throws IOException {
    browser.visit("entity");
    browser.awaitText("Entities in main", MARKUP);
    browser.visit("entity?at=" + stamp + "&id=" + URLEncoder.encode(MARKUP, UTF_8));
    browser.awaitText('"' + MARKUP + '"', "" + BEYOND_DOUBLES, "" + stamp, "1 in, 1 out", "added");
    assertThat(browser.count("main img")).isZero();
    browser.screenshot("entity");
    browser.click(".outgoing .neighbour");
    browser.awaitText("Sea", "1 in, 0 out");
    browser.visit("entity?id=absent");
    browser.awaitText("There is no such entity in main");
  }

  private static void diff(Browser browser) throws IOException {
    browser.visit("branches");
    browser.awaitText("forked from main");
    browser.click("a[href='#diff?to=trial']");
    browser.awaitText("1 entity and 1 link differ", MARKUP, "" + BEYOND_DOUBLES, "2.5", "feeds");
    assertThat(browser.count("main img")).isZero();
    browser.screenshot("diff");
  }

  private static void closeValues(Browser browser, Database db) {
    Branch main = db.branch("main");
    edit(main, tx -> tx.set("sea", Map.of("name", "a b", "level", 0.0)));
    edit(main.fork("close"), tx -> tx.set("sea", Map.of("name", "a   b", "level", -0.0)));
    browser.visit("diff?to=close");
    browser.awaitText("\"a b\"", "\"a   b\"", "-0.0");

    browser.visit("entity?branch=close&id=sea");
    browser.awaitText("History", "-0.0", "changed");
    String printed =
        browser.evaluate(
            "[...document.querySelectorAll('td a')].find((a) => /UTC/.test(a.text)).text");
    assertThat(printed).endsWith(" UTC");
    browser.visit("entity?branch=close&id=sea&at=" + URLEncoder.encode(printed, UTF_8));
    browser.awaitText("As of " + printed, "-0.0");
  }

  private static void log(Browser browser, Database db) {
    Branch close = db.branch("close");
    edit(close.withMessage(MARKUP), tx -> tx.set("sea", Map.of("tide", -1)));
    for (int tide : IntStream.range(0, 100).toArray()) {
      edit(close.withMessage("Tide " + tide), tx -> tx.set("sea", Map.of("tide", tide)));
    }
    browser.visit("log?branch=close");
    browser.awaitText("Commits of close", "Tide 99", "Load more");
    browser.click("main .stack > .tools button");
    browser.type("main input[type=search]", "img");
    browser.awaitText(MARKUP);
    assertThat(browser.count("main img")).isZero();
    browser.click("main td a");
    browser.awaitText("1 entity and 0 links differ", "tide");
  }

  private static void longIds(Browser browser, Database db) {
    List<String> ids =
        List.of("texas-gulf/hydrography/reach/1204-0017", "W".repeat(40), "流".repeat(40));
    edit(
        db.branch("main").fork("long"),
        tx -> {
          ids.forEach(id -> tx.create(id, "Reach", Map.of()));
          ids.forEach(id -> tx.link("sea", "has", id));
        });
    browser.visit("entity?branch=long&id=sea");
    browser.awaitText("3 out");
    String labels = "[...document.querySelectorAll('.outgoing .neighbour text')]";
    assertThat(browser.evaluate(labels + ".map((text) => text.textContent).join()"))
        .containsPattern("tex[^,]*…[^,]*1204-0017");
    String overflows = "(text) => text.getBBox().width > text.previousSibling.getBBox().width";
    assertThat(browser.evaluate(labels + ".some(" + overflows + ")")).isEqualTo("false");
  }

  private static void partialDiff(Browser browser, Database db) {
    edit(
        db.branch("main").fork("many"),
        tx -> IntStream.range(0, 5000).forEach(i -> tx.create("e" + i, "Reach", Map.of())));
    browser.visit("diff?to=many");
    browser.awaitText("so far", "None among those loaded so far", "The filter searches only");
    assertThat(browser.text()).doesNotContain("None.");
  }

  private static void edit(Branch branch, Consumer<Transaction> edits) {
    try (Transaction tx = branch.transaction(Isolation.STRONG)) {
      edits.accept(tx);
      tx.commit();
    }
  }

  private static void reusedName(Browser browser, Database db) {
    Branch orphan = db.branch("trial").fork("orphan");
    db.deleteBranch("trial");
    orphan.fork("trial");
    browser.visit("branches");
    browser.awaitText("forked from trial", "forked from orphan");
    assertThat(browser.count(".row")).isEqualTo(3);
  }

  /** Only a sample of the commits is timed, so this may take a few. */
  private static boolean timesCommits(Database db) {
    try (Transaction tx = db.branch("main").transaction(Isolation.WEAK)) {
      tx.add("sea", Map.of("tides", 1));
      tx.commit();
    }
    Latency latency =
        db.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance())
            .getCommitLatency();
    return latency.getSamples() > 0 && latency.getP99Millis() > 0;
  }
}
