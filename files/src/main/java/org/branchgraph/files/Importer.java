package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Link;
import org.branchgraph.client.NotFoundException;

/** Loads files into a branch. */
public final class Importer {
  private static final int TRIES_MAX = 3;
  private static final int SOURCES_SAMPLED = 2_000;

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

  private final Staging staging;
  private final Outline outline;
  private final ImportOptions options;
  private final Progress progress;
  private long removed;
  private long deleted;

  private Importer(Staging staging, ImportOptions options, Progress progress) {
    this.staging = staging;
    this.outline = staging.outline;
    this.options = options;
    this.progress = progress;
  }

  /**
   * Runs an import. Repeating it adds nothing, and resumes one that was interrupted.
   *
   * @param checkpoints the folder that notes how far unfinished imports have come
   * @throws BadFileException before anything is written
   */
  public static Result run(
      Database db,
      Branch branch,
      ImportOptions options,
      Path checkpoints,
      Consumer<String> progressLines)
      throws IOException {
    var progress = new Progress(progressLines);
    try (var staging = new Staging(options)) {
      staging.read(progress);
      var importer = new Importer(staging, options, progress);
      var checkpoint = new Checkpoint(checkpoints, db, branch, staging, progress);
      if (!checkpoint.isEmpty()) {
        progress.note("resuming where an earlier run of this import stopped");
      }
      for (int tries = 1; ; tries++) {
        try (var workspace = new Workspace(branch)) {
          Result result = importer.write(workspace, checkpoint, tries > 1 || !checkpoint.isEmpty());
          checkpoint.discard();
          return result;
        } catch (BadFileException e) {
          checkpoint.discard();
          throw e;
        } catch (NotFoundException e) {
          // The node that held the collector off was lost, or someone deleted an entity.
          checkpoint.discard();
          if (tries == TRIES_MAX) {
            throw e;
          }
          progress.note("starting over, because " + e.getMessage());
        }
      }
    }
  }

  private Result write(Workspace workspace, Checkpoint checkpoint, boolean resumed) {
    var reconciler = new Reconciler(staging, options.existing, workspace, progress, resumed);
    List<Integer> undeclared = staging.undeclared();
    List<Integer> missing = reconciler.lookUp(inStoredOrder(undeclared));
    List<Integer> created = settle(missing);
    CompletableFuture<List<String>> heads =
        CompletableFuture.supplyAsync(() -> options.attach ? outline.heads() : List.of());
    var writer = new BatchWriter(workspace, checkpoint, progress);
    List<Integer> described =
        IntArrayList.toList(
            IntStream.range(1, outline.size())
                .filter(staging::isDeclared)
                .filter(reconciler::isDescribed));
    reconciler.lookUp(reconciler.isDescribed(0) ? List.of(0) : List.of());
    var leftovers = new Leftovers(staging, options.existing, workspace);
    var removal =
        new FutureTask<Void>(() -> removeObsolete(reconciler, described, leftovers, writer), null);
    // New entities have no links to compare, and creating them shows that they are new.
    if (resumed
        || reconciler.foundAny()
        || !leftovers.isEmpty()
        || anyExists(workspace, described)) {
      runOnce(removal);
    }
    checkpoint.begin(workspace.startStamp());
    writeEntities(writer, created, reconciler, () -> runOnce(removal));
    if (options.attach && missing.size() < undeclared.size()) {
      List<String> ends = Lists.transform(inStoredOrder(undeclared), outline::id);
      new Keeper(workspace, progress, true).change(ends.iterator(), null);
    }
    int links = (int) IntStream.range(0, staging.links.size()).filter(outline::isLinkKept).count();
    progress.begin("links written", links);
    writer.writeLinks(staging.links, outline::isLinkKept, reconciler::isUnchanged);
    boolean allAreNew = writer.wereAllNew() && missing.size() == undeclared.size();
    int attached = new Attacher(workspace, writer, progress).attach(heads.join(), allAreNew);
    return new Result(
        staging.entityCount() + created.size(),
        links,
        attached,
        staging.links.size() - links,
        removed,
        deleted);
  }

  /** Looks at a sample, so that files are as a rule refused before anything is written. */
  private boolean anyExists(Workspace workspace, List<Integer> entities) {
    int step = Math.max(1, Math.ceilDiv(entities.size(), SOURCES_SAMPLED));
    List<String> ids =
        IntStream.iterate(0, i -> i < entities.size(), i -> i + step)
            .mapToObj(i -> outline.id(entities.get(i)))
            .toList();
    return !ids.isEmpty()
        && workspace.run(tx -> tx.getMany(ids, false)).stream().anyMatch(Optional::isPresent);
  }

  /** This goes before the entities are written, as their old props tell which links were theirs. */
  private void removeObsolete(
      Reconciler reconciler, List<Integer> described, Leftovers leftovers, BatchWriter writer) {
    reconciler.lookUp(inStoredOrder(described));
    Set<Link> obsolete = reconciler.obsolete();
    leftovers.detach(obsolete);
    List<Link> links = List.copyOf(Sets.union(obsolete, leftovers.links));
    writer.unlink(links);
    removed += links.stream().filter(link -> !LinkKeys.attaches(link)).count();
    if (!leftovers.entities.isEmpty()) {
      progress.begin("entities deleted", leftovers.entities.size());
      writer.write(List.copyOf(leftovers.entities), id -> Edit.newBuilder().setDelete(id).build());
    }
    deleted += leftovers.entities.size();
  }

  /** Every caller waits for the task, and gets its failure. */
  private static void runOnce(FutureTask<Void> task) {
    task.run();
    try {
      Uninterruptibles.getUninterruptibly(task);
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    }
  }

  /** Deals with the missing entities as the options say, and returns those to be created. */
  private List<Integer> settle(List<Integer> missing) {
    if (missing.isEmpty() || options.missing == ImportOptions.Missing.CREATE) {
      return missing;
    }
    if (options.missing == ImportOptions.Missing.REFUSE) {
      throw staging.errorAt(
          missing.getFirst(),
          ("%s is neither in the entity files nor on the branch (%s missing in all); pass --null"
                  + " if it means no link, or --missing skip, or --missing create")
              .formatted(quote(outline.id(missing.getFirst())), Progress.number(missing.size())));
    }
    missing.forEach(outline::drop);
    return List.of();
  }

  private void writeEntities(
      BatchWriter writer, List<Integer> created, Reconciler reconciler, Runnable beforeChange) {
    progress.begin(
        "entities written",
        created.size() + staging.entities.stream().mapToLong(Spool::size).sum());
    for (int file = 0; file < staging.entities.size(); file++) {
      int current = file;
      writer.writeEntities(
          "file " + file,
          staging.entities.get(file),
          staging.additions.get(file),
          edit -> reconciler.isUnchanged(current, edit),
          beforeChange);
    }
    Entity entity = Entity.newBuilder().setType(options.type).setKept(options.attach).build();
    writer.write(
        Lists.transform(inStoredOrder(created), outline::id),
        id -> Edit.newBuilder().setPut(entity.toBuilder().setId(id)).build());
  }

  /** The nodes read and write neighbours much faster than entities from all over. */
  private List<Integer> inStoredOrder(List<Integer> numbers) {
    return IntArrayList.toList(
        numbers.stream()
            .mapToLong(number -> (long) Id.of(outline.id(number)).place() << Integer.SIZE | number)
            .sorted()
            .mapToInt(placed -> (int) placed));
  }
}
