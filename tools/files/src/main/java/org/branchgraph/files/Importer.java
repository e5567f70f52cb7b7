package org.branchgraph.files;

import com.google.common.collect.PeekingIterator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.branchgraph.api.Edit;
import org.branchgraph.client.AlreadyExistsException;
import org.branchgraph.client.Branch;
import org.branchgraph.client.DeniedException;
import org.branchgraph.client.NotFoundException;

/** Loads files into a branch. */
public final class Importer {
  private static final int TRIES_MAX = 3;
  static final int COMMIT_EDITS = 2_000;
  static final int COMMIT_BYTES = 1 << 20;

  /** How many commits of that size may be under way. An oversized one counts as several. */
  private static final int WINDOW = 24;

  /**
   * What an import did.
   *
   * @param entities those in the files, and those created for links
   * @param links the files' own, without the skipped
   * @param attached the links added from root
   * @param skipped the links left out for a missing end
   * @param removed the links of earlier imports that the files replace
   * @param deleted the entities that they replace
   */
  public record Result(
      long entities, long links, long attached, long skipped, long removed, long deleted) {}

  private final Workspace workspace;
  private final Progress progress;
  private final Semaphore window = new Semaphore(WINDOW, true);

  private Importer(Workspace workspace, Progress progress) {
    this.workspace = workspace;
    this.progress = progress;
  }

  /**
   * Runs an import. Repeating it adds nothing, and finishes one that was interrupted.
   *
   * @throws BadFileException before anything is written
   */
  public static Result run(Branch branch, ImportOptions options, Consumer<String> progressLines)
      throws IOException {
    var progress = new Progress(progressLines);
    for (int tries = 1; ; tries++) {
      try (var workspace = new Workspace(branch);
          var scratch = new Scratch()) {
        var staging = new Staging(options, workspace, scratch, progress);
        String tag = "unfinished-import-" + Long.toHexString(staging.fingerprint.sum());
        boolean resumed = workspace.hasTag(tag);
        var plan = new Plan(staging, workspace, scratch, progress, resumed);
        try {
          return new Importer(workspace, progress).write(plan, tag, resumed);
        } catch (NotFoundException e) {
          // The node that held the collector off was lost, or someone deleted an entity.
          if (tries == TRIES_MAX) {
            throw e;
          }
          progress.note("starting over, because " + e.getMessage());
        }
      }
    }
  }

  private Result write(Plan plan, String tag, boolean resumed) {
    // Run again, it would take the links that it had written for a sign of a correction.
    boolean tagged = resumed || plan.rivals.count() > 0;
    if (tagged) {
      workspace.tag(tag);
      progress.note("the branch has the tag %s until this import is finished".formatted(tag));
    }
    progress.begin("changes written", plan.steps().stream().mapToLong(Sorter::size).sum());
    for (Sorter edits : plan.steps()) {
      edits.forEachRange(this::write);
    }
    if (tagged) {
      try {
        workspace.untag(tag);
      } catch (DeniedException e) {
        progress.note("another user began this import, and can now delete the tag " + tag);
      }
    }
    return new Result(
        plan.entities.sum(),
        plan.links.sum(),
        plan.staging.options.attach ? new Attacher(workspace, progress).attach(plan) : 0,
        plan.skipped.sum(),
        plan.removed.sum(),
        plan.deleted.sum());
  }

  private void write(PeekingIterator<Fact> edits) {
    while (edits.hasNext()) {
      List<Fact> batch = new ArrayList<>();
      long bytes = 0;
      do {
        bytes += edits.peek().body().byteSize();
        batch.add(edits.next());
      } while (edits.hasNext() && joins(edits.peek(), batch, bytes));
      int weight = Math.clamp(bytes / COMMIT_BYTES, 1, WINDOW);
      window.acquireUninterruptibly(weight);
      try {
        commit(batch);
      } finally {
        window.release(weight);
      }
      progress.add(batch.size());
    }
  }

  /** A reach's edits stay together, unless they are very many. */
  private static boolean joins(Fact next, List<Fact> batch, long bytes) {
    boolean sameReach = !next.name().isEmpty() && next.name().equals(batch.getLast().name());
    int stretch = sameReach ? WINDOW : 1;
    return batch.size() < stretch * COMMIT_EDITS
        && bytes + next.body().byteSize() <= (long) stretch * COMMIT_BYTES;
  }

  /** Creating spares the nodes a read, but an entity may have come since the plan was made. */
  private void commit(List<Fact> batch) {
    List<Edit> edits = new ArrayList<>();
    batch.forEach(fact -> edits.addAll(fact.edits()));
    try {
      workspace.commit(edits);
    } catch (AlreadyExistsException e) {
      edits.replaceAll(
          edit -> edit.hasCreate() ? Edit.newBuilder().setPut(edit.getCreate()).build() : edit);
      workspace.commit(edits);
    }
  }
}
