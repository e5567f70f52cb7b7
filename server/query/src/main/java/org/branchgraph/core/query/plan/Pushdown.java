package org.branchgraph.core.query.plan;

import java.util.List;
import java.util.stream.Stream;
import org.branchgraph.core.query.syntax.Expr;
import org.jspecify.annotations.Nullable;

/**
 * How much of what follows a scan or a walk can be done where the nodes are. The steps themselves
 * stay in the plan, and run on whatever comes back. So a fragment may always return too many nodes.
 *
 * @param totals the step that takes the fragment's totals, if it ends with them
 * @param needsSoleRun whether those count each node once or show their order, and so cannot be
 *     added to another run's
 * @param needsNodes whether later steps may read more of a node than the fragment's leaves
 * @param stopsEarly whether a {@code LIMIT} may end the listing
 * @param otherConditions those on the way that the fragment cannot test
 */
public record Pushdown(
    Fragment fragment,
    Step.@Nullable Aggregate totals,
    boolean needsSoleRun,
    boolean needsNodes,
    boolean stopsEarly,
    List<Expr> otherConditions) {

  /**
   * @param rest the steps after the one that finds the node
   */
  public static Pushdown of(String node, @Nullable String type, QueryPlan rest) {
    return new PushdownPlanner(node, type, rest, false).plan();
  }

  /**
   * The same for where {@linkplain Degree degrees} can be had. Its leaves begin with this one's.
   */
  public Pushdown withDegrees(String node, @Nullable String type, QueryPlan rest) {
    Pushdown it = new PushdownPlanner(node, type, rest, true).plan();
    List<Expr> leaves =
        Stream.concat(fragment.leaves().stream(), it.fragment.leaves().stream())
            .distinct()
            .toList();
    return new Pushdown(
        new Fragment(leaves, it.fragment.conditions(), it.fragment.ending()),
        it.totals,
        it.needsSoleRun,
        needsNodes,
        stopsEarly,
        it.otherConditions);
  }
}
