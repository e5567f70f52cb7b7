package org.branchgraph.cli.history;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.cli.common.BranchOption;
import org.branchgraph.cli.common.BulkCommand;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "show", description = "Show one commit and what it changed.")
public final class ShowCommand extends BulkCommand {
  private record Document(
      @JsonUnwrapped LogEntry commit, @JsonUnwrapped ChangeListing.Document changes) {}

  @Parameters(paramLabel = "STAMP", description = "The commit's stamp, as `log` lists it.")
  private String stamp;

  @Mixin private BranchOption branch;
  @Mixin private ChangeListing changes;

  @Override
  public void checkOptions() {
    changes.checkOptions();
  }

  @Override
  public void run(Database db) {
    Branch source = branch.in(db);
    CommitInfo commit = source.commit(source.stampOf(stamp));
    source.changes(commit, page -> changes.add(page, output));
    LogEntry entry = LogEntry.of(commit);
    output.result(
        Map.of("commits", List.of(new Document(entry, changes.document()))),
        entry.line() + "\n" + changes.text());
  }
}
