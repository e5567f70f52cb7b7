package org.branchgraph.torture;

import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.bench.Mirrors;
import org.branchgraph.bench.Passes;
import org.branchgraph.bench.Patience;
import org.branchgraph.bench.Tasks;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.torture.check.Promise;
import org.branchgraph.torture.check.Verdict.Demands;
import org.branchgraph.torture.check.Verdict.Evidence;
import org.branchgraph.torture.fault.FaultKind;
import org.branchgraph.torture.work.Recorder;
import org.branchgraph.torture.work.Revivals;
import org.branchgraph.torture.work.StaleHandles;
import org.branchgraph.torture.work.Studies;
import org.branchgraph.torture.work.Transactions;

/** The scenarios in which clients keep working while faults come and go. */
final class UnderFaults {
  private static final int STUDIES_AT_ONCE = 6;
  private static final Duration POLL = Duration.ofMillis(500);
  private static final List<FaultKind> PARTNER_FAULTS = List.of(FaultKind.KILL, FaultKind.RESTART);

  private final Stage stage;
  private final Recorder recorder;
  private final Database database;
  private final SplittableRandom seeds;
  private final Duration retention;
  private final Map<Evidence, Long> least = new EnumMap<>(Evidence.class);
  private final boolean allNodesHoldEverything;
  private int faultsMin;

  UnderFaults(Stage stage, Recorder recorder) {
    this.stage = stage;
    this.recorder = recorder;
    if (stage.disconnected()) {
      recorder.allowWithheldStamps();
    }
    this.database = stage.source().database();
    this.seeds = new SplittableRandom(stage.seed());
    ClusterStatus status =
        database.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance());
    this.retention = Duration.ofMillis(status.getRetentionMillis());
    this.allNodesHoldEverything = status.getNodesCount() == status.getReplicas();
  }

  /** As {@link #mixed}, but it goes on until every fault has come, and must test every promise. */
  Demands promises() {
    List<FaultKind> faults = possibleFaults(stage.source(), stage.faults());
    faultsMin = faults.size();
    Set<Promise> tested =
        EnumSet.complementOf(EnumSet.range(Promise.PROGRESS, Promise.NO_SURPRISES));
    if (faults.stream().noneMatch(FaultKind::takesMajority)) {
      tested.remove(Promise.MAJORITY);
    }
    if (faults.stream().noneMatch(FaultKind::isolates) || !allNodesHoldEverything) {
      tested.remove(Promise.PARTITION_READS);
    }
    if (stage.partner() == null) {
      tested.remove(Promise.MIRRORS);
    }
    if (stage.disconnected()) {
      tested.removeAll(EnumSet.of(Promise.LAG, Promise.OWN_COMMITS, Promise.SNAPSHOT_AGE));
    }
    if (!Revivals.fallDue(retention)) {
      tested.removeAll(EnumSet.of(Promise.COLLECTION, Promise.GARBAGE));
    }
    if (stage.shared()) {
      tested.remove(Promise.RESTORES);
    }
    return new Demands(Recorder.CALL_MAX, mixed(), tested);
  }

  /** Returns the evidence that the history must hold. */
  Map<Evidence, Long> mixed() {
    Stage.Side partner = stage.partner();
    Mirrors mirrors =
        partner == null ? null : new Mirrors(database, partner.database(), recorder.name("origin"));
    try (var transactions = new Transactions(recorder, database, seeds.split())) {
      List<Runnable> loops = transactions.loops();
      demandPerMinute(300, Evidence.STRONG_COMMITS, Evidence.WEAK_COMMITS, Evidence.WEAK_READS);
      demandPerMinute(6, Evidence.PAST_READS, Evidence.FORKS);
      var studies = new Studies(recorder, database, retention, stage.shared(), seeds.split());
      loops.addAll(studies.loops(STUDIES_AT_ONCE));
      if (!stage.shared()) {
        loops.add(
            studies.restoringLoop(
                stage.commands(), stage.source().config(), transactions::readRestored));
      } else {
        stage.progress().accept("Skipping restores, which would copy all of main");
      }
      loops.add(transactions.pipeliningLoop());
      loops.add(new StaleHandles(recorder, database).loop());
      Runnable syncAgain = () -> {};
      if (partner != null && mirrors != null) {
        loops.addAll(transactions.mirrorLoops(mirrors, partner.database()));
        loops.add(
            faultsOn(
                partner, PARTNER_FAULTS, done -> recorder.isStopped(), Duration.ofSeconds(10)));
        demandPerMinute(3, Evidence.SYNCS, Evidence.MIRROR_READS);
        syncAgain = () -> transactions.finishMirrors(mirrors, partner.database());
      }
      Revivals revivals = null;
      if (Revivals.fallDue(retention)) {
        revivals = new Revivals(recorder, database, retention, 400);
        loops.addAll(revivals.loops(24, seeds));
        demandPerMinute(6, Evidence.GROUPS_KEPT, Evidence.GROUPS_COLLECTED);
      } else {
        stage.progress().accept("Skipping revivals, which need a retention of at most 30 s");
      }
      runWithFaults(loops, revivals == null ? kind -> 0 : revivals::pending);
      if (studies.cutShort() > 0) {
        stage.progress().accept(studies.cutShort() + " studies ran out of time at a merge");
      }
      transactions.finishPipelines();
      syncAgain.run();
      transactions.finish();
      deleteStrayForks();
      if (revivals != null) {
        // A mirror's base is pinned at the source, along with what was reachable then.
        revivals.finish(
            mirrors == null ? () -> {} : () -> mirrors.sync(List.of("main"), 0, moved -> {}));
      }
    }
    return least;
  }

  Map<Evidence, Long> collector() {
    if (!Revivals.fallDue(retention)) {
      throw new IllegalArgumentException("this scenario needs a retention of at most 30 s");
    }
    var revivals = new Revivals(recorder, database, retention, stage.scaled(20_000, 100));
    demandPerMinute(20, Evidence.GROUPS_KEPT, Evidence.GROUPS_COLLECTED);
    try (var transactions = new Transactions(recorder, database, seeds.split())) {
      List<Runnable> loops = transactions.confinedReaders();
      loops.addAll(revivals.loops(stage.scaled(100, 30), seeds));
      runWithFaults(loops, revivals::pending);
    }
    deleteStrayForks();
    revivals.finish(() -> {});
    return least;
  }

  /**
   * Work and faults go on until the time is up and the floors are met, or the allowance is spent.
   */
  private void runWithFaults(List<Runnable> loops, ToIntFunction<Evidence> pending) {
    stage
        .progress()
        .accept("Running for " + stage.duration().toSeconds() + " s from " + Instant.now());
    long end = System.nanoTime() + stage.duration().toNanos();
    var allowance = new Allowance(stage.duration());
    BooleanSupplier isOver =
        () -> System.nanoTime() > end && (meetsFloors(pending) || allowance.isSpent());
    Runnable faults =
        faultsOn(
            stage.source(),
            stage.faults(),
            done -> done >= faultsMin && isOver.getAsBoolean(),
            Duration.ZERO);
    loops.add(
        () -> {
          try {
            faults.run();
            Tasks.sleepUntil(end);
            while (!isOver.getAsBoolean()) {
              Tasks.sleep(POLL);
            }
          } finally {
            recorder.stop();
          }
        });
    boolean collects = !stage.shared() || Revivals.fallDue(retention);
    try (allowance;
        Passes passes = collects ? new Passes(database) : null) {
      Tasks.together(loops);
    }
    stage.progress().accept("Reading everything back, and waiting for the garbage to go");
  }

  private boolean meetsFloors(ToIntFunction<Evidence> pending) {
    return least.entrySet().stream()
        .allMatch(
            floor ->
                floor.getKey().countIn(recorder.history()) + pending.applyAsInt(floor.getKey())
                    >= floor.getValue());
  }

  private Runnable faultsOn(
      Stage.Side side, List<FaultKind> kinds, IntPredicate enough, Duration gap) {
    Consumer<String> progress =
        side == stage.source()
            ? stage.progress()
            : line -> stage.progress().accept(line + " (partner)");
    return side.nemesis(recorder.history(), seeds.split(), progress)
        .<Runnable>map(nemesis -> () -> nemesis.run(nemesis.possible(kinds), gap, enough))
        .orElse(() -> {});
  }

  private List<FaultKind> possibleFaults(Stage.Side side, List<FaultKind> kinds) {
    return side.nemesis(recorder.history(), seeds.split(), line -> {})
        .map(nemesis -> nemesis.possible(kinds))
        .orElse(List.of());
  }

  /** A fork whose reply was lost exists, and keeps what was reachable when it was made. */
  private void deleteStrayForks() {
    Patience.get(database::branches).stream()
        .map(Branch::name)
        .filter(
            name ->
                name.startsWith(recorder.name("fork")) || name.startsWith(recorder.name("revival")))
        .forEach(name -> Patience.delete(database, name));
  }

  private void demandPerMinute(long count, Evidence... kinds) {
    for (Evidence kind : kinds) {
      least.put(kind, Math.max(1, count * stage.duration().toSeconds() / 60));
    }
  }
}
