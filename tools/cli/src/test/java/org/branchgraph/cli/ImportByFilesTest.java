package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.Isolation.STRONG;
import static org.branchgraph.client.Isolation.WEAK;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.Entity;
import org.branchgraph.api.LogRequest;
import org.branchgraph.client.Branch;
import org.branchgraph.client.BulkLoads;
import org.branchgraph.pump.BulkLoad;
import org.branchgraph.pump.LoadSpool;
import org.branchgraph.pump.Workers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports into an empty branch, beside a twin whose past makes them commit their rows. */
class ImportByFilesTest extends Imports {
  private static final int REACHES = BulkLoads.ROWS_MIN / 2 + 1;

  @Test
  void aWholeImportIsOneCommitAndEqualsThatByCommits() {
    Object[] command = {"import --entities", reaches(REACHES), "--links", flows(REACHES)};
    succeed("put earlier");
    branch.reset(branch.forkedAt());
    succeed(command);
    String expected = branch.digest().digest();

    takeEmptyBranch();
    Cli stopped = runWith(ImportByFilesTest::stopAtSending, command);
    assertThat(stopped.exitCode()).isNotZero();
    assertThat(countWeakly()).isOne();
    succeed(command);

    assertThat(branch.digest().digest()).isEqualTo(expected);
    // The other attaches the head of the river.
    assertThat(branch.log(LogRequest.newBuilder().setSince(branch.forkedAt()).build())).hasSize(2);
    assertThat(succeed("import --abandon").get("undone").asBoolean()).isFalse();
  }

  @Test
  void partsLoadAnewAfterTheirLoadWasGivenUp() {
    Object[] first = part("1/2");
    Object[] second = part("2/2");
    int turn = 0;
    while (!untilItWaits(turn++ % 2 == 0 ? first : second).err().contains("links sent")) {
      assertThat(turn).isLessThan(10);
    }
    assertThat(countWeakly()).isOne();

    assertThat(succeed("import --abandon").get("undone").asBoolean()).isTrue();
    assertThat(branch.digest().entities()).isOne();
    StringBuilder said = new StringBuilder();
    Cli last;
    do {
      last = untilItWaits(turn++ % 2 == 0 ? first : second);
      said.append(last.err());
      assertThat(turn).as(said.toString()).isLessThan(30);
    } while (last.exitCode() != 0);

    assertThat(said).contains("loading anew").doesNotContain("committing the rows");
    assertThat(branch.digest().entities()).isEqualTo(5);
    assertThat(branch.digest().links()).isEqualTo(2);
  }

  @Test
  void importThatIsResetAndRunAgainWritesItsRowsAgain() {
    Object[] command = {"import --no-attach --entities", reaches(BulkLoads.ROWS_MIN)};
    Map<String, Long> tags = new HashMap<>();
    documentOf(runWith(atSending(() -> tags.putAll(branch.tags())), command));
    // As if it had been killed between its load and its end.
    Map.Entry<String, Long> tag = Iterables.getOnlyElement(tags.entrySet());
    branch.tag(tag.getKey(), tag.getValue());
    branch.reset(tag.getValue());

    succeed(command);

    assertThat(branch.digest().entities()).isEqualTo(BulkLoads.ROWS_MIN + 1);
  }

  @Test
  void importWhoseLoadIsAbandonedFailsAndLeavesNothing() {
    Cli abandoned =
        runWith(
            atSending(() -> BulkLoads.abandon(branch)),
            "import --entities",
            reaches(BulkLoads.ROWS_MIN));

    assertThat(abandoned.exitCode()).isNotZero();
    assertThat(abandoned.out() + abandoned.err()).contains("given up");
    assertThat(branch.digest().entities()).isOne();
    assertThat(branch.tags()).isEmpty();
  }

  @Test
  void importThatFailsFreesTheBranch() {
    runWith(ImportByFilesTest::stopAtSending, "import --entities", reaches(BulkLoads.ROWS_MIN));

    assertThat(branch.tags()).isEmpty();
    assertThat(branch.fork(branch.name() + "-fork").digest().entities()).isOne();
  }

  @Test
  void riverAppearsWithItsLinksAlsoIfItReplacesAll() {
    Path river =
        file(lines("id,to\n", REACHES, i -> "r%s,%s\n".formatted(i, i == 0 ? "" : "r" + i / 2)));
    succeed(
        "import --replace-all --no-attach --source-column id --entities", river, "--links", river);

    assertThat(branch.log(LogRequest.newBuilder().setSince(branch.forkedAt()).build())).hasSize(1);
    assertThat(branch.digest().links()).isEqualTo(REACHES - 1);
  }

  @Test
  void rowOfAChunkWithoutItsContentIsRefusedWithItsLine() {
    String chunk = Chunks.id("file", ByteString.copyFromUtf8("elevations"));

    Cli refused = run("import --entities", file("id\na\n" + chunk + "\n"));

    assertThat(refused.out() + refused.err()).containsPattern("csv.{1,8}3.*chunk");
    assertThat(branch.digest().entities()).isOne();
  }

  @Test
  void partsSendTheirRowsAgainAfterTheirLoadAndAnotherWereGivenUp() {
    runUntilOneHasSent();
    BulkLoads.abandon(branch);
    BulkLoads.into(branch, "another").beginAnew("");
    BulkLoads.abandon(branch);

    Cli last = runInTurnUntilOneEnds();

    assertThat(last.exitCode()).as(last.out()).isZero();
    assertThat(branch.digest().entities()).isEqualTo(5);
  }

  @Test
  void partThatMissedTheEndOfItsLoadNoticesAReset() {
    succeed(part("1/1"));
    Branch ledger = branch.database().branch("import-in-parts-" + branch.id());
    // As if it had been killed when its load appeared.
    ledger.run(
        STRONG,
        tx -> {
          Stream.of("committed", "has entities", "loaded/part/1").forEach(tx::delete);
          return true;
        });
    branch.reset(branch.forkedAt());

    Cli last = run(part("1/1"));

    assertThat(last.exitCode()).isNotZero();
    assertThat(last.out() + last.err()).contains("is gone");
  }

  @Test
  void importSaysWhichLoadItWaitsFor() {
    BulkLoads.into(branch, "another").beginAnew("");

    Cli waited =
        runWith(
            line -> {
              if (line.contains("an import is loading '" + branch.name())) {
                BulkLoads.abandon(branch);
              }
            },
            part("1/1"));

    assertThat(waited.exitCode()).as(waited.err()).isZero();
    assertThat(branch.digest().entities()).isEqualTo(5);
  }

  @Test
  @Timeout(180)
  void undoneLoadGivesItsContentsSpaceBack() throws InterruptedException {
    var rows = new LoadSpool(new LoadSpool.InMemory());
    var random = new Random(1);
    for (int i = 0; i < 400; i++) {
      byte[] noise = new byte[8000];
      random.nextBytes(noise);
      rows.add(Entity.newBuilder().setId("e" + i).setContent(ByteString.copyFrom(noise)).build());
    }
    BulkLoad load = BulkLoads.into(branch, "scans");
    load.beginAnew("");
    load.send(rows, Workers.threads(1), _ -> {});
    assertThat(contentBytes()).isGreaterThan(rows.bytes() / 2);

    load.undo();

    while (contentBytes() > rows.bytes() / 10) {
      Thread.sleep(100);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void partsThatAreStoppedAbandonedAndResetSucceedOnlyWithAllRows(int seed) {
    var random = new Random(seed);
    boolean wasReset = false;
    Cli last = untilItWaits(partAt(0));
    for (int turn = 1; last.err().contains("waiting for"); turn++) {
      assertThat(turn).isLessThan(40);
      int mishap = turn < 10 ? random.nextInt(8) : -1;
      if (mishap == 0 || mishap == 1) {
        BulkLoads.abandon(branch);
      }
      if (mishap == 1) {
        BulkLoads.into(branch, "another").beginAnew("");
        BulkLoads.abandon(branch);
      }
      long entities = branch.digest().entities();
      assertThat(entities).isIn(1L, 5L);
      if (entities == 5 && random.nextInt(3) == 0) {
        branch.reset(branch.forkedAt());
        wasReset = true;
      }
      last = untilItWaits(partAt(turn));
    }

    assertThat(last.exitCode()).as(last.out()).isEqualTo(wasReset ? 1 : 0);
    assertThat(branch.digest().links()).isEqualTo(wasReset ? 0 : 2);
  }

  private void runUntilOneHasSent() {
    for (int turn = 0; !untilItWaits(partAt(turn)).err().contains("links sent"); turn++) {
      assertThat(turn).isLessThan(10);
    }
  }

  private Cli runInTurnUntilOneEnds() {
    for (int turn = 0; ; turn++) {
      Cli last = untilItWaits(partAt(turn));
      if (!last.err().contains("waiting for")) {
        return last;
      }
      assertThat(turn).isLessThan(30);
    }
  }

  private Object[] partAt(int turn) {
    return part(turn % 2 + 1 + "/2");
  }

  private static Consumer<String> atSending(Runnable action) {
    return line -> {
      if (line.contains("loading by files")) {
        action.run();
      }
    };
  }

  private Object[] part(String share) {
    return new Object[] {
      "import --keep-all --part",
      share,
      "--entities",
      named("a.csv", "id\na\nb\n"),
      "--entities",
      named("b.csv", "id\nc\nd\n"),
      "--links",
      named("c.csv", "source,target\na,c\n"),
      "--links",
      named("d.csv", "source,target\nd,b\n")
    };
  }

  private Path named(String name, String text) {
    return assertDoesNotThrow(() -> Files.writeString(dir.resolve(name), text));
  }

  private long countWeakly() {
    return branch.run(WEAK, tx -> tx.scan(null).count());
  }

  private static void stopAtSending(String line) {
    if (line.contains("loading by files")) {
      throw new CancellationException();
    }
  }

  private Path reaches(int count) {
    return file(lines("id,flow\n", count, i -> "r%s,%s.5\n".formatted(i, i)));
  }

  private Path flows(int count) {
    return file(lines("source,target\n", count - 1, i -> "r%s,r%s\n".formatted(i / 2, i + 1)));
  }

  private static String lines(String header, int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("", header, ""));
  }
}
