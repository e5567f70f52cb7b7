package org.branchgraph.cli;

import java.util.List;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import picocli.CommandLine.Option;

/** The {@code @Mixin} of commands that work on one branch's graph. */
final class BranchOption {
  /** A glob that is no branch's name. A branch may be called "*", which then means it alone. */
  static final List<String> ALL = List.of("[!@]*");

  @Option(names = "--branch", paramLabel = "B", description = "The branch. Default: main.")
  private String name = "main";

  Branch in(Database db) {
    return db.branch(name);
  }
}
