package org.branchgraph.files.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.branchgraph.api.Edit;
import org.branchgraph.client.AlreadyExistsException;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;
import org.branchgraph.files.Progress;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Scratch;
import org.branchgraph.files.scratch.Sorter;
import org.branchgraph.files.scratch.SpoolFile;
import org.branchgraph.pump.LoadSpool;

/** Commits the edits of a plan whose {@link Premises} still hold. */
public final class PlanWriter {
  private final Plan plan;
  private final ImportCommits commits;
  private final Progress progress;

  /** Bounds the weight of the commits that are under way. */
  private final Semaphore window = new Semaphore(Batch.WEIGHT_MAX, true);

  private volatile boolean isOutdated;

  public PlanWriter(Plan plan, ImportCommits commits, Progress progress) {
    this.plan = plan;
    this.commits = commits;
    this.progress = progress;
  }

  /**
   * Returns false if some edits need a new plan. It still writes the rest of their step, so that
   * each plan is smaller than the last, however busy the branch is.
   */
  public boolean write(boolean isLoaded) {
    progress.begin(
        "changes written", plan.edits() + (isLoaded ? -plan.creations() : plan.newStores.size()));
    if (!isLoaded) {
      plan.newEntities.forEachRange(edits -> write(edits, this::create));
    }
    for (Sorter step : Iterables.skip(plan.steps(), isLoaded ? 2 : 1)) {
      if (!isOutdated) {
        step.forEachRange(edits -> write(edits, batch -> change(groupsOf(batch), true)));
      }
    }
    if (!isOutdated) {
      plan.fileChanges.forEachRange(edits -> write(edits, this::commitAsTheyAre));
    }
    if (!isOutdated && !isLoaded) {
      plan.newStores.forEachRange(edits -> write(edits, this::commitAsTheyAre));
    }
    return !isOutdated;
  }

  private void commitAsTheyAre(List<Fact> batch) {
    commits.commit(Isolation.WEAK, transaction -> add(batch, transaction));
  }

  /** For an empty branch: writes the new entities and links by files, or else nothing. */
  public boolean load(Scratch scratch) {
    var storage = new SpoolFile(scratch);
    var rows = new LoadSpool(storage);
    var hasOtherEdits = new AtomicBoolean();
    Consumer<Edit> add =
        edit -> {
          switch (edit.getKindCase()) {
            case CREATE -> rows.add(edit.getCreate());
            case LINK -> rows.add(edit.getLink());
            default -> hasOtherEdits.set(true);
          }
        };
    for (Sorter step : List.of(plan.newEntities, plan.newLinks)) {
      step.forEachRange(facts -> facts.forEachRemaining(fact -> fact.edits().forEach(add)));
    }
    return !hasOtherEdits.get() && storage.isWhole() && commits.load(rows, progress);
  }

  private void write(PeekingIterator<Fact> edits, Consumer<List<Fact>> commit) {
    while (edits.hasNext()) {
      Batch batch = Batch.next(edits);
      int weight = batch.weight();
      window.acquireUninterruptibly(weight);
      try {
        commit.accept(batch.facts());
      } finally {
        window.release(weight);
      }
      progress.add(batch.facts().size());
    }
  }

  /** The nodes check by themselves that an entity is new. */
  private void create(List<Fact> batch) {
    try {
      commits.commit(Isolation.WEAK, transaction -> add(batch, transaction));
    } catch (AlreadyExistsException e) {
      isOutdated = true;
    }
  }

  /**
   * A smaller transaction reads less and ends sooner, so it gets past other writers. One of a
   * single entity that still meets them leaves its other links unread.
   */
  private void change(List<List<Fact>> groups, boolean withLists) {
    Consumer<Transaction> work =
        transaction -> {
          Predicate<Fact> holds =
              plan.premises.check(
                  transaction, groups.stream().flatMap(List::stream).toList(), withLists);
          for (List<Fact> group : groups) {
            if (group.stream().allMatch(holds)) {
              add(group, transaction);
            } else {
              isOutdated = true;
            }
          }
        };
    if (groups.size() == 1 && !withLists) {
      commits.commit(Isolation.STRONG, work);
    } else if (!commits.tryCommit(work)) {
      if (withLists
          && groups.getFirst().getFirst().place() == groups.getLast().getFirst().place()) {
        change(groups, false);
      } else {
        Lists.partition(groups, Math.ceilDiv(groups.size(), 2))
            .forEach(half -> change(half, withLists));
      }
    }
  }

  /** Those of one reach, which have its name, commit together or not at all. */
  private static List<List<Fact>> groupsOf(List<Fact> batch) {
    List<List<Fact>> groups = new ArrayList<>();
    String reach = "";
    for (Fact fact : batch) {
      if (reach.isEmpty() || !reach.equals(fact.name())) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(fact);
      reach = fact.name();
    }
    return groups;
  }

  private static void add(List<Fact> facts, Transaction transaction) {
    facts.forEach(
        fact -> fact.edits().forEach(edit -> transaction.edit(SlotPlanner.withoutMetadata(edit))));
  }
}
