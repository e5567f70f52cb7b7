package org.branchgraph.core.query.resolve;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.core.query.parse.QueryParser;
import org.branchgraph.core.query.syntax.Statement;
import org.junit.jupiter.api.Test;

/** A star multiplies the work, so the limits must hold while it is expanded. */
class ManyStarsTest {
  @Test
  void aStarForTooManyColumnsIsRefusedAtOnce() {
    assertThatThrownBy(() -> resolve(1001, 1)).hasMessageContaining("may have 1000 columns");
  }

  @Test
  void soAreTooManyColumnsInAll() {
    assertThatThrownBy(() -> resolve(990, 510)).hasMessageContaining("columns in all");
  }

  private static void resolve(int variables, int stars) {
    String nodes =
        IntStream.range(0, variables)
            .mapToObj(i -> "(a" + i + ")")
            .collect(Collectors.joining(","));
    QueryResolver.resolve(
        ((Statement) QueryParser.parse("CREATE " + nodes + " WITH *".repeat(stars) + " RETURN 1"))
            .query());
  }
}
