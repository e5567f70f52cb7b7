package org.branchgraph.core.query.resolve;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.syntax.VariableNames;

/** Names the variables of one statement. */
final class UniqueNames {
  private static final int COLUMNS_MAX = 1000;

  /** What the most steps that a plan may have could project. */
  private static final int COLUMNS_IN_ALL_MAX = 500 * COLUMNS_MAX;

  private final Multiset<String> declared = HashMultiset.create();
  private int columns;

  /** Call it before naming a clause's columns, since a star multiplies the work. */
  void countColumns(int ofClause, Position at) {
    columns += ofClause;
    if (ofClause > COLUMNS_MAX) {
      throw at.error("a clause may have " + COLUMNS_MAX + " columns");
    } else if (columns > COLUMNS_IN_ALL_MAX) {
      throw at.error("a query's clauses may have " + COLUMNS_IN_ALL_MAX + " columns in all");
    }
  }

  String fresh(String spelling) {
    return VariableNames.numbered(spelling, declared.add(spelling, 1));
  }

  /** A visible variable stays as it is. The checker refuses that where it is declared again. */
  Bindings declare(String spelling, Bindings bindings) {
    return bindings.visible().containsKey(spelling)
        ? bindings
        : bindings.with(spelling, fresh(spelling));
  }
}
