package org.branchgraph.core.runtime;

/** The result of work that has none. */
public enum Done {
  DONE
}
