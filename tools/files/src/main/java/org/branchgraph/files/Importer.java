package org.branchgraph.files;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.function.Consumer;
import org.branchgraph.client.Branch;
import org.branchgraph.client.BranchgraphException;
import org.branchgraph.client.BulkLoads;
import org.branchgraph.client.ConflictException;
import org.branchgraph.client.DeniedException;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.client.StillLinkedException;
import org.branchgraph.files.parts.Ledger;
import org.branchgraph.files.plan.Attacher;
import org.branchgraph.files.plan.ImportCommits;
import org.branchgraph.files.plan.OtherReplacements;
import org.branchgraph.files.plan.Plan;
import org.branchgraph.files.plan.PlanWriter;
import org.branchgraph.files.rows.Staging;
import org.branchgraph.files.scratch.Scratch;

/** Loads files into a branch. */
public final class Importer {
  private static final int PLANS_MAX = 20;

  /**
   * What an import did.
   *
   * @param entities those in the files, and those created for links
   * @param links the files' own, without the skipped
   * @param attached the links added from root
   * @param skipped the links left out for a missing end
   * @param removed the links of earlier imports that the files replace
   * @param deleted the entities that they replace
   * @param stampBefore its commits lie above this stamp, also those of earlier runs
   * @param stamp that of its last commit, or the same if it made none
   */
  public record Result(
      long entities,
      long links,
      long attached,
      long skipped,
      long removed,
      long deleted,
      long stampBefore,
      long stamp) {}

  private final Branch branch;
  private final ImportOptions options;
  private final Progress progress;
  private final ImportCommits commits;

  /** The latest plan has seen all commits up to this stamp. */
  private long plannedAt;

  // The most of any plan, since a later plan holds only the rest.
  private long removed;
  private long deleted;

  private Importer(Branch branch, ImportOptions options, Progress progress) throws IOException {
    this.branch = branch;
    this.options = options;
    this.progress = progress;
    this.commits = new ImportCommits(branch, options);
  }

  /**
   * Runs an import. Repeating it adds nothing, and finishes one that was interrupted.
   *
   * @throws BadFileException before anything is written, unless the cause is what others have
   *     committed meanwhile
   */
  public static Result run(Branch branch, ImportOptions options, Consumer<String> progressLines)
      throws IOException {
    var progress = new Progress(progressLines);
    var importer = new Importer(branch, options, progress);
    importer.commits.endEarlierLoad();
    for (int plans = 1; ; plans++) {
      Stopwatch planning = Stopwatch.createStarted();
      try {
        return importer.planAndWrite();
      } catch (ConflictException | NotFoundException | StillLinkedException e) {
        // Someone else has written, or the node that held the collector off was lost.
        if (plans == PLANS_MAX) {
          throw e;
        }
        progress.note("starting over with what is not written yet, because " + e.getMessage());
        importer.giveWay(planning.elapsed().multipliedBy(plans + 1L));
      }
    }
  }

  private Result planAndWrite() throws IOException {
    try (var workspace = new Workspace(branch);
        var scratch = new Scratch()) {
      plannedAt = workspace.startStamp();
      Staging staging = stage(workspace, scratch);
      String tag = "unfinished-import-" + Long.toHexString(staging.fingerprint.sum());
      boolean resumed = workspace.hasTag(tag);
      var plan = new Plan(staging, workspace, scratch, progress, resumed);
      // Run again, it would take the links that it had written for a sign of a correction.
      boolean tagged = resumed || plan.rivals.count() > 0;
      if (tagged) {
        workspace.tag(tag);
        progress.note("the branch has the tag %s until this import is finished".formatted(tag));
      }
      boolean isLoaded =
          plan.creations() >= BulkLoads.ROWS_MIN && Ledger.isEmpty(branch) && load(plan, scratch);
      write(plan, isLoaded);
      if (tagged) {
        untag(tag);
      }
      long attached = options.attach ? attach(plan, workspace, isLoaded) : 0;
      ImportCommits.Range range = commits.end(this::untag);
      return new Result(
          plan.entities.sum(),
          plan.links.sum(),
          attached,
          plan.skipped.sum(),
          removed,
          deleted,
          range.before(),
          range.last());
    }
  }

  /** What the import itself has written is no evidence of the branch's types. */
  private Staging stage(Workspace now, Scratch scratch) throws IOException {
    if (commits.began().isEmpty()) {
      return new Staging(options, now, now, scratch, progress);
    }
    try (var before = Workspace.readingAt(branch, commits.began().orElseThrow())) {
      return new Staging(options, now, before, scratch, progress);
    }
  }

  private long attach(Plan plan, Workspace workspace, boolean isLoaded) {
    // A client's weak reads see its own commits, but not its loads.
    try (Workspace later = isLoaded ? new Workspace(branch) : null) {
      return new Attacher(later == null ? workspace : later, commits, progress).attach(plan);
    }
  }

  private boolean load(Plan plan, Scratch scratch) {
    try {
      return new PlanWriter(plan, commits, progress).load(scratch);
    } catch (ConflictException | NotFoundException toBePlannedAgain) {
      throw toBePlannedAgain;
    } catch (RuntimeException failure) {
      try {
        commits.endIfUnwritten(branch::deleteTag);
      } catch (BranchgraphException tagStays) {
        failure.addSuppressed(tagStays);
      }
      throw failure;
    }
  }

  private void write(Plan plan, boolean isLoaded) {
    removed = Math.max(removed, plan.removed.sum());
    deleted = Math.max(deleted, plan.deleted.sum());
    try {
      if (!new PlanWriter(plan, commits, progress).write(isLoaded)
          || !plan.premises.postponedListsHold(branch)
          || (plan.removed.sum() + plan.deleted.sum() > 0 && !plan.listedRows.areOn(branch))) {
        throw new ConflictException("others have changed what the import had read");
      } else if (plan.edits() > 0 && !rivals().isEmpty()) {
        throw new ConflictException("another import with --replace-all has written meanwhile");
      }
    } catch (DeniedException | InvalidArgumentException e) {
      commits.endIfUnwritten(this::untag);
      throw e;
    }
  }

  private Set<Long> rivals() {
    return options.existing == ImportOptions.Existing.REPLACE_ALL && plannedAt != 0
        ? new OtherReplacements(branch, commits).since(plannedAt)
        : Set.of();
  }

  private void giveWay(Duration patience) {
    Set<Long> rivals = rivals();
    if (!rivals.isEmpty()) {
      new OtherReplacements(branch, commits).giveWay(rivals, patience);
    }
  }

  private void untag(String tag) {
    try {
      Retry.patiently(
          () -> {
            branch.deleteTag(tag);
            return true;
          });
    } catch (NotFoundException e) {
      // An earlier try, or the same import elsewhere, deleted it.
    } catch (DeniedException e) {
      progress.note("another user began this import, and can now delete the tag " + tag);
    }
  }
}
