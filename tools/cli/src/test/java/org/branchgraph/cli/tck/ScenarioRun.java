package org.branchgraph.cli.tck;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.io.Resources;
import io.cucumber.messages.types.Pickle;
import io.cucumber.messages.types.PickleStep;
import io.cucumber.messages.types.PickleTableCell;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.branchgraph.cli.tck.ScenarioBranch.Answer;

/** Carries out the steps of one scenario. */
final class ScenarioRun {
  private final ScenarioBranch branch;
  private final Map<String, Object> parameters = new LinkedHashMap<>();
  private final Map<String, Integer> effects = new TreeMap<>();
  private String query;
  private Answer answer;

  ScenarioRun(ScenarioBranch branch) {
    this.branch = branch;
  }

  void run(Pickle scenario) throws IOException {
    for (PickleStep step : scenario.getSteps()) {
      run(step.getText().strip(), step);
    }
  }

  private void run(String text, PickleStep step) throws IOException {
    switch (text) {
      case "any graph", "an empty graph" -> {}
      case "the binary-tree-1 graph", "the binary-tree-2 graph" -> {
        String name = text.split(" ")[1];
        setUp(
            Resources.toString(
                Resources.getResource("graphs/" + name + "/" + name + ".cypher"), UTF_8));
      }
      case "having executed:" -> setUp(textOf(step));
      case "parameters are:" ->
          table(step).forEach(row -> parameters.put(row.get(0), Notation.read(row.get(1))));
      case "executing query:" -> execute(textOf(step));
      case "executing control query:" -> answer = branch.query(textOf(step), parameters);
      case "the result should be empty" -> assertThat(rows()).isEmpty();
      case "no side effects" -> assertThat(effects).isEmpty();
      case "the side effects should be:" -> {
        Map<String, Integer> expected = new TreeMap<>();
        table(step).forEach(row -> expected.put(row.get(0), Integer.valueOf(row.get(1))));
        expected.values().removeIf(count -> count == 0);
        assertThat(effects).isEqualTo(expected);
      }
      case String it when it.startsWith("the result should be") ->
          compare(table(step), it.contains("in order"), it.contains("ignoring"));
      case String it when it.contains("should be raised") ->
          requireError(it.contains("compile time"));
      case String it when it.startsWith("there exists a procedure") ->
          throw new AssertionError("procedures are not supported");
      default -> throw new IllegalArgumentException("an unknown step: " + text);
    }
  }

  private void setUp(String script) {
    answer = branch.query(script, Map.of());
    rows();
  }

  private void execute(String text) {
    query = text;
    Map<String, Set<Object>> before = branch.facts();
    answer = branch.query(text, parameters);
    branch
        .facts()
        .forEach(
            (kind, after) -> {
              effects.put("+" + kind, Sets.difference(after, before.get(kind)).size());
              effects.put("-" + kind, Sets.difference(before.get(kind), after).size());
            });
    effects.values().removeIf(count -> count == 0);
  }

  private List<List<Object>> rows() {
    if (!answer.error().isEmpty()) {
      throw new AssertionError(answer.error());
    }
    return answer.rows();
  }

  private void compare(List<List<String>> table, boolean ordered, boolean anyListOrder) {
    UnaryOperator<Object> form = anyListOrder ? Notation::unordered : value -> value;
    List<List<Object>> actual =
        rows().stream().map(row -> row.stream().map(form).toList()).toList();
    List<List<Object>> expected =
        table.stream()
            .skip(1)
            .map(row -> row.stream().map(Notation::read).map(form).toList())
            .toList();
    assertThat(answer.columns()).containsExactlyInAnyOrderElementsOf(table.getFirst());
    List<List<Object>> aligned =
        actual.stream()
            .map(
                row ->
                    table.getFirst().stream()
                        .map(name -> row.get(answer.columns().indexOf(name)))
                        .toList())
            .toList();
    if (ordered) {
      assertThat(aligned).isEqualTo(expected);
    } else {
      assertThat(HashMultiset.create(aligned)).isEqualTo(HashMultiset.create(expected));
    }
  }

  /**
   * All errors are of one class here, so the TCK's class is not compared. But a refusal of what is
   * not supported does not count, and an error at compile time must also stop EXPLAIN.
   */
  private void requireError(boolean atCompileTime) {
    assertThat(answer.error()).as("the error").matches("(?s)line \\d+, column \\d+: .*");
    if (answer.error().contains("not supported") || answer.error().contains("one label at most")) {
      throw new AssertionError(answer.error());
    }
    assertThat(effects).isEmpty();
    if (atCompileTime) {
      assertThat(branch.query("EXPLAIN " + query, parameters).error())
          .as("the error of EXPLAIN")
          .isNotEmpty();
    }
  }

  private static String textOf(PickleStep step) {
    return step.getArgument().orElseThrow().getDocString().orElseThrow().getContent();
  }

  private static List<List<String>> table(PickleStep step) {
    return step.getArgument().orElseThrow().getDataTable().orElseThrow().getRows().stream()
        .map(row -> Lists.transform(row.getCells(), PickleTableCell::getValue))
        .toList();
  }
}
