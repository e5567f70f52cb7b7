package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.bench.Bench;
import org.branchgraph.bench.Patience;
import org.branchgraph.bench.Tasks;
import org.branchgraph.bench.Workload;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs tiny workloads on real nodes. */
class BenchTest {
  private static final List<String> TINY =
      List.of(
          "graph.entities=1000",
          "graph.depth=50",
          "graph.content_bytes=100",
          "branches.count=6",
          "branches.nesting=2",
          "weak_read.hops=2",
          "weak_read.upstream_share=0.05",
          "warmup_seconds=1",
          "seconds=3");

  @Test
  void theDemoEndsWithMatchingDigests() {
    JsonNode result = Cli.json("demo");
    assertThat(result.get("checks_passed").asBoolean()).isTrue();
    assertThat(result.get("digests_compared").asInt()).isEqualTo(31);
    assertThat(result.get("killed_node").asText()).isNotEmpty();
    assertThat(result.get("amounts_checked").asInt()).isPositive();
  }

  @Test
  void twoGeneratorsShareARunAndAWrongAmountFailsTheNext() {
    try (var cluster = LocalCluster.temporary(ClusterSpec.defaults().withPort(Ports.freeFor(3)))) {
      var second = Background.supply(() -> bench(cluster, "--run=a", "--parts=2", "--part=1"));
      Cli first = bench(cluster, "--run=a", "--parts=2", "--part=0");
      assertThat(first.exitCode()).as(first.err() + first.out()).isZero();
      assertThat(second.join().exitCode()).isZero();
      assertThat(first.document().at("/latency_ms/weak_edit/count").asInt()).isPositive();
      assertThat(first.document().get("edits_read_back").asInt()).isPositive();
      assertThat(first.document().get("nodes_measured").asInt()).isEqualTo(3);

      var run =
          Background.supply(
              () ->
                  bench(cluster, "--loaded", "--set=branches.main_share=1", "--set=mix.strong=40"));
      try (Database database = cluster.connect()) {
        while (!run.isDone()) {
          Patience.commit(database.branch("main"), BenchTest::addToEveryAmount);
          Tasks.sleep(Duration.ofMillis(500));
        }
      }
      assertThat(run.join().exitCode()).isEqualTo(1);
      assertThat(run.join().document().get("problems").toString()).contains("transfers leave");
    }
  }

  @Test
  void generatorsDealOutTheSeparateClientsAndOfferTheWholeLoad() {
    try (var cluster = LocalCluster.temporary(ClusterSpec.defaults().withPort(Ports.freeFor(3)))) {
      IntFunction<Cli> part =
          index ->
              bench(
                  cluster,
                  "--run=a",
                  "--parts=2",
                  "--part=" + index,
                  "--set=clients=null",
                  "--set=commits_per_second=100",
                  "--set=separate_clients=3");
      var second = Background.supply(() -> part.apply(1));
      Cli first = part.apply(0);
      assertThat(first.exitCode()).as(first.err() + first.out()).isZero();
      assertThat(second.join().exitCode()).isZero();
      JsonNode result = first.document();
      int offered = result.at("/latency_ms/weak_edit/count").asInt();
      assertThat(offered + result.get("errors").asInt()).isGreaterThan(200);
      assertThat(offered).isLessThan(400);
    }
  }

  @Test
  void aCacheShareIsCheckedAndItsMissesAreCounted() {
    var spec =
        ClusterSpec.defaults()
            .withNodes(5)
            .withPort(Ports.freeFor(5))
            .withNodeOptions(List.of("--inherited-kib=8"));
    try (var cluster = LocalCluster.temporary(spec)) {
      Cli small = bench(cluster, "--set=cache_share=0.1");
      assertThat(small.exitCode()).as(small.err() + small.out()).isZero();
      assertThat(small.document().get("remote_reads_per_commit").asDouble()).isPositive();

      Cli smaller = bench(cluster, "--loaded", "--set=cache_share=0.001");
      assertThat(smaller.exitCode()).isEqualTo(1);
      assertThat(smaller.document().get("problems").toString()).contains("--inherited-kib");
    }
  }

  @Test
  void blockingCallersRunTheMixOverTlsAndItsCostIsCounted() {
    List<Object> arguments = new ArrayList<>(List.of("bench", "../../workloads/packed.json"));
    TINY.forEach(field -> arguments.add("--set=" + field));
    arguments.addAll(
        List.of(
            "--set=blocking=true",
            "--set=commits_per_second=100",
            "--set=separate_clients=3",
            "--set=mix.strong=10"));
    JsonNode result = Cli.json(arguments.toArray());
    assertThat(result.get("client_tls").asBoolean()).isTrue();
    assertThat(result.get("edits_stored").asInt()).isPositive();
    assertThat(result.get("amounts_checked").asInt()).isPositive();
    assertThat(result.get("packets_per_commit").asDouble()).isGreaterThan(1);
    assertThat(result.get("server_micros_per_commit").asDouble()).isPositive();
  }

  @Test
  void theWholeTestSyncsOnlyItsBatchAndKeepsItsFiguresInAFile(@TempDir Path folder)
      throws IOException {
    Path out = folder.resolve("bench.json");
    List<Object> arguments = new ArrayList<>(List.of("bench", "../../workloads/whole-test.json"));
    TINY.forEach(field -> arguments.add("--set=" + field));
    Stream.of(
            "commits_per_second=50",
            "separate_clients=2",
            "gc=false",
            "sync_batch.branches=3",
            "sync_batch.inherited=2",
            "sync_batch.entities=10")
        .forEach(field -> arguments.add("--set=" + field));
    arguments.add("--out=" + out);
    JsonNode result = Cli.json(arguments.toArray());
    assertThat(result.get("digests_compared").asInt()).isEqualTo(4);
    assertThat(result.get("sync_records").asInt()).isBetween(3 * 10 * 3, 1000);
    assertThat(result.get("timeline")).hasSize(3);
    long timed =
        result.findValues("weak_edit_ms").stream()
            .flatMap(JsonNode::valueStream)
            .mapToLong(JsonNode::asLong)
            .sum();
    assertThat(timed).isEqualTo(result.at("/latency_ms/weak_edit/count").asLong());
    assertThat(new ObjectMapper().readTree(out.toFile())).isEqualTo(result);
  }

  @Test
  void aLoadGivesTheBranchItsRetentionBack() {
    var spec = ClusterSpec.defaults().withNodes(1).withPort(Ports.freeFor(1)).withRetention("10s");
    try (var cluster = LocalCluster.temporary(spec);
        Database database = cluster.connect()) {
      database.branch("main").setRetention(Duration.ofHours(1));
      Bench.load(
          new Workload.Graph(5000, 1, 1, 0, 0, 0, 100, 0), 1, database, database.branch("main"));
      Branch main = database.branch("main");
      assertThat(main.info().getRetentionMillis()).isEqualTo(Duration.ofHours(1).toMillis());
      assertThat(main.digest().entities()).isEqualTo(5001);
      assertThat(main.digest().links()).isEqualTo(5000);
    }
  }

  @Test
  void refusesAnUnknownFieldBeforeStartingAnything() {
    Cli run = Cli.run("bench", "../../workloads/mix.json", "--set", "graph.size=5");
    assertThat(run.exitCode()).isEqualTo(1);
    assertThat(run.err()).startsWith("error: a workload has no field graph.size");
  }

  private static void addToEveryAmount(Transaction tx) {
    IntStream.range(0, 990).forEach(entity -> tx.add("r" + entity, Map.of("amount", 1)));
  }

  private static Cli bench(LocalCluster cluster, String... options) {
    List<Object> arguments =
        new ArrayList<>(List.of("bench", "../../workloads/mix.json", "--json"));
    arguments.addAll(List.of("--config", cluster.clientConfig(), "--set=clients=4"));
    TINY.forEach(field -> arguments.add("--set=" + field));
    arguments.addAll(List.of(options));
    return Cli.run(arguments.toArray());
  }
}
