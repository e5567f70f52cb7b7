package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.Isolation.WEAK;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.LogRequest;
import org.branchgraph.client.BulkLoads;
import org.junit.jupiter.api.Test;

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
