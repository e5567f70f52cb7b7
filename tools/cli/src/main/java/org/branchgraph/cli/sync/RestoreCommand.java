package org.branchgraph.cli.sync;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.branchgraph.api.Manifest;
import org.branchgraph.cli.common.BulkCommand;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.client.Transaction;
import org.branchgraph.pump.Restore;
import org.branchgraph.pump.Revivals;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = "Load a backup into a new cluster, or one of its branches into any.")
public final class RestoreCommand extends BulkCommand {
  @Parameters(
      arity = "0..*",
      paramLabel = "DIR",
      description =
          "In place of --repo: a full backup, and any that were made after it with --since.")
  private List<Path> folders = List.of();

  @Mixin private RepositoryOptions repository;
  @Mixin private BackupChoice choice;
  @Mixin private CarryOption carrying;

  @Option(
      names = "--branch",
      paramLabel = "B",
      description = "Only this branch, into a cluster that may be in use.")
  private @Nullable String branch;

  @Option(
      names = "--as",
      paramLabel = "NAME",
      description = "With --branch: the name that it gets. Default: its own.")
  private @Nullable String name;

  @Override
  public void checkOptions() {
    if (repository.isGiven() != folders.isEmpty()) {
      throw new Failure("say what to restore, with either --repo URL or the backups' folders");
    } else if (choice.isGiven() && !repository.isGiven()) {
      throw new Failure("--at goes with --repo; of folders, give only those up to that time");
    } else if (branch == null && name != null) {
      throw new Failure("--as goes with --branch");
    } else if (branch == null && choice.tag() != null) {
      throw new Failure(
          "'%s' is no stamp or ISO 8601 time with a zone, and a tag needs --branch"
              .formatted(choice.tag()));
    }
    folders.forEach(folder -> new BackupFolder(folder).requireFinished());
  }

  @Override
  public void run(Database db) throws IOException {
    if (branch == null) {
      requireEmpty(db.branch("main"));
    } else {
      requireFree(db, Objects.requireNonNullElse(name, branch));
    }
    if (repository.isGiven()) {
      repository.use(
          opened -> {
            Restore restore = opened.restore(choice.in(opened));
            load(carrying.of(restore, opened.store(), new Transfer(output)), db);
            return opened;
          });
    } else {
      fromFolders(db);
    }
  }

  private void fromFolders(Database db) throws IOException {
    List<Manifest> given = manifests();
    folders = folders.stream().filter(folder -> !isSuperseded(folder, given)).toList();
    List<Manifest> manifests = manifests();
    try (RecutFiles recut = new RecutFiles()) {
      Restore restore = Restore.of(folders, recut::of, manifests);
      requireListed(restore);

      load(restore, db);
    }
    if (manifests.stream().allMatch(each -> each.getBranchesCount() == 0)) {
      output.progress("These files have no manifest, so no tags, protection or times to live.");
    }
  }

  private void load(Restore restore, Database db) {
    Transfer transfer = new Transfer(output);
    if (branch != null) {
      loadOne(restore, branch, db, transfer);
      return;
    }
    Restore.Result result = restore.into(db::call, Transfer.workers(), transfer::progress);
    requireNothingLeftOut(restore.skipped(), result.restored().getLostTagsList());
    transfer.report("Restored", result.moved(), result.restored().getBranchesList());
  }

  /** The branch is a fork of a mirror, and so knows what it has in common with the others. */
  private void loadOne(Restore restore, String saved, Database db, Transfer transfer) {
    String target = Objects.requireNonNullElse(name, saved);
    Restore.Loaded loaded =
        restore.asMirror(
            saved, target, choice.tag(), db::call, Transfer.workers(), transfer::progress);
    db.branch(loaded.mirror())
        .forkMany(
            List.of(target), Map.of(target, loaded.labels()), loaded.stamp(), Duration.ZERO, false);
    db.deleteBranch(loaded.mirror());
    requireNothingLeftOut(restore.skippedAfter(saved), List.of());
    transfer.report("Restored", loaded.moved(), loaded.stamp(), List.of(target), List.of());
  }

  private static void requireFree(Database db, String name) {
    if (db.branches().stream().anyMatch(each -> each.name().equals(name))) {
      throw new Failure("the branch '" + name + "' exists; give the restored one a name with --as");
    }
  }

  /** Comes last, since what is missing may be lost, and the rest must restore all the same. */
  private static void requireNothingLeftOut(List<Long> skipped, List<String> lostTags) {
    List<String> gaps = new ArrayList<>();
    for (long stamp : skipped) {
      gaps.add(
          ("the backup of stamp %s belongs to this chain and was not given, so branches that only it"
                  + " was asked for are older, or missing")
              .formatted(stamp));
    }
    if (!lostTags.isEmpty()) {
      gaps.add("none of them has the snapshots of the tags " + String.join(", ", lostTags));
    }
    if (!gaps.isEmpty()) {
      throw new Failure("these backups are restored, but " + String.join("; ", gaps));
    }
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
      // It takes two commits to fill a branch and empty it.
      if (tx.linksFrom("root").findAny().isPresent() || main.log().skip(1).findAny().isPresent()) {
        throw new Failure(
            "'main' holds data, now or in its past; restore into a new cluster, or one branch with --branch");
      }
    } catch (NotFoundException frozen) {
      // An interrupted restore has closed it to commits, and left the check to the cluster.
    }
  }
}
