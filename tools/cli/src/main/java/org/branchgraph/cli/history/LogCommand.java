package org.branchgraph.cli.history;

import java.io.PrintWriter;
import java.util.Iterator;
import org.branchgraph.api.LogRequest;
import org.branchgraph.cli.common.BranchOption;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.print.Output;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "log", description = "List a branch's own commits, newest first.")
public final class LogCommand extends ClientCommand {
  private static final int PAGE = 1000;

  @Option(
      names = "--since",
      paramLabel = "WHEN",
      description = "Only those after this stamp, tag or time.")
  private @Nullable String since;

  @Option(names = "--until", paramLabel = "WHEN", description = "Only those up to it.")
  private @Nullable String until;

  @Option(names = "--author", paramLabel = "U", description = "Only this user's.")
  private String author = "";

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Only those that wrote this entity or its outgoing links.")
  private String id = "";

  @Option(names = "--limit", paramLabel = "N", description = "The most commits. Default: all.")
  private long limit = Long.MAX_VALUE;

  @Option(
      names = "--follow",
      description =
          "Print new commits as they come, oldest first. With --json, one document to a line.")
  private boolean follow;

  @Mixin private BranchOption branch;

  @Override
  public void checkOptions() {
    if (limit < 1) {
      throw new Failure("--limit is " + limit + "; give 1 or more");
    } else if (follow && (until != null || !id.isEmpty())) {
      throw new Failure("--follow takes neither --until nor --id");
    }
  }

  @Override
  public void run(Database db) {
    Branch source = branch.in(db);
    LogRequest request =
        LogRequest.newBuilder()
            .setSince(since != null ? source.stampOf(since) : follow ? source.latestStamp() : 0)
            .setUntil(until == null ? 0 : source.stampOf(until))
            .setAuthor(author)
            .setId(id)
            .setLimit((int) Math.min(limit, PAGE))
            .setFollow(follow)
            .build();
    Iterator<LogEntry> commits = source.log(request).limit(limit).map(LogEntry::of).iterator();
    PrintWriter out = output.out();
    // A log may be too long to hold, so it is printed as it comes.
    boolean oneDocument = output.isJson() && !follow;
    boolean more = commits.hasNext();
    out.print(oneDocument ? "{\"commits\": [\n" : "");
    while (more && !out.checkError()) {
      LogEntry commit = commits.next();
      String line = output.isJson() ? Output.toJsonLine(commit) : commit.line();
      out.println(oneDocument && commits.hasNext() ? line + "," : line);
      out.flush();
      more = commits.hasNext();
    }
    out.print(oneDocument ? "]}\n" : "");
    out.flush();
  }
}
