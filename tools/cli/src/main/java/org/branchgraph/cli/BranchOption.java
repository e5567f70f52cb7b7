package org.branchgraph.cli;

import java.util.List;
import org.branchgraph.api.Glob;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import picocli.CommandLine.Option;

/** The {@code @Mixin} of commands that work on one branch's graph. */
final class BranchOption {
  static final List<String> ALL = List.of(Glob.ALL);

  @Option(names = "--branch", paramLabel = "B", description = "The branch. Default: main.")
  private String name = "main";

  Branch in(Database db) {
    return db.branch(name);
  }
}
