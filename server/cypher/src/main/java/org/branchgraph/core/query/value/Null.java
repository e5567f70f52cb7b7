package org.branchgraph.core.query.value;

/** Cypher's null. */
public enum Null {
  NULL
}
