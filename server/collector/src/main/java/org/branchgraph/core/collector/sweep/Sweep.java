package org.branchgraph.core.collector.sweep;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.branchgraph.api.Pass;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.collector.scan.StepTimes;
import org.branchgraph.core.collector.scan.StepTimes.Step;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Gate;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.transaction.Gateway;

/** One pass's sweep of one branch, in rounds of bounded size. */
public final class Sweep {
  private static final int RECORDS_PER_COMMIT = 1000;
  private static final int ROUND_RECORDS_MAX = 200_000;

  private static final int SMALL_SURVEYS_IN_MEMORY = 64;

  /**
   * What all of a pass's sweeps have in common.
   *
   * @param old versions above this stamp are young
   * @param bytes the memory that they may use
   * @param largeRounds lets one sweep at a time come near that much
   * @param pass takes the counts
   */
  public record Terms(long old, long bytes, Gate largeRounds, Pass.Builder pass, StepTimes times) {
    /** A record is held as a link of the survey, as a write, and in the entries that carry it. */
    private static final int BYTES_PER_RECORD = 600;

    long recordsMax() {
      return bytes / BYTES_PER_RECORD;
    }

    /** The rest is for its arrays to grow into. */
    long largeBytes() {
      return Math.min(bytes / 2, Integer.MAX_VALUE / 2);
    }
  }

  private final BranchAccess branch;
  private final Advice advice;
  private final LongUnaryOperator fence;
  private final Consumer<List<String>> removals;
  private final Terms terms;

  /** What was written above this stamp is young. */
  private final long old;

  private final Pass.Builder pass;
  private final Flags flags;

  /** As much as its largest survey has taken. */
  private final Account memory;

  private boolean metEndlessCycle;

  /** The hashes of garbage that a round has dealt with; no later one starts from it. */
  private final LongSet surveyed = new LongOpenHashSet();

  /** The hashes of the garbage that was counted as deferred. */
  private final LongSet counted = new LongOpenHashSet();

  /** Its flags are too many to tell from those that should be lifted. */
  private boolean deferredLarge;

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
    old =
        Math.min(
            terms.old(),
            gateway.ages().ago(Retention.of(gateway.catalog().view(), branch.getId())));
    pass = terms.pass();
    memory = gateway.heap().open();
    flags = new Flags(this.branch, terms.recordsMax() / 2);
  }

  public void run() {
    try (memory) {
      sweepAll();
    }
  }

  private void sweepAll() {
    Iterator<String> seeds = Iterators.filter(advice.seeds(), id -> !surveyed.contains(hash(id)));
    while (seeds.hasNext()) {
      Survey survey = newSurvey();
      long small = terms.recordsMax() / SMALL_SURVEYS_IN_MEMORY;
      List<Component> components = explore(survey, seeds, small, small);
      if (!seeds.hasNext() && tooLarge(survey, components).isEmpty()) {
        sweep(survey.findings(), components);
      } else {
        terms.largeRounds().pass(() -> largeRounds(survey, seeds));
      }
    }
    terms.times().run(Step.LIFT, flags::finish);
    if (!deferredLarge) {
      Iterators.partition(advice.flagged(), 100 * RECORDS_PER_COMMIT)
          .forEachRemaining(flags::liftFrom);
    }
  }

  /**
   * Takes all the seeds that are left. A round sweeps the components that fit in a commit, while
   * the next is surveyed, and then the others.
   */
  private Done largeRounds(Survey first, Iterator<String> seeds) {
    long recordsMax = Math.min(terms.recordsMax() / 2, ROUND_RECORDS_MAX);
    Promise<Done> sweeping = Promise.of(Done.DONE);
    try {
      for (Survey survey = first; survey != null; survey = seeds.hasNext() ? newSurvey() : null) {
        List<Component> components = explore(survey, seeds, recordsMax / 4, recordsMax);
        List<String> large = tooLarge(survey, components);
        List<Component> small = components.stream().filter(Sweep::fitsCommit).toList();
        Component.membersOf(small).forEach(member -> passOver(member.id));
        Findings findings = survey.findings();
        sweeping.await();
        sweeping = branch.lane().start(() -> sweep(findings, small));
        if (!large.isEmpty()) {
          sweeping.await();
          slice(large);
        }
      }
      return sweeping.await();
    } finally {
      sweeping.settle();
    }
  }

  private List<Component> explore(Survey survey, Iterator<String> seeds, long seeded, long most) {
    return terms.times().get(Step.SURVEY, () -> survey.explore(seeds, seeded, most));
  }

  private Survey newSurvey() {
    return new Survey(
        branch, advice::unmarkedOf, records -> claim(records * Terms.BYTES_PER_RECORD));
  }

  private void claim(long bytes) {
    memory.claim(bytes, branch.lane());
  }

  private void passOver(String id) {
    surveyed.add(hash(id));
    advice.passOver(id);
  }

  private static boolean fitsCommit(Component component) {
    return component.isComplete() && component.records() <= Deletion.RECORDS_MAX;
  }

  /** Where a large survey has to start. The more ids it has of a chain, the fewer round trips. */
  private static List<String> tooLarge(Survey survey, List<Component> components) {
    return Stream.concat(
            survey.findings().candidates().stream()
                .filter(each -> each.state == Candidate.State.LARGE),
            components.stream()
                .filter(each -> !fitsCommit(each))
                .flatMap(each -> each.members().stream()))
        .map(each -> each.id)
        .toList();
  }

  /**
   * Removes the entities' components at once if their ids fit in memory. Otherwise it walks
   * upstream to where one begins, and removes it from there on, as much at a time as fits. A walk
   * that comes back to a landmark, which it moves on at doubling distances, is going round a cycle.
   */
  private void slice(List<String> members) {
    String landmark = null;
    int steps = 0;
    for (List<String> starts = members; !starts.isEmpty() && !metEndlessCycle; ) {
      LargeSurvey survey = new LargeSurvey(branch, advice, terms.largeBytes(), this::claim);
      survey.explore(starts, steps == 0);
      String next = survey.sourceLeftOut();
      if (next == null) {
        next = survey.targetLeftOut();
      }
      boolean anyDoomed = !survey.doomed().isEmpty();
      boolean removed = anyDoomed && sweep(survey);
      if (next == null || (!removed && (anyDoomed || survey.sourceLeftOut() == null))) {
        survey.members().forEach(this::passOver);
        return;
      } else if (removed) {
        landmark = null;
        steps = 0;
      } else if (landmark != null && survey.has(landmark)) {
        reportEndlessCycle(next);
      } else if (Integer.bitCount(steps++) == 1) {
        landmark = starts.getFirst();
      }
      starts = List.of(next);
    }
  }

  /** Returns whether any entity went. */
  private boolean sweep(LargeSurvey survey) {
    BitSet doomed = survey.doomed();

    LargeSweep sweep = new LargeSweep(branch, flags, survey, old);
    long flagged = terms.times().get(Step.CONDEMN, sweep::condemn);
    long fenced = fence.applyAsLong(flagged);
    if (fenced < flagged) {
      int condemned = doomed.cardinality();
      sweep.spareUnfenced(fenced);
      pass.setDeferred(pass.getDeferred() + condemned - doomed.cardinality());
      deferredLarge = true;
    }
    BitSet rescued = (BitSet) doomed.clone();
    terms.times().run(Step.DELETE, () -> sweep.delete(fenced));
    rescued.andNot(doomed);
    pass.setCollected(pass.getCollected() + doomed.cardinality());
    pass.setRescued(pass.getRescued() + rescued.cardinality());
    Iterators.partition(survey.ids(rescued).iterator(), RECORDS_PER_COMMIT)
        .forEachRemaining(flags::liftFrom);
    Iterators.partition(survey.ids(doomed).iterator(), RECORDS_PER_COMMIT)
        .forEachRemaining(removals);
    return !doomed.isEmpty();
  }

  private static long hash(String id) {
    byte[] bytes = id.getBytes(UTF_8);
    return Keys.wideHash(bytes, 0, bytes.length);
  }

  private void reportEndlessCycle(String member) {
    metEndlessCycle = true;
    pass.setProblem(
        "the garbage around '%s' on branch '%s' has a cycle whose ids take over %s MiB; %s"
            .formatted(
                member, branch.name(), terms.largeBytes() >> 20, "give the nodes larger heaps"));
  }

  private void sweep(Findings findings, List<Component> found) {
    List<Candidate> members = Component.membersOf(found);
    Findings.spareLinked(members);
    List<Component> components = Component.among(members);
    List<Candidate> doomed = Component.membersOf(components);
    if (doomed.isEmpty()) {
      return;
    }
    terms.times().run(Step.CONDEMN, () -> flags.condemn(doomed));
    long fenced =
        fence.applyAsLong(
            components.stream().mapToLong(Component::flaggedSince).max().orElseThrow());
    Map<Boolean, List<Component>> byReadiness =
        components.stream().collect(partitioningBy(each -> each.flaggedSince() <= fenced));
    defer(Component.membersOf(byReadiness.getOrDefault(false, List.of())));
    terms
        .times()
        .run(
            Step.DELETE, () -> delete(findings, byReadiness.getOrDefault(true, List.of()), fenced));
  }

  private void defer(List<Candidate> deferred) {
    flags.leaveStanding(deferred);
    long newly = deferred.stream().filter(each -> counted.add(hash(each.id))).count();
    pass.setDeferred(pass.getDeferred() + newly);
  }

  private void delete(Findings findings, List<Component> components, long fenced) {
    if (components.isEmpty()) {
      return;
    }
    new Deletions(branch, old, fenced)
        .run(
            Component.batches(components, RECORDS_PER_COMMIT),
            (batch, removed) -> {
              removed.forEach(id -> findings.candidate(id).state = Candidate.State.ABSENT);
              removals.accept(removed);
              pass.setCollected(pass.getCollected() + removed.size());
              pass.setRescued(
                  pass.getRescued() + Component.membersOf(batch).size() - removed.size());
            });
    flags.liftFor(Component.membersOf(components));
  }
}
