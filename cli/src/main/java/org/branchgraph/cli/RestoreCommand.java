package org.branchgraph.cli;

import java.nio.file.Path;
import java.util.List;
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
    transfer.report("Restored", applied.moved(), cluster.restore());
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
