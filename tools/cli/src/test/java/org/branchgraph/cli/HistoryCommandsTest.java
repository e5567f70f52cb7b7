package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log and the ways to undo, through the commands and the Java client. */
class HistoryCommandsTest {
  @TempDir static Path dir;
  private static LocalCluster cluster;
  private static Database db;

  @BeforeAll
  static void start() {
    cluster =
        LocalCluster.temporary(
            dir.resolve("cluster"), ClusterSpec.defaults().withNodes(1).withPort(Ports.freeFor(1)));
    db = cluster.connect();
  }

  @AfterAll
  static void stop() {
    db.close();
    cluster.close();
  }

  @Test
  void aBadImportIsFoundInTheLogAndReverted() throws IOException {
    Branch lab = db.branch("main").fork("lab");
    json("put", "root", "name=Aare", "--branch", "lab", "-m", "Name the basin");
    String good = lab.digest().digest();
    Path table = Files.writeString(dir.resolve("reaches.csv"), "id,km\na,1\nb,2\n");
    JsonNode imported = json("import", "--branch", "lab", "--entities", table, "-m", "Survey");

    JsonNode found = json("log", "--branch", "lab", "--id", "a").get("commits").get(0);
    assertThat(found.get("message").asText()).isEqualTo("Survey");
    String stamp = found.get("stamp_text").asText();
    assertThat(run("show", stamp, "--branch", "lab").out()).contains("Survey", "+ a  created");
    assertThat(json("show", stamp, "--branch", "lab").at("/commits/0/entity_changes")).isNotEmpty();

    String before = imported.get("stamp_before_text").asText();
    json("revert", before + ".." + imported.get("stamp_text").asText(), "--branch", "lab");
    assertThat(lab.digest().digest()).isEqualTo(good);
    json("reset", "--branch", "lab", "--to", imported.get("stamp"), "-m", "Right after all");
    assertThat(lab.digest().entities()).isEqualTo(3);
    assertThat(run("log", "--branch", "lab").out())
        .containsSubsequence("Right after all", "Revert " + before, "Survey", "Name the basin");
    assertThat(
            json("log", "--branch", "lab", "--follow", "--since", before, "--limit", 1)
                .get("message")
                .asText())
        .isEqualTo("Survey");
    assertThat(json("log", "--author", "nobody").get("commits")).isEmpty();
  }

  @Test
  void aDamIsPickedAndTheScenariosAreRebasedButForOneInConflict() {
    Branch basin = db.branch("main").fork("basin");
    List<Branch> scenarios = basin.forkMany(List.of("s-1", "s-2", "s-3"));
    long dam = set(scenarios.get(0), "dam", 1);
    set(scenarios.get(1), "dam", 2);
    json("cherry-pick", "s-1@" + dam, "--into", "basin");

    Cli rebase = run("rebase", "s-*", "--json");
    assertThat(rebase.exitCode()).isOne();
    assertThat(rebase.document().get("conflicts")).hasSize(1);
    assertThat(rebase.document().get("branches"))
        .map(each -> each.get("stamp").isNull())
        .containsExactly(false, true, false);
    assertThat(db.branch("s-3").digest().digest()).isEqualTo(basin.digest().digest());
    assertThat(json("rebase", "s-2", "--prefer", "target", "--dry-run").get("stamp").isNull())
        .isTrue();
    assertThat(scenarios.get(1).rebase(0, Side.TARGET).branch().digest().digest())
        .isEqualTo(basin.digest().digest());
    assertThat(run("rebase", "main").err()).contains("no fork");
  }

  @Test
  void theJavaClientWatchesWhatItUndoes() {
    Branch wet = db.branch("main").fork("wet");
    long first = set(wet.withMessage("Rain"), "rain", 1);
    long undone = wet.revert(first, first, Side.NEITHER).getStamp();
    long again = wet.cherryPick(first, wet, Side.NEITHER).getStamp();
    long reset = wet.reset(undone).getStamp();

    List<CommitInfo> seen = wet.watch(wet.forkedAt()).limit(4).toList();
    assertThat(seen).extracting(CommitInfo::getStamp).containsExactly(first, undone, again, reset);
    assertThat(wet.log())
        .extracting(CommitInfo::getMessage)
        .containsExactly("Reset to " + undone, "Rain", "Revert " + first, "Rain");
    List<DiffPage> changes = new ArrayList<>();
    wet.changes(wet.log().findFirst().orElseThrow(), changes::add);
    assertThat(changes).containsExactly(seen.get(1).getChanges());
  }

  private static long set(Branch branch, String prop, int value) {
    return branch.run(
        Isolation.STRONG,
        tx -> {
          tx.set("root", Map.of(prop, value));
          return tx.commit();
        });
  }

  private static JsonNode json(Object... arguments) {
    return Cli.json(onCluster(arguments));
  }

  private static Cli run(Object... arguments) {
    return Cli.run(onCluster(arguments));
  }

  private static Object[] onCluster(Object... arguments) {
    return Stream.concat(
            Stream.of(arguments), Stream.of("--config", dir.resolve("cluster/client.json")))
        .toArray();
  }
}
