package org.branchgraph.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;

/**
 * Has this generator's code compiled before a mix that starts at its full rate. It runs that mix on
 * a small cluster of its own, so the nodes under test stay as cold as they were.
 */
final class Rehearsal implements AutoCloseable {
  private static final int ROUNDS_MIN = 5;

  /** Each round has new clients and forks, as the mix's first second will. */
  private static final double ROUND_SECONDS = 4;

  private static final Duration POLL = Duration.ofMillis(50);

  /** The processor time is meant for this process's compiler. */
  private static final List<String> NODE_JVM_OPTIONS =
      List.of("-XX:TieredStopAtLevel=1", "-Xmx512m", "-Xms512m");

  private final Workload workload;
  private final Progress progress;
  private final CompletableFuture<Boolean> begun = new CompletableFuture<>();
  private final CompletableFuture<?> done;
  private volatile int roundsWanted = Integer.MAX_VALUE;
  private long answered;

  /** Starts and loads the cluster in the background. */
  Rehearsal(Workload workload, Venue venue, Progress progress) {
    this.workload = workload.forRehearsal();
    this.progress = progress;
    done =
        venue.rehearses()
            ? CompletableFuture.runAsync(
                () -> run(!venue.config().ca().isEmpty()), Thread::startVirtualThread)
            : CompletableFuture.completedFuture(false);
  }

  void begin() {
    begun.complete(true);
  }

  /** Returns once it has had its least number of rounds, and its nodes are gone. */
  void finish() {
    endAfter(ROUNDS_MIN);
  }

  @Override
  public void close() {
    endAfter(0);
  }

  private void endAfter(int rounds) {
    roundsWanted = rounds;
    begin();
    done.join();
  }

  private void run(boolean tls) {
    ClusterSpec spec =
        ClusterSpec.defaults()
            .withJvmOptions(NODE_JVM_OPTIONS)
            .withNodeOptions(tls ? List.of("--tls") : List.of());
    try (var scratch = new Scratch(0)) {
      LocalCluster cluster = scratch.start(List.of(spec)).getFirst();
      try (Database database =
          Database.connect(Config.load(cluster.clientConfig()).withStreams(1))) {
        Branch main = Patience.get(() -> database.branch("main"));
        Bench.load(workload.graph(), workload.seed(), database, main);
        Branch base = main.fork("base");
        begun.join();
        for (int round = 0; round < roundsWanted; round++) {
          runRound(round, main, base);
        }
      }
      progress.accept("  This process has rehearsed " + answered + " operations");
    } catch (IOException | RuntimeException e) {
      // A cold generator only makes the figures worse.
      progress.accept("  This process's rehearsal was cut short: " + e);
    }
  }

  private void runRound(int round, Branch main, Branch base) {
    Database database = main.database();
    Team team = Team.alone(database);
    try (var clients = new Clients(workload, database, team)) {
      Scenario trunk = clients.onMain(main.info());
      var scenarios =
          Scenarios.fork(database, clients, team, workload.branches(), trunk, base, round + "-");
      var audit = new Audit(database, scenarios, new Findings());
      var traffic =
          new Traffic(workload, database, team, scenarios, audit, new SplittableRandom(round));
      var load = new Traffic.Open(workload.operationsPerSecond(), false, List.of());
      Tally tally =
          traffic.run(
              load,
              0,
              ROUND_SECONDS,
              counted -> {
                while (round < roundsWanted && System.nanoTime() < counted.to()) {
                  Tasks.sleep(POLL);
                }
                traffic.stop();
              });
      answered += tally.get(Tally.Sum.ANSWERED);
      if (round + 1 < roundsWanted) {
        database.deleteBranches(
            scenarios.forks().stream().map(fork -> fork.branch().name()).toList());
      }
    }
  }
}
