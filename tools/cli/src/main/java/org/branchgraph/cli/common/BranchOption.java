package org.branchgraph.cli.common;

import java.util.List;
import org.branchgraph.api.Glob;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import picocli.CommandLine.Option;

/** The {@code @Mixin} of commands that work on one branch's graph. */
public final class BranchOption {
  public static final List<String> ALL = List.of(Glob.ALL);

  @Option(names = "--branch", paramLabel = "B", description = "The branch. Default: main.")
  private String name = "main";

  public Branch in(Database db) {
    return db.branch(name);
  }
}
