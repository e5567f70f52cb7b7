package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.branchgraph.api.LogRequest;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Entity;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.client.Link;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports into a branch that others write to, imports that are stopped, and undoing both. */
class ImportBesideOthersTest extends Imports {
  /** Leaves out a stored link, and so makes an import print a note between planning and writing. */
  private Path bystander;

  @BeforeEach
  void addBystander() {
    succeed(
        "import --entities",
        file("id\na\nb\nc\nd\nx\ny\nz\n"),
        "--links",
        file("source,type,target\nx,by,y\nx,by,z\n"));
    bystander = file("source,type,target\nx,by,y\n");
  }

  @Test
  void aLinkKeepsThePropThatItGetsMeanwhile() {
    succeed("import --links", file("source,target\na,b\nc,d\n"));
    importAround(
        () -> succeed("link a link b --key 0 weir=true"),
        "--links",
        file("source,target,km\na,b,2\nc,d,3\n"));
    assertThat(linksFrom("a")).map(Link::props).containsExactly(Map.of("km", 2L, "weir", true));
    assertThat(linksFrom("c")).map(Link::props).containsExactly(Map.of("km", 3L));
  }

  @Test
  void twoTablesThatAddOneLinkShareIt() {
    importAround(
        () -> succeed("import --table canals --links", file("source,target,width\na,b,1\n")),
        "--links",
        file("source,target,km\na,b,2\n"));
    assertThat(linksFrom("a")).map(Link::props).containsExactly(Map.of("km", 2L, "width", 1L));
    assertThat(linksFrom("a").getFirst().origins()).hasSize(2);
  }

  @Test
  void twoCorrectionsLeaveAReachOneWayDown() {
    succeed("import", river("a,b\nb,\n"));
    importAround(() -> succeed("import", river("a,c\nb,c\nnew,c\n")), river("a,d\nb,d\n"));
    importAround(() -> succeed("import", river("newer,c\n")), river("newer,d\n"));
    for (String reach : List.of("a", "b", "newer")) {
      assertThat(linksFrom(reach)).map(Link::target).containsExactly("d");
    }
  }

  @Test
  void aLinkThatAnotherTableListsMeanwhileStays() {
    succeed("import", river("a,b\n"));
    importAround(() -> succeed("import --links", file("source,target\na,b\n")), river("a,c\n"));
    assertThat(linksFrom("a")).map(Link::target).containsExactlyInAnyOrder("b", "c");
  }

  @Test
  void anEntityThatIsMadeOrTypedMeanwhileKeepsItsType() {
    for (String id : List.of("new", "a")) {
      Cli refused =
          runAround(
              () -> succeed("put", id, "--type Junction"),
              "--entities",
              file("id,type\n" + id + ",Pipe\n"));
      assertThat(entity(id).map(Entity::type)).contains("Junction");
      assertThat(refused.err()).contains("--retype");
    }
  }

  @Test
  void undoingAnImportStopsAtOtherCommits() {
    var other = new AtomicLong();
    JsonNode done =
        documentOf(
            runBetweenCommits(
                () -> other.set(succeed("put gauge").get("stamp").asLong()), command("id\nnew\n")));
    Cli refused = run("revert", rangeOf(done));
    assertThat(entity("gauge")).isPresent();
    assertThat(refused.exitCode()).isOne();
    assertThat(refused.err()).contains(other.toString(), "--all");

    Branch parent = branch;
    branch = parent.fork(UUID.randomUUID().toString());
    assertThat(run("revert", rangeOf(done)).err()).contains(other.toString());
    branch = parent.rebase(0, MergeRequest.Side.NEITHER).branch();
    assertThat(run("revert", rangeOf(done)).err()).contains("--all");
    assertThat(entity("gauge")).isPresent();
    succeed("revert --all", rangeOf(done));
    assertThat(entity("gauge")).isEmpty();
    assertThat(entity("new")).isEmpty();
  }

  @Test
  void undoingAnImportThatWroteNothingChangesNothing() {
    succeed("revert", rangeOf(importAround(() -> succeed("put gauge"))));
    assertThat(entity("gauge")).isPresent();
  }

  @Test
  void aRangeOfTheUsersOwnIsUndoneWhole() {
    String before = branch.digest().digest();
    branch.tag("before");
    succeed("put gauge");
    JsonNode done = succeed("import --entities", file("id\nnew\n"));
    succeed("revert before.." + done.get("stamp"));
    assertThat(branch.digest().digest()).isEqualTo(before);
  }

  @Test
  void undoingAResumedImportUndoesAllItsRuns() {
    JsonNode done = importInTwoRuns("id,km\nnew,1\na,2\n");
    assertThat(branch.tags()).isEmpty();
    succeed("revert", rangeOf(done));
    assertThat(entity("a").orElseThrow().props()).isEmpty();
    assertThat(entity("new")).isEmpty();
  }

  @Test
  void aResumedImportChoosesTheTypesThatItBeganWith() {
    succeed("put b level=1");
    importInTwoRuns("id,level\nnew,0.5\na,7\n");
    assertThat(entity("a").orElseThrow().props()).containsEntry("level", 7L);
  }

  @Test
  void aPropThatIsSetMeanwhileNeedsNoNewPlan() {
    succeed("put a level=1");
    Cli done = runAround(() -> succeed("put a level=2"), "--entities", file("id,level\na,0\n"));
    assertThat(done.err()).doesNotContain("starting over");
    assertThat(entity("a").orElseThrow().props()).containsEntry("level", 0L);
  }

  @Test
  void aNumberKeepsTheTypeThatItGetsMeanwhile() {
    succeed("put a level=1");
    importAround(() -> succeed("put a level=1.5"), "--entities", file("id,level\na,7\n"));
    assertThat(entity("a").orElseThrow().props()).containsEntry("level", 7.0);
  }

  @Test
  void aReachThatIsReroutedMeanwhileNamesTheEndOfItsLink() {
    String table = "--entities %1$s --links %1$s --source-column id --target-column down";
    succeed("import", table.formatted(file("id,down,km\na,b,1\n")));
    importAround(
        () -> succeed("import", river("a,c\n")), table.formatted(file("id,down,km\na,b,2\n")));
    assertThat(entity("a").orElseThrow().props()).containsEntry("down", "b");
    assertThat(linksFrom("a")).map(Link::target).containsExactly("b");
  }

  @Test
  void aClientThatUndoesAnImportSparesOtherCommits() {
    JsonNode done = documentOf(runBetweenCommits(() -> succeed("put gauge"), command("id\nnew\n")));
    long first =
        branch
            .log(LogRequest.newBuilder().setSince(done.get("stamp_before").asLong()).build())
            .toList()
            .getLast()
            .getStamp();
    assertThatThrownBy(
            () -> branch.revert(first, done.get("stamp").asLong(), MergeRequest.Side.NEITHER))
        .isInstanceOf(InvalidArgumentException.class)
        .hasMessageContaining("other commits");
    assertThat(entity("gauge")).as("the other's gauge").isPresent();
  }

  @Test
  void anImportTakesAMessageOfTheFullLength() {
    String message = "m".repeat(4096);
    assertThat(run("import --entities", file("id\nnew\n"), "-m", message + "m").err())
        .contains("4,096");
    succeed("import --entities", file("id\nnew\n"), "-m", message);
    assertThat(branch.log().findFirst().orElseThrow().getMessage()).isEqualTo(message);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_100})
  void twoCorrectionsDoNotRemoveEachOthersLink(int otherLinks) {
    addLinksFromA(otherLinks);
    succeed("import --table own --links", file("source,target\na,c\na,d\n"));
    replaceAround(
        () -> succeed("import --table own --replace --links", file("source,target\na,c\n")), "a,d");
    assertThat(linksFrom("a"))
        .filteredOn(link -> link.type().equals("link"))
        .map(Link::target)
        .containsExactly("d");
  }

  @Test
  void ofTwoCorrectionsOfAHubTheLastToEndWins() {
    addLinksFromA(1_100);
    replaceAround(
        () -> succeed("import --table own --replace --links", file("source,target\na,c\n")), "a,d");
    assertThat(linksFrom("a"))
        .filteredOn(link -> link.type().equals("link"))
        .map(Link::target)
        .containsExactly("d");
  }

  @Test
  void aHubsLinkKeepsThePropThatItGetsMeanwhile() {
    addLinksFromA(1_100);
    importAround(
        () -> succeed("link a link b --key 0 weir=true"),
        "--links",
        file("source,target,km\na,b,2\n"));
    assertThat(linksFrom("a")).map(Link::props).contains(Map.of("km", 2L, "weir", true));
  }

  private void addLinksFromA(int count) {
    succeed(
        "import --table notes --links", file("source,type,target\n" + "a,note,b\n".repeat(count)));
  }

  /** Giving up a link that another table lists prints a note between planning and writing. */
  private void replaceAround(Runnable other, String row) {
    Path shared = file("source,target\nx,y\nx,z\n");
    succeed("import --table own --links", shared);
    succeed("import --table other --links", shared);
    var acted = new AtomicBoolean();
    documentOf(
        runWith(
            line -> {
              if (line.contains("still lists stay") && !acted.getAndSet(true)) {
                other.run();
              }
            },
            "import --table own --replace --links",
            file("source,target\nx,y\n" + row + "\n")));
    assertThat(acted).isTrue();
  }

  @Test
  void theSameFilesWithOtherOptionsAreAnotherImport() {
    String command = command("id,km\nnew,1\na,2\n");
    JsonNode done =
        documentOf(runBetweenCommits(() -> succeed(command, "--rename km=miles"), command));
    assertThat(run("revert", rangeOf(done)).err()).contains("other commits");
    assertThat(entity("new").orElseThrow().props()).containsKey("miles");
  }

  private JsonNode importInTwoRuns(String entities) {
    String command = command(entities);
    Cli stopped =
        runBetweenCommits(
            () -> {
              throw new CancellationException();
            },
            command);
    assertThat(stopped.exitCode()).isOne();
    assertThat(entity("new")).isPresent();
    return succeed(command);
  }

  private String command(String entities) {
    return "import --missing skip --entities %s --links %s --links %s"
        .formatted(file(entities), bystander, file("source,target\nc,gone\n"));
  }

  /**
   * The other acts once the import has created its entities, and has found a link's end deleted.
   */
  private Cli runBetweenCommits(Runnable other, String command) {
    succeed("import --entities", file("id\ngone\n"));
    return runWith(
        line -> {
          if (line.contains("do not list stay")) {
            branch.query("MATCH (n {`~id`: 'gone'}) DETACH DELETE n", Map.of());
          } else if (line.contains("starting over")) {
            other.run();
          }
        },
        command);
  }

  private static String rangeOf(JsonNode imported) {
    return imported.get("stamp_before") + ".." + imported.get("stamp");
  }

  private String river(String rows) {
    return "--entities %1$s --links %1$s --source-column id --target-column down"
        .formatted(file("id,down\n" + rows));
  }

  private JsonNode importAround(Runnable other, Object... options) {
    return documentOf(runAround(other, options));
  }

  /** Has the other act once, after the import has read the branch and before it writes. */
  private Cli runAround(Runnable other, Object... options) {
    boolean isRiver = Arrays.toString(options).contains("--source-column");
    Path noted = isRiver ? file("id,type,down\nx,by,y\n") : bystander;
    var acted = new AtomicBoolean();
    Cli result =
        runWith(
            line -> {
              if (line.contains("do not list stay") && !acted.getAndSet(true)) {
                other.run();
              }
            },
            Stream.concat(Stream.of("import --links", noted), Stream.of(options)).toArray());
    assertThat(acted).as(result.err()).isTrue();
    return result;
  }
}
