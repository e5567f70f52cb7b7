package org.branchgraph.bench;

import static org.branchgraph.bench.Tasks.onOwnThread;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.bench.Tally.Kind;
import org.branchgraph.client.Database;
import org.jspecify.annotations.Nullable;

/** Runs the mix on one generation of scenarios, a period at a time. */
final class Traffic {
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long LOSS_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long LATE_NANOS_MAX = TimeUnit.SECONDS.toNanos(2);
  private static final int OPERATIONS_PER_DRIVER = 100_000;
  private static final double RAMP_START = 0.1;
  private static final int READS_TO_OPEN = 3;
  private static final int IN_FLIGHT_MAX = 500_000;
  private static final int BLOCKED_THREADS_MAX = 10_000;

  /** More waiting clients than this run on virtual threads, as a program's would. */
  private static final int OWN_THREADS_MAX = 64;

  private static final Duration CHURN_LIFE = Duration.ofMillis(500);

  /** How operations are started. Rates and clients are for all processes together. */
  sealed interface Load {}

  /** Arrivals at random, whatever became of earlier ones. */
  record Open(double operationsPerSecond, boolean stopsWhenLost, List<Period> periods)
      implements Load {}

  /** Each fork has an even share, and one caller that waits for each answer. */
  record Paced(double operationsPerSecond, Venue.@Nullable Python python) implements Load {}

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
  private final Map<Scenario, PythonCaller> pythonCallers = new ConcurrentHashMap<>();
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

  /** What this process and its callers in Python have used so far. */
  long cpuNanos() {
    return Stream.concat(
            Stream.of(ProcessHandle.current()),
            pythonCallers.values().stream().map(PythonCaller::process))
        .flatMap(process -> process.info().totalCpuDuration().stream())
        .mapToLong(Duration::toNanos)
        .sum();
  }

  /** Whether the current period was given up. */
  boolean isStopped() {
    return stopped;
  }

  /** Gives up the current period of an open load. */
  void stop() {
    stopped = true;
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
    try {
      if (load instanceof Paced paced && paced.python != null) {
        startPythonCallers(paced.python);
      } else {
        openScenarios();
      }
      return runPeriod(load, warmupSeconds, seconds, beside);
    } finally {
      pythonCallers.values().forEach(PythonCaller::close);
      pythonCallers.clear();
    }
  }

  /**
   * As a simulation reads its inputs before it steps. The first answer names the fork's leader, the
   * next its lane, and the last read opens the session with that.
   */
  private void openScenarios() {
    double[] shares = scenarios.deal().sharesOf(team.part());
    List<Scenario> own =
        IntStream.range(1, shares.length)
            .filter(scenario -> shares[scenario] > 0)
            .mapToObj(scenarios.all()::get)
            .toList();
    for (int i = 0; i < READS_TO_OPEN; i++) {
      Tasks.forEach(
          own, Scenarios.WIDTH, fork -> Patience.read(fork.branch(), tx -> tx.get(Basin.id(0))));
    }
  }

  private void startPythonCallers(Venue.Python python) {
    Tasks.forEach(
        ownForks(),
        Runtime.getRuntime().availableProcessors(),
        fork -> pythonCallers.put(fork, new PythonCaller(python, workload, fork.branch())));
  }

  private List<Scenario> ownForks() {
    List<Scenario> forks = scenarios.forks();
    return IntStream.range(0, forks.size())
        .filter(fork -> scenarios.deal().firstOf(fork) == team.part())
        .mapToObj(forks::get)
        .toList();
  }

  private Tally runPeriod(Load load, double warmupSeconds, double seconds, Consumer<Tally> beside) {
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
      case Paced paced -> addPacedCallers(tasks, paced.operationsPerSecond, tally);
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
      Operations operations = operations(draws, tally, new JavaCaller(workload, Calls.BLOCKING));
      Runnable loop =
          () -> {
            for (long now; (now = System.nanoTime()) < tally.to(); ) {
              operations.start(draws.scenario(), now).join();
            }
          };
      tasks.add(asOneOf(clients, loop));
    }
  }

  private void addPacedCallers(List<Runnable> tasks, double rate, Tally tally) {
    List<Scenario> forks = ownForks();
    for (Scenario fork : forks) {
      Draws draws = newDraws();
      Caller python = pythonCallers.get(fork);
      Operations operations =
          operations(
              draws, tally, python != null ? python : new JavaCaller(workload, Calls.BLOCKING));
      var pace = new Pace(tally, rate / scenarios.forks().size(), draws.random().nextDouble());
      Runnable loop =
          () -> {
            Ramp ramp = new Ramp(workload, tally);
            for (long now; (now = System.nanoTime()) < tally.to(); ) {
              long due = pace.next(now, ramp.shareAt(now));
              Tasks.sleepUntil(Math.min(due, tally.to()));
              if (due < tally.to()
                  && operations.start(draws.mainOr(fork), System.nanoTime()).join()) {
                pace.answered();
              }
            }
            pace.judge();
          };
      tasks.add(asOneOf(forks.size(), loop));
    }
  }

  private static Runnable asOneOf(int callers, Runnable loop) {
    return callers <= OWN_THREADS_MAX ? onOwnThread("bench-caller", loop) : loop;
  }

  /** The rise of the load at the start of the warm-up. */
  private record Ramp(long began, double nanos) {
    Ramp(Workload workload, Tally tally) {
      this(
          System.nanoTime(),
          Math.min(workload.rampSeconds() * 1e9, tally.from() - System.nanoTime()));
    }

    double shareAt(long time) {
      return time - began >= nanos ? 1 : Math.max(RAMP_START, (time - began) / nanos);
    }
  }

  private void addDrivers(List<Runnable> tasks, Open load, Tally tally) {
    double[] shares = scenarios.deal().sharesOf(team.part());
    double rate = load.operationsPerSecond * Arrays.stream(shares).sum();
    int cores = Runtime.getRuntime().availableProcessors();
    int drivers = Math.clamp((long) Math.ceil(rate / OPERATIONS_PER_DRIVER), 1, cores);
    for (int i = 0; i < drivers && rate > 0; i++) {
      Draws draws = newDraws();
      // On a thread of its own: a driver that is behind never gives way to virtual threads.
      tasks.add(
          onOwnThread(
              "bench-driver", () -> drive(draws, shares, rate / drivers, load.periods, tally)));
    }
    if (load.stopsWhenLost) {
      tasks.add(() -> stopWhenLost(rate, tally));
    }
  }

  private void drive(Draws draws, double[] shares, double rate, List<Period> periods, Tally tally) {
    Calls calls = workload.blocking() ? Calls.blockingOn(this::threadsOf) : Calls.PIPELINED;
    Operations operations = operations(draws, tally, new JavaCaller(workload, calls));
    var ramp = new Ramp(workload, tally);
    long now = System.nanoTime();
    Supplier<Scenario> drawn = draws.scenariosBy(shares);
    for (long due = now; !stopped; ) {
      double share = ramp.shareAt(due) * Period.loadFactor(periods, due - tally.from());
      due += (long) (draws.random().nextExponential() * 1e9 / (share * rate));
      if (due >= tally.to()) {
        return;
      }
      Scenario scenario = drawn.get();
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
      try {
        var fork = new Scenario(List.of(scenarios.main().branch().fork(name)));
        tally.answered(Kind.FORK, due, System.nanoTime());
        var edits = new WeakEdits(workload, basin, team, draws);
        Patience.commit(fork.branch(), tx -> edits.addTo(Edits.of(tx), fork));
        Tasks.sleep(CHURN_LIFE);
      } finally {
        // A fork whose outcome is unknown may have been made.
        Patience.delete(database, name);
      }
    } catch (RuntimeException e) {
      tally.refused(due, String.valueOf(e.getMessage()));
      audit.judge("forking, editing and deleting " + name, e);
    }
  }

  private Draws newDraws() {
    return new Draws(workload, scenarios, seeds.split());
  }

  private Operations operations(Draws draws, Tally tally, Caller caller) {
    var edits = new WeakEdits(workload, basin, team, draws);
    return new Operations(workload, draws, edits, audit, tally, caller);
  }
}
