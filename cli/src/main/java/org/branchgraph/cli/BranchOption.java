package org.branchgraph.cli;

import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import picocli.CommandLine.Option;

/** The {@code @Mixin} of commands that work on one branch's graph. */
final class BranchOption {
  @Option(names = "--branch", paramLabel = "B", description = "The branch. Default: main.")
  private String name = "main";

  Branch in(Database db) {
    return db.branch(name);
  }
}
