package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.pump.Workers;

/** Loads files into a branch. */
public final class Importer {
  private static final int TRIES_MAX = 3;
  private static final int IDS_PER_LOOKUP = 2_000;
  private static final int LOOKUP_THREADS = 8;

  /**
   * What an import did.
   *
   * @param entities those in the files, and those created for links
   * @param links the files' own, without the skipped
   * @param attached the links added from root
   * @param skipped the links left out for a missing end
   */
  public record Result(long entities, long links, long attached, long skipped) {}

  private final Staging staging;
  private final Outline outline;
  private final ImportOptions options;
  private final Progress progress;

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
          Result result = importer.write(workspace, checkpoint);
          checkpoint.discard();
          return result;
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

  private Result write(Workspace workspace, Checkpoint checkpoint) {
    List<Integer> undeclared = staging.undeclared();
    List<Integer> missing = absent(workspace, undeclared);
    List<Integer> created = settle(missing);
    CompletableFuture<List<String>> heads =
        CompletableFuture.supplyAsync(() -> options.attach ? outline.heads() : List.of());
    var writer = new BatchWriter(workspace, checkpoint, progress);
    checkpoint.begin(workspace.startStamp());
    writeEntities(writer, created);
    if (options.attach && missing.size() < undeclared.size()) {
      List<String> ends = Lists.transform(inStoredOrder(undeclared), outline::id);
      new Keeper(workspace, progress, true).change(ends.iterator(), null);
    }
    int links = (int) IntStream.range(0, staging.links.size()).filter(outline::isLinkKept).count();
    progress.begin("links written", links);
    writer.writeLinks(staging.links, outline::isLinkKept);
    boolean allAreNew = writer.wereAllNew() && missing.size() == undeclared.size();
    int attached = new Attacher(workspace, writer, progress).attach(heads.join(), allAreNew);
    return new Result(
        staging.entityCount() + created.size(), links, attached, staging.links.size() - links);
  }

  /** The entities that links name, and that are neither in the files nor on the branch. */
  private List<Integer> absent(Workspace workspace, List<Integer> undeclared) {
    var absent = new ConcurrentSkipListSet<Integer>();
    Workers.threads(LOOKUP_THREADS)
        .forEach(
            Lists.partition(inStoredOrder(undeclared), IDS_PER_LOOKUP),
            numbers -> {
              List<String> ids = Lists.transform(numbers, outline::id);
              List<? extends Optional<?>> found = workspace.run(tx -> tx.getMany(ids, false));
              IntStream.range(0, ids.size())
                  .filter(i -> found.get(i).isEmpty())
                  .forEach(i -> absent.add(numbers.get(i)));
            });
    return List.copyOf(absent);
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

  private void writeEntities(BatchWriter writer, List<Integer> created) {
    progress.begin(
        "entities written",
        created.size() + staging.entities.stream().mapToLong(Spool::size).sum());
    for (int file = 0; file < staging.entities.size(); file++) {
      writer.writeEntities("file " + file, staging.entities.get(file), staging.additions.get(file));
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
