package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.client.Config;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import org.branchgraph.server.Credentials;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes lose the tallies in their machine's memory, and one of three stays down. */
@Timeout(600)
class PowerCutTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @TempDir Path dir;
  private LocalCluster cluster;

  @AfterEach
  void stop() {
    cluster.nodes().forEach(LocalNode::cutPower);
  }

  @Test
  void theOthersWaitUntilAnOperatorWithANodesKeyDeclaresItLost() throws Exception {
    cutPowerAndStartTwo();
    Path keyFile = dir.resolve("credentials/hosts/127.0.0.1/node-key.pem");
    String key = "--node-key=" + keyFile;

    assertThat(
            Poll.until(PATIENCE, () -> run("status", key).out().contains("retire node-2 --lost")))
        .isTrue();
    assertThat(run("status").err()).contains("--node-key");
    assertThat(askForMetrics(Config.load(cluster.clientConfig()).token())).isEqualTo(503);
    assertThat(askForMetrics(Credentials.nodeToken(keyFile))).isEqualTo(200);

    Cli declared = run("retire", "node-2", "--lost", key);

    assertThat(declared.exitCode()).as(declared.err()).isZero();
    assertThat(declared.out()).contains("not retired yet");
    assertThat(declared.err()).contains("Quarantined", "main");
    assertThat(run("branch", "fork", "early", "--from", "main").err()).contains("quarantined");
    assertThat(run("revive", "--accept-branch", "*").exitCode()).isZero();
    awaitFork("later");

    cluster.node(2).start();
    cluster.awaitHealthy(PATIENCE);
    cluster.nodes().forEach(LocalNode::kill);
    cluster.nodes().subList(0, 2).forEach(LocalNode::start);
    awaitFork("after-kills");
  }

  @Test
  void theSwitchLetsThemGoOnByThemselves() {
    cutPowerAndStartTwo("--node-option=--trust-disk-after-boot");

    awaitFork("later");
  }

  private void cutPowerAndStartTwo(String... options) {
    List<Object> up = new ArrayList<>(List.of("up", "--dir", dir, "--port"));
    up.add(Ports.freeFor(3));
    up.addAll(List.of(options));
    Cli.json(up.toArray());
    cluster = LocalCluster.open(dir);
    cluster.nodes().forEach(LocalNode::cutPower);
    cluster.nodes().subList(0, 2).forEach(LocalNode::start);
  }

  /** A fork whose answer was lost exists at the next try. */
  private void awaitFork(String name) {
    assertThat(
            Poll.until(
                PATIENCE,
                () -> {
                  run("branch", "fork", name, "--from", "main");
                  return run("digest", "--branch", name).exitCode() == 0;
                }))
        .isTrue();
  }

  private int askForMetrics(String token) throws IOException, InterruptedException {
    int port = HostAndPort.fromString(cluster.node(0).address()).getPort() + 2;
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/metrics"))
            .header("Authorization", "Bearer " + token)
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }

  private Cli run(String... command) {
    List<Object> arguments = new ArrayList<>(List.of(command));
    arguments.add("--config=" + cluster.clientConfig());
    return Cli.run(arguments.toArray());
  }
}
