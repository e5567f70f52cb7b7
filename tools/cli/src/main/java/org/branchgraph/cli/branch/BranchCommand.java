package org.branchgraph.cli.branch;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.DeleteBranchesRequest;
import org.branchgraph.api.Glob;
import org.branchgraph.api.PrepareState;
import org.branchgraph.cli.common.AtOption;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.Durations;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.common.LabelOption;
import org.branchgraph.cli.print.Printable;
import org.branchgraph.cli.print.TextTable;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code branch} commands. */
@Command(
    name = "branch",
    description = "List, fork, label, delete and protect branches.",
    subcommands = {
      BranchCommand.ListAll.class,
      BranchCommand.Usage.class,
      BranchCommand.Fork.class,
      BranchCommand.Label.class,
      BranchCommand.Prepare.class,
      BranchCommand.Delete.class,
      BranchCommand.Undelete.class,
      BranchCommand.Purge.class,
      BranchCommand.TimeToLive.class,
      RetentionCommand.OfBranch.class,
      BranchCommand.Protect.class
    })
public final class BranchCommand {
  private static final int LABELS_SHOWN_MAX = 100;

  record Row(
      String name,
      @Nullable String parent,
      @Nullable String owner,
      long forkedAt,
      boolean mirror,
      List<String> writers,
      @Nullable String expires,
      @Nullable String retention,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, String> labels) {

    static Row of(Branch branch) {
      return of(branch, null);
    }

    static Row of(Branch branch, @Nullable Map<String, String> labels) {
      BranchInfo info = branch.info();
      long expires = info.getExpiresUnixMillis();
      return new Row(
          branch.name(),
          branch.parent().orElse(null),
          branch.owner().orElse(null),
          branch.forkedAt(),
          info.getMirror(),
          info.getWritersList(),
          expires == 0 ? null : Instant.ofEpochSecond(expires / 1000).toString(),
          info.getRetentionMillis() == 0
              ? null
              : Durations.format(Duration.ofMillis(info.getRetentionMillis())),
          labels);
    }

    String notes() {
      List<String> notes = new ArrayList<>();
      if (mirror) {
        notes.add("mirror");
      }
      if (!writers.isEmpty()) {
        notes.add("written only by " + String.join(", ", writers));
      }
      if (expires != null) {
        notes.add("expires " + expires);
      }
      if (retention != null) {
        notes.add("retention " + retention);
      }
      if (labels != null && !labels.isEmpty()) {
        notes.add(Ascii.truncate(Label.text(labels, ", "), LABELS_SHOWN_MAX, "..."));
      }
      return String.join("; ", notes);
    }
  }

  @Command(name = "list", description = "List the branches, by name.")
  static final class ListAll extends ClientCommand {
    @Parameters(paramLabel = "GLOB", arity = "0..1", description = "Default: all.")
    private String glob = Glob.ALL;

    @Mixin private LabelOption labels;

    @Override
    public void run(Database db) {
      List<Row> rows =
          db.branches(glob, labels.wanted()).stream()
              .map(branch -> Row.of(branch, new TreeMap<>(branch.info().getLabelsMap())))
              .toList();
      var table = new TextTable("NAME", "PARENT", "OWNER", "FORKED AT", "NOTES");
      for (Row row : rows) {
        Object forkedAt = row.forkedAt() == 0 ? "-" : row.forkedAt();
        table.row(
            row.name(),
            Objects.requireNonNullElse(row.parent(), "-"),
            Objects.requireNonNullElse(row.owner(), "-"),
            forkedAt,
            row.notes());
      }
      output.result(Map.of("branches", rows), table.toString());
    }
  }

  @Command(name = "usage", description = "Show each branch's own size, commits and last write.")
  static final class Usage extends ClientCommand {
    @Parameters(
        paramLabel = "NAME",
        arity = "0..1",
        description = "A branch or a glob. Default: all.")
    private String name = "*";

    @Mixin private LabelOption labels;

    @Override
    public void run(Database db) {
      Glob glob = new Glob(name);
      Set<String> labelled =
          labels.isGiven()
              ? Set.copyOf(Lists.transform(db.select(List.of(name), labels.wanted()), Branch::name))
              : Set.of();
      List<BranchUsages.Row> rows =
          BranchUsages.fetch(db).stream()
              .filter(row -> row.name().equals(name) || glob.matches(row.name()))
              .filter(row -> !labels.isGiven() || labelled.contains(row.name()))
              .toList();
      if (rows.isEmpty()) {
        throw new Failure("no branch matches '" + name + "'; see `branch list`");
      }
      output.result(Map.of("branches", rows), BranchUsages.table("NAME", rows));
    }
  }

  @Command(name = "fork", description = "Fork a branch. Several forks are all made at one stamp.")
  static final class Fork extends ClientCommand {
    record Forked(List<String> names, String parent, long forkedAt) {}

    @Parameters(paramLabel = "NAME", arity = "1..*", description = "The new branches.")
    private List<String> names;

    @Option(names = "--from", paramLabel = "B", description = "The parent. Default: main.")
    private String from = "main";

    @Mixin private AtOption at;

    @Option(
        names = "--ttl",
        paramLabel = "TIME",
        description = "Delete them after this long, such as 36h.")
    private Duration ttl = Duration.ZERO;

    @Option(
        names = "--allow-clock-leap",
        description =
            "For admins: fork a mirror from a clock that is ahead. This cluster's clock leaps there, for good.")
    private boolean allowClockLeap;

    @Option(
        names = {"-l", "--label"},
        paramLabel = "NAME=VALUE",
        description = "Give them this label; may be repeated.")
    private List<String> pairs = new ArrayList<>();

    @Override
    public void run(Database db) {
      Branch parent = db.branch(from);
      Map<String, Map<String, String>> labels = Maps.toMap(names, _ -> LabelOption.parse(pairs));
      long stamp =
          parent
              .forkMany(names, labels, at.givenOn(parent), ttl, allowClockLeap)
              .getFirst()
              .forkedAt();
      String what = names.size() == 1 ? names.getFirst() : names.size() + " branches";
      output.result(
          new Forked(names, from, stamp), "Forked %s from %s at %s.".formatted(what, from, stamp));
    }
  }

  @Command(name = "label", description = "Set, remove or show a branch's labels.")
  static final class Label extends ClientCommand {
    @Parameters(index = "0", paramLabel = "B", description = "The branch.")
    private String name;

    @Parameters(index = "1..*", paramLabel = "NAME=VALUE", description = "The labels to set.")
    private List<String> pairs = new ArrayList<>();

    @Option(names = "--remove", paramLabel = "NAME", description = "May be repeated.")
    private List<String> removed = new ArrayList<>();

    @Override
    public void run(Database db) {
      Map<String, @Nullable String> changes = new HashMap<>();
      removed.forEach(label -> changes.put(label, null));
      changes.putAll(LabelOption.parse(pairs));
      Branch branch = db.branch(name);
      if (!changes.isEmpty()) {
        branch.setLabels(changes);
      }
      Map<String, String> labels = branch.labels();
      output.result(
          Map.of("name", name, "labels", labels),
          labels.isEmpty() ? name + " has no labels." : text(labels, "\n"));
    }

    static String text(Map<String, String> labels, String separator) {
      return labels.entrySet().stream()
          .map(label -> Printable.line(label.getKey() + "=" + label.getValue()))
          .collect(Collectors.joining(separator));
    }
  }

  @Command(name = "prepare", description = "Get the cluster ready for a heavy load on many forks.")
  static final class Prepare extends ClientCommand {
    @Parameters(paramLabel = "NAME", arity = "0..1", description = "Their parent. Default: main.")
    private String name = "main";

    @Option(names = "--incoming", description = "Also for traversals of incoming links.")
    private boolean incoming;

    @Option(names = "--outgoing", description = "Also for traversals of outgoing links.")
    private boolean outgoing;

    @Override
    public void run(Database db) {
      PrepareState state = db.branch(name).prepare(incoming, outgoing);
      if (state.getProblemsCount() > 0) {
        throw new Failure("could not build " + String.join("; nor ", state.getProblemsList()));
      }
      String images =
          state.getParts() == 0
              ? name + " gets no image: it is small, has no forks, or is a mirror."
              : "The forks of %s have their images, in %s parts.".formatted(name, state.getParts());
      int cold = state.getColdNodes();
      output.result(
          Map.of("prepared", name, "parts", state.getParts(), "cold_nodes", cold),
          cold == 0
              ? images
              : images
                  + "\nNodes that have not fully warmed up: %s. They lacked time or room, or the"
                      .formatted(cold)
                  + " cluster is busy, and will be slower at first.");
    }
  }

  @Command(name = "delete", description = "Delete branches. Their forks are unharmed.")
  static final class Delete extends ClientCommand {
    private static final int AT_ONCE = 5000;
    private static final Pattern WILDCARD = Pattern.compile("[*?\\[]");

    @Parameters(paramLabel = "NAME", description = "The branch, or a glob such as 'run-*'.")
    private String name;

    @Mixin private LabelOption labels;

    @Override
    public void run(Database db) {
      List<Branch> matches = List.of();
      if (labels.isGiven()) {
        matches = withoutMain(labels.ownMatches(db, List.of(name), false));
      } else if (WILDCARD.matcher(name).find()) {
        matches = matches(db.branches());
      }
      if (matches.isEmpty()) {
        db.deleteBranch(name);
      } else {
        deleteAll(db, matches);
      }
      List<String> names =
          matches.isEmpty() ? List.of(name) : matches.stream().map(Branch::name).toList();
      output.result(
          Map.of("deleted", name, "names", names),
          "Deleted %s. Within retention, `branch undelete` brings a branch back."
              .formatted(names.size() == 1 ? names.getFirst() : names.size() + " branches"));
    }

    /** If nothing else has the labels, it stays in the list, and its refusal says why. */
    private static List<Branch> withoutMain(List<Branch> matches) {
      return matches.size() == 1
          ? matches
          : matches.stream().filter(branch -> !branch.name().equals("main")).toList();
    }

    /** A branch of exactly that name hides the glob. Only a glob with a slash matches mirrors. */
    private List<Branch> matches(List<Branch> all) {
      if (all.stream().anyMatch(branch -> branch.name().equals(name))) {
        return List.of();
      }
      Glob glob = new Glob(name);
      return all.stream()
          .filter(branch -> glob.matches(branch.name()) && !branch.name().equals("main"))
          .filter(branch -> !branch.info().getMirror() || name.contains("/"))
          .toList();
    }

    private static void deleteAll(Database db, List<Branch> branches) {
      Map<String, String> errors = new TreeMap<>();
      for (List<String> refs : Lists.partition(Lists.transform(branches, Branch::ref), AT_ONCE)) {
        var request = DeleteBranchesRequest.newBuilder().addAllNames(refs).setSkipRefused(true);
        errors.putAll(
            db.call(BranchesGrpc.getDeleteBranchesMethod(), request.build()).getRefusedMap());
      }
      if (!errors.isEmpty()) {
        throw new Failure(
            "deleted %s of %s branches. The others:%n%s"
                .formatted(
                    branches.size() - errors.size(),
                    branches.size(),
                    Joiner.on('\n').withKeyValueSeparator(": ").join(errors)));
      }
    }
  }

  @Command(name = "undelete", description = "Bring back a branch deleted within retention.")
  static final class Undelete extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The branch.")
    private String name;

    @Override
    public void run(Database db) {
      output.result(Row.of(db.undeleteBranch(name)), name + " is back.");
    }
  }

  @Command(name = "purge", description = "Erase a deleted branch for good, to free its space now.")
  static final class Purge extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The branch, which must have been deleted.")
    private String name;

    @Override
    public void run(Database db) {
      db.purgeBranch(name);
      output.result(
          Map.of("purged", name),
          name + " is gone for good. Its space is freed as soon as no fork or merge needs it.");
    }
  }

  @Command(name = "ttl", description = "Have a branch deleted after some time.")
  static final class TimeToLive extends ClientCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The branch.")
    private String name;

    @Parameters(index = "1", paramLabel = "TIME", description = "From now, such as 36h; or never.")
    private String time;

    @Override
    public void run(Database db) {
      db.branch(name).setTimeToLive(time.equals("never") ? Duration.ZERO : Durations.parse(time));
      Row row = Row.of(db.branch(name));
      output.result(
          row, name + " expires " + Objects.requireNonNullElse(row.expires(), "never") + ".");
    }
  }

  @Command(name = "protect", description = "Let only some users write a branch.")
  static final class Protect extends ClientCommand {
    static final class Writers {
      @Option(names = "--writers", split = ",", paramLabel = "USER", description = "Who may write.")
      private List<String> users = new ArrayList<>();

      @Option(names = "--lift", description = "Let every writer write it again.")
      private boolean lift;
    }

    @Parameters(paramLabel = "NAME", description = "The branch.")
    private String name;

    @ArgGroup(multiplicity = "1")
    private Writers writers;

    @Override
    public void checkOptions() {
      if (!writers.lift && writers.users.isEmpty()) {
        throw new Failure("no user is named; give --writers at least one, or pass --lift");
      }
    }

    @Override
    public void run(Database db) {
      db.branch(name).protect(writers.users);
      String who = writers.lift ? "any writer" : "only " + String.join(", ", writers.users);
      output.result(Row.of(db.branch(name)), "From now on, %s may write %s.".formatted(who, name));
    }
  }
}
