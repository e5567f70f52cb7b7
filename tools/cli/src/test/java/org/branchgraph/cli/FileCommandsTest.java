package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.client.Isolation.STRONG;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Link;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.Traversal;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.Importer;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Import, export and the commands for single entities, against a real node. */
class FileCommandsTest {
  private static LocalCluster cluster;
  private static Database db;
  private Branch branch;
  @TempDir private Path dir;

  @BeforeAll
  static void start() {
    cluster =
        LocalCluster.temporary(ClusterSpec.defaults().withNodes(1).withPort(Ports.freeFor(1)));
    db = cluster.connect();
  }

  @AfterAll
  static void stop() {
    db.close();
    cluster.close();
  }

  @BeforeEach
  void fork() {
    branch = db.branch("main").fork(UUID.randomUUID().toString());
  }

  @Test
  void aRiverIsAttachedAtItsSpringsAndRepeatingAddsNothing() throws IOException {
    Path river = file("reach,down,km\n1,3,0.5\n2,3,1\n3,NA,2\n4,NA,3\n");
    Object[] command = {
      "import",
      "--entities",
      river,
      "--links",
      river,
      "--id-column",
      "reach",
      "--source-column",
      "reach",
      "--target-column",
      "down",
      "--null",
      "NA",
      "--type",
      "Reach"
    };
    assertThat(counts(json(command))).containsExactly(4, 2, 3);
    assertThat(attached()).containsExactly("1", "2", "4");
    String digest = branch.digest().digest();
    assertThat(counts(json(command))).containsExactly(4, 2, 0);
    assertThat(branch.digest().digest()).isEqualTo(digest);
    assertThat(json("traverse", "3", "--direction", "in", "--type", "link").get("count").asInt())
        .isEqualTo(2);

    Files.writeString(river, Files.readString(river).replace("0.5", "0.7"));
    json(command);
    assertThat(json("get", "1").at("/props/km").asDouble()).isEqualTo(0.7);
    assertThat(json("get", "1").get("links_from"))
        .singleElement()
        .satisfies(link -> assertThat(link.get("props")).isEmpty());
  }

  @Test
  void linksThatAreAlreadyOnTheBranchSpareAttachments() throws IOException {
    // Root reaches b, and nothing reaches the cycle of c and d, or e and f.
    importLinks("root,a\na,b\nc,d\nd,c\ne,f\n", "--no-attach");
    JsonNode result = importLinks("b,x\nc,y\nd,y\nf,z\nnew,e\np,q\nq,p\n");
    assertThat(result.get("attached").asInt()).isEqualTo(3);
    assertThat(attached()).containsExactly("d", "new", "p");
    assertThat(branch.<Long>run(STRONG, tx -> tx.traverse(Traversal.out("root")).count()))
        .isEqualTo(12);
  }

  @Test
  void anInterruptedImportIsFinishedByRunningItAgain() throws IOException {
    String cycles =
        IntStream.range(0, 100)
            .mapToObj(i -> "a%d,b%d\nb%d,a%d\n".formatted(i, i, i, i))
            .collect(Collectors.joining());
    importLinks(cycles);
    String whole = branch.digest().digest();
    fork();
    importLinks(cycles.substring(0, cycles.indexOf("b70,")), "--no-attach");
    importLinks(cycles);
    assertThat(attached()).hasSize(100);
    assertThat(branch.digest().digest()).isEqualTo(whole);
  }

  /** Run again, it must not take the links that it wrote for a sign of a correction. */
  @Test
  void aStoppedImportIsFinishedByRunningItAgain() throws IOException {
    IntFunction<String> rows =
        round ->
            IntStream.range(0, 200)
                .mapToObj(i -> "s%d,t%d\n".formatted(i, round))
                .collect(Collectors.joining());
    importLinks(rows.apply(1));
    var options = new ImportOptions();
    options.links = List.of(file("source,target\n" + rows.apply(2)));
    options.missing = ImportOptions.Missing.CREATE;
    Consumer<String> stopper =
        line -> {
          if (line.contains("until this import is finished")) {
            throw new CancellationException();
          }
        };
    Branch corrected = branch.fork(UUID.randomUUID().toString());
    assertThatThrownBy(() -> Importer.run(branch, options, stopper))
        .isInstanceOf(CancellationException.class);
    for (Branch each : List.of(branch, corrected)) {
      each.run(
          STRONG,
          tx -> {
            tx.create("t2", "", Map.of());
            tx.link("s0", "link", "t2", "0", Map.of());
            return true;
          });
    }

    assertThatThrownBy(() -> Importer.run(corrected, options, _ -> {}))
        .hasMessageContaining("--add");
    assertThat(Importer.run(branch, options, _ -> {}).links()).isEqualTo(200);
    assertThat(branch.digest().links()).isEqualTo(600);
    assertThat(branch.tags()).isEmpty();
  }

  @Test
  void aLinkToNothingIsRefusedBeforeAnythingIsWrittenOrElseSkipped() throws IOException {
    Path entities = file("id\na\nb\n");
    Path links = file("source,target\na,b\nb,ghost\n");
    Cli refused = Cli.run(on("import", "--entities", entities, "--links", links));
    assertThat(refused.exitCode()).isOne();
    assertThat(refused.err()).contains(links + ", line 3", "'ghost'", "--missing");
    assertThat(branch.digest().entities()).isOne();
    assertThat(
            counts(json("import", "--entities", entities, "--links", links, "--missing", "skip")))
        .containsExactly(2, 1, 1);
  }

  @Test
  void exportThenImportGivesTheSameDigest() {
    var bytes = ByteString.copyFrom(new byte[] {0, -1, 10});
    Map<String, Object> props =
        Map.of(
            "id",
            "007",
            "props",
            "\"é\uD83C\uDF0A\n\0",
            "content",
            bytes,
            "numbers",
            List.of(Long.MIN_VALUE, 1L, 1.0, -0.0, 1e300, Double.MIN_VALUE),
            "odd",
            List.of(Double.NaN, Double.longBitsToDouble(0xfff8L << 48), Double.NEGATIVE_INFINITY),
            "none",
            List.of(),
            "blank",
            "",
            "a:int",
            true);
    try (Transaction tx = branch.transaction(STRONG)) {
      tx.set("root", props);
      tx.create(" 1.0", "", props, ByteString.copyFrom(new byte[16 << 20]));
      tx.create("b", "T", Map.of(), bytes);
      tx.link("root", "", " 1.0", "", props);
      tx.link(" 1.0", "t", "b");
      tx.link(" 1.0", "t", "b");
      tx.link("b", "t", "b");
      tx.commit();
    }
    String digest = branch.digest().digest();
    branch.tag("then");
    json("put", "b", "later=1");
    assertThat(json("export", "--out", dir, "--at", "then").get("links").asInt()).isEqualTo(4);
    fork();
    JsonNode result =
        json(
            "import",
            "--entities",
            dir.resolve("entities.jsonl"),
            "--links",
            dir.resolve("links.jsonl"));
    assertThat(counts(result)).containsExactly(3, 4, 0);
    assertThat(branch.digest().digest()).isEqualTo(digest);
  }

  @Test
  void singleEntitiesAreWrittenAndShown() throws IOException {
    json("put", "a", "--type", "Reach", "flow=3.5", "gauge=007", "old=1", "--content", file("xyz"));
    json("put", "a", "old=null");
    json("link", "root", "contains", "a", "km=2", "--key", "k");
    JsonNode shown = json("get", "a", "--content", dir.resolve("saved"));
    assertThat(shown.get("props")).hasToString("{\"flow\":3.5,\"gauge\":\"007\"}");
    assertThat(shown.at("/links_to/0/props/km").asInt()).isEqualTo(2);
    assertThat(dir.resolve("saved")).hasContent("xyz");
    assertThat(Cli.run(on("history", "a")).out()).containsSubsequence("old removed", "created");
    json("link", "root", "contains", "a", "--key", "k", "--remove");
    assertThat(attached()).isEmpty();
    Cli again = Cli.run(on("link", "root", "contains", "a", "--key", "k", "--remove"));
    assertThat(again.exitCode()).isZero();
    assertThat(again.out()).contains("no link").doesNotContain("Removed");
    assertThat(Cli.run(on("get", "nobody")).err()).contains("no entity 'nobody'");
  }

  @Test
  void usersNamesCannotPassForLinesOrForATerminalsCommands() {
    String id = "a\nghost\033[2J";
    json("put", id, "--type", id, id + "=\u009b");
    json("link", "root", id, id, "--key", id);
    Cli diff = Cli.run("diff", "main", branch, "--config", cluster.clientConfig());

    for (Cli run :
        List.of(
            diff,
            Cli.run(on("get", id)),
            Cli.run(on("history", id)),
            Cli.run(on("traverse", "root")))) {
      assertThat(run.out())
          .contains("a\\nghost\\u001b[2J")
          .doesNotContain("\nghost", "\033", "\u009b");
    }
    assertThat(json("traverse", "root").at("/ids/0").asText()).isEqualTo(id);
  }

  @Test
  void badUsageExitsWithTwo() {
    for (String command :
        List.of(
            "import",
            "keep",
            "put x novalue",
            "link a b c --remove",
            "traverse root --max-depth -1",
            "import --entities t.csv --skip-lines -1")) {
      assertThat(Cli.run(on((Object[]) command.split(" "))).exitCode()).as(command).isEqualTo(2);
    }
  }

  @Test
  void contentOverTheLimitIsRefusedWithoutBeingRead() throws IOException {
    try (var huge = new RandomAccessFile(dir.resolve("huge").toFile(), "rw")) {
      huge.setLength(3L << 30);
    }
    Cli refused = Cli.run(on("put", "a", "--content", dir.resolve("huge"), "--json"));
    assertThat(refused.document().get("message").asText()).contains("16 MiB");
  }

  @Test
  void aTagInADigestIsEachBranchsOwn() {
    List<Branch> forks = branch.forkMany(List.of(branch + "-1", branch + "-2"));
    for (Branch fork : forks) {
      fork.run(STRONG, tx -> tx.link("root", fork.name(), "root"));
      fork.tag("final");
    }
    JsonNode all =
        Cli.json(
            "digest",
            "--branch",
            branch + "-*",
            "--at",
            "final",
            "--config",
            cluster.clientConfig());
    for (Branch fork : forks) {
      assertThat(all.at("/branches/" + fork + "/digest").asText())
          .isEqualTo(fork.digest().digest());
    }
  }

  private JsonNode importLinks(String rows, Object... options) throws IOException {
    Stream<Object> command =
        Stream.of("import", "--links", file("source,target\n" + rows), "--missing", "create");
    return json(Stream.concat(command, Stream.of(options)).toArray());
  }

  private List<String> attached() {
    return branch.run(
        STRONG, tx -> tx.linksFrom("root", "contains").map(Link::target).sorted().toList());
  }

  private static List<Integer> counts(JsonNode result) {
    return Stream.of("entities", "links", "attached")
        .map(name -> result.get(name).asInt())
        .toList();
  }

  private JsonNode json(Object... command) {
    return Cli.json(on(command));
  }

  private Object[] on(Object... command) {
    Stream<Object> place = Stream.of("--branch", branch, "--config", cluster.clientConfig());
    return Stream.concat(Stream.of(command), place).toArray();
  }

  private Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(dir, "rows", ".csv"), text);
  }
}
