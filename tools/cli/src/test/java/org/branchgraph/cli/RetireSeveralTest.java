package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One {@code retire} names two real nodes. Six nodes form two copysets. */
@Timeout(900)
class RetireSeveralTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int NODES = 6;
  private static final int GAUGES = 100;

  @TempDir Path dir;
  private LocalCluster cluster;

  @BeforeEach
  void start() {
    Cli.json("up", "--dir=" + dir, "--nodes=" + NODES, "--port=" + Ports.freeFor(NODES));
    cluster = LocalCluster.open(dir);
  }

  @AfterEach
  void stop() {
    cluster.cutPower();
  }

  @Test
  void nodesThatAreLostInAPowerCutRetireTogetherAndSoDoNodesThatRun() {
    try (Database db = connect();
        Transaction tx = db.branch("main").transaction(Isolation.STRONG)) {
      for (int i = 0; i < GAUGES; i++) {
        tx.create("gauge" + i, "Gauge", Map.of());
      }
      tx.commit();
    }
    List<String> catalog = status().getShards(0).getReplicasList();
    String first = catalog.getFirst();
    String second = sharingNoShardWith(first);
    cluster.cutPower();
    for (int i = 0; i < NODES; i++) {
      if (!List.of(first, second).contains("node-" + i)) {
        cluster.node(i).start();
      }
    }
    String key = "--node-key=" + dir.resolve("credentials/hosts/127.0.0.1/node-key.pem");
    assertThat(Poll.until(PATIENCE, () -> awaitsOnly(run("status", key).out(), first, second)))
        .isTrue();

    Cli lost = run("retire", first, second, "--lost", key);

    assertThat(lost.out()).as(lost.err()).contains("safe to stop: " + first + ", " + second);
    assertThat(lost.err()).contains("Quarantined", "main");
    assertThat(leaving()).containsExactlyInAnyOrder(first, second);
    assertThat(run("revive", "--accept-branch", "*").exitCode()).isZero();
    assertThat(gauges()).isEqualTo(GAUGES);

    List.of(first, second).forEach(name -> node(name).start());
    assertThat(run("retire", first, second, "--cancel").exitCode()).isZero();
    cluster.awaitHealthy(PATIENCE);
    assertThat(run("retire", "node-0", "nobody").err()).contains("nobody");
    assertThat(run("retire", "node-0", "node-1", "node-2", "node-3").err())
        .contains("2 nodes for 3 replicas");
    assertThat(leaving()).isEmpty();

    Cli running = run("retire", catalog.get(1), catalog.get(2));

    assertThat(running.exitCode()).as(running.err()).isZero();
    assertThat(status().getShardsList())
        .flatMap(ShardStatus::getReplicasList)
        .doesNotContain(catalog.get(1), catalog.get(2));
    catalog.subList(1, 3).forEach(name -> node(name).kill());
    assertThat(gauges()).isEqualTo(GAUGES);
  }

  /** The others must all have started, or their replicas would be waited for too. */
  private static boolean awaitsOnly(String status, String first, String second) {
    return status.lines().filter(line -> line.contains("Replicas wait for")).count() == 2
        && status.contains("retire " + first + " --lost")
        && status.contains("retire " + second + " --lost");
  }

  private String sharingNoShardWith(String node) {
    ClusterStatus status = status();
    List<String> others =
        new ArrayList<>(status.getNodesList().stream().map(NodeStatus::getName).toList());
    status.getShardsList().stream()
        .map(ShardStatus::getReplicasList)
        .filter(replicas -> replicas.contains(node))
        .forEach(others::removeAll);
    return others.getFirst();
  }

  private List<String> leaving() {
    return status().getNodesList().stream()
        .filter(
            node ->
                List.of(NodeStatus.State.RETIRING, NodeStatus.State.RETIRED)
                    .contains(node.getState()))
        .map(NodeStatus::getName)
        .toList();
  }

  private LocalNode node(String name) {
    return cluster.node(Integer.parseInt(name.substring("node-".length())));
  }

  private long gauges() {
    try (Database db = connect()) {
      return db.branch("main").run(Isolation.STRONG, tx -> tx.scan("Gauge").count());
    }
  }

  private Database connect() {
    return Database.connect(Config.load(cluster.clientConfig()).withTimeout(PATIENCE));
  }

  private ClusterStatus status() {
    try (Database db = connect()) {
      return db.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance());
    }
  }

  private Cli run(String... command) {
    List<Object> arguments = new ArrayList<>(List.of(command));
    arguments.add("--config=" + cluster.clientConfig());
    return Cli.run(arguments.toArray());
  }
}
