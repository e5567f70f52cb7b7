package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.branchgraph.server.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shipped alert rules and dashboard. */
class MonitoringFilesTest {
  private static final Path ALERTS = Path.of("src/main/dist/monitoring/alerts.yml");
  private static final Path DASHBOARD = ALERTS.resolveSibling("dashboard.json");
  private static final Pattern NAME =
      Pattern.compile("(branchgraph|process)_\\w+|operation=\"\\w+\"");

  @Test
  void theyUseOnlyWhatANodeExports() throws Exception {
    String both = Files.readString(ALERTS) + String.join("\n", queries());
    List<String> names = NAME.matcher(both).results().map(MatchResult::group).toList();
    ClusterSpec spec = ClusterSpec.defaults().withNodes(1).withPort(Ports.freeFor(1));
    try (LocalCluster cluster = LocalCluster.temporary(spec);
        Database db = cluster.connect();
        HttpClient http = HttpClient.newHttpClient()) {
      Branch main = db.branch("main");
      // Only a sample is timed, and failures are exported once there is one.
      for (int i = 0; i < 300; i++) {
        main.read("root", false);
        main.run(
            Isolation.STRONG,
            tx -> {
              tx.get("root");
              return tx.link("root", "to", "root");
            });
      }
      assertThatThrownBy(() -> main.run(Isolation.WEAK, tx -> tx.link("root", "to", "missing")))
          .isInstanceOf(NotFoundException.class);

      var scrape =
          HttpRequest.newBuilder(
                  URI.create(Address.parse(cluster.node(0).address()).forBrowsers() + "metrics"))
              .header("Authorization", "Bearer " + db.config().token());
      assertThat(http.send(scrape.build(), BodyHandlers.ofString()).body()).contains(names);
    }
  }

  @Test
  void eachAlertFiresInTroubleAndNoneBefore() throws Exception {
    assertThat(promtool("test", "rules", "src/test/resources/alerts-test.yml")).contains("SUCCESS");
  }

  @Test
  void theDashboardsQueriesAreValid(@TempDir Path dir) throws Exception {
    var rules =
        Streams.mapWithIndex(
                queries().stream(),
                (query, i) ->
                    Map.of("record", "panel" + i, "expr", query.replace("$__rate_interval", "5m")))
            .toList();
    Path file = dir.resolve("rules.json");
    new ObjectMapper()
        .writeValue(
            file.toFile(), Map.of("groups", List.of(Map.of("name", "panels", "rules", rules))));

    assertThat(promtool("check", "rules", file.toString())).contains("SUCCESS: " + rules.size());
  }

  private static List<String> queries() throws IOException {
    return new ObjectMapper().readTree(DASHBOARD.toFile()).findValuesAsText("expr");
  }

  private static String promtool(String... arguments) throws Exception {
    assumeTrue(Programs.isInstalled("promtool"), "promtool is not installed");
    Process process =
        new ProcessBuilder(Lists.asList("promtool", arguments)).redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
