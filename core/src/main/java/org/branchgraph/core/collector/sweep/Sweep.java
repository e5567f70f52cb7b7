package org.branchgraph.core.collector.sweep;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.Iterators;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.branchgraph.api.Pass;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Gate;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.transaction.Gateway;

/** One pass's sweep of one branch, in rounds of bounded size. */
public final class Sweep {
  private static final int RECORDS_PER_COMMIT = 1000;
  private static final int COMMITS_AT_ONCE = 3;
  private static final int SMALL_SURVEYS_IN_MEMORY = 64;

  /**
   * What all of a pass's sweeps have in common.
   *
   * @param old versions above this stamp are young
   * @param recordsMax the most records to hold in memory, and so to remove in one commit
   * @param largeRounds lets one sweep at a time come near that many
   * @param pass takes the counts
   */
  public record Terms(long old, long recordsMax, Gate largeRounds, Pass.Builder pass) {}

  private final BranchAccess branch;
  private final Advice advice;
  private final LongUnaryOperator fence;
  private final Consumer<List<String>> removals;
  private final Terms terms;
  private final Pass.Builder pass;
  private final Flags flags;
  private boolean metEndlessCycle;

  /** Garbage that a round has dealt with and left in place; no later one starts from it. */
  private final Set<String> counted = new HashSet<>();

  /**
   * @param fence tries to fence the branch at a stamp, and returns the stamp that it reached
   * @param removals is told the ids of the entities as they go
   */
  public Sweep(
      Gateway gateway,
      Branch branch,
      Advice advice,
      LongUnaryOperator fence,
      Consumer<List<String>> removals,
      Terms terms) {
    this.branch = new BranchAccess(gateway, branch);
    this.advice = advice;
    this.fence = fence;
    this.removals = removals;
    this.terms = terms;
    pass = terms.pass();
    flags = new Flags(this.branch);
  }

  public void run() {
    Iterator<String> seeds = Iterators.filter(advice.seeds(), id -> !counted.contains(id));
    while (seeds.hasNext()) {
      Survey survey = new Survey(branch, advice::unmarkedOf);
      long small = terms.recordsMax() / SMALL_SURVEYS_IN_MEMORY;
      List<Component> components = survey.explore(seeds, small, small);
      if (survey.nextUnread() == null && !seeds.hasNext()) {
        sweep(survey.findings(), components);
      } else {
        terms.largeRounds().pass(() -> largeRound(survey, seeds));
      }
    }
    Iterators.partition(advice.flagged(), 100 * RECORDS_PER_COMMIT)
        .forEachRemaining(flags::liftFrom);
  }

  /** Sweeps the components that fit in memory, and then slices the largest that does not. */
  private Done largeRound(Survey survey, Iterator<String> seeds) {
    Map<Boolean, List<Component>> byCompleteness =
        survey.explore(seeds, terms.recordsMax() / 8, terms.recordsMax()).stream()
            .collect(partitioningBy(Component::isComplete));
    sweep(survey.findings(), byCompleteness.getOrDefault(true, List.of()));
    byCompleteness.getOrDefault(false, List.of()).stream()
        .max(comparingLong(Component::records))
        .map(largest -> largest.members().getFirst().id)
        .filter(unused -> !metEndlessCycle)
        .ifPresent(this::slice);
    return Done.DONE;
  }

  /**
   * Walks upstream from the entity to where its component begins, and removes it from there on, as
   * much at a time as fits. A walk that comes back to a landmark, which it moves on at doubling
   * distances, is going round a cycle that does not fit.
   */
  private void slice(String start) {
    String landmark = null;
    int steps = 0;
    for (String member = start; member != null && !metEndlessCycle; ) {
      Survey survey = new Survey(branch, advice::unmarkedOf);
      List<Component> part = survey.explore(List.of(member).iterator(), 1, terms.recordsMax());
      List<Candidate> members = Component.membersOf(part);
      if (sweep(survey.findings(), part) > 0) {
        landmark = null;
        steps = 0;
      } else if (members.stream().anyMatch(Candidate::isDoomed)) {
        return;
      } else if (landmark != null && survey.findings().candidate(landmark).records > 0) {
        reportEndlessCycle(member);
      } else if (Integer.bitCount(++steps) == 1) {
        landmark = member;
      }
      member = survey.nextUnread();
    }
  }

  private void reportEndlessCycle(String member) {
    metEndlessCycle = true;
    pass.setProblem(
        "the garbage around '%s' on branch '%s' has a cycle of over %d records; %s"
            .formatted(member, branch.name(), terms.recordsMax(), "give the nodes larger heaps"));
  }

  /** Returns how many entities went. */
  private long sweep(Findings findings, List<Component> surveyed) {
    List<Candidate> members = Component.membersOf(surveyed);
    Findings.spareLinked(members);
    List<Component> components = Component.among(members);
    List<Candidate> doomed = Component.membersOf(components);
    if (doomed.isEmpty()) {
      return 0;
    }
    flags.condemn(findings, doomed);
    long fenced =
        fence.applyAsLong(
            components.stream().mapToLong(Component::flaggedSince).max().orElseThrow());
    Map<Boolean, List<Component>> byReadiness =
        components.stream().collect(partitioningBy(each -> each.flaggedSince() <= fenced));
    defer(Component.membersOf(byReadiness.getOrDefault(false, List.of())));
    return delete(findings, byReadiness.getOrDefault(true, List.of()), fenced);
  }

  private void defer(List<Candidate> deferred) {
    flags.leaveStanding(deferred);
    long newly = deferred.stream().filter(each -> counted.add(each.id)).count();
    pass.setDeferred(pass.getDeferred() + newly);
  }

  private long delete(Findings findings, List<Component> components, long fenced) {
    if (components.isEmpty()) {
      return 0;
    }
    Deletion deletion = new Deletion(branch, terms.old(), fenced);
    Parallel.forEach(
        branch.lane(),
        Component.batches(components, RECORDS_PER_COMMIT),
        COMMITS_AT_ONCE,
        batch -> {
          List<String> removed = deletion.delete(batch);
          removed.forEach(id -> findings.candidate(id).state = Candidate.State.ABSENT);
          removals.accept(removed);
          pass.setCollected(pass.getCollected() + removed.size());
          pass.setRescued(pass.getRescued() + Component.membersOf(batch).size() - removed.size());
        });
    List<Candidate> condemned = Component.membersOf(components);
    flags.liftFor(condemned);
    return condemned.stream().filter(Candidate::isAbsent).count();
  }
}
