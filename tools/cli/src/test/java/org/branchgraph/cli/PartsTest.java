package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.client.Isolation.STRONG;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Entity;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.client.Transaction;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.Part;
import org.branchgraph.files.parts.PartImporter;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports and exports in parts, against a real node. */
class PartsTest {
  private static LocalCluster cluster;
  private static Database db;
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

  @Test
  void thePartsOfAScanHoldEachEntityOnce() {
    try (Transaction tx = graph().transaction(STRONG)) {
      tx.create("own", "Rare", Map.of());
      for (String type : new String[] {null, "Rare"}) {
        assertThat(IntStream.range(0, 7).boxed().flatMap(part -> tx.scan(type, part, 7)))
            .map(Entity::id)
            .contains("own")
            .isEqualTo(tx.scan(type).map(Entity::id).toList());
      }
      assertThatThrownBy(() -> tx.scan(null, 7, 7).toList())
          .isInstanceOf(InvalidArgumentException.class);
    }
  }

  @Test
  void thePartsOfAnExportEqualTheWholeAndImportBackEitherWay() throws IOException {
    Branch source = graph();
    succeed(inParts(2, source, "export", "--out", dir, "--at", "then"));
    List<String> rows = rowsUnder(dir);
    assertThat(rows).isEqualTo(rowsOf(source));

    Branch parted = empty();
    succeed(importInParts(3, parted, "--no-attach"));
    assertThat(parted.digest().digest()).isEqualTo(source.digest().digest());
    assertThat(rowsOf(parted)).as("with the same entities kept").isEqualTo(rows);
    Branch whole = empty();
    succeed(List.of(run(whole, importing("--no-attach"))));
    assertThat(rowsOf(whole)).isEqualTo(rows);
  }

  @Test
  void anExportResumesAndIsNotImportedUntilItIsWhole() throws IOException {
    Branch source = graph();
    Object[] first = {"export", "--out", dir, "--at", "then", "--part", "1/2"};
    String counts = run(source, first).out();
    assertThat(run(empty(), importing()).err()).contains("part 2/2 of this export");
    List<String> rows = rowsUnder(dir);

    Path done = dir.resolve("entities/0001/part-00.jsonl");
    Files.setLastModifiedTime(done, FileTime.fromMillis(0));
    Files.delete(dir.resolve("entities/0001/part-09.jsonl"));
    assertThat(run(empty(), importing()).err()).contains("part 1/2 of this export");
    write("entities/0001/part-09.jsonl.partial", "{\"id\":");
    succeed(List.of(run(source, "query", "MATCH (n) SET n.later = 1")));
    assertThat(run(source, first).out()).isEqualTo(counts).contains("Exported");
    assertThat(rowsUnder(dir)).isEqualTo(rows);
    assertThat(Files.getLastModifiedTime(done).toMillis()).isZero();

    source.tag("later");
    assertThat(run(source, "export", "--out", dir, "--at", "later", "--part", "2/2").err())
        .contains("another export");
    assertThat(run(source, "export", "--out", dir, "--at", "then", "--part", "2/3").err())
        .contains("another export");
    assertThat(run(empty(), "export", "--out", dir, "--part", "2/2").err()).contains("needs a tag");
  }

  @Test
  void anExportWithAnEmptiedFileIsRefusedUntilItsPartHasRunAgain() throws IOException {
    Branch source = graph();
    Object[] export = {"export", "--out", dir, "--at", "then"};
    succeed(inParts(1, source, export));
    List<String> rows = rowsUnder(dir);

    write("links/0001/part-07.jsonl", "");
    assertThat(run(empty(), importing()).err()).contains("part 1/1 of this export");

    write("links/0001/part-08.jsonl.partial", "{");
    succeed(inParts(1, source, export));
    assertThat(rowsUnder(dir)).isEqualTo(rows);
  }

  @Test
  void aFileThatChangesWhileItsPartWaitsIsRefused() throws IOException {
    write("entities/a.csv", "id\na\nlost\n");
    write("entities/b.csv", "id\nb\n");
    write("links/a.csv", "source,target\n");
    Branch branch = empty();
    Consumer<String> whileWaiting =
        line -> {
          if (line.startsWith("waiting for")) {
            assertDoesNotThrow(() -> runUntilItWaits(branch, options(), new Part(2, 2)));
            assertDoesNotThrow(() -> write("entities/a.csv", "id\na\n"));
          }
        };

    assertThatThrownBy(() -> PartImporter.run(branch, options(), "", new Part(1, 2), whileWaiting))
        .hasMessageContainingAll("a.csv", "written to during the import");
    assertThat(branch.digest().entities()).isOne();
  }

  @Test
  void anImportThatHasEndedDoesNotVouchForABranchThatHasChanged() throws IOException {
    write("entities/a.csv", "id\na\n");
    write("links/a.csv", "source,target\n");
    Branch branch = empty();
    succeed(importInParts(1, branch, "--keep-all"));
    succeed(importInParts(1, branch, "--keep-all"));

    branch.reset(branch.forkedAt());
    succeed(List.of(run(branch, "put", "other", "--type", "T")));
    assertThat(refusal(branch, "--keep-all")).contains("has ended");
  }

  @Test
  void aRiverInPartsEqualsTheWhole() throws IOException {
    write("river/a.csv", "reach,down,km,name\n1,3,0.5,Ahr\n2,4,1,NA\n");
    write("river/b.csv", "reach,down,km,name\n3,4,2.5,Inn\n");
    write("river/c.csv", "reach,down,km,name\n4,-1,NA,\n");
    Path river = dir.resolve("river");
    Object[] command =
        with(
            new Object[] {"import", "--entities", river, "--links", river},
            (Object[])
                "--id-column reach --source-column reach --target-column down --null -1 --link-column km --no-attach"
                    .split(" "));
    Branch whole = empty();
    succeed(List.of(run(whole, command)));
    Branch parted = empty();
    succeed(inParts(4, parted, command));
    assertThat(rowsOf(parted)).hasSize(8).isEqualTo(rowsOf(whole));
  }

  /** Each part is stopped whenever it has to wait, so between the turns nothing runs. */
  @Test
  void stoppedPartsResumeAndLeaveNoGarbageMeanwhile() throws IOException {
    write("entities/a.csv", "id\nstopped-a\n");
    write("entities/b.csv", "id\nstopped-b\n");
    write("links/a.csv", "source,target\nstopped-a,stopped-b\n");
    write("links/b.csv", "source,target\nroot,stopped-a\n");
    Branch branch = empty();
    int turn = 0;
    while (!runUntilItWaits(branch, options(), new Part(turn++ % 2 + 1, 2))) {
      assertThat(Cli.json("gc", "run", "--dry-run", "--config", cluster.clientConfig()).toString())
          .doesNotContain("stopped-");
    }
    assertThat(turn).isGreaterThan(3);
    assertThat(rowsOf(branch)).hasSize(5).noneMatch(row -> row.contains("kept"));

    write("entities/a.csv", "id\nstopped-c\n");
    assertThatThrownBy(() -> runUntilItWaits(branch, options(), new Part(1, 2)))
        .hasMessageContaining("a.csv has changed");
    assertThatThrownBy(() -> runUntilItWaits(branch, options(), new Part(1, 3)))
        .hasMessageContaining("began with 2 parts");
    branch.reset(branch.forkedAt());
    assertThatThrownBy(() -> runUntilItWaits(branch, options(), new Part(2, 2)))
        .hasMessageContaining("is gone");
  }

  @Test
  void filesThatReadAColumnDifferentlyAreRefusedBeforeAnythingIsWritten() throws IOException {
    write("links/a.csv", "source,target\n");
    for (List<String> cells : List.of(List.of("NA", "word"), List.of("3", "3.5"))) {
      write("entities/a.csv", "id,flow\na," + cells.getFirst());
      write("entities/b.csv", "id,flow\nb," + cells.getLast());
      Branch branch = empty();
      assertThat(runUntilItWaits(branch, options(), new Part(1, 2))).isFalse();
      assertThatThrownBy(() -> runUntilItWaits(branch, options(), new Part(2, 2)))
          .hasMessageContainingAll("b.csv", "'flow'", "in another file");
      assertThat(branch.digest().entities()).isOne();
    }
    Branch typed = empty();
    succeed(importInParts(2, typed, "--keep-all", "--rename", "flow=flow:double"));
    assertThat(rowsOf(typed)).anyMatch(row -> row.contains("{\"flow\":3.0}"));
  }

  @Test
  void aLinkToNothingStopsItsPartUntilItIsSkipped() throws IOException {
    write("entities/a.csv", "id\na\nb\n");
    write("links/a.csv", "source,target\na,b\nb,ghost\n");
    Branch branch = empty();
    assertThat(refusal(branch, "--keep-all")).contains("a.csv, line 3", "'ghost'");
    assertThat(refusal(branch, "--keep-all", "--type", "T")).contains("--type[T]", "began with");
    succeed(importInParts(1, branch, "--missing", "skip", "--keep-all", "--json"));
    assertThat(branch.digest().links()).isOne();
    assertThat(rowsOf(branch)).filteredOn(row -> row.contains("kept")).hasSize(2);
  }

  @Test
  void rowsThatOnlyTheWholeTableCouldJoinAreRefused() throws IOException {
    write("entities/a.csv", "id,n\na,1\nb,2\n");
    write("links/a.csv", "source,target\na,b\na,b\n");
    assertThat(refusal(empty(), "--keep-all")).contains("line 3", "parallel links");
    write("links/a.csv", "source,target\na,b\n");
    write("links/b.csv", "source,target\na,b\n");
    assertThat(importInParts(2, empty(), "--keep-all"))
        .allSatisfy(run -> assertThat(run.err()).contains("and 2 links", "got 2 and 1"));
    write("entities/b.csv", "id,n\na,3\n");
    assertThat(refusal(empty(), "--keep-all")).contains("line 2", "'a' has another row");
    write("entities/b.csv", "id,n\nc,3\nc,4\n");
    assertThat(refusal(empty(), "--keep-all")).contains("line 3", "'c' has a second row");
    write("entities/b.csv", "id,n\n17.0,3\n");
    assertThat(refusal(empty(), "--keep-all")).contains("'17.0'", "--text-column");
  }

  @Test
  void soAreCorrectionsAndAttaching() throws IOException {
    write("entities/a.csv", "id\na\n");
    write("links/a.csv", "source,target\n");
    Branch branch = empty();
    assertThat(refusal(branch)).contains("--keep-all", "--no-attach");
    assertThat(refusal(branch, "--keep-all", "--replace")).contains("needs the whole table");
    assertThat(refusal(branch, "--keep-all", "--missing", "create")).contains("--missing create");
    assertThat(refusal(branch, "--keep-all", "--ignore-column", "x")).contains("no file has");
    assertThat(run(branch, importing("--keep-all", "--part", "0/2")).err()).contains("no part");
    assertThat(branch.digest().entities()).isOne();
    assertThat(refusal(graph(), "--keep-all")).contains("is not empty");
  }

  private static Branch empty() {
    return db.branch("main").fork(UUID.randomUUID().toString());
  }

  /** A chain of which some entities are kept, under the tag "then". */
  private static Branch graph() {
    Branch branch = empty();
    try (Transaction tx = branch.transaction(STRONG)) {
      tx.set("root", Map.of("name", "rivers"));
      for (int i = 0; i < 3_000; i++) {
        Object flow = i % 2 == 0 ? (Object) i : (Object) (i / 2.0);
        String type = i % 500 == 0 ? "Rare" : "Reach";
        tx.create("e" + i, type, Map.of("flow", flow), ByteString.copyFromUtf8("c" + i));
        tx.link(i == 0 ? "root" : "e" + (i - 1), "flows_to", "e" + i);
        if (i % 7 == 0) {
          tx.keep("e" + i);
        }
      }
      tx.link("e0", "flows_to", "e1");
      tx.commit();
    }
    branch.tag("then");
    return branch;
  }

  private ImportOptions options() {
    var options = new ImportOptions();
    options.entities = List.of(dir.resolve("entities"));
    options.links = List.of(dir.resolve("links"));
    options.attach = false;
    return options;
  }

  /** Returns whether the part came to its end. */
  private static boolean runUntilItWaits(Branch branch, ImportOptions options, Part part)
      throws IOException {
    try {
      PartImporter.run(
          branch,
          options,
          "",
          part,
          line -> {
            if (line.startsWith("waiting for")) {
              throw new CancellationException();
            }
          });
      return true;
    } catch (CancellationException e) {
      return false;
    }
  }

  private String refusal(Branch branch, Object... options) {
    Cli run = importInParts(1, branch, options).getFirst();
    assertThat(run.exitCode()).isNotZero();
    return run.err();
  }

  private Object[] importing(Object... options) {
    Object[] files = {
      "import", "--entities", dir.resolve("entities"), "--links", dir.resolve("links")
    };
    return with(files, options);
  }

  private List<Cli> importInParts(int parts, Branch branch, Object... options) {
    return inParts(parts, branch, importing(options));
  }

  private static List<Cli> inParts(int parts, Branch branch, Object... command) {
    List<CompletableFuture<Cli>> runs = new ArrayList<>();
    for (int part = 1; part <= parts; part++) {
      Object[] own = with(command, "--part", new Part(part, parts));
      runs.add(CompletableFuture.supplyAsync(() -> run(branch, own), Thread.ofPlatform()::start));
    }
    return runs.stream().map(CompletableFuture::join).toList();
  }

  private static void succeed(List<Cli> runs) {
    runs.forEach(run -> assertThat(run.exitCode()).as(run.err()).isZero());
  }

  private static Cli run(Branch branch, Object... command) {
    return Cli.run(with(command, "--branch", branch, "--config", cluster.clientConfig()));
  }

  private static Object[] with(Object[] some, Object... more) {
    return Stream.concat(Stream.of(some), Stream.of(more)).toArray();
  }

  /** The lines of a whole export. Unlike a digest, they show what is kept, and links' origins. */
  private List<String> rowsOf(Branch branch) throws IOException {
    Path out = Files.createTempDirectory(dir, "whole");
    succeed(List.of(run(branch, "export", "--out", out)));
    return rowsUnder(out);
  }

  private static List<String> rowsUnder(Path folder) throws IOException {
    List<String> rows = new ArrayList<>();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(each -> each.toString().contains(".jsonl")).toList()) {
        rows.addAll(Files.readAllLines(file));
      }
    }
    return rows.stream().sorted().toList();
  }

  private void write(String name, String text) throws IOException {
    Files.createDirectories(dir.resolve(name).getParent());
    Files.writeString(dir.resolve(name), text);
  }
}
