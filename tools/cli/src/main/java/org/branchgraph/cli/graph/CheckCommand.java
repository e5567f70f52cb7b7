package org.branchgraph.cli.graph;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.branchgraph.cli.common.BranchOption;
import org.branchgraph.cli.common.ClientOptions;
import org.branchgraph.cli.common.LabelOption;
import org.branchgraph.cli.print.Output;
import org.branchgraph.client.Database;
import org.branchgraph.pump.Inspector;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "check",
    description =
        "Verify stored state: replicas agree, links are whole, and content and owner hashes are true.")
public final class CheckCommand implements Callable<Integer> {
  private record Document(
      boolean ok, List<String> problems, List<String> unreachable, long records) {}

  @Option(
      names = "--branch",
      paramLabel = "B",
      description = "The branch, or a glob; may be repeated. Default: all.")
  private List<String> branches = BranchOption.ALL;

  @Mixin private LabelOption labels;
  @Mixin private ClientOptions client;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    try (Database db = client.connectForBulk()) {
      Inspector.Findings found = db.inspector().check(labels.narrow(db, branches));
      List<String> problems = new ArrayList<>(found.problems());
      for (String node : found.unreachable()) {
        problems.add(
            "The replicas on %s were not compared: it is down, overloaded or catching up, or has just met damage"
                    .formatted(node)
                + "; see its log, and check again once `status` is healthy");
      }
      List<String> lines = new ArrayList<>(problems);
      lines.add(found.ok() ? "No problems found." : "Problems found: " + problems.size() + ".");
      output.result(
          new Document(found.ok(), problems, found.unreachable(), found.records()),
          String.join("\n", lines));
      return found.ok() ? 0 : 1;
    }
  }
}
