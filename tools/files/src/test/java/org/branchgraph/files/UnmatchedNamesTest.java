package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lines for {@code --remove-links} that remove nothing. */
class UnmatchedNamesTest extends RiverTables {
  private static final String CORRECTED = "id,to\na,c\nb,c\n";

  @ParameterizedTest
  @ValueSource(strings = {"a", "link", "b", "0"})
  void aMistypedNameIsReported(String part) throws IOException {
    Path list = listInDoubt();
    String mistyped = Files.readString(list).replace('"' + part + '"', "\"typo\"");
    options.removeLinks = Files.writeString(list, "\n" + mistyped);
    river(CORRECTED);

    assertThat(links()).contains("a link b 0");
    assertThat(String.join("\n", graph.notes)).contains("remove nothing", "line 2", "'typo'");
  }

  @Test
  void aRightNameIsNotThoughItStandsTwice() throws IOException {
    Path list = listInDoubt();
    options.removeLinks = Files.writeString(list, Files.readString(list).repeat(2));
    river(CORRECTED);

    assertThat(links()).containsExactly("a link c 0", "b link c 0");
    assertThat(graph.notes).noneMatch(note -> note.contains("remove nothing"));
    assertThat(river(CORRECTED)).as("the same command again").isZero();
  }

  private Path listInDoubt() throws IOException {
    river("id,to\na,b\nb,c\n");
    forgetOrigins();
    return MemoryGraph.listInDoubt(catchThrowable(() -> river(CORRECTED)));
  }
}
