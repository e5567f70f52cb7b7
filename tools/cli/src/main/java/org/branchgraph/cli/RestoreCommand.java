package org.branchgraph.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.RestoreResult;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.client.Transaction;
import org.branchgraph.pump.Restore;
import org.branchgraph.pump.Revivals;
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
  void run(Database db) throws IOException {
    requireEmpty(db.branch("main"));
    List<Manifest> given = manifests();
    folders = folders.stream().filter(folder -> !isSuperseded(folder, given)).toList();
    List<Manifest> manifests = manifests();
    Transfer transfer = new Transfer(output);
    Restore.Result result;
    try (RecutFiles recut = new RecutFiles()) {
      Restore restore = Restore.of(folders, recut::of, manifests);
      requireListed(restore);
      restore.skipped().forEach(this::reportSkipped);
      result = restore.into(db::call, Transfer.workers(), transfer::progress);
    }
    RestoreResult restored = result.restored();
    if (manifests.stream().allMatch(each -> each.getBranchesCount() == 0)) {
      output.progress("These files have no manifest, so no tags, protection or times to live.");
    }
    for (String tag : restored.getLostTagsList()) {
      output.progress("The tag " + tag + " is left out: none of these backups has its snapshot.");
    }
    transfer.report("Restored", result.moved(), restored.getBranchesList());
  }

  /** No refusal, since it may be lost, and the later backups must restore all the same. */
  private void reportSkipped(long stamp) {
    output.progress(
        ("The backup of stamp %s belongs to this chain, but was not given. Branches that only it"
                + " was asked for come back as of an earlier backup, or not at all.")
            .formatted(stamp));
  }

  private List<Manifest> manifests() {
    return folders.stream()
        .flatMap(folder -> new BackupFolder(folder).manifest().stream())
        .toList();
  }

  private static boolean isSuperseded(Path folder, List<Manifest> given) {
    return new BackupFolder(folder)
        .manifest()
        .filter(each -> Revivals.isSuperseded(each, given))
        .isPresent();
  }

  /** For a backup that has a list of its branches in place of a manifest. */
  private void requireListed(Restore restore) {
    Set<String> found = Set.copyOf(restore.branches());
    folders.stream()
        .flatMap(folder -> new BackupFolder(folder).contents().stream())
        .filter(contents -> contents.stamp() >= restore.stamp())
        .flatMap(contents -> contents.branches().stream())
        .filter(name -> !found.contains(name))
        .findFirst()
        .ifPresent(
            name -> {
              throw new Failure("the backup is not whole: files of '" + name + "' are missing");
            });
  }

  /** The cluster checks this too, but only after everything has been loaded. */
  private static void requireEmpty(Branch main) {
    try (Transaction tx = main.transaction(Isolation.STRONG)) {
      if (tx.linksFrom("root").findAny().isPresent()) {
        throw new Failure(
            "'main' holds data; restore into a new cluster, or use `sync --apply` for mirrors");
      }
    } catch (NotFoundException frozen) {
      // An interrupted restore has closed it to commits, and left the check to the cluster.
    }
  }
}
