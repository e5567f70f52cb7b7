package org.branchgraph.core.query.run;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.query.function.Environment;
import org.branchgraph.core.query.graph.EditedGraph;
import org.branchgraph.core.query.index.Indexes;
import org.branchgraph.core.query.plan.Explainer;
import org.branchgraph.core.query.plan.QueryPlan;
import org.branchgraph.core.query.syntax.Statement;
import org.branchgraph.core.query.syntax.VariableNames;
import org.branchgraph.core.query.value.Meter;

/** One run of a statement. Make it on any thread, and then use it on the query's lane. */
public final class Execution {
  private final Statement.Mode mode;
  private final QueryPlan plan;
  private final Program program;
  private final Meter meter;

  public Execution(
      Statement statement,
      QueryPlan plan,
      Map<String, Object> parameters,
      Indexes indexes,
      EditedGraph graph,
      Environment environment,
      Remote remote) {
    mode = statement.mode();
    this.plan = plan;
    var context =
        new Context(graph, environment, parameters, indexes, remote, statement.query().writes());
    program = new Program(plan, RowLayout.EMPTY, context);
    meter = environment.meter();
  }

  /**
   * The rows of a plan on many branches.
   *
   * @param graph that of the environment, over a {@link JointGraph}
   */
  public static Rows across(
      QueryPlan plan,
      Map<String, Object> parameters,
      Indexes indexes,
      EditedGraph graph,
      Environment environment,
      Branches branches) {
    var joint = new Context(graph, environment, parameters, indexes, null, false);
    return new Across(plan, branches, joint).open(environment.meter().memory());
  }

  public List<String> columns() {
    return switch (mode) {
      case RUN -> Lists.transform(plan.columns(), VariableNames::spelling);
      case EXPLAIN -> List.of("step", "details");
      case PROFILE -> List.of("step", "details", "rows");
    };
  }

  /** Call it once. Each row has a value for each column. */
  public Rows open() {
    Rows rows = program.results(new Object[0], meter.memory());
    if (mode == Statement.Mode.RUN && !plan.columns().isEmpty()) {
      return rows;
    }
    return new Buffered(
        () -> {
          while (mode != Statement.Mode.EXPLAIN && !rows.next().isEmpty()) {
            meter.tick(1);
          }
          List<Object[]> lines = new ArrayList<>();
          if (mode != Statement.Mode.RUN) {
            describe(program, "", lines);
          }
          return lines;
        });
  }

  /** In the order in which rows pass them. The plans within a step follow it, indented. */
  private void describe(Program part, String indent, List<Object[]> lines) {
    for (Program.Line line : part.lines()) {
      Object[] all = {indent + Explainer.name(line.step), Explainer.details(line.step), line.rows};
      meter.memory().add(meter.weigh(Arrays.asList(all)));
      lines.add(Arrays.copyOf(all, columns().size()));
      for (int i = 0; i < line.parts.size(); i++) {
        describe(line.parts.get(i), " ".repeat(indent.length() + 2) + (i + 1) + ": ", lines);
      }
    }
  }
}
