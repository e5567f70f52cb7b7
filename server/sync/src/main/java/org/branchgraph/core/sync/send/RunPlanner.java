package org.branchgraph.core.sync.send;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.branchgraph.api.HeldBranch;
import org.branchgraph.api.Holdings;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.Run;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.SourceBranch;
import org.branchgraph.api.SyncPlan;
import org.branchgraph.api.UnfinishedRun;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.LostCommits;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.RevivedMirrors;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.sync.Sending;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.Histories;
import org.branchgraph.core.sync.lineage.KeptBases;
import org.branchgraph.core.sync.lineage.RunVerdict;
import org.branchgraph.core.sync.lineage.Runs;
import org.branchgraph.core.sync.lineage.SentLog;
import org.branchgraph.core.sync.lineage.SyncPins;
import org.branchgraph.core.sync.lineage.TimelineAnnotator;
import org.branchgraph.core.sync.lineage.TimelineStamp;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/**
 * Decides which runs take a partner from what it holds to the goals. A fork's run starts from the
 * stamp that it was forked at, so that only its own layer travels, and its parent's run stops there
 * on the way. Forks are therefore planned before their parents. Merge bases travel likewise.
 */
final class RunPlanner {
  /** One branch that is asked for, or that such a branch descends from or has merged. */
  private static final class Subject {
    final Branch branch;
    final @Nullable Layer origin;

    /** The partner's stamps that this cluster vouches for, and its others. */
    final NavigableSet<Long> held = new TreeSet<>();

    final Set<Long> doubtful = new HashSet<>();
    final NavigableSet<Long> stops = new TreeSet<>();

    /** Its snapshots that merges on the partner may need. */
    final NavigableSet<Long> bases = new TreeSet<>();

    /** Those of any branch that the partner is to keep for this one's mirror. */
    final Set<Snapshot> listed = new LinkedHashSet<>();

    /** 0 unless it is asked for. */
    long goal;

    /** The last stamps of its mirror, and of the furthest of all its copies; 0 for none. */
    long mirrored;

    long furthest;

    Subject(Branch branch, @Nullable Layer origin) {
      this.branch = branch;
      this.origin = origin;
    }
  }

  private final CatalogView catalog;
  private final Retained retained;
  private final Depths depths;
  private final SentLog log;
  private final Histories histories;
  private final TimelineAnnotator annotator;
  private final boolean takeOver;
  private final long cluster;
  private final List<Snapshot> goals;
  private final Map<Integer, Subject> subjects = new LinkedHashMap<>();
  private final SortedMap<Integer, SyncPlan.Wave.Builder> waves = new TreeMap<>();

  RunPlanner(
      CatalogView catalog,
      Retained retained,
      Histories histories,
      List<NamedSnapshot> goals,
      boolean takeOver) {
    this.histories = histories;
    annotator = new TimelineAnnotator(catalog, histories);
    this.catalog = catalog;
    this.retained = retained;
    depths = new Depths(catalog);
    this.takeOver = takeOver;
    log = new SentLog(catalog);
    cluster = Runs.cluster(catalog);
    this.goals = Lists.transform(goals, NamedSnapshot::getSnapshot);
    this.goals.forEach(goal -> withAncestors(goal.getBranch()).goal = goal.getStamp());
  }

  private Subject withAncestors(int id) {
    Subject subject = subject(id);
    Layer origin = subject.origin;
    while (origin != null && !subjects.containsKey(origin.id())) {
      origin = subject(origin.id()).origin;
    }
    return subject;
  }

  private void addBases(List<Snapshot> mirrored) {
    SetMultimap<Integer, Snapshot> bases = SharedBases.of(catalog, goals, mirrored);
    goals.forEach(goal -> bases.putAll(goal.getBranch(), KeptBases.of(catalog, goal.getBranch())));
    bases.forEach(
        (goal, base) -> {
          Branch branch = Snapshots.branch(catalog, base.getBranch());
          // A damaged one may differ from what was merged.
          if (retained.holds(branch, base.getStamp())
              && !RevivedMirrors.isDamaged(branch, base.getStamp())) {
            withAncestors(base.getBranch()).bases.add(base.getStamp());
            subject(goal).listed.add(base);
          }
        });
  }

  private List<Snapshot> mirrored(Holdings holdings) {
    return holdings.getBranchesList().stream()
        .filter(held -> !held.getName().isEmpty() && held.getPublishedCount() > 0)
        .filter(
            held ->
                catalog.branch(held.getBranch().getId()) instanceof Branch branch
                    && Runs.identity(cluster, branch).equals(held.getBranch()))
        .map(held -> Snapshots.of(held.getBranch().getId(), held.getPublishedList().getLast()))
        .toList();
  }

  /** Finishes the partner's unfinished runs first, and stops at every fork and merge base. */
  List<SyncPlan.Wave> forPartner(Holdings holdings) {
    if (!takeOver) {
      requireNoneAhead(holdings);
    }
    addBases(mirrored(holdings));
    for (HeldBranch held : holdings.getBranchesList()) {
      note(held.getBranch(), held.getName(), sent(held));
    }
    Set<SourceBranch> resumed = new HashSet<>();
    for (UnfinishedRun unfinished : holdings.getUnfinishedList()) {
      Run run = unfinished.getRun();
      Subject subject = find(run.getBranch());
      if (subject != null && isWorthFinishing(subject, run) && resumed.add(run.getBranch())) {
        add(2 * depths.of(subject.branch), unfinished);
        note(run.getBranch(), run.getName(), sent(run));
      }
    }
    for (Subject subject : subjects.values()) {
      long start = start(subject);
      if (subject.goal > start) {
        subject.stops.addAll(retained.forkPoints(subject.branch).subSet(start + 1, subject.goal));
        subject.stops.removeAll(subject.doubtful);
      }
    }
    return plan(true);
  }

  private void requireNoneAhead(Holdings holdings) {
    Set<String> asked =
        subjects.values().stream()
            .filter(subject -> subject.goal != 0 && !subject.branch.getMirror())
            .map(subject -> subject.branch.getName())
            .collect(Collectors.toSet());
    for (HeldBranch held : holdings.getBranchesList()) {
      if (held.getBranch().getCluster() == cluster
          && asked.contains(held.getName())
          && held.getPublishedCount() > 0
          && mayBeAhead(held)) {
        throw INVALID_ARGUMENT.because(
            RunVerdict.ahead(
                holdings.getOrigin() + "/" + held.getName(), held.getPublishedList().getLast()));
      }
    }
  }

  /** A mirror ends at the stamp of a plan. */
  private boolean mayBeAhead(HeldBranch held) {
    TimelineStamp last = sent(held).getLast();
    Subject subject = find(held.getBranch());
    return !vouchesFor(subject == null ? null : subject.branch, last);
  }

  /** A machine that is rolled back with its memory stays in its timeline, but lacks the plan. */
  private boolean vouchesFor(@Nullable Branch branch, TimelineStamp sent) {
    boolean ofPlan = sent.plannedAt() == sent.stamp() && (branch == null || !branch.getMirror());
    return histories.vouchesFor(branch, sent) && !(ofPlan && log.denies(sent.stamp()));
  }

  private static List<TimelineStamp> sent(HeldBranch held) {
    return Lists.transform(
        held.getPublishedList(),
        stamp -> {
          boolean ends =
              !held.getName().isEmpty() && stamp.equals(held.getPublishedList().getLast());
          return new TimelineStamp(
              stamp,
              held.getTimelineOfOrDefault(stamp, 0),
              ends ? stamp : held.getPlannedAtOrDefault(stamp, 0));
        });
  }

  private static List<TimelineStamp> sent(Run run) {
    return Lists.transform(
        run.getStopsList(),
        stop ->
            new TimelineStamp(
                stop, run.getTimelineOfOrDefault(stop, 0), run.getPlannedAtOrDefault(stop, 0)));
  }

  /** Takes the partner to have what the export with that stamp is known to have sent. */
  List<SyncPlan.Wave> forFiles(long since) {
    addBases(SyncPins.exported(catalog));
    MirrorExportLog withMirrors = new MirrorExportLog(catalog, since, goals);
    for (Subject subject : subjects.values()) {
      doubtIfLost(subject.origin);
      Branch branch = subject.branch;
      if (since == 0 || subject.goal == 0) {
        continue;
      } else if (!withMirrors.isEmpty()) {
        noteExport(branch, withMirrors.stampOf(branch.getId()), true);
      } else if (!log.leftOut(branch, since)) {
        noteExport(branch, since, log.sent(branch, since));
      }
    }
    for (Sending.Base base : log.basesOf(since)) {
      Subject goal = subjects.get(base.getGoal());
      Subject source = subjects.get(base.getBranch());
      if (goal != null && source != null && goal.held.contains(since)) {
        note(
            Runs.identity(cluster, source.branch),
            "",
            List.of(histories.markOf(source.branch, base.getStamp())));
      }
    }
    return plan(false);
  }

  /** Refuses a stamp that the branch cannot go on from, unless the partner cannot have it. */
  private void noteExport(Branch branch, long stamp, boolean sent) {
    boolean mayHave =
        branch.getParent() == 0
            || (branch.getForkedAt() < stamp && SyncPins.everSent(catalog, branch));
    if (stamp == 0 || !mayHave) {
      return;
    } else if (stamp <= branch.getRestoredAt() || !retained.holds(branch, stamp)) {
      throw EXPIRED.because(
          "stamp %s of '%s' is no longer kept; export without --since"
              .formatted(stamp, branch.getName()));
    } else if (!branch.getMirror() && !log.knows(branch, stamp)) {
      throw INVALID_ARGUMENT.because(
          "stamp %s is of no export of this cluster's present history; export without --since"
              .formatted(stamp));
    } else if (sent) {
      note(
          Runs.identity(cluster, branch),
          branch.getName(),
          List.of(histories.markOf(branch, stamp)));
    }
  }

  /** The partner may have this fork point from before a revival, and would build on that copy. */
  private void doubtIfLost(@Nullable Layer forkPoint) {
    if (forkPoint != null && LostCommits.mayBeIn(catalog, forkPoint.id(), forkPoint.stamp())) {
      subject(forkPoint.id()).doubtful.add(forkPoint.stamp());
    }
  }

  private List<SyncPlan.Wave> plan(boolean direct) {
    List<Subject> forksFirst = new ArrayList<>(subjects.values());
    forksFirst.sort(Comparator.comparingInt(subject -> -depths.of(subject.branch)));
    for (Subject subject : forksFirst) {
      long start = start(subject);
      if (subject.goal > subject.mirrored) {
        subject.stops.add(subject.goal);
        stopAtMerges(subject, start);
      }
      int wave = 2 * depths.of(subject.branch) + 1;
      NavigableSet<Long> passed = passedBases(subject, start);
      if (!passed.isEmpty()) {
        long before =
            subject.held.headSet(passed.first(), false).descendingSet().stream()
                .filter(stamp -> retained.holds(subject.branch, stamp))
                .findFirst()
                .orElse(0L);
        add(wave, run(subject, before, passed).setDirect(direct));
      }
      if (!subject.stops.isEmpty()) {
        Run.Builder run = named(subject, run(subject, start, subject.stops)).setDirect(direct);
        // Files tell the source nothing of the mirror, and a relay has no record of the history.
        boolean partnerJudges = !direct || subject.branch.getMirror();
        add(wave, run.setSparesLostMirror(subject.goal != 0 && !takeOver && partnerJudges));
      }
    }
    return waves.values().stream().map(SyncPlan.Wave.Builder::build).toList();
  }

  /** The branches that merged it may follow later, and then the mirror cannot go back for them. */
  private void stopAtMerges(Subject subject, long start) {
    for (Pin pin : catalog.rows(CatalogTable.PINS, subject.branch.getId() + Pins.MERGE).values()) {
      long stamp = pin.getStamp();
      if (stamp > Math.max(start, subject.branch.getForkedAt())
          && stamp < subject.goal
          && !subject.doubtful.contains(stamp)) {
        subject.stops.add(stamp);
      }
      if (subject.stops.contains(stamp) || subject.held.contains(stamp)) {
        subject.listed.add(Snapshots.of(pin.getBranch(), stamp));
      }
    }
  }

  /**
   * Has the branch's run stop at the bases that the partner lacks. Returns those that it cannot.
   */
  private static NavigableSet<Long> passedBases(Subject subject, long start) {
    boolean moves = subject.goal == 0 || subject.goal > subject.mirrored;
    NavigableSet<Long> passed = new TreeSet<>();
    for (long stamp : subject.bases) {
      if (!subject.held.contains(stamp) && !subject.doubtful.contains(stamp)) {
        boolean onTheWay = moves && stamp > start && (subject.goal == 0 || stamp <= subject.goal);
        (onTheWay ? subject.stops : passed).add(stamp);
      }
    }
    return passed;
  }

  private Run.Builder named(Subject subject, Run.Builder run) {
    if (subject.goal != 0) {
      run.setName(subject.branch.getName());
      subject.branch.getPublishedList().stream()
          .filter(published -> published.getStamp() == subject.stops.last())
          .forEach(published -> run.setMirroredAt(published.getSettledAt()));
    }
    for (Snapshot base : subject.listed) {
      run.addBasesBuilder()
          .setSource(Runs.identity(cluster, subject(base.getBranch()).branch))
          .setStamp(base.getStamp());
    }
    return run;
  }

  private Run.Builder run(Subject subject, long start, NavigableSet<Long> stops) {
    return annotator.stopAt(from(subject, start, stops.first()), stops);
  }

  private Run.Builder from(Subject subject, long start, long firstStop) {
    Run.Builder run = Runs.describe(catalog, subject.branch);
    if (takeOver) {
      run.clearInheritedUntil();
    }
    Layer origin = subject.origin;
    if (start != 0) {
      return run.setBase(run.getBranch()).setBaseStamp(start);
    } else if (origin == null) {
      return run;
    }
    Subject parent = subject(origin.id());
    long base = baseIn(parent, origin.stamp(), firstStop);
    if (base != origin.stamp()) {
      // The parent of the run's copy would not tell its ancestors.
      run.setDescent(new Descents(catalog).withAncestors(subject.branch));
    }
    return base == 0 ? run : run.setBase(Runs.identity(cluster, parent.branch)).setBaseStamp(base);
  }

  /**
   * The fork point, if the partner has it or will. If the parent's copy has passed it, the nearest
   * stamp that both sides have, and the difference travels too. Failing that, 0.
   */
  private long baseIn(Subject parent, long forkPoint, long firstStop) {
    if (parent.held.contains(forkPoint)) {
      return forkPoint;
    } else if (!parent.doubtful.contains(forkPoint)
        && forkPoint > start(parent)
        && (parent.goal == 0 || forkPoint <= parent.goal)) {
      parent.stops.add(forkPoint);
      return forkPoint;
    } else if (RevivedMirrors.isDamaged(parent.branch, forkPoint)) {
      // Without it, the records that it lacks would pass for the fork's deletions.
      parent.bases.add(forkPoint);
      return forkPoint;
    } else if (isRescuedFrom(parent, forkPoint)) {
      // Its records show a merge where the two histories parted.
      parent.bases.add(forkPoint);
      return forkPoint;
    }
    return parent.held.headSet(firstStop).stream()
        .filter(stamp -> retained.holds(parent.branch, stamp))
        .min(Comparator.comparingLong(stamp -> Math.abs(stamp - forkPoint)))
        .orElse(0L);
  }

  private boolean isRescuedFrom(Subject parent, long forkPoint) {
    return parent.branch.getMirror()
        && retained.holds(parent.branch, forkPoint)
        && histories.markOf(parent.branch, forkPoint).timeline() != 0
        && histories.isLost(View.layer(parent.branch, forkPoint, true));
  }

  /** The stamp of its own that the branch's run goes on from; 0 if it has to start afresh. */
  private long start(Subject subject) {
    boolean moves = subject.goal != 0 && subject.mirrored != 0;
    long last = moves ? subject.mirrored : subject.furthest;
    boolean usable = last != 0 && (moves || subject.goal == 0 || last < subject.goal);
    return usable && subject.held.contains(last) && retained.holds(subject.branch, last) ? last : 0;
  }

  private boolean isWorthFinishing(Subject subject, Run run) {
    Runs.check(run);
    Subject base = find(run.getBase());
    return (!Runs.isNamed(run) || (subject.goal != 0 && Runs.stamp(run) > subject.mirrored))
        && (!run.hasBase() || (base != null && retained.holds(base.branch, run.getBaseStamp())))
        && sent(run).stream().allMatch(stop -> canSend(subject, stop));
  }

  private boolean canSend(Subject subject, TimelineStamp sent) {
    return retained.holds(subject.branch, sent.stamp()) && vouchesFor(subject.branch, sent);
  }

  private void note(SourceBranch branch, String name, List<TimelineStamp> published) {
    Subject subject = find(branch);
    if (subject != null && !published.isEmpty()) {
      for (TimelineStamp sent : published) {
        (vouchesFor(subject.branch, sent) ? subject.held : subject.doubtful).add(sent.stamp());
      }
      // The partner may have a stamp from both histories, and build on either.
      subject.doubtful.forEach(subject.held::remove);
      subject.furthest = Math.max(subject.furthest, published.getLast().stamp());
      if (!name.isEmpty()) {
        subject.mirrored = Math.max(subject.mirrored, published.getLast().stamp());
      }
    }
  }

  private void add(int wave, Run.Builder run) {
    add(wave, Runs.whole(annotator.addHistories(run)));
  }

  private void add(int wave, UnfinishedRun run) {
    waves.computeIfAbsent(wave, unused -> SyncPlan.Wave.newBuilder()).addRuns(run);
  }

  private @Nullable Subject find(SourceBranch identity) {
    Subject subject = subjects.get(identity.getId());
    return subject != null && Runs.identity(cluster, subject.branch).equals(identity)
        ? subject
        : null;
  }

  private Subject subject(int id) {
    return subjects.computeIfAbsent(
        id,
        unused -> {
          Branch branch = Snapshots.branch(catalog, id);
          return new Subject(branch, Snapshots.origin(catalog, branch));
        });
  }
}
