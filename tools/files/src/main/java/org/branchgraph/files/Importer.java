package org.branchgraph.files;

import com.google.common.collect.PeekingIterator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.branchgraph.api.Edit;
import org.branchgraph.client.AlreadyExistsException;
import org.branchgraph.client.Branch;
import org.branchgraph.client.NotFoundException;

/** Loads files into a branch. */
public final class Importer {
  private static final int TRIES_MAX = 3;
  private static final int COMMIT_EDITS = 2_000;
  private static final int COMMIT_BYTES = 1 << 20;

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
   * @param unfinished the folder that notes which imports have begun to write
   * @throws BadFileException before anything is written
   */
  public static Result run(
      Branch branch, ImportOptions options, Path unfinished, Consumer<String> progressLines)
      throws IOException {
    var progress = new Progress(progressLines);
    for (int tries = 1; ; tries++) {
      try (var workspace = new Workspace(branch);
          var scratch = new Scratch()) {
        var staging = new Staging(options, workspace, scratch, progress);
        Path note =
            unfinished.resolve(branch.id() + "-" + branch.forkedAt() + "-" + staging.fingerprint);
        var plan = new Plan(staging, workspace, scratch, progress, Files.exists(note));
        try {
          return new Importer(workspace, progress).write(plan, note);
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

  private Result write(Plan plan, Path note) throws IOException {
    // Run again, it would take the links that it had written for a sign of a correction.
    if (plan.rivals.count() > 0) {
      try {
        Files.createDirectories(note.getParent());
        Files.write(note, new byte[0]);
      } catch (IOException e) {
        progress.note("if this is interrupted, run it again with --add: cannot write " + note);
      }
    }
    progress.begin("changes written", plan.steps().stream().mapToLong(Sorter::size).sum());
    for (Sorter edits : plan.steps()) {
      edits.forEachRange(this::write);
    }
    if (Files.exists(note)) {
      Files.delete(note);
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
