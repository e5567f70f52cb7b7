package org.branchgraph.files;

import static org.branchgraph.files.Graph.ROOT;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Entity;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.Traversal;
import org.jspecify.annotations.Nullable;

/** Keeps or releases any number of entities, in as many commits as it takes. */
public final class Keeper {
  private static final int THREADS = 16;
  private static final int IDS_PER_COMMIT = 2_000;
  private static final int IDS_PER_STEP = 1_000;
  private static final int TRIES_MAX = 3;

  /** Which entities are meant, given some ids. Root never is. */
  public enum Scope {
    /** Those with the ids. */
    NAMED,
    /** Those, and all that they reach, except by way of root. */
    REACHED,
    /** Those, and all that links join to them in either direction, except by way of root. */
    CONNECTED,
    ALL
  }

  /**
   * Some entities of a branch.
   *
   * @param type if set, only those of this type
   */
  public record Selection(Scope scope, List<String> ids, @Nullable String type) {}

  private final Workspace workspace;
  private final Progress progress;
  private final boolean kept;

  private Keeper(Workspace workspace, Progress progress, boolean kept) {
    this.workspace = workspace;
    this.progress = progress;
    this.kept = kept;
  }

  /**
   * Returns how many entities it changed. Run again after a failure, it does the rest.
   *
   * @param kept true to keep them, false to release them
   * @throws NotFoundException before anything is written, if one of the ids names no entity
   */
  public static long run(
      Branch branch, Selection selection, boolean kept, Consumer<String> progressLines) {
    try (var workspace = new Workspace(branch);
        Transaction reader = branch.transactionAt(workspace.startStamp())) {
      List<String> ids = selection.ids();
      int missing = reader.getMany(ids, false).indexOf(Optional.empty());
      if (missing >= 0) {
        throw new NotFoundException(
            "there is no entity '%s' on %s; check the id and --branch"
                .formatted(ids.get(missing), branch));
      }
      var keeper = new Keeper(workspace, new Progress(progressLines), kept);
      Stream<String> selected =
          switch (selection.scope()) {
            case NAMED -> ids.stream().distinct();
            case REACHED -> keeper.walk(ids, false);
            case CONNECTED -> keeper.walk(ids, true);
            case ALL ->
                reader
                    .scan(selection.type())
                    .filter(entity -> entity.kept() != kept)
                    .map(Entity::id);
          };
      return keeper.change(selected, selection.type());
    }
  }

  /** A level at a time, since a whole traversal must fit in a node's memory and goes one way. */
  private Stream<String> walk(List<String> starts, boolean bothWays) {
    Set<String> seen = new HashSet<>(starts);
    seen.add(ROOT);
    progress.begin("entities found", 0);
    for (List<String> level = starts; !level.isEmpty(); ) {
      progress.add(level.size());
      level =
          Lists.partition(level, IDS_PER_STEP).stream()
              .gather(
                  Gatherers.mapConcurrent(
                      THREADS, ids -> workspace.run(tx -> neighbours(tx, ids, bothWays))))
              .flatMap(found -> found)
              .filter(seen::add)
              .toList();
    }
    return seen.stream();
  }

  private static Stream<String> neighbours(
      Transaction transaction, List<String> ids, boolean bothWays) {
    String first = ids.getFirst();
    List<String> found = new ArrayList<>();
    transaction.traverse(Traversal.out(first).alsoFrom(ids).maxDepth(1)).forEach(found::add);
    if (bothWays) {
      transaction.traverse(Traversal.in(first).alsoFrom(ids).maxDepth(1)).forEach(found::add);
    }
    return found.stream();
  }

  /** Passes over the entities that are gone, or are as they should be. Counts the others. */
  private long change(Stream<String> ids, @Nullable String type) {
    progress.begin(kept ? "entities kept" : "entities released", 0);
    return ids.filter(id -> !id.equals(ROOT))
        .gather(Gatherers.windowFixed(IDS_PER_COMMIT))
        .gather(Gatherers.mapConcurrent(THREADS, batch -> commit(batch, type)))
        .mapToLong(changed -> changed)
        .sum();
  }

  private int commit(List<String> ids, @Nullable String type) {
    for (int tries = 1; ; tries++) {
      try {
        int changed = workspace.run(transaction -> edit(transaction, ids, type));
        progress.add(changed);
        return changed;
      } catch (NotFoundException deletedMeanwhile) {
        if (tries == TRIES_MAX) {
          throw deletedMeanwhile;
        }
      }
    }
  }

  private int edit(Transaction transaction, List<String> ids, @Nullable String type) {
    List<String> due =
        transaction.getMany(ids, false).stream()
            .flatMap(Optional::stream)
            .filter(entity -> entity.kept() != kept && (type == null || entity.type().equals(type)))
            .map(Entity::id)
            .toList();
    due.forEach(kept ? transaction::keep : transaction::release);
    return due.size();
  }
}
