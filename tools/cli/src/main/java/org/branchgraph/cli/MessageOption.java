package org.branchgraph.cli;

import org.branchgraph.client.Branch;
import picocli.CommandLine.Option;

/** The {@code @Mixin} of commands that commit. */
final class MessageOption {
  @Option(
      names = {"-m", "--message"},
      paramLabel = "TEXT",
      description = "What the log is to say of it.")
  String text = "";

  Branch on(Branch branch) {
    return branch.withMessage(text);
  }
}
