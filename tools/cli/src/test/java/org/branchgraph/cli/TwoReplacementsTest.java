package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Of two imports with {@code --replace-all}, the one that removes last has all its rows. */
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
  @KnownIssue(
      cause = "an import cannot tell another's new rows from any writer's, which stay",
      failsWith = "the earlier import's entity")
  void andNoneThatTheOtherHasAddedMeanwhile() {
    replaceAround("--entities", "id\nc\n", "id\nd\n");
    assertThat(entity("c")).isPresent();
    assertThat(entity("d")).as("the earlier import's entity").isEmpty();
  }

  /** A name that matches no link prints a note between planning and writing. */
  private void replaceAround(String option, String outer, String inner) {
    var acted = new AtomicBoolean();
    documentOf(
        runWith(
            line -> {
              if (line.contains("remove nothing") && !acted.getAndSet(true)) {
                succeed("import --replace-all", option, file(inner));
              }
            },
            "import --replace-all --remove-links",
            file("{\"source\":\"x\",\"type\":\"x\",\"target\":\"x\",\"key\":\"x\"}"),
            option,
            file(outer)));
    assertThat(acted).isTrue();
  }
}
