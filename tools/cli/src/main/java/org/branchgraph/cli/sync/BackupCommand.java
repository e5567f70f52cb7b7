package org.branchgraph.cli.sync;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.backup.Backup;
import org.branchgraph.backup.DamagedChainException;
import org.branchgraph.backup.Repository;
import org.branchgraph.cli.common.BranchOption;
import org.branchgraph.cli.common.BulkCommand;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.common.LabelOption;
import org.branchgraph.cli.print.Output;
import org.branchgraph.cli.print.TextTable;
import org.branchgraph.cli.print.Words;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.pump.Pump;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = "Save branches, all at one stamp, for `restore`.",
    subcommands = {BackupCommand.ListAll.class, BackupCommand.Verify.class})
public final class BackupCommand extends BulkCommand {
  @Mixin private CarryOption carrying;
  @Mixin private LabelOption labels;
  @Mixin private RepositoryOptions repository;

  @Option(
      names = "--keep",
      paramLabel = "TIME",
      description = "With --repo: remove older backups, once no newer one needs them.")
  private @Nullable Duration keep;

  @Option(names = "--full", description = "With --repo: do not go on from the last backup.")
  private boolean full;

  @Option(
      names = "--take-over",
      description =
          "With --repo: go on although a related cluster, such as a drill, made the last backup.")
  private boolean takeOver;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "A new or empty folder, in place of a repository.")
  private @Nullable Path folder;

  @Option(
      names = "--branch",
      paramLabel = "B",
      description = "With --out: a branch, or a glob; may be repeated. Default: all but mirrors.")
  private List<String> branches = BranchOption.ALL;

  @Option(
      names = "--since",
      paramLabel = "STAMP",
      description = "With --out: only what changed after an earlier backup's stamp.")
  private long since;

  @Override
  public void checkOptions() {
    if (repository.isGiven() == (folder != null)) {
      throw new Failure("say where the backup goes, with either --repo URL or --out DIR");
    } else if (folder != null && (keep != null || full || takeOver)) {
      throw new Failure("--take-over, --keep and --full go with --repo");
    } else if (folder == null
        && (since != 0 || labels.isGiven() || !branches.equals(BranchOption.ALL))) {
      throw new Failure(
          "--label, --branch and --since go with --out; a repository has all branches, and knows its last stamp");
    }
  }

  @Override
  public void run(Database db) throws IOException {
    if (labels.isGiven()) {
      // Globs would tell a restore that the other matches had been deleted.
      branches = labels.ownMatches(db, branches, false).stream().map(Branch::name).toList();
    }
    Transfer transfer = new Transfer(output);
    Pump pump = carrying.of(new Pump(db::call, Transfer.workers(), takeOver), transfer);
    Pump.Backup made =
        folder == null
            ? repository.use(opened -> toRepository(opened, pump, transfer))
            : toFolder(new BackupFolder(folder), pump, transfer);
    List<String> names = Lists.transform(made.written().branches(), NamedSnapshot::getName);
    transfer.report(
        "Backed up", made.written().moved(), made.manifest().getStamp(), names, List.of());
  }

  /** A chain can only go as a whole, so one that is older than what is kept must come to an end. */
  private Pump.Backup toRepository(Repository opened, Pump pump, Transfer transfer) {
    Instant limit = keep == null ? Instant.MIN : Instant.now().minus(keep);
    if (keep != null) {
      opened.removeLeftovers();
    }
    Pump.Backup made =
        opened.backUp(
            pump,
            full ? Instant.MAX : limit,
            transfer::progress,
            damage -> output.progress("Making a full backup: " + damage + "."));
    int removed = 0;
    if (keep != null) {
      try {
        removed = opened.removeBefore(expiry(keep, Instant.now(), made.manifest())).size();
      } catch (DamagedChainException damage) {
        output.progress("Making a full backup: " + damage.getMessage() + ".");
        made = opened.backUp(pump, Instant.MAX, transfer::progress);
        removed = opened.removeBefore(expiry(keep, Instant.now(), made.manifest())).size();
      }
    }
    long earlier = made.manifest().getSince();
    transfer.note(earlier == 0 ? "It is a full backup." : "It goes on from " + earlier + ".");
    if (keep != null) {
      transfer.note("Removed " + Words.count(removed, "old backup") + ".");
    }
    if (opened.rivalOf(opened.list().getLast()).isPresent()) {
      output.progress(
          "The cluster that backed up here before this one has tried again, so a restore now needs --at STAMP."
              + " Back up once with --take-over from the one that is in use.");
    }
    return made;
  }

  /** A backup is old only if the cluster's clock says so too, where that is known. */
  public static Instant expiry(Duration keep, Instant now, Manifest newest) {
    long there = newest.getUnixMillis();
    return (there == 0 ? now : Comparators.min(now, Instant.ofEpochMilli(there))).minus(keep);
  }

  private Pump.Backup toFolder(BackupFolder backup, Pump pump, Transfer transfer)
      throws IOException {
    Pump.Backup made =
        backup.fill(
            () -> {
              Pump.Backup written = pump.backup(backup.path(), branches, since, transfer::progress);
              backup.write(written.manifest());
              return written;
            });
    if (made.manifest().getSince() != since) {
      output.progress("No backup with stamp " + since + " is on record, so this is a full one.");
    }
    return made;
  }

  /** Lets a script pass the same options to every backup command. */
  static final class NoCluster {
    @Option(names = "--config", paramLabel = "FILE", description = "Ignored: no cluster is asked.")
    private @Nullable Path config;
  }

  @Command(name = "list", description = "List a repository's backups, oldest first.")
  static final class ListAll implements Runnable {
    private record Row(long stamp, String time, long bytes, boolean full) {}

    @Mixin private Output output;
    @Mixin private NoCluster noCluster;
    @Mixin private RepositoryOptions repository;

    @Override
    public void run() {
      List<Row> rows = Lists.transform(repository.use(Repository::list), ListAll::row);
      var table = new TextTable("STAMP", "TIME", "BYTES", "KIND");
      rows.forEach(
          row ->
              table.row(
                  String.valueOf(row.stamp()),
                  row.time(),
                  row.bytes(),
                  row.full() ? "full" : "incremental"));
      output.result(Map.of("backups", rows), table.toString());
    }

    private static Row row(Backup backup) {
      return new Row(backup.stamp(), backup.time().toString(), backup.bytes(), backup.isFull());
    }
  }

  @Command(name = "verify", description = "Read all of a repository's backups, and check them.")
  static final class Verify implements Callable<Integer> {
    private record Document(boolean ok, List<String> problems) {}

    @Mixin private Output output;
    @Mixin private NoCluster noCluster;
    @Mixin private RepositoryOptions repository;

    @Override
    public Integer call() {
      List<String> problems =
          repository.use(
              opened -> {
                RepositoryOptions.requireBackups(opened);
                return opened.verify();
              });
      output.result(
          new Document(problems.isEmpty(), problems),
          problems.isEmpty()
              ? "All backups are whole."
              : String.join("\n", problems) + "\nMake a new one with `backup --full`.");
      return problems.isEmpty() ? 0 : 1;
    }
  }
}
