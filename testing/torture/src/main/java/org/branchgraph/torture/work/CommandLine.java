package org.branchgraph.torture.work;

import java.util.List;

/** The store's own commands, run against the cluster under test or another. */
public interface CommandLine {
  /** Runs one with {@code --json}, and returns the stamp that it prints. Throws if it fails. */
  long run(List<String> arguments);
}
