package org.branchgraph.bench.probe;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableMap;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import org.branchgraph.api.Pass;
import org.branchgraph.bench.Passes;
import org.branchgraph.bench.Tasks;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;

/** Collection passes over 10 million links, 100,000 deep: alone, with forks, and beside commits. */
final class PassProbe {
  /** Short, since what is younger is a root, and the mark would have no depth to follow. */
  static final Duration RETENTION = Duration.ofSeconds(5);

  private static final int ENTITIES = 3_340_000;
  private static final int LINKS_PER_ENTITY = 3;
  private static final int DEPTH = 100_000;
  private static final int FORKS = 3000;
  private static final int EDITS_PER_FORK = 20;
  private static final int PASSES = 3;
  private static final int CLIENTS = 16;

  private final Database database;
  private final River river;
  private long links;

  private PassProbe(Database database, River river) {
    this.database = database;
    this.river = river;
  }

  static Map<String, Double> run(Setting setting) {
    Database database = setting.database();
    River river =
        River.load(database, setting.scaled(ENTITIES), LINKS_PER_ENTITY, setting.scaled(DEPTH));
    PassProbe probe = new PassProbe(database, river);
    double alone = probe.medianSeconds();
    List<Branch> forks = river.fork(setting.scaled(FORKS));
    river.edit(forks, EDITS_PER_FORK);
    double forked = probe.medianSeconds();
    double idleMillis = probe.commitP99(forks, setting.period());
    double busyMillis;
    try (Passes _ = Passes.dry(database)) {
      busyMillis = probe.commitP99(forks, setting.period());
    }
    return ImmutableMap.of(
        "pass_seconds", alone,
        "pass_links_per_second", probe.links / alone,
        "pass_with_forks_seconds", forked,
        "commit_p99_ms", idleMillis,
        "commit_p99_in_pass_ms", busyMillis);
  }

  private double medianSeconds() {
    Tasks.sleep(RETENTION);
    pass();
    return Quantiles.median().compute(Stream.generate(this::pass).limit(PASSES).toList());
  }

  private double pass() {
    Pass pass;
    do {
      // Within a retention of the last mark, which may be the cluster's own, a pass needs none.
      Tasks.sleep(RETENTION);
      pass = Passes.runOne(database);
    } while (pass.getWorkers() == 0 && pass.getProblem().isEmpty());
    checkState(pass.getProblem().isEmpty(), "a pass failed: %s", pass.getProblem());
    checkState(pass.getCollected() == 0, "a pass removed reachable entities");
    links = pass.getLinks();
    checkState(links >= river.entities(), "a pass missed links");
    return pass.getSeconds();
  }

  private double commitP99(List<Branch> forks, Duration period) {
    Histogram nanos = new SynchronizedHistogram(3);
    Runnable commit =
        () -> river.editOne(forks.get(ThreadLocalRandom.current().nextInt(forks.size())));
    Tasks.forEach(CLIENTS, CLIENTS, unused -> nanos.add(Timing.of(period, commit).nanos()));
    return new Timing(nanos).millisAt(99);
  }
}
