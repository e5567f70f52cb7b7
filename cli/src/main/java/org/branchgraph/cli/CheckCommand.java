package org.branchgraph.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.branchgraph.client.Database;
import org.branchgraph.pump.Inspector;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "check",
    description =
        "Verify stored state: replicas agree, links are whole, and content and owner hashes are true.")
final class CheckCommand implements Callable<Integer> {
  private record Document(
      boolean ok, List<String> problems, List<String> unreachable, long records) {}

  @Option(
      names = "--branch",
      paramLabel = "B",
      description = "The branch, or a glob; may be repeated. Default: all.")
  private List<String> branches = BranchOption.ALL;

  @Mixin private ClientOptions client;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    try (Database db = client.connectForBulk()) {
      Inspector.Findings found = db.inspector().check(branches);
      boolean ok = found.problems().isEmpty();
      List<String> lines = new ArrayList<>(found.problems());
      found
          .unreachable()
          .forEach(node -> lines.add("Not compared, since it did not answer: " + node));
      lines.add(ok ? "No problems found." : "Problems found: " + found.problems().size() + ".");
      output.result(
          new Document(ok, found.problems(), found.unreachable(), found.records()),
          String.join("\n", lines));
      return ok ? 0 : 1;
    }
  }
}
