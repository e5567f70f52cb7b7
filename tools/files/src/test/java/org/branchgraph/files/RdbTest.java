package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The format row of a USGS table decides what the cells leave open, and nothing else. */
class RdbTest {
  @TempDir private Path dir;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          3s  | 010  | .1   | a{v='010'} b{v='.1'}
          3n  | 010  | .1   | a{v=10.0} b{v=0.1}
          16s | 41.5 | 7    | a{v=41.5} b{v=7.0}
          5s  | 12E4 | 13E2 | a{v='12E4'} b{v='13E2'}
          5s  | 1    | Z    | a{v='1'} b{v='Z'}
          """)
  void aColumnThatCouldBeReadInTwoWaysHasItsDeclaredType(
      String format, String first, String second, String shown) throws IOException {
    assertThat(read(format, first, second)).isEqualTo(shown);
  }

  @Test
  void aWordAmongDeclaredNumbersIsRefused() {
    assertThatThrownBy(() -> read("14n", "3.5", "Ice")).hasMessageContainingAll("'Ice'", "--null");
  }

  private String read(String format, String first, String second) throws IOException {
    String table = "# Sites\nid\tv\n15s\t%s\na\t%s\nb\t%s\n".formatted(format, first, second);
    var options = new ImportOptions();
    options.entities = List.of(Files.writeString(dir.resolve("sites.rdb"), table));
    return Staged.of(options).shown();
  }
}
