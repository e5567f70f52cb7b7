package org.branchgraph.core.query.plan;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.branchgraph.core.query.syntax.Direction;
import org.branchgraph.core.query.syntax.Expr;
import org.jspecify.annotations.Nullable;

/**
 * A repetition that a breadth-first walk over numbered entities can answer.
 *
 * @param types none for all
 * @param onlyInATree whether each path counts, so that the walk must meet no node twice
 * @param needsPaths whether the way to each node is wanted too
 * @param leaving what must hold for a node that a step leaves
 * @param entering the same for one that it enters
 * @param atTheEnd what must hold for the links of a node that is returned
 */
public record Route(
    Direction direction,
    List<String> types,
    int min,
    int max,
    boolean onlyInATree,
    boolean needsPaths,
    Fragment leaving,
    Fragment entering,
    List<LinkTest> atTheEnd) {

  /** That a node has such a link, or that it has none. */
  public record LinkTest(Direction direction, List<String> types, boolean wanted) {}

  /**
   * Null if the repetition needs more than that.
   *
   * @param conditions on the rows that it gives
   */
  public static @Nullable Route of(Step.Repeat repeat, List<Expr> conditions) {
    Step.Segment segment = repeat.segment();
    if (segment.hops().size() > 1
        || !repeat.taken().isEmpty()
        || repeat.paths() == Step.Paths.SHORTEST) {
      return null;
    }
    Fragment[] onNodes = {Fragment.EMPTY, Fragment.EMPTY};
    for (Expr condition : Conditions.conjuncts(segment.condition())) {
      if (!assign(condition, segment.nodes(), onNodes)) {
        return null;
      }
    }
    return new Route(
        segment.hops().getFirst().direction(),
        segment.hops().getFirst().types(),
        repeat.min(),
        repeat.max(),
        repeat.paths() == Step.Paths.ALL,
        repeat.links() != null || !repeat.lists().isEmpty(),
        onNodes[0],
        onNodes[1],
        conditions.stream().flatMap(it -> linkTest(it, true, repeat.to()).stream()).toList());
  }

  /**
   * Adds a step's condition to the nodes that it is about. False unless each can be tested alone.
   */
  private static boolean assign(Expr condition, List<String> nodes, Fragment[] onNodes) {
    if (condition
            instanceof Expr.Quantified(var quantifier, var item, Expr.ListOf list, var test, var at)
        && list.items().size() == 2
        && list.items().containsAll(QueryPlanner.variables(nodes))
        && (quantifier == Expr.Quantifier.ALL || quantifier == Expr.Quantifier.NONE)
        && Leaves.determine(test, item, Set.of())) {
      Expr each = quantifier == Expr.Quantifier.ALL ? test : Expr.call("not", at, test);
      Arrays.setAll(onNodes, i -> onNodes[i].requiring(item, each));
      return true;
    }
    for (int i = 0; i < onNodes.length; i++) {
      if (Leaves.determine(condition, nodes.get(i), Set.of())) {
        onNodes[i] = onNodes[i].requiring(nodes.get(i), condition);
        return true;
      }
    }
    return false;
  }

  /** Recognises {@code NOT (end)-[:flows_to]->()} and its kin. */
  private static Optional<LinkTest> linkTest(Expr condition, boolean wanted, String end) {
    if (condition instanceof Expr.Call call && call.name().equals("not")) {
      return linkTest(call.arguments().getFirst(), !wanted, end);
    }
    return Degree.Question.in(condition)
        .filter(it -> it.node().equals(end) && !it.wantsCount())
        .map(it -> new LinkTest(it.degree().direction(), it.degree().types(), wanted));
  }

  public boolean hasConditionsOnSteps() {
    return !leaving.conditions().isEmpty() || !entering.conditions().isEmpty();
  }
}
