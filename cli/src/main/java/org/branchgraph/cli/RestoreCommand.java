package org.branchgraph.cli;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.branchgraph.api.HeldBranch;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;
import org.branchgraph.pump.Partner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Load backups into a new cluster, as writable branches.")
final class RestoreCommand extends BulkCommand {
  /** The branches are mirrors under this name until all of them are in. */
  private static final String STAGE = "restoring";

  @Parameters(
      arity = "1..*",
      paramLabel = "DIR",
      description = "A full backup, and any that were made after it with --since.")
  private List<Path> folders = List.of();

  @Override
  void checkOptions() {
    folders.forEach(folder -> new BackupFolder(folder).requireFinished());
  }

  @Override
  void run(Database db) {
    requireEmpty(db.branch("main"));
    Transfer transfer = new Transfer(output);
    Partner cluster = new Partner(db::call, STAGE);
    Partner.Applied applied = cluster.applyFiles(folders, Transfer.workers(), transfer::progress);
    if (!applied.unpublished().isEmpty()) {
      throw new Failure(
          "the backup is not whole: %s. Run restore again with all its files"
              .formatted(applied.unpublished().getFirst().getReason()));
    }
    folders.stream()
        .flatMap(folder -> new BackupFolder(folder).contents().stream())
        .max(Comparator.comparingLong(BackupFolder.Contents::stamp))
        .ifPresent(last -> dropDeleted(db, cluster, last));
    transfer.report("Restored", applied.moved(), cluster.restore());
  }

  /** An earlier backup has branches that were deleted before the last. */
  private static void dropDeleted(Database db, Partner cluster, BackupFolder.Contents last) {
    for (HeldBranch held : cluster.holdings().getBranchesList()) {
      if (!held.getName().isEmpty()
          && !last.branches().contains(held.getName())
          && held.getPublishedList().getLast() < last.stamp()) {
        db.deleteBranch(STAGE + "/" + held.getName());
      }
    }
  }

  /** The cluster checks this too, but only after everything has been loaded. */
  private static void requireEmpty(Branch main) {
    try (Transaction tx = main.transaction(Isolation.STRONG)) {
      if (tx.linksFrom("root").findAny().isPresent()) {
        throw new Failure(
            "'main' holds data; restore into a new cluster, or use `sync --apply` for mirrors");
      }
    }
  }
}
