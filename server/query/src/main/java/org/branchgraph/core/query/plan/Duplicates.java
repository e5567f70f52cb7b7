package org.branchgraph.core.query.plan;

import java.util.List;
import org.branchgraph.core.query.function.Aggregates;
import org.branchgraph.core.query.function.Functions;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;

/**
 * Tells whether a {@code MATCH} may give a row once that several paths would give. A braided river
 * has two paths for each braid, so only then can its answer be had at all.
 */
final class Duplicates {
  private Duplicates() {}

  /**
   * @param atTheEnd whether duplicates among the rows that the clauses end with are ignored
   */
  static boolean areIgnored(Clause.Match match, List<Clause> later, boolean atTheEnd) {
    if (Functions.varies(match.where())) {
      return false;
    }
    for (Clause clause : later) {
      switch (clause) {
        case Clause.Match it when !Functions.varies(it.where()) -> {}
        case Clause.Unwind it when !Functions.varies(it.list()) -> {}
        case Clause.Projection it -> {
          List<Expr> values = it.items().stream().map(Clause.Item::value).toList();
          List<Expr.Call> aggregates = Aggregates.in(values);
          if (values.stream().anyMatch(Functions::varies)) {
            return false;
          } else if (it.distinct() || !aggregates.isEmpty()) {
            return aggregates.stream().allMatch(Aggregates::ignoresRepeats);
          } else if (it.skip() != null || it.limit() != null || Functions.varies(it.where())) {
            return false;
          }
        }
        default -> {
          return false;
        }
      }
    }
    return atTheEnd;
  }
}
