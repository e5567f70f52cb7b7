package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.branchgraph.api.SyncProgressRequest;
import org.branchgraph.api.SyncTargetGrpc;
import org.branchgraph.cli.sync.BackupFolder;
import org.branchgraph.cli.sync.Transfer;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import org.branchgraph.pump.Pump;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sync, backup, restore, diff, digest, merge and check, between real nodes. */
class SyncCommandsTest {
  private static LocalCluster source;
  private static LocalCluster partner;
  private static Database db;
  @TempDir private Path dir;

  @BeforeAll
  static void start() {
    source = oneNode();
    partner = oneNode();
    db = source.connect();
    db.branch("main")
        .run(
            Isolation.STRONG,
            tx -> {
              for (int i = 0; i < 100; i++) {
                tx.create("reach/" + i, "Reach", Map.of("flow", i));
                tx.link("root", "contains", "reach/" + i);
              }
              return null;
            });
  }

  @AfterAll
  static void stop() {
    db.close();
    source.close();
    partner.close();
  }

  @Test
  void theNodesCarryASyncToAPartnerThatTheyReach() {
    Cli run =
        Cli.run(
            "sync",
            "--config",
            source.clientConfig(),
            "--to",
            partner.clientConfig(),
            "--as",
            "direct",
            "--branch",
            "main",
            "--verify");
    assertThat(run.exitCode()).isZero();
    assertThat(run.err()).doesNotContain(RepositoryTest.THROUGH_COMMAND);
  }

  @Test
  void aNodeWithTlsSendsNoTokenToAPartnerWithout() {
    ClusterSpec spec =
        ClusterSpec.defaults().withNodes(1).withReplicas(1).withPort(Ports.freeFor(1));
    try (LocalCluster secure = LocalCluster.temporary(spec.withNodeOptions(List.of("--tls")))) {
      Cli run =
          Cli.run(
              "sync",
              "--config",
              secure.clientConfig(),
              "--to",
              partner.clientConfig(),
              "--as",
              "secure",
              "--branch",
              "main",
              "--verify");
      assertThat(run.exitCode()).isZero();
      assertThat(run.err()).contains(RepositoryTest.THROUGH_COMMAND, "no TLS");
    }
  }

  @Test
  void aNightlySyncVerifiesItsScenariosAndPrunesThemOnceTheyAreDeleted() {
    set(db.branch("main").fork("night-1"), 5);
    Object[] sync = {
      "sync",
      "--to",
      partner.clientConfig(),
      "--as",
      "nightly",
      "--branch",
      "night-*",
      "--prune",
      "--verify",
      "--allow-empty"
    };
    assertThat(on(source, sync).get("pruned")).isEmpty();
    assertThat(digest(partner, "nightly/night-1")).isEqualTo(digest(source, "night-1"));

    db.deleteBranch("night-1");
    assertThat(on(source, sync).get("pruned")).hasToString("[\"nightly/night-1\"]");
    assertThat(on(partner, "branch", "list").toString()).doesNotContain("nightly/night-1");
    assertThat(on(source, sync).get("pruned")).isEmpty();
  }

  @Test
  void syncRidesOutACrashOfThePartnerAndThenSendsOnlyChanges() throws Exception {
    set(db.branch("main").fork("dry"), -1);
    Object[] sync = {"sync", "--to", partner.clientConfig(), "--branch", "d*", "--chunk-size", 2};
    var first = Background.supply(() -> on(source, sync));
    try (Database other = partner.connect()) {
      var request = SyncProgressRequest.getDefaultInstance();
      Poll.until(
          Duration.ofMinutes(1),
          () ->
              first.isDone()
                  || other
                          .call(SyncTargetGrpc.getGetSyncProgressMethod(), request)
                          .getIncomingCount()
                      > 0);
    }
    partner.node(0).kill();
    partner.up();

    assertThat(first.get().get("records").asInt()).isEqualTo(302);
    set(db.branch("dry"), -2);
    assertThat(on(source, sync).get("records").asInt()).isOne();
    assertThat(digest(partner, "origin/dry")).isEqualTo(digest(source, "dry"));
    assertThat(on(partner, "check").get("ok").asBoolean()).isTrue();
  }

  @Test
  void incompleteSetWaitsAndADamagedFileIsNamed() throws IOException {
    on(source, "sync", "--export", dir, "--branch", "main", "--chunk-size", 40);
    List<Path> files;
    try (Stream<Path> listing = Files.list(dir)) {
      files = listing.toList();
    }
    Path cut = dir.resolve("cut-short");
    Files.write(cut, Arrays.copyOf(Files.readAllBytes(files.get(0)), 30));

    assertThat(on(partner, "sync", "--as", "lab", "--apply", files.get(1)).get("waiting"))
        .hasSize(1);
    Cli refused = Cli.run("sync", "--config", partner.clientConfig(), "--apply", cut);
    assertThat(refused.exitCode()).isOne();
    assertThat(refused.err()).contains("cut-short is damaged");
    assertThat(on(partner, "sync", "--as", "lab", "--apply", dir).get("waiting")).isEmpty();
    assertThat(digest(partner, "lab/main")).isEqualTo(digest(source, "main"));
  }

  @Test
  void partnerIsListedUntilItIsForgotten() {
    on(source, "sync", "--to", partner.clientConfig(), "--branch", "main", "--as", "gone");
    List<String> ids = on(source, "partner", "list").findValuesAsText("id");
    String id = ids.stream().filter(each -> each.endsWith(".gone")).findAny().orElseThrow();

    on(source, "partner", "forget", id);

    assertThat(on(source, "partner", "list").findValuesAsText("id"))
        .hasSize(ids.size() - 1)
        .doesNotContain(id);
    assertThat(Cli.run("partner", "forget", id, "--config", source.clientConfig()).err())
        .contains("nothing is kept");
  }

  @Test
  void chunksOfFormatOneStillApply() throws URISyntaxException {
    Path fixture = Path.of(getClass().getResource("/chunks-format-1").toURI());
    assertThat(on(partner, "sync", "--as", "old", "--apply", fixture).get("waiting")).isEmpty();
    assertThat(digest(partner, "old/main")).isEqualTo("9adaed45bce17c07a9f45dfebace58aa");
    assertThat(digest(partner, "old/wet")).isEqualTo("3c7f46238f1519e4179ed2798220a2fe");
    assertThat(on(partner, "check", "--branch", "old/*").get("ok").asBoolean()).isTrue();
  }

  /**
   * Each fixture is a whole export and an increment; the digests are those that its source gave.
   */
  @ParameterizedTest
  @CsvSource({
    "2, 6c7784e3cbdadad2170465e8445e9421, 6d5227415f351bd89aca2ebc604f6a63",
    "3, d97c1d85ddd5f47dc2dfc9f62b62f52d, da56bfe37130358346a592ca4753cb6f"
  })
  void chunksOfLaterFormatsStillApply(int format, String one, String other)
      throws URISyntaxException {
    Path fixture = Path.of(getClass().getResource("/chunks-format-" + format).toURI());
    String as = "format" + format;
    assertThat(on(partner, "sync", "--as", as, "--apply", fixture).get("waiting")).isEmpty();
    assertThat(List.of(digest(partner, as + "/main"), digest(partner, as + "/wet")))
        .containsExactlyInAnyOrder(one, other);
    assertThat(on(partner, "check", "--branch", as + "/*").get("ok").asBoolean()).isTrue();
  }

  @Test
  void restoreGivesAWritableMainWithTheSameDigest() {
    on(source, "backup", "--out", dir);
    try (LocalCluster fresh = oneNode()) {
      on(fresh, "restore", dir);
      assertThat(digest(fresh, "main")).isEqualTo(digest(source, "main"));
      on(fresh, "put", "reach/1", "flow=0.5");
      assertThat(digest(fresh, "main")).isNotEqualTo(digest(source, "main"));
      assertThat(Cli.run("restore", "--config", fresh.clientConfig(), dir).err())
          .contains("holds data");
    }
  }

  @Test
  void restoreLeavesOutABranchThatWasDeletedBeforeTheLastBackupButNotItsFork() {
    Branch draft = db.branch("main").fork("draft");
    set(draft, 20);
    Branch heir = draft.fork("heir");
    long first = on(source, "backup", "--out", dir.resolve("full")).get("stamp").asLong();
    db.deleteBranch("draft");
    heir.fork("late");
    on(source, "backup", "--out", dir.resolve("later"), "--since", first);
    heir.fork("latest");
    on(source, "backup", "--out", dir.resolve("one"), "--branch", "latest", "--since", first);

    try (LocalCluster fresh = oneNode()) {
      on(fresh, "restore", dir.resolve("later"), dir.resolve("one"), dir.resolve("full"));
      assertThat(on(fresh, "branch", "list").findValuesAsText("name"))
          .contains("main", "heir", "late", "latest")
          .noneMatch(name -> name.contains("draft"));
      on(fresh, "gc", "run");
      for (String name : List.of("heir", "late", "latest")) {
        assertThat(digest(fresh, name)).isEqualTo(digest(source, name));
        on(fresh, "put", "reach/2", "flow=0.5", "--branch", name);
      }
      assertThat(on(fresh, "check").get("ok").asBoolean()).isTrue();
    }
  }

  @Test
  void backupOfFormatOneRestoresAndRefusesAMergeWhoseBaseItMayLack() throws URISyntaxException {
    try (LocalCluster fresh = oneNode()) {
      on(fresh, "restore", Path.of(getClass().getResource("/chunks-format-1").toURI()));
      assertThat(digest(fresh, "wet")).isEqualTo("3c7f46238f1519e4179ed2798220a2fe");
      assertThat(Cli.run("merge", "wet", "--into", "main", "--config", fresh.clientConfig()).err())
          .contains("base of this merge is not known");
      on(fresh, "branch", "fork", "new", "--from", "main");
      on(fresh, "put", "root", "seen=1", "--branch", "new");
      on(fresh, "merge", "new", "--into", "main");
      on(fresh, "merge", "wet", "--into", "main", "--from-fork-point", "--prefer", "wet");
      on(fresh, "put", "root", "seen=2", "--branch", "wet");
      on(fresh, "merge", "wet", "--into", "main", "--prefer", "wet");
    }
  }

  @Test
  void backupsFolderTakesNoSecondBackupAndNoExport() {
    on(source, "backup", "--out", dir);
    Path config = source.clientConfig();
    assertThat(Cli.run("backup", "--config", config, "--out", dir).err())
        .contains("holds a backup");
    assertThat(Cli.run("sync", "--config", config, "--export", dir, "--branch", "main").err())
        .contains("holds a backup");
  }

  @Test
  void restoreRefusesABackupThatHasLostTheFilesOfABranch() throws IOException {
    db.branch("main").fork("mislaid");
    on(source, "backup", "--out", dir, "--branch", "main", "--branch", "mislaid");
    try (var files = Files.newDirectoryStream(dir, "*-mislaid-*");
        LocalCluster fresh = oneNode()) {
      for (Path file : files) {
        Files.delete(file);
      }
      assertThat(Cli.run("restore", "--config", fresh.clientConfig(), dir).err())
          .contains("'mislaid' are missing");
    }
  }

  @Test
  void mirrorIsMergedIntoAnUnrelatedBranchOnlyWhenAsked() {
    on(source, "sync", "--to", partner.clientConfig(), "--branch", "main", "--as", "far");
    on(partner, "branch", "fork", "own", "--from", "main");
    assertThat(
            Cli.run("merge", "far/main", "--into", "own", "--config", partner.clientConfig()).err())
        .contains("no common history");
    on(partner, "merge", "far/main", "--into", "own", "--allow-unrelated");
    assertThat(digest(partner, "own")).isEqualTo(digest(source, "main"));
  }

  @Test
  void branchCalledStarHidesNoOtherFromABackup() {
    db.branch("main").fork("*");
    JsonNode backup = on(source, "backup", "--out", dir);
    db.deleteBranch("*");
    assertThat(backup.get("branches")).extracting(JsonNode::asText).contains("main", "*");
  }

  @Test
  void restoreRefusesABackupThatWasCutShortButNotOneThatATypoLeftAlone() {
    on(source, "backup", "--out", dir, "--branch", "main");
    Cli typo = Cli.run("backup", "--config", source.clientConfig(), "--out", dir, "--branch", "x");
    assertThat(typo.exitCode()).isOne();
    new BackupFolder(dir).requireFinished();

    Path cut = dir.resolve("cut");
    Supplier<JsonNode> cutShort =
        () -> {
          new Pump(db::call, Transfer.workers()).export(cut, List.of("main"), 0, 0, moved -> {});
          throw new IllegalStateException("before the other branches");
        };
    assertThatIllegalStateException().isThrownBy(() -> new BackupFolder(cut).fill(cutShort));
    assertThat(Cli.run("restore", "--config", partner.clientConfig(), cut).err())
        .contains("did not finish");
  }

  @Test
  void diffShowsAConflictThatMergeListsAndPreferSettles() {
    set(db.branch("main").fork("left"), 7);
    set(db.branch("main").fork("right"), 8);
    assertThat(Cli.run("diff", "--config", source.clientConfig(), "left", "right").out())
        .contains("~ reach/1  flow = 8", "Entities: 0 added, 0 removed, 1 changed");

    Cli stopped =
        Cli.run("merge", "--config", source.clientConfig(), "left", "--into", "right", "--json");
    assertThat(stopped.exitCode()).isOne();
    assertThat(stopped.document().at("/conflicts/0/name").asText()).isEqualTo("flow");
    assertThat(
            on(source, "merge", "left", "--into", "right", "--prefer", "left")
                .get("stamp")
                .asLong())
        .isPositive();
    assertThat(on(source, "diff", "left", "right").get("entity_changes")).isEmpty();
  }

  static LocalCluster oneNode() {
    return LocalCluster.temporary(ClusterSpec.defaults().withNodes(1).withPort(Ports.freeFor(1)));
  }

  private static void set(Branch branch, int flow) {
    branch.run(
        Isolation.STRONG,
        tx -> {
          tx.set("reach/1", Map.of("flow", flow));
          return null;
        });
  }

  private static String digest(LocalCluster cluster, String branch) {
    return on(cluster, "digest", "--branch", branch).get("digest").asText();
  }

  private static JsonNode on(LocalCluster cluster, Object... arguments) {
    return Cli.json(
        Stream.concat(Stream.of(arguments), Stream.of("--config", cluster.clientConfig()))
            .toArray());
  }
}
