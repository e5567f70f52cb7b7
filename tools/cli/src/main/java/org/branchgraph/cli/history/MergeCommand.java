package org.branchgraph.cli.history;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.cli.common.ClientOptions;
import org.branchgraph.cli.common.LoadNotice;
import org.branchgraph.cli.print.Output;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "merge", description = "Merge a branch's changes into another, in one commit.")
public final class MergeCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "B",
      description = "The branch whose changes are taken, or B@WHEN for it as it was then.")
  private String source;

  @Option(
      names = "--into",
      required = true,
      paramLabel = "C",
      description = "The branch to change.")
  private String target;

  @Mixin private MergeOptions options;

  @Option(
      names = "--from-fork-point",
      description = "Take the fork point as the base, if the true one is refused.")
  private boolean fromForkPoint;

  @Option(
      names = "--allow-unrelated",
      description =
          "Take an empty base if the two have no common history, or none that can be shown.")
  private boolean allowUnrelated;

  @Mixin private SelectionOptions only;
  @Mixin private ClientOptions client;
  @Mixin private Output output;
  @Spec private CommandSpec command;

  @Override
  public Integer call() throws IOException {
    String[] parts = source.split("@", 2);
    String name = parts[0].isEmpty() ? source : parts[0];
    MergeRequest.Builder request =
        options
            .request(name, target)
            .setOnly(only.selection())
            .setFromForkPoint(fromForkPoint)
            .setAllowUnrelated(allowUnrelated);
    try (Database db = client.connect();
        var _ = new LoadNotice(db, command, output)) {
      if (!name.equals(source)) {
        Branch branch = db.branch(name);
        request.setSource(branch.ref() + "@" + branch.stampOf(parts[1]));
      }
      return options.run(db, request.build(), name, output);
    }
  }
}
