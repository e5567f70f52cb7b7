package org.branchgraph.core.query.plan;

import java.util.List;
import org.branchgraph.core.query.error.QueryError;

/**
 * Steps, and the variables of their last rows that are the result.
 *
 * @param columns none if it returns nothing
 */
public record QueryPlan(List<Step> steps, List<String> columns) {
  /** Each takes some frames of a lane's stack. */
  private static final int STEPS_MAX = 500;

  public static void requireFewSteps(int steps) {
    if (steps > STEPS_MAX) {
      throw new QueryError(
          "a query may have " + STEPS_MAX + " steps; pass data as parameters, and use UNWIND");
    }
  }
}
