package org.branchgraph.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.branchgraph.client.Database;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import org.branchgraph.server.Address;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The console sorts, filters and shows the values that are stored. */
class TrueValuesTest {
  private static LocalCluster cluster;
  private static Database db;
  private static Browser browser;

  @BeforeAll
  static void start() {
    browser = new Browser();
    ClusterSpec spec = ClusterSpec.defaults().withNodes(1).withReplicas(1);
    cluster = LocalCluster.temporary(spec.withPort(Ports.freeFor(1)));
    db = cluster.connect();
    db.branch("main")
        .query(
            "CREATE ({`~id`: 'a', raw: $raw})-[:to {`~key`: 'k', km: 2}]->({`~id`: 'b'})",
            Map.of("raw", new byte[] {1, 2, -1}))
        .close();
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

  /** The query's last column is given a new name, by which its table is known. */
  private static void ask(String query) {
    String column = "c" + Integer.toHexString(query.hashCode());
    browser.visit("query?text=" + URLEncoder.encode(query + " AS " + column, UTF_8));
    String headings = "document.querySelector('thead')?.textContent";
    assertThat(Poll.until(Duration.ofMinutes(1), () -> browser.evaluate(headings).endsWith(column)))
        .isTrue();
  }

  private static String lastColumn() {
    return browser.evaluate(
        "[...document.querySelectorAll('td:last-child')].map(td => td.textContent).join(' ')");
  }

  @Test
  void numbersSortExactlyWithNanAboveThem() {
    ask(
        "UNWIND [3.0, 0.0/0, 9007199254740992, 9007199254740993, 0.0/0, 2, null, 5.0] AS x RETURN x");
    browser.click("th button");
    assertThat(lastColumn()).isEqualTo("null NaN NaN 9007199254740993 9007199254740992 5.0 3.0 2");
  }

  @Test
  void theFilterSearchesWhatIsShown() {
    for (String wanted : List.of("9007199254740993", "null", "2.0")) {
      ask(
          "UNWIND [9007199254740993, null, 2.0] + range(1, 20) AS x RETURN 'text"
              + wanted.length()
              + "', x");
      browser.type(".tools input", wanted);
      assertThat(lastColumn()).isEqualTo(wanted);
    }
  }

  @Test
  void valuesThatDifferLookDifferent() {
    ask("MATCH p = (a)-[l]->() UNWIND [l, p, a.raw] AS x RETURN x");
    String link = "(a)-[:to {km: 2}]->(b)";
    assertThat(lastColumn()).isEqualTo(link + " key \"k\" " + link + " 3 bytes 0102ff");
  }

  @Test
  void textsFromRightToLeftKeepTheirPlacesInAList() {
    ask("RETURN ['نيل', 'دجلة']");
    String leftOf =
        """
        (word => {
          const texts = document.createTreeWalker(document.querySelector('td'), NodeFilter.SHOW_TEXT);
          while (!texts.nextNode().data.includes(word));
          const range = new Range(), at = texts.currentNode.data.indexOf(word);
          range.setStart(texts.currentNode, at);
          range.setEnd(texts.currentNode, at + word.length);
          return range.getBoundingClientRect().left;
        })""";
    assertThat(browser.evaluate(leftOf + "('نيل') < " + leftOf + "('دجلة')")).isEqualTo("true");
  }

  @Test
  void theHintForATimeOffersOnlyWhatWorks() {
    ask("RETURN 1");
    assertThat(browser.evaluate("document.querySelector('[name=at]').placeholder"))
        .startsWith("a stamp, tag or time");
  }
}
