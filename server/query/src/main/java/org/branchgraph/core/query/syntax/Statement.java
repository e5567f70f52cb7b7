package org.branchgraph.core.query.syntax;

/** A whole text. */
public record Statement(Mode mode, Query query) {
  public enum Mode {
    RUN,
    /** Answers with the plan, and runs nothing. */
    EXPLAIN,
    /** Runs it, and answers with the plan and the rows that each step gave. */
    PROFILE
  }
}
