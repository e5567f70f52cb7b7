package org.branchgraph.core.query.error;

import org.jspecify.annotations.Nullable;

/**
 * A place in a query's text. All positions are equal, so that two parts of a syntax tree are equal
 * if they say the same, wherever they stand.
 */
public record Position(int line, int column) {
  public static final Position START = new Position(1, 1);

  public QueryError error(String reason) {
    return new QueryError(reason).at(this);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Position;
  }

  @Override
  public int hashCode() {
    return 0;
  }
}
