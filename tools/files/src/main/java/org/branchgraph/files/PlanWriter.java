package org.branchgraph.files;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.branchgraph.client.AlreadyExistsException;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;

/** Commits the edits of a plan whose {@link Premises} still hold. */
final class PlanWriter {
  static final int COMMIT_EDITS = 2_000;
  static final int COMMIT_BYTES = 1 << 20;

  /** How many commits of that size may be under way. An oversized one counts as several. */
  private static final int WINDOW = 24;

  private final Plan plan;
  private final ImportCommits commits;
  private final Progress progress;
  private final Semaphore window = new Semaphore(WINDOW, true);
  private volatile boolean isOutdated;

  PlanWriter(Plan plan, ImportCommits commits, Progress progress) {
    this.plan = plan;
    this.commits = commits;
    this.progress = progress;
  }

  /**
   * Returns false if some edits need a new plan. It still writes the rest of their step, so that
   * each plan is smaller than the last, however busy the branch is.
   */
  boolean write() {
    progress.begin("changes written", plan.edits());
    plan.newEntities.forEachRange(edits -> write(edits, this::create));
    for (Sorter step : Iterables.skip(plan.steps(), 1)) {
      if (!isOutdated) {
        step.forEachRange(edits -> write(edits, batch -> change(groupsOf(batch), true)));
      }
    }
    return !isOutdated;
  }

  private void write(PeekingIterator<Fact> edits, Consumer<List<Fact>> commit) {
    while (edits.hasNext()) {
      List<Fact> batch = new ArrayList<>();
      long bytes = 0;
      do {
        bytes += edits.peek().body().byteSize();
        batch.add(edits.next());
      } while (edits.hasNext() && joins(edits.peek(), batch, bytes));
      int weight =
          Math.clamp(Math.max(bytes / COMMIT_BYTES, batch.size() / COMMIT_EDITS), 1, WINDOW);
      window.acquireUninterruptibly(weight);
      try {
        commit.accept(batch);
      } finally {
        window.release(weight);
      }
      progress.add(batch.size());
    }
  }

  /**
   * A reach's edits stay together, unless they are very many. So do those of a hub, whose links a
   * node of release 0.4.0 lists for each commit.
   */
  private static boolean joins(Fact next, List<Fact> batch, long bytes) {
    boolean samePlace = next.place() == batch.getLast().place();
    boolean sameReach = samePlace && !next.name().isEmpty();
    return batch.size() < (samePlace ? WINDOW : 1) * COMMIT_EDITS
        && bytes + next.body().byteSize() <= (sameReach ? WINDOW : 1L) * COMMIT_BYTES;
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
    facts.forEach(fact -> fact.edits().forEach(transaction::edit));
  }
}
