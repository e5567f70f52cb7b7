package org.branchgraph.cli.common;

/** Ends a command with exit code 1. The message names the cause and what to do next. */
public final class Failure extends RuntimeException {
  public Failure(String message) {
    super(message);
  }
}
