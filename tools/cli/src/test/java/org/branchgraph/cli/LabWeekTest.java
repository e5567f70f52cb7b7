package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.LogRequest;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A week of a lab on real processes. Others work throughout, while the cluster is rolled to the
 * next release, back, and forward again.
 */
@Timeout(1500)
class LabWeekTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int REACHES = 1000;
  private static final int SCENARIOS = 200;

  @TempDir Path dir;
  private NextRelease builds;
  private LocalCluster cluster;
  private Database db;
  private Branch main;

  @Test
  void theLabUndoesPicksRebasesAndCancelsWhileItsClusterIsUpgraded() throws IOException {
    builds = new NextRelease(dir.resolve("next"));
    ClusterSpec spec =
        ClusterSpec.defaults()
            .withPort(Ports.freeFor(3))
            .withJvmOptions(List.of(builds.jvmOption()));
    try (LocalCluster nodes = LocalCluster.temporary(dir.resolve("lab"), spec);
        Database admin = connect(nodes.clientConfig())) {
      cluster = nodes;
      db = admin;
      main = db.branch("main");
      tellTheStory();
    }
  }

  private void tellTheStory() throws IOException {
    long monday = main.latestStamp();
    var watched =
        Background.supply(
            () ->
                main.watch(monday)
                    .takeWhile(each -> !each.getMessage().equals("Friday"))
                    .map(CommitInfo::getStamp)
                    .toList());
    importReaches("Survey", 1);
    List<Branch> scenarios =
        main.forkMany(IntStream.range(0, SCENARIOS).mapToObj(i -> "s-" + i).toList());
    List<Long> dams = scenarios.stream().map(LabWeekTest::buildDam).toList();
    Modelers modelers = new Modelers(List.of(main.fork("busy"), main));

    restart(true, 0);
    revertABadImport();
    restart(true, 1);
    json("cherry-pick", "s-7@" + dams.get(7), "--into", "main");
    assertThat(json("query", "MATCH (d:Dam) RETURN elementId(d)").get("rows"))
        .hasToString("[[\"dam/s-7\"]]");
    assertThat(run("upgrade", "finish").err()).contains("node-2");
    rebaseBetweenTwoSyncs();
    restart(true, 2);
    assertThat(json("status").findValuesAsText("release")).containsOnly(NextRelease.NAME);

    restart(false, 2, 1, 0);
    cluster.node(0).kill();
    cancelAHog();
    restart(true, 0, 1, 2);
    finishTheUpgrade();

    modelers.stopAndCheck();
    List<Long> logged =
        main.log(LogRequest.newBuilder().setSince(monday).build())
            .map(CommitInfo::getStamp)
            .toList();
    json("put", "root", "day=5", "-m", "Friday");
    assertThat(watched.join()).isEqualTo(logged.reversed());
    assertThat(json("check", "--branch", "main").get("ok").asBoolean()).isTrue();
  }

  private void revertABadImport() throws IOException {
    importReaches("Lengths in metres", 1000);
    JsonNode culprit = json("log", "--id", "reach/0").at("/commits/0");
    assertThat(culprit.get("message").asText()).isEqualTo("Lengths in metres");
    List<CommitInfo> all =
        main.log().filter(each -> each.getMessage().equals("Lengths in metres")).toList();
    // One by one, since the modelers' commits lie among them.
    all.forEach(commit -> json("revert", commit.getStamp()));
    assertThat(totalLength("main")).isEqualTo(REACHES);
  }

  private void rebaseBetweenTwoSyncs() throws IOException {
    ClusterSpec spec = ClusterSpec.defaults().withNodes(1).withPort(Ports.freeFor(1));
    try (LocalCluster partner = LocalCluster.temporary(dir.resolve("partner"), spec);
        Database theirs = connect(partner.clientConfig())) {
      Object[] sync = {
        "sync", "--to", partner.clientConfig(), "--branch", "main", "--branch", "s-*"
      };
      json(sync);
      importReaches("Correction", 2);

      assertThat(json("rebase", "s-*").get("branches")).hasSize(SCENARIOS);

      assertThat(totalLength("s-9")).isEqualTo(2 * REACHES);
      assertThat(json(sync).get("records").asLong()).isLessThan(SCENARIOS * REACHES / 4);
      assertThat(theirs.branch("origin/s-9").digest().digest())
          .isEqualTo(db.branch("s-9").digest().digest());
      assertThat(theirs.branch("origin/s-9").read("dam/s-9", false)).isPresent();
    }
  }

  private void cancelAHog() {
    json("token", "create", "hog", "--role", "reader", "--out", dir.resolve("hog.json"));
    try (Database hog = connect(dir.resolve("hog.json"))) {
      String endless =
          "MATCH (a:Reach), (b:Reach), (c:Reach), (d:Reach) RETURN max(a.km + b.km + c.km + d.km)";
      var query =
          Background.supply(() -> hog.branch("main").query(endless, Map.of()).iterator().next());
      assertThat(
              Poll.until(
                  PATIENCE, () -> json("activity").findValuesAsText("query").contains(endless)))
          .isTrue();

      json("cancel", "--user", "hog");

      assertThatThrownBy(query::join).hasMessageContaining("cancelled by 'admin'");
    }
  }

  private void finishTheUpgrade() throws IOException {
    assertThat(json("upgrade", "status").get("version").asInt()).isEqualTo(5);
    assertThat(json("upgrade", "finish").get("version").asInt()).isEqualTo(6);

    LocalNode tooOld = cluster.node(1);
    tooOld.stop();
    builds.choose(false);
    tooOld.start();
    assertThat(Poll.until(PATIENCE, () -> !tooOld.isRunning())).isTrue();
    assertThat(tooOld.log()).content().contains("the cluster has version 6");

    restart(true, 1);
    for (LocalNode node : cluster.nodes()) {
      assertThat(node.log()).content().contains(NextRelease.APPLIED);
      assertThat(node.dir()).isDirectoryNotContaining("glob:**/set-aside-*");
    }
  }

  private void restart(boolean onNextRelease, int... nodes) throws IOException {
    builds.choose(onNextRelease);
    for (int index : nodes) {
      cluster.node(index).stop();
      cluster.node(index).start();
      cluster.awaitHealthy(PATIENCE);
    }
  }

  private void importReaches(String message, int km) throws IOException {
    String rows =
        IntStream.range(0, REACHES)
            .mapToObj(i -> "reach/" + i + "," + km + "\n")
            .collect(Collectors.joining());
    json(
        "import",
        "--entities",
        Files.writeString(dir.resolve("reaches.csv"), "id,km\n" + rows),
        "--type",
        "Reach",
        "-m",
        message);
  }

  private long totalLength(String branch) {
    return json("query", "MATCH (r:Reach) RETURN sum(r.km)", "--branch", branch)
        .at("/rows/0/0")
        .asLong();
  }

  private static long buildDam(Branch scenario) {
    return scenario.run(
        Isolation.STRONG,
        tx -> {
          tx.create("dam/" + scenario.name(), "Dam", Map.of());
          tx.link("reach/0", "has", "dam/" + scenario.name());
          return tx.commit();
        });
  }

  private static Database connect(Path config) {
    return Database.connect(Config.load(config).withTimeout(PATIENCE));
  }

  private JsonNode json(Object... arguments) {
    return Cli.json(onCluster(arguments));
  }

  private Cli run(Object... arguments) {
    return Cli.run(onCluster(arguments));
  }

  private Object[] onCluster(Object... arguments) {
    return Stream.concat(Stream.of(arguments), Stream.of("--config=" + cluster.clientConfig()))
        .toArray();
  }
}
