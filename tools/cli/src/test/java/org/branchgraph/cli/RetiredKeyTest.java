package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two hosts with a key each, of which the second retires. */
@Timeout(600)
class RetiredKeyTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String STAYING = "127.0.0.1";
  private static final String LEAVING = "127.0.0.2";

  private final int port = Ports.freeFor(1);
  private final List<LocalCluster> hosts = new ArrayList<>();
  @TempDir Path home;

  @AfterEach
  void stop() {
    hosts.forEach(LocalCluster::cutPower);
  }

  @Test
  void itsKeyIsShutOutOnceItHasStoppedAndItsHostReturnsWithANewOne() throws IOException {
    Cli.json("certs", "--dir", home.resolve("secrets"), STAYING + ":" + port, LEAVING + ":" + port);
    up(STAYING);
    LocalCluster leaving = up(LEAVING);
    String node = LEAVING + ":" + port;
    assertThat(run("retire", node).exitCode()).isZero();
    assertThat(Poll.until(PATIENCE, () -> answersSurveys(node))).isTrue();
    leaving.down();

    leaving.node(0).start();

    Path log = home.resolve(LEAVING).resolve("logs/node-0.log");
    assertThat(Poll.until(PATIENCE, () -> contentOf(log.toFile()).contains("key is shut out")))
        .isTrue();
    assertThat(answersSurveys(node)).isFalse();

    assertThat(run("retire", node, "--cancel").err()).contains("shut out for good");

    leaving.node(0).kill();
    MoreFiles.deleteRecursively(home.resolve("secrets/hosts").resolve(LEAVING));
    Cli.json("certs", "--dir", home.resolve("secrets"), node);
    leaving.node(0).start();
    assertThat(Poll.until(PATIENCE, () -> answersSurveys(node))).isTrue();
    assertThat(run("retire", node, "--cancel").exitCode()).isZero();
  }

  @Test
  void aClientThatHasHeardFromTheClusterSendsItsTokenToNoKeyThatIsShutOut() {
    Cli.json("certs", "--dir", home.resolve("secrets"), STAYING + ":" + port, LEAVING + ":" + port);
    LocalCluster staying = up(STAYING);
    LocalCluster leaving = up(LEAVING);
    String node = LEAVING + ":" + port;
    assertThat(run("retire", node).exitCode()).isZero();
    leaving.down();
    leaving.node(0).start();
    Path log = home.resolve(LEAVING).resolve("logs/node-0.log");
    assertThat(Poll.until(PATIENCE, () -> contentOf(log.toFile()).contains("key is shut out")))
        .isTrue();
    Config both =
        Config.load(staying.clientConfig()).withNodes(List.of(STAYING + ":" + port, node));

    try (Database db = Database.connect(both)) {
      db.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance());
      staying.node(0).kill();

      assertThatThrownBy(
              () -> db.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance()))
          .as("what the retired host answered")
          .hasMessageNotContainingAny("key is shut out", "has not joined its cluster");
    }
  }

  private boolean answersSurveys(String node) {
    try (Database db = Database.connect(Config.load(hosts.getFirst().clientConfig()))) {
      return db
          .call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance())
          .getNodesList()
          .stream()
          .anyMatch(each -> each.getAddress().equals(node) && each.hasDiskUse());
    }
  }

  private Cli run(String... command) {
    List<Object> arguments = new ArrayList<>(List.of(command));
    arguments.add("--config=" + hosts.getFirst().clientConfig());
    return Cli.run(arguments.toArray());
  }

  private LocalCluster up(String host) {
    Cli.json(
        "up",
        "--dir=" + home.resolve(host),
        "--nodes=1",
        "--replicas=1",
        "--founders=1",
        "--port=" + port,
        "--address=" + host,
        "--seeds=" + STAYING + ":" + port,
        "--credentials=" + home.resolve("secrets"),
        "--node-option=--notes-dir=" + home.resolve("notes"));
    hosts.add(LocalCluster.open(home.resolve(host)));
    return hosts.getLast();
  }
}
