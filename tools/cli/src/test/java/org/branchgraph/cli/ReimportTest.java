package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.Isolation.STRONG;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Corrected tables, imported over what they loaded before. */
class ReimportTest {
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
  void aRiverTableReplacesItsOwnLinksAndNoOthers() throws IOException {
    succeeds(river("id,toid\na,b\nb,c\nc,\nd,b\nd,c\n", "id", "toid"));
    succeeds(run("link", "a", "flows_to", "d"));
    succeeds(links("c,a,1\n", "--link-type", "flows_to"));
    succeeds(river("id,toid\na,c\nb,\nc,\nd,c\n", "id", "toid"));
    assertThat(links()).containsExactly("a>c", "a>d", "c>a", "d>c");
    assertThat(props("b")).isEmpty();
    assertThat(props("d")).isEqualTo(Map.of("toid", "c"));
  }

  @Test
  void aRowMayNameWhereItsLinkComesFrom() throws IOException {
    succeeds(river("id,up\n1,\n2,\n3,1\n", "up", "id"));
    succeeds(river("id,up\n3,2.0\n", "up", "id"));
    assertThat(links()).containsExactly("2>3");
  }

  @Test
  void aFractionDoublesNoLinkAndRetypesNone() throws IOException {
    succeeds(links("a,c,1\nb,c,1\nb,c,1\n"));
    succeeds(links("a,c,1\nb,c,1\nb,c,1\nc,d,0.5\n"));
    assertThat(links()).containsExactly("a>c", "b>c", "b>c", "c>d");
    assertThat(
            branch.<Object>run(
                STRONG, tx -> tx.linksFrom("a").toList().getFirst().props().get("share")))
        .isEqualTo(1L);
  }

  @Test
  void whatMayBeACorrectionIsRefusedUntilAnOptionDecides() throws IOException {
    succeeds(links("a,c,1\nb,c,1\n"));
    String digest = branch.digest().digest();
    for (String rows : List.of("b,c,1\na,c,2\n", "b,c,1\na,d,1\n")) {
      Cli refused = links(rows);
      assertThat(refused.exitCode()).isOne();
      assertThat(refused.err()).contains("line 3", "'a' to 'c'", "--replace", "--add");
    }
    assertThat(branch.digest().digest()).isEqualTo(digest);
    succeeds(links("a,c,2\n", "--add"));
    assertThat(links()).containsExactly("a>c", "a>c", "b>c");
    succeeds(links("a,d,1\n", "--replace"));
    assertThat(links()).containsExactly("a>d", "b>c");
  }

  @Test
  void replacingRemovesThePropsOfEmptyCells() throws IOException {
    succeeds(run("import", "--entities", file("id,q,r,s\na,1,2,3\n")));
    Path corrected = file("id,q,r\na,,4\n");
    succeeds(run("import", "--entities", corrected));
    assertThat(props("a")).isEqualTo(Map.of("q", 1L, "r", 4L, "s", 3L));
    succeeds(run("import", "--entities", corrected, "--replace"));
    assertThat(props("a")).isEqualTo(Map.of("r", 4L, "s", 3L));
  }

  /** The keys and types are those that version 0.1.0 gave these rows. */
  @Test
  void linksThatTheFirstReleaseImportedAreFoundAgain() throws IOException {
    try (var tx = branch.transaction(STRONG)) {
      tx.create("a", "flowpath", Map.of("toid", "b"));
      Stream.of("b", "c").forEach(id -> tx.create(id, "nexus", Map.of()));
      tx.link("a", "flowpath", "b", "0", Map.of());
      tx.link("b", "link", "c", "a022e44a803bc39f", Map.of("share", 1.0));
      tx.commit();
    }
    succeeds(links("b,c,1\n"));
    String corrected = "id,toid,type\na,c,flowpath\n";
    Path list = listInDoubt(river(corrected, "id", "toid"));
    assertThat(links()).containsExactly("a>b", "b>c");
    succeeds(river(corrected, "id", "toid", "--remove-links", list));
    Files.delete(list);
    assertThat(links()).containsExactly("a>c", "b>c");
  }

  @Test
  void aProgramsLinkWithTheKeyZeroOutlastsReplacing() throws IOException {
    succeeds(links("a,b,1\nc,b,1\n"));
    succeeds(run("link", "a", "link", "c", "--key", "0"));
    Files.delete(listInDoubt(links("a,d,1\n", "--replace")));
    succeeds(links("a,d,1\n", "--replace", "--add"));
    assertThat(links()).containsExactly("a>c", "a>d", "c>b");
  }

  @Test
  void anExportedRiverIsStillCorrectedByItsTable() throws IOException {
    succeeds(river("id,toid\na,b\nb,c\nc,\n", "id", "toid"));
    succeeds(links("b,c,1\n", "--link-type", "flows_to", "--table", "canals"));
    String digest = branch.digest().digest();
    succeeds(run("export", "--out", dir));
    fork();
    succeeds(
        run(
            "import",
            "--entities",
            dir.resolve("entities.jsonl"),
            "--links",
            dir.resolve("links.jsonl")));
    assertThat(branch.digest().digest()).isEqualTo(digest);

    String corrected = "id,toid\na,c\nb,\n";
    assertThat(river(corrected, "id", "toid").err()).contains("'canals' has too", "(1 in all)");
    succeeds(river(corrected, "id", "toid", "--add"));
    assertThat(links()).containsExactly("a>c", "b>c");
  }

  @Test
  void adoptingOldLinksLeavesTheDigest() throws IOException {
    succeeds(river("id,toid\na,b\nb,\n", "id", "toid"));
    String digest = branch.digest().digest();
    succeeds(run("link", "a", "flows_to", "b", "--key", "0"));
    assertThat(branch.digest().digest()).isEqualTo(digest);
    succeeds(river("id,toid\na,b\n", "id", "toid", "--adopt"));
    assertThat(branch.digest().digest()).isEqualTo(digest);

    succeeds(river("id,toid\na,\n", "id", "toid"));
    assertThat(links()).isEmpty();
  }

  private static Path listInDoubt(Cli refused) {
    assertThat(refused.exitCode()).isOne();
    return Path.of(refused.err().replaceAll("(?s).*are listed in (.*?); pass.*", "$1"));
  }

  @Test
  void oneOldReachAmongManyNewOnesLosesItsOldLink() throws IOException {
    succeeds(river("id,toid\na,b\nb,\n", "id", "toid"));
    String others =
        IntStream.range(0, 5_000).mapToObj(i -> i + "x,\n").collect(Collectors.joining());
    succeeds(river("id,toid\nc,\na,c\n" + others, "id", "toid"));
    assertThat(links()).containsExactly("a>c");
  }

  @Test
  void replacingAllRemovesTheRowsThatLeftTheTable() throws IOException {
    succeeds(river("id,toid\na,b\nb,c\nc,\nd,c\n", "id", "toid", "--type", "Reach"));
    succeeds(run("put", "g", "--type", "Gauge"));
    succeeds(run("link", "g", "measures", "b", "--key", "k"));
    String corrected = "id,toid\na,c\nc,\n";
    assertThat(river(corrected, "id", "toid", "--type", "Reach", "--replace-all").err())
        .contains("'b' is no longer in the files, but 'g' still links");
    assertThat(links()).containsExactly("a>b", "b>c", "d>c", "g>b");
    succeeds(run("link", "g", "measures", "b", "--key", "k", "--remove"));
    succeeds(river(corrected, "id", "toid", "--type", "Reach", "--replace-all"));
    assertThat(links()).containsExactly("a>c");
    assertThat(ids()).containsExactlyInAnyOrder("a", "c", "g", "root");
  }

  @Test
  void replacingAllLinksLeavesTheirEnds() throws IOException {
    succeeds(links("a,b,1\nb,c,1\nd,c,1\n"));
    succeeds(links("a,b,1\n", "--replace-all"));
    assertThat(links()).containsExactly("a>b");
    assertThat(ids()).hasSize(5);
  }

  @Test
  void anIdThatWasLoadedAsItIsSpelledIsNotLoadedAgainBesideIt() throws IOException {
    String table = "id,toid\n7,4e+05\n4e+05,8\n8,\n";
    succeeds(river(table, "id", "toid", "--text-column", "id", "--text-column", "toid"));
    succeeds(river(table, "id", "toid"));
    succeeds(river(table, "id", "toid", "--replace"));
    assertThat(links()).containsExactly("4e+05>8", "7>4e+05");
    assertThat(ids()).containsExactlyInAnyOrder("7", "8", "4e+05", "root");
  }

  @Test
  void aRepeatedImportSkipsOnlyWhatWouldChangeNothing() throws IOException {
    Path table = file("id,toid,q\na,b,1\nb,,1\n");
    succeeds(river(Files.readString(table), "id", "toid"));
    succeeds(run("put", "b", "q=2"));
    Cli again =
        run(
            "import",
            "--entities",
            file("id,q\na,5\n"),
            "--entities",
            table,
            "--links",
            table,
            "--source-column",
            "id",
            "--target-column",
            "toid",
            "--link-type",
            "flows_to");
    assertThat(again.out()).contains("attached 0");
    assertThat(List.of(props("a").get("q"), props("b").get("q"))).containsOnly(1L);
  }

  @Test
  void putTakesNoCodeForANumber() {
    succeeds(run("put", "a", "code=12E456", "q=1e3"));
    assertThat(props("a")).isEqualTo(Map.of("code", "12E456", "q", 1000.0));
    assertThat(run("put", "a", "code=12E4").err()).contains("may be a code or a number");
  }

  private Cli river(String text, String source, String target, Object... options)
      throws IOException {
    Path table = file(text);
    Stream<Object> files = Stream.of("import", "--entities", table, "--links", table);
    Stream<Object> columns =
        Stream.of("--source-column", source, "--target-column", target, "--link-type", "flows_to");
    return run(Stream.of(files, columns, Stream.of(options)).flatMap(part -> part).toArray());
  }

  private Cli links(String rows, Object... options) throws IOException {
    Stream<Object> command =
        Stream.of("import", "--links", file("source,target,share\n" + rows), "--missing", "create");
    return run(Stream.concat(command, Stream.of(options)).toArray());
  }

  /** All but root's. */
  private List<String> links() {
    return branch.run(
        STRONG,
        tx -> {
          List<String> all = new ArrayList<>();
          List<String> ids =
              tx.scan(null).map(entity -> entity.id()).filter(id -> !id.equals("root")).toList();
          tx.forEach(ids, _ -> {}, link -> all.add(link.source() + ">" + link.target()));
          return all.stream().sorted().toList();
        });
  }

  private List<String> ids() {
    return branch.run(STRONG, tx -> tx.scan(null).map(entity -> entity.id()).toList());
  }

  private Map<String, Object> props(String id) {
    return branch.run(STRONG, tx -> tx.get(id).orElseThrow().props());
  }

  private static void succeeds(Cli command) {
    assertThat(command.exitCode()).as(command.err()).isZero();
  }

  private Cli run(Object... command) {
    Stream<Object> place = Stream.of("--branch", branch, "--config", cluster.clientConfig());
    return Cli.run(Stream.concat(Stream.of(command), place).toArray());
  }

  private Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(dir, "rows", ".csv"), text);
  }
}
