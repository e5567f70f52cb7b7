package org.branchgraph.core.query.syntax;

/** The way in which a link of a pattern points, from the node before it. */
public enum Direction {
  OUT,
  IN,
  BOTH;

  public Direction reversed() {
    return this == OUT ? IN : this == IN ? OUT : BOTH;
  }
}
