package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.branchgraph.bench.WorkloadFile;
import org.branchgraph.cli.print.Props;
import org.branchgraph.cli.query.ShellCommand;
import org.branchgraph.cli.query.Statements;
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
      assertThat(run("query RETURN($p) --param p=" + json).exitCode()).as(json).isEqualTo(2);
    }
    assertThat(entity("a")).isEmpty();
  }

  @Test
  void whatWasHardlyMeantAsTextIsRefused() {
    assertThat(ShellCommand.parameter("extra = 0.5")).isEqualTo(Map.of("extra", 0.5));
    assertThat(ShellCommand.parameter("name=Mill = it's")).isEqualTo(Map.of("name", "Mill = it's"));
    for (String slip : List.of("x => 5", "x='Mill'", "x={a: 1}", "x=[1,")) {
      assertThatThrownBy(() -> ShellCommand.parameter(slip)).hasMessageContaining("not JSON");
    }
    assertThatThrownBy(() -> Props.parse(List.of("x=0.5; // m"))).hasMessageContaining("comment");
    assertThatThrownBy(() -> Props.parse(List.of("x = 0.5"))).hasMessageContaining("space");
  }

  @Test
  void aWorkloadMayHaveAByteOrderMark() throws IOException {
    Path plain = Path.of("../../workloads/hub.json");
    assertThat(WorkloadFile.read(file("\uFEFF" + Files.readString(plain)), Map.of()))
        .isEqualTo(WorkloadFile.read(plain, Map.of()));
  }

  @Test
  void aCommandOfTheShellEndsAtASemicolonOrAComment() {
    assertThat(
            Statements.of(":param a=0.5; // m3/s\n:param b=1 /* m */\n:param c=2; RETURN 1;")
                .whole())
        .containsExactly(":param a=0.5", ":param b=1", ":param c=2", "RETURN 1");
    List<String> whole =
        List.of(
            ":param a=[\"; // \\\";\"]",
            ":param b=http://x",
            ":use wet/*",
            ":param d=e;f",
            ":param c=5\"");
    assertThat(Statements.of(String.join("\n", whole)).whole()).isEqualTo(whole);
  }
}
