package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.Isolation.STRONG;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kept entities, through the commands that make, change, show and copy them. */
class KeepTest {
  private static final Duration RETENTION = Duration.ofSeconds(4);

  @TempDir static Path dir;
  private static LocalCluster cluster;
  private static Database db;

  @BeforeAll
  static void start() throws IOException {
    cluster = oneNode("cluster", RETENTION.toSeconds() + "s");
    db = cluster.connect();
    Files.writeString(dir.resolve("reaches.csv"), "id,type\nspring,Spring\nreach,Reach\n");
    Files.writeString(
        dir.resolve("flows.csv"), "source,target\nspring,reach\nreach,sea\nbrook,reach\n");
  }

  @AfterAll
  static void stop() {
    db.close();
    cluster.close();
  }

  @Test
  void importedRiverOutlivesItsSpringsUntilItIsReleased() throws InterruptedException {
    Branch branch = river("cut");
    try (Transaction tx = branch.transaction(STRONG)) {
      for (String spring : List.of("spring", "brook")) {
        tx.unlink("root", "contains", spring, "0");
        tx.delete(spring);
      }
      tx.commit();
    }
    Thread.sleep(RETENTION.plusSeconds(1));
    run("gc", "run");
    assertThat(kept(branch)).containsExactly("reach", "sea");

    assertThat(run("release", "--all", "--branch", "cut").get("released").asInt()).isEqualTo(2);
    JsonNode dryRun = run("gc", "run", "--dry-run");
    assertThat(dryRun.findValuesAsText("id")).contains("reach", "sea");
    Thread.sleep(RETENTION.plusSeconds(1));
    run("gc", "run");
    JsonNode removed = run("gc", "status").at("/recent/0/removed/0");
    assertThat(removed.get("branch").asText()).isEqualTo("cut");
    assertThat(removed.get("ids"))
        .extracting(JsonNode::asText)
        .containsExactlyInAnyOrder("reach", "sea");
  }

  @Test
  void importKeepsTheEndsOfItsLinksUnlessToldNotToAttach() {
    Branch branch = river("loose", "--no-attach");
    assertThat(kept(branch)).isEmpty();
    run("import", "--branch", "loose", "--missing", "create", "--links", dir.resolve("flows.csv"));
    assertThat(kept(branch)).containsExactly("brook", "reach", "sea", "spring");
  }

  @Test
  void commandsChooseByIdTypeAndLinks() {
    Branch branch = river("chosen");
    run("put", "lake", "--branch", "chosen");
    run("link", "root", "has", "lake", "--branch", "chosen");
    run("release", "--reached-from", "spring", "--branch", "chosen");
    assertThat(kept(branch)).containsExactly("brook");
    run("keep", "--type", "Reach", "--branch", "chosen");
    assertThat(kept(branch)).containsExactly("brook", "reach");
    assertThat(run("keep", "--connected-to", "sea", "--branch", "chosen").get("kept").asInt())
        .isEqualTo(2);
    run("release", "--connected-to", "sea", "--type", "Spring", "--branch", "chosen");
    assertThat(kept(branch)).containsExactly("brook", "reach", "sea");

    assertThat(attempt("keep", "lake", "typo", "--branch", "chosen").err()).contains("'typo'");
    assertThat(attempt("release", "--branch", "chosen").exitCode()).isNotZero();
    assertThat(attempt("release", "sea", "--all", "--branch", "chosen").exitCode()).isNotZero();
    assertThat(kept(branch)).containsExactly("brook", "reach", "sea");
  }

  @Test
  void showsInGetAndDiffButNotInTheDigest() {
    Branch branch = river("shown");
    Branch fork = branch.fork("released");
    run("release", "reach", "--branch", "released");
    assertThat(run("get", "reach", "--branch", "shown").get("kept").asBoolean()).isTrue();
    assertThat(run("get", "reach", "--branch", "released").get("kept").asBoolean()).isFalse();
    assertThat(attempt("diff", "shown", "released").out()).contains("reach  released");
    assertThat(fork.digest().digest()).isEqualTo(branch.digest().digest());
  }

  @Test
  void survivesExportAndImport() {
    Branch branch = river("exported");
    run("release", "sea", "--branch", "exported");
    run("put", "sea", "kept=true", "--branch", "exported");
    Path out = dir.resolve("export");
    run("export", "--branch", "exported", "--out", out);
    Branch exact = db.branch("main").fork("exact");
    Branch plain = db.branch("main").fork("plain");
    Object[] files = {
      "import", "--entities", out.resolve("entities.jsonl"), "--links", out.resolve("links.jsonl")
    };
    run(with(files, "--branch", "exact", "--no-attach"));
    run(with(files, "--branch", "plain"));
    assertThat(kept(exact)).containsExactly("brook", "reach", "spring");
    assertThat(kept(plain)).containsExactly("brook", "reach", "sea", "spring");
    assertThat(List.of(exact, plain))
        .extracting(each -> each.digest().digest())
        .containsOnly(branch.digest().digest());
  }

  @Test
  void fieldOfThatNameInAFlatRowIsAProp() throws IOException {
    Path rows = Files.writeString(dir.resolve("flat.jsonl"), "{\"id\": \"a\", \"kept\": true}\n");
    Branch branch = db.branch("main").fork("flat");
    run("import", "--entities", rows, "--branch", "flat", "--no-attach");
    Entity entity = branch.run(STRONG, tx -> tx.get("a").orElseThrow());
    assertThat(entity.props()).isEqualTo(Map.of("kept", true));
    assertThat(entity.kept()).isFalse();
    db.deleteBranch("flat");
  }

  @Test
  void survivesSyncAndBackup() {
    river("copied");
    try (LocalCluster partner = oneNode("partner", "1h");
        Database theirs = partner.connect()) {
      Path config = partner.clientConfig();
      run("sync", "--to", config, "--branch", "copied");
      assertThat(kept(theirs.branch("origin/copied"))).hasSize(4);
      run("release", "sea", "brook", "--branch", "copied");
      run("sync", "--to", config, "--branch", "copied");
      assertThat(kept(theirs.branch("origin/copied"))).containsExactly("reach", "spring");
      assertThat(Cli.json("check", "--config", config).get("problems")).isEmpty();

      run("backup", "--out", dir.resolve("backup"));
      Cli.json("restore", dir.resolve("backup"), "--config", config);
      assertThat(kept(theirs.branch("copied"))).containsExactly("reach", "spring");
    }
  }

  private static LocalCluster oneNode(String name, String retention) {
    ClusterSpec spec =
        ClusterSpec.defaults().withNodes(1).withPort(Ports.freeFor(1)).withRetention(retention);
    return LocalCluster.temporary(dir.resolve(name), spec);
  }

  /** Of its four entities, two are in no file of entities. */
  private static Branch river(String name, Object... options) {
    Branch branch = db.branch("main").fork(name);
    Object[] files = {
      "--entities", dir.resolve("reaches.csv"), "--links", dir.resolve("flows.csv")
    };
    run(
        with(
            with(new Object[] {"import", "--branch", name, "--missing", "create"}, files),
            options));
    return branch;
  }

  private static List<String> kept(Branch branch) {
    return branch.run(
        STRONG, tx -> tx.scan(null).filter(Entity::kept).map(Entity::id).sorted().toList());
  }

  private static JsonNode run(Object... arguments) {
    return Cli.json(with(arguments, "--config", cluster.clientConfig()));
  }

  private static Cli attempt(Object... arguments) {
    return Cli.run(with(arguments, "--config", cluster.clientConfig()));
  }

  private static Object[] with(Object[] arguments, Object... more) {
    return Stream.concat(Stream.of(arguments), Stream.of(more)).toArray();
  }
}
