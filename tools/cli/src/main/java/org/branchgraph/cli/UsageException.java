package org.branchgraph.cli;

/** Ends a command with exit code 2: its arguments make no sense, whatever the cluster holds. */
final class UsageException extends RuntimeException {
  UsageException(String message) {
    super(message);
  }
}
