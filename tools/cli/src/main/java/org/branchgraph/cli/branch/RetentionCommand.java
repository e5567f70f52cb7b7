package org.branchgraph.cli.branch;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.Durations;
import org.branchgraph.client.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "retention",
    description = "Change how long the cluster keeps the past. For admins.")
public final class RetentionCommand extends ClientCommand {
  @Parameters(paramLabel = "TIME", description = "Such as 24h or 7d.")
  private Duration time;

  @Override
  public void run(Database db) {
    db.setRetention(time);
    output.result(
        Map.of("retention_millis", time.toMillis()),
        "The cluster's retention is now " + Durations.format(time) + ".");
  }

  @Command(name = "retention", description = "Keep one branch's past for longer. For admins.")
  static final class OfBranch extends ClientCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The branch.")
    private String name;

    @Parameters(
        index = "1",
        paramLabel = "TIME",
        description = "Such as 30d; or default, for the cluster's.")
    private String time;

    @Override
    public void run(Database db) {
      db.branch(name).setRetention(time.equals("default") ? Duration.ZERO : Durations.parse(time));
      BranchCommand.Row row = BranchCommand.Row.of(db.branch(name));
      output.result(
          row,
          "The retention of %s is now %s."
              .formatted(name, Objects.requireNonNullElse(row.retention(), "the cluster's")));
    }
  }
}
