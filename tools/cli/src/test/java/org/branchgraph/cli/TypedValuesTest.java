package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Values on the command line and in the shell are what was meant, or are refused. */
class TypedValuesTest extends Imports {
  @Test
  void jsonIsNeverTakenForText() {
    for (String json : List.of("[1.5,null]", "{\"a\":1}", "[[\"a\",1]]", "[{\"id\":\"a\"}]")) {
      assertThat(succeed("query RETURN($p) --param p=" + json).at("/rows/0/0")).hasToString(json);
      assertThat(run("put a p=" + json).exitCode()).isOne();
      assertThat(run("link root has root p=" + json).exitCode()).isOne();
    }
    for (String json :
        List.of("[1e999]", "[99999999999999999999]", "{\"a\":1,\"a\":2}", "{\"$bytes\":\"?\"}")) {
      assertThat(run("query RETURN($p) --param p=" + json).exitCode()).as(json).isOne();
    }
    assertThat(entity("a")).isEmpty();
  }

  @Test
  void aCommandOfTheShellEndsAtASemicolonOrAComment() {
    assertThat(
            Statements.of(":param a=0.5; // m3/s\n:param b=1 /* m */\n:param c=2; RETURN 1;")
                .whole())
        .containsExactly(":param a=0.5", ":param b=1", ":param c=2", "RETURN 1");
    List<String> whole =
        List.of(":param a=[\"; // \\\";\"]", ":param b=http://x", ":use wet/*", ":param c=5\"");
    assertThat(Statements.of(String.join("\n", whole)).whole()).isEqualTo(whole);
  }
}
