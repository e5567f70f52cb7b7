package org.branchgraph.core.query.syntax;

/** A query, and what to do with it. */
public record Statement(Mode mode, Query query) implements Parsed {
  public enum Mode {
    RUN,
    /** Answers with the plan, and runs nothing. */
    EXPLAIN,
    /** Runs it, and answers with the plan and the rows that each step gave. */
    PROFILE
  }
}
