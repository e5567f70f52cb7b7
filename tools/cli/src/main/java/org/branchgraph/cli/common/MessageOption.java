package org.branchgraph.cli.common;

import org.branchgraph.client.Branch;
import picocli.CommandLine.Option;

/** The {@code @Mixin} of commands that commit. */
public final class MessageOption {
  @Option(
      names = {"-m", "--message"},
      paramLabel = "TEXT",
      description = "What the log is to say of it.")
  public String text = "";

  public Branch on(Branch branch) {
    return branch.withMessage(text);
  }
}
