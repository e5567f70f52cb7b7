package org.branchgraph.cli.graph;

import java.util.OptionalLong;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.client.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "resolve", description = "Learn whether a change of unknown outcome was made.")
public final class ResolveCommand extends ClientCommand {
  record Outcome(boolean made, long stamp) {}

  @Parameters(paramLabel = "CHANGE", description = "As its error names it.")
  private String change;

  @Override
  public void run(Database db) {
    OptionalLong stamp = db.resolve(change);
    output.result(
        new Outcome(stamp.isPresent(), stamp.orElse(0)),
        stamp.isPresent() ? "It was made." : "It was not made, and never will be.");
  }
}
