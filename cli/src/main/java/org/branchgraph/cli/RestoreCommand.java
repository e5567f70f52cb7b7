package org.branchgraph.cli;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.branchgraph.api.HeldBranch;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Origins;
import org.branchgraph.api.RestoreResult;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;
import org.branchgraph.pump.Partner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Load backups into a new cluster, as writable branches.")
final class RestoreCommand extends BulkCommand {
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
    List<Manifest> manifests =
        folders.stream().flatMap(folder -> new BackupFolder(folder).manifest().stream()).toList();
    Transfer transfer = new Transfer(output);
    Partner cluster = new Partner(db::call, Origins.RESTORING);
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
    RestoreResult restored = cluster.restore(manifests);
    if (manifests.isEmpty()) {
      output.progress("These files have no manifest, so no tags, protection or times to live.");
    }
    for (String tag : restored.getLostTagsList()) {
      output.progress("The tag " + tag + " is left out: none of these backups has its snapshot.");
    }
    transfer.report("Restored", applied.moved(), restored.getBranchesList());
  }

  /** An earlier backup has branches that were deleted before the last. */
  private static void dropDeleted(Database db, Partner cluster, BackupFolder.Contents last) {
    for (HeldBranch held : cluster.holdings().getBranchesList()) {
      if (!held.getName().isEmpty()
          && !last.branches().contains(held.getName())
          && held.getPublishedList().getLast() < last.stamp()) {
        db.deleteBranch(Origins.RESTORING + "/" + held.getName());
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
