package org.branchgraph.cli.query;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.cli.print.Output;
import org.branchgraph.client.QueryResult;
import org.jspecify.annotations.Nullable;

/**
 * Warns of misspelt names. Finding them takes a pass over the branch, so it looks only if a column
 * has nothing but what such a name leaves: nulls, zeros, falses and empty lists.
 */
final class QueryWarnings {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Set<Object> BLANKS = Set.of(0L, 0.0, false, List.of());

  private final QueryResult result;
  private final BitSet blank = new BitSet();

  QueryWarnings(QueryResult result) {
    this.result = result;
    blank.set(0, result.columns().size());
  }

  List<@Nullable Object> noting(List<@Nullable Object> row) {
    for (int i = blank.nextSetBit(0); i >= 0; i = blank.nextSetBit(i + 1)) {
      blank.set(i, row.get(i) == null || BLANKS.contains(row.get(i)));
    }
    return row;
  }

  /** Once all rows have been noted. */
  void print(Output output) {
    if (!blank.isEmpty()) {
      result.warningsWithin(PATIENCE).forEach(text -> output.progress("Warning: " + text + "."));
    }
  }
}
