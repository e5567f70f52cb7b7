package org.branchgraph.cli.common;

/** Ends a command with exit code 2: its arguments make no sense, whatever the cluster holds. */
public final class UsageException extends RuntimeException {
  public UsageException(String message) {
    super(message);
  }
}
