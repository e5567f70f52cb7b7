package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.branchgraph.client.Database;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import org.branchgraph.server.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * What an operator sees of a cluster of real processes, and does when two of its three nodes go.
 */
@Timeout(600)
class OperatorTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private LocalCluster cluster;
  private String token;

  @Test
  void seesTheTroubleAndRevivesTheCluster() {
    try (LocalCluster started =
            LocalCluster.temporary(ClusterSpec.defaults().withPort(Ports.freeFor(3)));
        Database db = started.connect()) {
      cluster = started;
      token = db.config().token();
      seesTheWork();
      seesTheLoss();
      revives();
    }
  }

  private void seesTheWork() {
    succeed("branch", "fork", "run");
    succeed("put", "dam", "--type", "Dam", "height=3", "--branch", "run");
    await(() -> succeed("status", "--top", "3").matches("(?s).*LARGEST.*run +admin.*"));
    assertThat(succeed("history", "dam", "--branch", "run")).contains("(by admin)");
    JsonNode usage = run("branch", "usage", "r*", "--json").document().path("branches");
    assertThat(usage).hasSize(1);
    assertThat(usage.path(0).path("last_write").asText()).endsWith("Z");
    assertThat(run("status", "--top", "1", "--json").document().path("largest")).hasSize(1);

    succeed("keep", "dam", "--branch", "run");
    succeed("merge", "run", "--into", "main");
    assertThat(succeed("history", "dam")).contains("(by admin)");
    succeed("gc", "run");
    await(() -> metric("pass_age_seconds") >= 0);
    await(() -> metric("shards_without_leader") == 0 && metric("elections_total") > 0);
    assertThat(metric("sync_received_age_seconds")).isNaN();
    assertThat(metric("write_stall_seconds_total")).isNotNegative();
  }

  private void seesTheLoss() {
    cluster.node(2).kill();
    await(() -> metric("shards_short_of_replicas") > 0);
    awaitStatus("Stopped answering: .*node-2 [^)]*since");

    cluster.node(1).kill();
    await(() -> metric("shards_without_leader") > 0 && metric("lag_seconds") > 5);
    assertThat(run("branch", "fork", "refused").exitCode()).isOne();
    awaitStatus("Refused requests as unavailable: node-0");
  }

  private void revives() {
    assertThat(run("revive", "node-1").err()).contains("no shard has lost its majority");
    Cli plan = run("revive", "node-1", "node-2");
    assertThat(plan.exitCode()).isOne();
    assertThat(plan.out())
        .contains(
            "The catalog, from node-0", "may lose the commits after", "main", "--accept-loss");

    succeed("revive", "node-1", "node-2", "--accept-loss");
    assertThat(run("put", "weir", "--type", "Dam").err()).contains("'main' is quarantined");
    assertThat(run("revive").out()).contains("Quarantined: main, whole up to stamp");
    assertThat(run("revive", "--accept-branch", "*").out()).contains("No branch is quarantined");
    await(() -> run("put", "weir", "--type", "Dam").exitCode() == 0);
    cluster.node(1).start();
    cluster.node(2).wipe();
    cluster.node(2).start();
    awaitAllReplicas();
    cluster.awaitHealthy(PATIENCE);

    cluster.node(0).kill();
    await(() -> run("get", "dam", "--branch", "run").out().contains("height"));
    succeed("branch", "fork", "afterwards");
  }

  /** The copies are made in turn, so their sum would measure the machine. None may stall. */
  private void awaitAllReplicas() {
    for (int lacking = Integer.MAX_VALUE; lacking > 0; ) {
      int before = lacking;
      int[] now = {before};
      if (!Poll.until(PATIENCE, () -> (now[0] = replicasLacking()) < before)) {
        fail("No replica was added:%n%s", run("status").out());
      }
      lacking = now[0];
    }
  }

  private int replicasLacking() {
    var shards = run("status", "--json").document().path("shards").findValues("replicas");
    return shards.isEmpty()
        ? Integer.MAX_VALUE
        : shards.stream().mapToInt(replicas -> Math.abs(3 - replicas.size())).sum();
  }

  private static void await(BooleanSupplier condition) {
    assertThat(Poll.until(PATIENCE, condition::getAsBoolean)).isTrue();
  }

  private void awaitStatus(String regex) {
    if (!Poll.until(PATIENCE, () -> Pattern.compile(regex).matcher(run("status").out()).find())) {
      assertThat(run("status").out()).containsPattern(regex);
    }
  }

  private Cli run(String... arguments) {
    return Cli.run(
        Stream.concat(Stream.of(arguments), Stream.of("--config", cluster.clientConfig()))
            .toArray());
  }

  private String succeed(String... arguments) {
    Cli run = run(arguments);
    assertThat(run.exitCode()).as(run.out() + run.err()).isZero();
    return run.out();
  }

  private double metric(String name) {
    URI metrics = URI.create(Address.parse(cluster.node(0).address()).forBrowsers() + "metrics");
    var request = HttpRequest.newBuilder(metrics).header("Authorization", "Bearer " + token);
    try (HttpClient client = HttpClient.newHttpClient()) {
      String prefix = "branchgraph_" + name + " ";
      return client
          .sendAsync(request.build(), BodyHandlers.ofString())
          .join()
          .body()
          .lines()
          .filter(line -> line.startsWith(prefix))
          .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
          .findFirst()
          .orElseThrow();
    }
  }
}
