package org.branchgraph.core.collector.sweep;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.branchgraph.api.Pass;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.collector.fence.Fences;
import org.branchgraph.core.collector.mark.Fingerprints;
import org.branchgraph.core.collector.mark.MarkPlan;
import org.branchgraph.core.collector.scan.StepTimes;
import org.branchgraph.core.collector.scan.StepTimes.Count;
import org.branchgraph.core.collector.scan.StepTimes.Step;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Gate;

/** One pass's sweep of one branch, in rounds of bounded size. */
public final class Sweep {
  /** So few are not worth another node's help. */
  static final int FEW_SEEDS = 200;

  private static final int IDS_AT_ONCE = 1000;
  private static final int SURVEY_RECORDS_MAX = 200_000;

  /** A guess that errs high, so that a survey mostly has room for all of its seeds. */
  private static final int RECORDS_PER_SEED = 24;

  private static final int SURVEYS_PER_NODE = 2;

  /** A round costs each shard several log entries, however little garbage it has. */
  private static final int SEEDS_PER_SHARD = 64;

  /** In the survey's report, in the requests made of it, and in the sets of hashes. */
  private static final int BYTES_PER_ID = 100;

  /** Two hashes, in sets that may have just doubled. */
  private static final int BYTES_PER_DEFERRED = 64;

  /** What all of a pass's sweeps have in common. */
  public static final class Terms {
    /** A record is held as a link of the survey, as a write, and in the entries that carry it. */
    static final int BYTES_PER_RECORD = 600;

    final StepTimes times;
    private final long bytes;
    private final Pass.Builder pass;
    private final Fences fences;

    /** Lets one sweep at a time come near the memory's limit. */
    private final Gate largeSweeps = Gate.oneAtATime();

    private final Gate largeSurveys = ComponentSearch.newGate();

    /**
     * @param bytes the memory that they may use on each node
     * @param pass takes the counts
     * @param fences says which nodes can help
     */
    public Terms(long bytes, Pass.Builder pass, StepTimes times, Fences fences) {
      this.bytes = bytes;
      this.pass = pass;
      this.times = times;
      this.fences = fences;
    }

    long recordsMax() {
      return bytes / BYTES_PER_RECORD;
    }

    /** How many flags of deferred garbage a sweep may remember. */
    long deferredMax() {
      return bytes / 4 / BYTES_PER_DEFERRED;
    }

    /** The rest is for its arrays to grow into. */
    long largeBytes() {
      return Math.min(bytes / 2, Integer.MAX_VALUE / 2);
    }
  }

  private final BranchAccess branch;
  private final long old;
  private final Advice advice;
  private final LongUnaryOperator fence;
  private final Consumer<List<String>> removals;
  private final Terms terms;
  private final Pass.Builder pass;
  private final Flags flags;

  /** As much as its largest round has taken. */
  private final Account memory;

  private boolean metEndlessCycle;

  /** The hashes of garbage that was lately spared or found large; no round starts from it. */
  private final LongSet surveyed = new LongOpenHashSet();

  /** The same of what was deferred lately. What it forgets may be surveyed and counted again. */
  private final LongSet deferredLately = new LongOpenHashSet();

  private final long surveyRecords;
  private final int seedsPerSurvey;

  /** Those that a round had no room for. */
  private final Deque<String> seedsLeft = new ArrayDeque<>();

  /** As many as a round has had room for. */
  private int surveysMax = Integer.MAX_VALUE;

  /** Its flags are too many to tell from those that should be lifted. */
  private boolean deferredLarge;

  /**
   * @param old versions above this stamp are young, and older ones too if the branch has a longer
   *     retention
   * @param fence tries to fence the branch at a stamp, and returns the stamp that it reached
   * @param removals is told the ids of the entities as they go
   */
  public Sweep(
      BranchAccess access,
      Clock clock,
      long old,
      Advice advice,
      LongUnaryOperator fence,
      Consumer<List<String>> removals,
      Terms terms) {
    Catalog catalog = access.catalog();
    Branch branch = access.branch();
    this.branch = access;
    this.old =
        Math.min(old, Ages.now(catalog, clock).ago(Retention.of(catalog.view(), branch.getId())));
    this.advice = advice;
    this.fence = fence;
    this.removals = removals;
    this.terms = terms;
    pass = terms.pass;
    memory = access.heap().open();
    flags = new Flags(this.branch);
    surveyRecords = Math.clamp(terms.recordsMax() / 2, RECORDS_PER_SEED, SURVEY_RECORDS_MAX);
    seedsPerSurvey = (int) (surveyRecords / RECORDS_PER_SEED);
  }

  public void run() {
    try (memory) {
      if (advice.seedCount() > seedsPerSurvey) {
        inTurn(() -> rounds(Runnable::run));
      } else {
        rounds(this::inTurn);
      }
    }
    if (!deferredLarge) {
      Iterators.partition(advice.flagged(), 20 * IDS_AT_ONCE)
          .forEachRemaining(ids -> terms.times.run(Step.LIFT, () -> flags.liftFrom(ids)));
    }
  }

  private void inTurn(Runnable work) {
    terms.largeSweeps.pass(
        () -> {
          work.run();
          return Done.DONE;
        });
  }

  /** Each sweeps the components that fit in a commit, and then the others. */
  private void rounds(Executor forLarge) {
    Iterator<String> seeds = Iterators.filter(advice.seeds(), this::isNew);
    while (!seedsLeft.isEmpty() || seeds.hasNext()) {
      Crew crew =
          advice.seedCount() > Math.min(FEW_SEEDS, seedsPerSurvey)
              ? Crew.of(branch, terms.fences)
              : Crew.alone(branch);
      List<List<String>> lots = takeSeeds(seeds, crew);
      terms.times.add(Count.SWEEP_ROUNDS, 1);
      SweptBranch snapshot = branch.at(branch.latest(terms.times).stamp());
      List<SurveyReport> reports = terms.times.get(Step.SURVEY, () -> survey(crew, snapshot, lots));
      List<Garbage> garbage = branch.lane().offload(() -> distinct(reports)).await();
      if (!garbage.isEmpty()) {
        sweep(new Round(branch, old, crew, terms, flags), snapshot, garbage);
      }
      for (SurveyReport report : reports) {
        List<String> large = report.getLargeList().stream().filter(this::isNew).toList();
        if (!large.isEmpty()) {
          forLarge.execute(() -> slice(large));
        }
      }
    }
  }

  private List<List<String>> takeSeeds(Iterator<String> seeds, Crew crew) {
    int surveys =
        Math.max(
            SURVEYS_PER_NODE * crew.size(),
            SEEDS_PER_SHARD * branch.shards().size() / seedsPerSurvey);
    int most = seedsPerSurvey * Math.min(surveysMax, surveys);
    Iterator<String> left =
        Iterators.filter(Iterables.consumingIterable(seedsLeft).iterator(), this::isNew);
    return Lists.partition(
        Lists.newArrayList(Iterators.limit(Iterators.concat(left, seeds), most)), seedsPerSurvey);
  }

  private List<SurveyReport> survey(Crew crew, SweptBranch snapshot, List<List<String>> lots) {
    ComponentRequest.Builder common =
        ComponentRequest.newBuilder().setBranch(snapshot).setRecordsMax(surveyRecords);
    Optional<MarkPlan> mark = crew.isAlone() ? Optional.empty() : advice.mark();
    mark.ifPresent(common::setMark);
    List<SurveyReport> reports = new ArrayList<>();
    AtomicLong bytes = new AtomicLong();
    (mark.isPresent() ? crew : Crew.alone(branch))
        .share(
            SweepService.SURVEY,
            Lists.transform(lots, seeds -> common.clone().addAllSeeds(seeds).build()),
            SURVEYS_PER_NODE,
            // The others cannot replace a lost worker. Once this node has, they get another round.
            request ->
                mark.isEmpty() || mark.equals(advice.mark())
                    ? ComponentSearch.run(branch, request, advice::unmarkedOf, terms.largeSurveys)
                    : SurveyReport.getDefaultInstance(),
            (request, report) -> {
              if (bytes.get() > terms.bytes / 2) {
                surveysMax = reports.size();
                seedsLeft.addAll(request.getSeedsList());
              } else {
                reports.add(report);
                seedsLeft.addAll(
                    request
                        .getSeedsList()
                        .subList(report.getSeedsTaken(), request.getSeedsCount()));
                claim(bytes.addAndGet(bytesOf(report)));
              }
            });
    return reports;
  }

  private static long bytesOf(SurveyReport report) {
    long ids =
        report.getGarbageList().stream()
            .mapToLong(
                each ->
                    (long) each.getUnflaggedCount()
                        + each.getFlaggedCount()
                        + each.getTargetsCount())
            .sum();
    return BYTES_PER_ID * (ids + report.getLargeCount()) + report.getSerializedSize();
  }

  /** Two surveys find the same component if each had a seed in it. */
  private List<Garbage> distinct(List<SurveyReport> reports) {
    List<Garbage> garbage = new ArrayList<>();
    LongSet taken = new LongOpenHashSet();
    for (SurveyReport report : reports) {
      for (Garbage each : report.getGarbageList()) {
        List<String> members = Round.membersOf(each);
        if (members.stream().allMatch(id -> isNew(id) && !taken.contains(Fingerprints.of(id)))) {
          members.forEach(id -> taken.add(Fingerprints.of(id)));
          garbage.add(each);
        }
      }
    }
    return garbage;
  }

  private void sweep(Round round, SweptBranch snapshot, List<Garbage> garbage) {
    long flagged = terms.times.get(Step.CONDEMN, () -> round.condemn(snapshot, garbage));
    long fenced = fence.applyAsLong(flagged);
    List<Garbage> ready = garbage;
    if (fenced < flagged) {
      Map<Boolean, List<Garbage>> byReadiness = round.byReadiness(garbage, fenced);
      ready = byReadiness.getOrDefault(true, List.of());
      long deferred =
          branch.lane().offload(() -> defer(byReadiness.getOrDefault(false, List.of()))).await();
      pass.setDeferred(pass.getDeferred() + deferred);
    }
    if (!ready.isEmpty()) {
      List<String> spared =
          round.remove(
              ready,
              claimedByForks(ready.stream().flatMap(each -> Round.membersOf(each).stream())),
              fenced,
              removals.andThen(ids -> pass.setCollected(pass.getCollected() + ids.size())));
      passOver(spared.stream());
      pass.setRescued(pass.getRescued() + spared.size());
    }
  }

  private Set<String> claimedByForks(Stream<String> ids) {
    return terms.times.get(Step.DELETE, () -> ForksClaims.among(ids, branch, advice, old));
  }

  /** Returns how many entities they have. */
  private long defer(List<Garbage> deferred) {
    if (deferredLately.size() > terms.deferredMax()) {
      deferredLately.clear();
    }
    int before = deferredLately.size();
    for (Garbage each : deferred) {
      flags.leaveStanding(each, terms.deferredMax());
      Round.membersOf(each).forEach(id -> deferredLately.add(Fingerprints.of(id)));
    }
    return deferredLately.size() - before;
  }

  private void claim(long bytes) {
    memory.claim(bytes, branch.lane());
  }

  private void passOver(Stream<String> ids) {
    // A component's seeds are adjacent, so only the latest ones are likely to come up again.
    if (surveyed.size() > terms.deferredMax()) {
      surveyed.clear();
    }
    ids.forEach(id -> surveyed.add(Fingerprints.of(id)));
  }

  private boolean isNew(String id) {
    long entity = Fingerprints.of(id);
    return !surveyed.contains(entity) && !deferredLately.contains(entity);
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
      List<String> from = starts;
      boolean downstreamToo = steps == 0;
      terms.times.run(Step.SURVEY, () -> survey.explore(from, downstreamToo));
      String next = survey.sourceLeftOut();
      if (next == null) {
        next = survey.targetLeftOut();
      }
      boolean anyDoomed = !survey.doomed().isEmpty();
      boolean removed = anyDoomed && sweep(survey);
      if (next == null || (!removed && (anyDoomed || survey.sourceLeftOut() == null))) {
        passOver(survey.members());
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
    long flagged = terms.times.get(Step.CONDEMN, sweep::condemn);
    long fenced = fence.applyAsLong(flagged);
    if (fenced < flagged) {
      int condemned = doomed.cardinality();
      sweep.spareUnfenced(fenced);
      pass.setDeferred(pass.getDeferred() + condemned - doomed.cardinality());
      deferredLarge = true;
    }
    BitSet rescued = (BitSet) doomed.clone();
    if (!claimedByForks(survey.ids(doomed)).isEmpty()) {
      doomed.clear();
    }
    terms.times.run(Step.DELETE, () -> sweep.delete(fenced));
    rescued.andNot(doomed);
    pass.setCollected(pass.getCollected() + doomed.cardinality());
    pass.setRescued(pass.getRescued() + rescued.cardinality());
    Iterators.partition(survey.ids(rescued).iterator(), IDS_AT_ONCE)
        .forEachRemaining(flags::liftFrom);
    Iterators.partition(survey.ids(doomed).iterator(), IDS_AT_ONCE).forEachRemaining(removals);
    return !doomed.isEmpty();
  }

  private void reportEndlessCycle(String member) {
    metEndlessCycle = true;
    pass.setProblem(
        "the garbage around '%s' on branch '%s' has a cycle whose ids take over %s MiB; %s"
            .formatted(
                member, branch.name(), terms.largeBytes() >> 20, "give the nodes larger heaps"));
  }
}
