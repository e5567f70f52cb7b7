package org.branchgraph.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "RETURN 'a;b'",
        "RETURN 'it\\'s;'",
        "RETURN \"';\"",
        "RETURN 1 AS `a;\\`",
        "RETURN 1 // it's; so\n+ 2",
        "RETURN /* ; */ 1",
        "MATCH (n\n:Dam) RETURN n"
      })
  void onlyASemicolonOutsideQuotesAndCommentsEndsOne(String query) {
    assertThat(Statements.of(query)).isEqualTo(new Statements(List.of(), query));
    assertThat(Statements.of("// first\r\n" + query + ";;\r\n/* last */"))
        .isEqualTo(new Statements(List.of(query), ""));
  }

  @Test
  void aCommandTakesItsLine() {
    assertThat(Statements.of(":use wet;\r\n:param name=it's\nRETURN 1; RETURN"))
        .isEqualTo(new Statements(List.of(":use wet", ":param name=it's", "RETURN 1"), "RETURN"));
  }

  @Test
  void anOpenCommentAwaitsItsEnd() {
    assertThat(Statements.of("/* DELETE n;").rest()).isNotEmpty();
  }
}
