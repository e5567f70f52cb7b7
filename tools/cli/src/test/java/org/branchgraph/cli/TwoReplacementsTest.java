package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicBoolean;
import org.branchgraph.pump.Workers;
import org.junit.jupiter.api.Test;

/** Of two imports with {@code --replace-all}, the one that ends last has its rows, and no more. */
class TwoReplacementsTest extends Imports {
  @Test
  void itsLinksAreThere() {
    succeed("import --missing create --links", file("source,target\nc1,c\nd1,d\n"));
    replaceAround("--links", "source,target\nc1,c\n", "source,target\nd1,d\n");
    assertThat(linksFrom("c1")).hasSize(1);
    assertThat(linksFrom("d1")).isEmpty();
  }

  @Test
  void soAreItsEntities() {
    succeed("import --entities", file("id\nc\nd\n"));
    replaceAround("--entities", "id\nc\n", "id\nd\n");
    assertThat(entity("c")).isPresent();
    assertThat(entity("d")).isEmpty();
  }

  @Test
  void andNoneThatTheOtherHasAddedMeanwhile() {
    replaceAround("--entities", "id\nc\n", "id\nd\n");
    assertThat(entity("c")).isPresent();
    assertThat(entity("d")).as("the earlier import's entity").isEmpty();
  }

  @Test
  void norItsLinks() {
    succeed("import --entities", file("id\nc\nc1\nd\nd1\n"));
    replaceAround("--links", "source,target\nc1,c\n", "source,target\nd1,d\n");
    assertThat(linksFrom("c1")).hasSize(1);
    assertThat(linksFrom("d1")).isEmpty();
  }

  @Test
  void whatAPlainImportAddsMeanwhileStays() {
    replaceAround("--entities", "id\nc\n", () -> succeed("import --entities", file("id\nd\n")));
    assertThat(entity("c")).isPresent();
    assertThat(entity("d")).isPresent();
  }

  @Test
  void soDoesAReplacementOfAnotherType() {
    replaceAround("--entities", "id,type\nc,Canal\n", "id,type\nd,Dam\n");
    assertThat(entity("c")).isPresent();
    assertThat(entity("d")).isPresent();
  }

  @Test
  void twoThatWriteAtTheSameMomentBothEndAndLeaveOneFilesRows() {
    var planned = new Phaser(2);
    Workers.threads(2)
        .forEach(
            List.of("id\nc\n", "id\nd\n"),
            rows -> replaceAround("--entities", rows, planned::arriveAndAwaitAdvance));
    assertThat(entity("c").isPresent()).isNotEqualTo(entity("d").isPresent());
  }

  private void replaceAround(String option, String outer, String inner) {
    replaceAround(option, outer, () -> succeed("import --replace-all", option, file(inner)));
  }

  /** A name that matches no link prints a note between planning and writing. */
  private void replaceAround(String option, String outer, Runnable meanwhile) {
    var acted = new AtomicBoolean();
    documentOf(
        runWith(
            line -> {
              if (line.contains("remove nothing") && !acted.getAndSet(true)) {
                meanwhile.run();
              }
            },
            "import --replace-all --remove-links",
            file("{\"source\":\"x\",\"type\":\"x\",\"target\":\"x\",\"key\":\"x\"}"),
            option,
            file(outer)));
    assertThat(acted).isTrue();
  }
}
