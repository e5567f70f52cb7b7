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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void eachPeriodStrikesARunningClusterAndLeavesItWhole() {
    var spec =
        ClusterSpec.defaults().withPort(Ports.freeFor(3)).withJvmOptions(List.of("-Dits=own"));
    try (var cluster = LocalCluster.temporary(spec)) {
      Cli run = disturb(cluster, "limp=5,restart=5,kill=5");
      assertThat(run.exitCode()).as(run.err() + run.out()).isZero();
      JsonNode periods = run.document().get("periods");
      assertThat(periods.findValuesAsText("from_second")).containsExactly("0", "5", "10");
      assertThat(periods.findValuesAsText("node")).hasSize(3);
      assertThat(periods.findValues("errors").stream().mapToInt(JsonNode::asInt).sum())
          .isEqualTo(run.document().get("errors").asInt());
      assertThat(cluster.nodes())
          .allSatisfy(node -> assertThat(node.command().command()).contains("-Dits=own"));
    }
  }

  @Test
  void eachForkGetsOneCallerThatNeverOutrunsItsPace() {
    List<Object> arguments = new ArrayList<>(List.of("bench", "../../workloads/paced-night.json"));
    TINY.forEach(field -> arguments.add("--set=" + field));
    Stream.of(
            "commits_per_second=60",
            "separate_clients=6",
            "gc=false",
            "ramp_seconds=0",
            "cache_share=null",
            "mix.weak_read=0")
        .forEach(field -> arguments.add("--set=" + field));
    JsonNode result = Cli.json(arguments.toArray());
    assertThat(result.get("scenarios_on_pace_share").asDouble()).isBetween(0.0, 1.0);
    assertThat(result.get("edits_stored").asInt()).isPositive();
    int calls = result.findValues("count").stream().mapToInt(JsonNode::asInt).sum();
    // 60 operations a second, one more for each caller from the warm-up, and the timed forks.
    assertThat(calls).isLessThanOrEqualTo(3 * 60 + 2 * 6 + 20);
  }

  @ParameterizedTest
  @CsvSource({
    "--disturb=frieze, there is no disturbance 'frieze'",
    "--disturb=limp=2, seconds from 5 on",
    "--disturb=limp --set=seconds=9, --disturb sets the seconds",
    "--disturb=kill --nodes=1, 3 nodes or more",
    "--disturb=kill --config=elsewhere/client.json, only a local cluster",
    "--disturb=overload --set=paced=true --set=branches.zipf=0, needs an offered load",
    "--python=python3, sets paced"
  })
  void refusesWhatItCannotMeasureBeforeStartingAnything(String options, String message) {
    Cli run = Cli.run((Object[]) ("bench ../../workloads/noisy-night.json " + options).split(" "));
    assertThat(run.exitCode()).isNotZero();
    assertThat(run.err()).contains(message).doesNotContain("Starting");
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

  private static Cli disturb(LocalCluster cluster, String periods) {
    List<Object> arguments =
        new ArrayList<>(List.of("bench", "../../workloads/mix.json", "--json"));
    arguments.addAll(List.of("--config", cluster.clientConfig(), "--disturb", periods));
    arguments.add("--set=commits_per_second=50");
    TINY.stream()
        .filter(field -> !field.startsWith("seconds="))
        .forEach(field -> arguments.add("--set=" + field));
    return Cli.run(arguments.toArray());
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
