package org.branchgraph.cli.history;

import com.google.common.base.Strings;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.Revision;
import org.branchgraph.cli.common.BranchOption;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.graph.GetCommand;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "history", description = "List the stored changes to an entity, newest first.")
public final class HistoryCommand extends ClientCommand {
  private record Entry(
      long stamp,
      String time,
      String branch,
      @Nullable String author,
      boolean folded,
      EntityChanges.@Nullable State before,
      EntityChanges.@Nullable State after) {}

  @Parameters(paramLabel = "ID")
  private String id;

  @Option(names = "--limit", paramLabel = "N", description = "The most changes. Default: 100.")
  private int limit = 100;

  @Mixin private BranchOption branch;

  @Override
  public void checkOptions() {
    if (limit < 1) {
      throw new Failure("--limit is " + limit + "; give 1 or more");
    }
  }

  @Override
  public void run(Database db) {
    Branch source = branch.in(db);
    List<Revision> revisions = source.history(id).limit(limit).toList();
    if (revisions.isEmpty()) {
      throw GetCommand.noSuchEntity(id, source);
    }
    output.result(
        Map.of("revisions", revisions.stream().map(HistoryCommand::entry).toList()),
        revisions.stream().map(HistoryCommand::line).collect(Collectors.joining("\n")));
  }

  private static Entry entry(Revision revision) {
    EntityChange change = revision.getChange();
    return new Entry(
        revision.getStamp(),
        LogEntry.timeOf(revision.getUnixMicros()),
        revision.getBranch(),
        Strings.emptyToNull(revision.getAuthor()),
        revision.getFolded(),
        EntityChanges.before(change),
        EntityChanges.after(change));
  }

  private static String line(Revision revision) {
    EntityChange change = revision.getChange();
    String what = change.hasAfter() ? EntityChanges.describe(change) : "deleted";
    return "%s  %s  %s  %s%s%s"
        .formatted(
            revision.getStamp(),
            LogEntry.timeOf(revision.getUnixMicros()),
            revision.getBranch(),
            what,
            revision.getAuthor().isEmpty() ? "" : "  (by " + revision.getAuthor() + ")",
            revision.getFolded() ? "  (past retention: may fold earlier commits)" : "");
  }
}
