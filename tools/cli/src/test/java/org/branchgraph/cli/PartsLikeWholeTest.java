package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.Edit;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Isolation;
import org.junit.jupiter.api.Test;

/** An import in parts gives the graph of a whole one, or a refusal. */
class PartsLikeWholeTest extends Imports {
  private static final String WHOLE = "import --no-attach";
  private static final String IN_PARTS = WHOLE + " --part 1/1";

  @Test
  void aCellWithTwoEndsIsRefused() {
    for (String way : List.of(WHOLE, IN_PARTS)) {
      for (String missing : List.of("skip", "refuse")) {
        takeEmptyBranch();
        Cli refused =
            run(
                way,
                "--missing",
                missing,
                "--entities",
                file("id\nr1\nr2\nr3\n"),
                "--links",
                file("source,target\nr1,r2 r3\n"));
        assertThat(refused.err()).contains("--split-ends");
      }
    }
  }

  @Test
  void aLinkWithTooManyOriginsIsRefusedBeforeAnythingIsWritten() {
    String origins =
        IntStream.rangeClosed(0, 100)
            .mapToObj("{'table':'t%s'}"::formatted)
            .collect(Collectors.joining(","));
    String link =
        "{'source':'a','type':'t','target':'a','key':'0','props':{},'origins':[%s]}"
            .formatted(origins);
    for (String way : List.of(WHOLE, IN_PARTS)) {
      takeEmptyBranch();
      Cli refused =
          run(way, "--entities", file("id\na\n"), "--links", file(link.replace('\'', '"')));
      assertThat(refused.err()).contains("over 100 rows and tables");
      assertThat(entity("a")).isEmpty();
    }
  }

  @Test
  void onlyAnExportGivesRootAnotherType() {
    succeed("put root --type Basin");
    succeed("export --out", dir);
    String digest = branch.digest().digest();
    for (String way : List.of(WHOLE, IN_PARTS)) {
      takeEmptyBranch();
      succeed(way, "--entities", dir.resolve("entities.jsonl"));
      assertThat(branch.digest().digest()).isEqualTo(digest);
      takeEmptyBranch();
      assertThat(run(way, "--type Reach --entities", file("id\nroot\n")).err())
          .contains("has the type 'Root'");
    }
  }

  @Test
  void anExportedRootMayHaveNoType() {
    try (var transaction = branch.transaction(Isolation.STRONG)) {
      var edit = Edit.newBuilder().setSetsType(true);
      edit.getPutBuilder().setId("root");
      transaction.edit(edit.build());
      transaction.commit();
    }
    succeed("export --out", dir);
    for (String way : List.of(WHOLE, IN_PARTS)) {
      takeEmptyBranch();
      succeed(way, "--entities", dir.resolve("entities.jsonl"));
      assertThat(entity("root").orElseThrow().type()).isEmpty();
    }
  }

  @Test
  void partsThatReadDifferentExportsAreRefused() {
    for (String night : List.of("first", "second")) {
      succeed("put a night=" + night);
      branch.tag(night);
      succeed("export --part 1/1 --at", night, "--out", dir.resolve(night));
    }
    takeEmptyBranch();
    untilItWaits(WHOLE, "--part 1/2 --entities", dir.resolve("first/entities"));
    assertThat(untilItWaits(WHOLE, "--part 2/2 --entities", dir.resolve("second/entities")).err())
        .contains("began with the export");
  }

  @Test
  void aFileThatIsRewrittenWithItsSizeAndTimeIsRefused() throws IOException {
    Path first = file("id\na\nb\n");
    FileTime time = Files.getLastModifiedTime(first);
    String command =
        "%s --entities %s --entities %s --part".formatted(WHOLE, first, file("id\nc\n"));
    Cli refused =
        runWith(
            line -> {
              if (line.startsWith("waiting for")) {
                assertDoesNotThrow(
                    () -> Files.setLastModifiedTime(Files.writeString(first, "id\nabc\n"), time));
                untilItWaits(command, "2/2");
              }
            },
            command,
            "1/2");
    assertThat(refused.err()).contains("written to during the import");
  }

  @Test
  void randomTablesGiveTheSameGraphOrAreRefusedBothWays() {
    int loaded = 0;
    for (int seed = 0; seed < 24; seed++) {
      String command = WHOLE + randomTables(new Random(seed));
      takeEmptyBranch();
      Optional<String> whole = outcome(run(command));
      takeEmptyBranch();
      Cli part;
      int turn = 0;
      do {
        part = untilItWaits(command, "--part", turn++ % 2 + 1 + "/2");
      } while (part.err().contains("waiting for"));
      assertThat(outcome(part)).as("seed %s: %s", seed, part.err()).isEqualTo(whole);
      loaded += whole.isPresent() ? 1 : 0;
    }
    assertThat(loaded).isBetween(6, 22);
  }

  @Test
  void partsDoNotMixDifferentCopiesOfATable() throws IOException {
    List<String> ids = List.of("a", "b");
    for (String night : List.of("1", "2")) {
      Path copy = Files.createDirectories(dir.resolve(night).resolve("reaches"));
      for (String id : ids) {
        Files.writeString(copy.resolve(id + ".csv"), "id,night\n%s,%s\n".formatted(id, night));
      }
    }
    Cli last;
    int turn = 0;
    do {
      int part = turn++ % 2 + 1;
      last =
          untilItWaits(WHOLE, "--part", part + "/2", "--entities", dir.resolve(part + "/reaches"));
    } while (last.err().contains("waiting for"));
    assertThat(ids.stream().flatMap(id -> entity(id).stream()).map(Entity::props).distinct())
        .as("nights that were loaded")
        .hasSizeLessThan(2);
    assertThat(last.err()).contains("differs from the copy");
  }

  @Test
  void bothWaysGoByTheRootThatTheBranchHas() {
    for (String way : List.of(WHOLE, IN_PARTS)) {
      takeEmptyBranch();
      succeed("put root --type Basin km=1.5");
      succeed(way, "--entities", file("id,type,km\nroot,Basin,3\n"));
      assertThat(entity("root").orElseThrow().props()).containsEntry("km", 3.0);
      takeEmptyBranch();
      succeed("put root --type Basin");
      assertThat(run(way, "--entities", file("id,type\nroot,Root\n")).err())
          .contains("has the type 'Basin'");
    }
  }

  private String randomTables(Random random) {
    List<String> oddEntities = List.of("root,Reach,1", "root,,1");
    List<String> oddLinks = List.of("r0,r1 r2", "r0,ghost", "ghost,", "r1 r2,", "r1,", "root,r3");
    var options = new StringBuilder(random.nextBoolean() ? " --missing skip" : "");
    int oddFile = random.nextInt(2);
    int oddity = random.nextInt(oddLinks.size() + oddEntities.size());
    for (int file = 0; file < 2; file++) {
      var entities = new StringBuilder("id,type,km\n");
      var links = new StringBuilder("source,target\n");
      for (int id = 3 * file; id < 3 * file + 3; id++) {
        entities.append("r%s,Reach,%s\n".formatted(id, random.nextInt(9)));
        links.append("r%s,r%s\n".formatted(id, random.nextInt(6)));
      }
      if (file == oddFile && oddity < oddLinks.size()) {
        links.append(oddLinks.get(oddity));
      } else if (file == oddFile) {
        entities.append(oddEntities.get(oddity - oddLinks.size()));
      }
      options.append(
          " --entities %s --links %s".formatted(file(entities.toString()), file(links.toString())));
    }
    return options.toString();
  }

  private Optional<String> outcome(Cli command) {
    if (command.exitCode() == 0) {
      return Optional.of(branch.digest().digest());
    }
    assertThat(command.document().get("error").asText()).as(command.err()).isEqualTo("BadFile");
    return Optional.empty();
  }
}
