package org.branchgraph.cli.cluster;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.branchgraph.api.Activity;
import org.branchgraph.api.ActivityReport;
import org.branchgraph.api.UsageReport;
import org.branchgraph.api.UsageRequest;
import org.branchgraph.api.UserUsage;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.print.ProtoJson;
import org.branchgraph.cli.print.TextTable;
import org.branchgraph.cli.print.Words;
import org.branchgraph.client.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that tell who loads the cluster, and stop it. */
public final class ActivityCommands {
  private ActivityCommands() {}

  @Command(
      name = "activity",
      description = "List the open transactions and running calls, oldest first.")
  public static final class ListAll extends ClientCommand {
    @Option(names = "--user", paramLabel = "U", description = "Only this user's.")
    private String user = "";

    @Override
    public void run(Database db) {
      ActivityReport report = db.activity(user);
      int unlisted = report.getTotal() - report.getActivitiesCount();
      output.result(
          ProtoJson.of(report),
          table(report.getActivitiesList(), "Nothing is running.")
              + (unlisted > 0 ? unlisted + " younger ones are not listed." : "")
              + silent(report.getSilentList()));
    }
  }

  @Command(
      name = "cancel",
      description = "End a transaction or call, or all of a user's. Commits under way go on.")
  public static final class Cancel extends ClientCommand {
    @Parameters(paramLabel = "ID", arity = "0..1", description = "As `activity` shows it.")
    private String id = "";

    @Option(names = "--user", paramLabel = "U", description = "All of this user's.")
    private String user = "";

    @Override
    public void checkOptions() {
      if (id.isEmpty() == user.isEmpty()) {
        throw new Failure("give either an id or --user");
      }
    }

    @Override
    public void run(Database db) {
      ActivityReport ended = id.isEmpty() ? db.cancelUser(user) : db.cancel(id);
      String silent = silent(ended.getSilentList());
      if (!id.isEmpty() && ended.getActivitiesCount() == 0) {
        throw new Failure(
            "'%s' is not running, or is making a change; see `activity`%s".formatted(id, silent));
      }
      String count = Words.count(ended.getTotal(), "transaction or call", "transactions and calls");
      output.result(ProtoJson.of(ended), "Cancelled " + count + "." + silent);
    }
  }

  /** A command that looks back. */
  abstract static class OfThePast extends ClientCommand {
    @Option(
        names = "--since",
        paramLabel = "TIME",
        description = "How far to look back, up to 7d. Default: 12h.")
    private Duration since = Duration.ofHours(12);

    /** The field of the report that is the other command's. */
    abstract String unwanted();

    abstract String text(UsageReport report);

    UsageRequest.Builder request() {
      return UsageRequest.newBuilder();
    }

    @Override
    public final void run(Database db) {
      UsageReport report = db.usage(request().setMillis(since.toMillis()).build());
      String started =
          report.getStartedCount() == 0
              ? ""
              : "\n%s started in that time. One that crashed lacks what came just before."
                  .formatted(Words.count(report.getStartedCount(), "node"));
      Map<String, Object> json = ProtoJson.of(report);
      json.remove(unwanted());
      json.remove("narrowed");
      output.result(json, text(report) + started + silent(report.getSilentList()));
    }
  }

  @Command(
      name = "usage",
      description = "Show each user's processor time, reads, commits and traffic.")
  public static final class Usage extends OfThePast {
    @Override
    String unwanted() {
      return "slowest";
    }

    @Override
    String text(UsageReport report) {
      return users("USER", report.getUsersList());
    }
  }

  @Command(name = "slow", description = "List the slowest requests.")
  public static final class Slow extends OfThePast {
    @Option(
        names = "--until",
        paramLabel = "TIME",
        description = "Only those from at least so long ago.")
    private Duration until = Duration.ZERO;

    @Option(names = "--user", paramLabel = "NAME", description = "Only this user's.")
    private String user = "";

    @Option(
        names = "--kind",
        paramLabel = "OPERATION",
        description = "Only this operation, such as commit, get or query.")
    private String kind = "";

    @Override
    UsageRequest.Builder request() {
      return super.request().setUntilMillis(until.toMillis()).setUser(user).setOperation(kind);
    }

    @Override
    String unwanted() {
      return "users";
    }

    @Override
    String text(UsageReport report) {
      return table(report.getSlowestList(), "No request was slow.");
    }
  }

  static String users(String title, List<UserUsage> users) {
    var table = new TextTable(title, "CPU", "READS", "COMMITS", "TRAFFIC");
    users.forEach(
        each ->
            table.row(
                each.getUser(),
                seconds(each.getCpuSeconds()),
                each.getReads(),
                each.getCommits(),
                Words.size(each.getBytes())));
    return table.toString();
  }

  private static String table(List<Activity> activities, String ifNone) {
    if (activities.isEmpty()) {
      return ifNone;
    }
    boolean ended = activities.getFirst().getId().isEmpty();
    var table =
        new TextTable(
            ended ? "BEGAN" : "ID", "USER", "NODE", "BRANCH", "TIME", "OPERATION", "QUERY");
    for (Activity each : activities) {
      table.row(
          ended ? Instant.ofEpochSecond(each.getBeganUnixMillis() / 1000) : each.getId(),
          each.getUser(),
          each.getNode(),
          each.getBranch().isEmpty() ? "-" : each.getBranch(),
          seconds(each.getSeconds()),
          each.getOperation(),
          each.getQuery());
    }
    return table.toString();
  }

  private static String seconds(double seconds) {
    return String.format(Locale.ROOT, "%.3f s", seconds);
  }

  private static String silent(List<String> nodes) {
    return nodes.isEmpty() ? "" : "\nNo answer from " + String.join(", ", nodes) + ".";
  }
}
