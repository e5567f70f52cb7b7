package org.branchgraph.bench;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.branchgraph.bench.Tally.Kind;
import org.branchgraph.client.Database;

/** Runs the mix on one generation of scenarios, a period at a time. */
final class Traffic {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long LOSS_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long LATE_NANOS_MAX = TimeUnit.SECONDS.toNanos(2);
  private static final int OPERATIONS_PER_DRIVER = 100_000;
  private static final double RAMP_START = 0.1;
  private static final int IN_FLIGHT_MAX = 500_000;
  private static final int BLOCKED_THREADS_MAX = 10_000;

  /** More waiting clients than this run on virtual threads, as a program's would. */
  private static final int OWN_THREADS_MAX = 64;

  private static final Duration CHURN_LIFE = Duration.ofMillis(500);

  /** How operations are started. Rates and clients are for all processes together. */
  sealed interface Load {}

  /** Arrivals at random, whatever became of earlier ones. */
  record Open(double operationsPerSecond, boolean stopsWhenLost) implements Load {}

  /** Each client waits for its answer. */
  record Closed(int clients) implements Load {}

  private final Workload workload;
  private final Basin basin;
  private final Database database;
  private final Team team;
  private final Scenarios scenarios;
  private final Audit audit;
  private final SplittableRandom seeds;
  private final int inFlightMax;
  private final Semaphore inFlight;
  private final Map<Database, ExecutorService> threadsByClient = new ConcurrentHashMap<>();
  private int churned;
  private volatile boolean stopped;

  Traffic(
      Workload workload,
      Database database,
      Team team,
      Scenarios scenarios,
      Audit audit,
      SplittableRandom seeds) {
    this.workload = workload;
    this.basin = new Basin(workload.graph(), workload.seed());
    this.database = database;
    this.team = team;
    this.scenarios = scenarios;
    this.audit = audit;
    this.seeds = seeds;
    inFlightMax = workload.blocking() ? BLOCKED_THREADS_MAX : IN_FLIGHT_MAX;
    inFlight = new Semaphore(inFlightMax);
  }

  /** Whether the current period was given up. */
  boolean isStopped() {
    return stopped;
  }

  /** Waits until the period is given up, or until this reading of {@link System#nanoTime}. */
  void awaitStop(long nanos) {
    for (long now; !stopped && (now = System.nanoTime()) < nanos; ) {
      Tasks.sleepUntil(Math.min(nanos, now + LOSS_CHECK_NANOS));
    }
  }

  /**
   * Runs a warm-up and, without a break, a counted period.
   *
   * @param beside runs during both, and gets the period's tally
   * @return the tally of all processes
   */
  Tally run(Load load, double warmupSeconds, double seconds, Consumer<Tally> beside) {
    team.meet("start");
    stopped = false;
    long from = System.nanoTime() + (long) (warmupSeconds * 1e9);
    long to = from + (long) (seconds * 1e9);
    var tally =
        workload.fineTimeline()
            ? new Tally(from, to, TimeUnit.SECONDS.toNanos(1))
            : new Tally(from, to);
    List<Runnable> tasks = new ArrayList<>();
    switch (load) {
      case Open open -> addDrivers(tasks, open, tally);
      case Closed closed -> addClients(tasks, closed.clients, tally);
    }
    Draws churnDraws = newDraws();
    tasks.add(() -> churn(churnDraws, tally));
    tasks.add(() -> beside.accept(tally));
    Tasks.together(tasks);
    inFlight.acquireUninterruptibly(inFlightMax);
    inFlight.release(inFlightMax);
    threadsByClient.values().forEach(ExecutorService::close);
    threadsByClient.clear();
    audit.awaitSamples();
    return tally.merged(team);
  }

  private void addClients(List<Runnable> tasks, int clients, Tally tally) {
    for (int client = team.part(); client < clients; client += team.size()) {
      Draws draws = newDraws();
      Operations operations = operations(draws, tally, Calls.BLOCKING);
      Runnable loop =
          () -> {
            for (long now; (now = System.nanoTime()) < tally.to(); ) {
              operations.start(draws.scenario(), now).join();
            }
          };
      tasks.add(clients <= OWN_THREADS_MAX ? onOwnThread("bench-caller", loop) : loop);
    }
  }

  private void addDrivers(List<Runnable> tasks, Open load, Tally tally) {
    double rate = load.operationsPerSecond / team.size();
    int cores = Runtime.getRuntime().availableProcessors();
    int drivers = Math.clamp((long) Math.ceil(rate / OPERATIONS_PER_DRIVER), 1, cores);
    for (int i = 0; i < drivers; i++) {
      Draws draws = newDraws();
      // On a thread of its own: a driver that is behind never gives way to virtual threads.
      tasks.add(onOwnThread("bench-driver", () -> drive(draws, rate / drivers, tally)));
    }
    if (load.stopsWhenLost) {
      tasks.add(() -> stopWhenLost(rate, tally));
    }
  }

  private static Runnable onOwnThread(String name, Runnable task) {
    return () ->
        CompletableFuture.runAsync(task, Thread.ofPlatform().name(name).daemon()::start).join();
  }

  private void drive(Draws draws, double rate, Tally tally) {
    Calls calls = workload.blocking() ? Calls.blockingOn(this::threadsOf) : Calls.PIPELINED;
    Operations operations = operations(draws, tally, calls);
    long now = System.nanoTime();
    long began = now;
    double rampNanos = Math.min(workload.rampSeconds() * 1e9, tally.from() - began);
    // A scenario's client is in one generator. So each draws from the whole load, and keeps its
    // own.
    boolean dealt = workload.dealsOutClients(team.size());
    int clients = requireNonNullElse(workload.separateClients(), 1);
    double drawn = dealt ? rate * team.size() : rate;
    for (long due = now; !stopped; ) {
      double share = due - began >= rampNanos ? 1 : Math.max(RAMP_START, (due - began) / rampNanos);
      due += (long) (draws.random().nextExponential() * 1e9 / (share * drawn));
      if (due >= tally.to()) {
        return;
      }
      Scenario scenario = dealt ? draws.scenarioOf(team, clients) : draws.scenario();
      if (scenario == null) {
        continue;
      }
      if (due > now && due > (now = System.nanoTime())) {
        // Waking for every arrival would cost more than sending it. The wait counts as latency.
        Tasks.sleepUntil(Math.max(due, now + TICK_NANOS));
      }
      // A generator that is behind would otherwise go on for as long as it takes to catch up.
      if (System.nanoTime() - due > LATE_NANOS_MAX) {
        tally.refused(due, "the generator could not keep up");
      } else if (inFlight.tryAcquire()) {
        operations.start(scenario, due).whenComplete((done, error) -> inFlight.release());
      } else {
        tally.refused(due, "the generator has too many operations in flight");
      }
    }
  }

  /** A client gets another thread whenever all that it has are blocked. */
  private Executor threadsOf(Database client) {
    return threadsByClient.computeIfAbsent(
        client,
        unused ->
            Executors.newCachedThreadPool(
                Thread.ofPlatform().name("bench-caller").daemon().factory()));
  }

  private void stopWhenLost(double rate, Tally tally) {
    Workload.Mix mix = workload.mix();
    double perWeight = rate * tally.seconds() / (mix.weakEdit() + mix.weakRead() + mix.strong());
    Map<Kind, Double> weights =
        Map.of(
            Kind.WEAK_EDIT,
            mix.weakEdit(),
            Kind.WEAK_READ,
            mix.weakRead(),
            Kind.STRONG,
            mix.strong());
    while (System.nanoTime() < tally.to()) {
      if (tally.isLost(kind -> perWeight * weights.getOrDefault(kind, 0.0))) {
        tally.add(Tally.Sum.CUT_SHORT, 1);
        stopped = true;
        return;
      }
      Tasks.sleepUntil(System.nanoTime() + LOSS_CHECK_NANOS);
    }
  }

  private void churn(Draws draws, Tally tally) {
    double rate = workload.branches().churnPerSecond() / team.size();
    if (rate == 0) {
      return;
    }
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      long due = System.nanoTime() + (long) (draws.random().nextDouble() * 1e9 / rate);
      for (; due < tally.to() && !stopped; due += (long) (1e9 / rate)) {
        Tasks.sleepUntil(due);
        String name = scenarios.prefix() + "churn-" + team.part() + "-" + churned++;
        var own = new Draws(workload, scenarios, draws.random().split());
        long forkDue = due;
        threads.execute(() -> forkEditAndDelete(name, own, forkDue, tally));
      }
    }
  }

  private void forkEditAndDelete(String name, Draws draws, long due, Tally tally) {
    try {
      var fork = new Scenario(List.of(scenarios.main().branch().fork(name)));
      tally.answered(Kind.FORK, due, System.nanoTime());
      var edits = new WeakEdits(workload, basin, team, draws);
      Patience.commit(fork.branch(), tx -> edits.addTo(tx, fork));
      Tasks.sleep(CHURN_LIFE);
      Patience.delete(database, name);
    } catch (RuntimeException e) {
      tally.refused(due, String.valueOf(e.getMessage()));
      audit.judge("forking, editing and deleting " + name, e);
    }
  }

  private Draws newDraws() {
    return new Draws(workload, scenarios, seeds.split());
  }

  private Operations operations(Draws draws, Tally tally, Calls calls) {
    var edits = new WeakEdits(workload, basin, team, draws);
    return new Operations(workload, draws, edits, audit, tally, calls);
  }
}
