package org.branchgraph.core.query.syntax;

import java.util.List;

/**
 * One sequence of clauses, or the union of several.
 *
 * @param distinct whether it is a {@code UNION} without {@code ALL}
 */
public record Query(List<List<Clause>> parts, boolean distinct) {
  public static Query of(Clause... clauses) {
    return new Query(List.of(List.of(clauses)), false);
  }

  public boolean returns() {
    return parts.getFirst().getLast() instanceof Clause.Projection last && last.returns();
  }

  public boolean writes() {
    return parts.stream().flatMap(List::stream).anyMatch(Clause::writes);
  }
}
