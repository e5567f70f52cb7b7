package org.branchgraph.torture;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import org.branchgraph.bench.Bench;
import org.branchgraph.bench.Patience;
import org.branchgraph.bench.Tasks;
import org.branchgraph.bench.Workload;
import org.branchgraph.client.Branch;
import org.branchgraph.client.ConflictException;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;
import org.branchgraph.torture.check.Event.Census;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Event.Outcome;
import org.branchgraph.torture.check.Event.Standing;
import org.branchgraph.torture.check.Event.Txn;
import org.branchgraph.torture.check.Event.Write;
import org.branchgraph.torture.check.Verdict.Evidence;
import org.branchgraph.torture.work.Recorder;

/**
 * Clients that share nothing but one hub. In each strong transaction one reads the hub and an
 * entity of its own, changes its own, and links it to the hub. None may meet a conflict.
 */
final class HubStorm {
  private static final int CLIENTS = 256;
  private static final String TYPE = "reports";

  private final Stage stage;
  private final Recorder recorder;
  private final Database database;

  HubStorm(Stage stage, Recorder recorder) {
    this.stage = stage;
    this.recorder = recorder;
    this.database = stage.source().database();
  }

  Map<Evidence, Long> run() {
    // Three links per entity, and half of all links end at the hub.
    var graph = new Workload.Graph(stage.scaled(2_000_000, 1_000), 3, 2, 0, 1, 0.5, 100, 0);
    Branch main = database.branch("main");
    stage
        .progress()
        .accept("Loading a hub with about " + graph.entities() * 3 / 2 + " incoming links");
    Bench.load(graph, stage.seed(), database, main);
    Patience.commit(main, this::createClientsEntities);
    storm(main.fork(recorder.name("storm")));
    storm(main);
    return Map.of(Evidence.STRONG_COMMITS, 2L * CLIENTS);
  }

  private void createClientsEntities(Transaction tx) {
    for (int client = 0; client < CLIENTS; client++) {
      tx.create(entityOf(client), "Gauge", Map.of());
      tx.link("root", "holds", entityOf(client));
    }
  }

  private void storm(Branch branch) {
    long start = System.nanoTime();
    long end = start + stage.duration().toNanos() / 2;
    var commits = new LongAdder();
    try (var allowance = new Allowance(stage.duration().dividedBy(2))) {
      Tasks.forEach(
          CLIENTS,
          CLIENTS,
          client -> {
            do {
              recorder.attempt("linking to the hub", () -> commits.add(link(branch, client)));
            } while (System.nanoTime() < end || (commits.sum() < CLIENTS && !allowance.isSpent()));
          });
    }
    double rate = commits.sum() / Tasks.secondsSince(start);
    stage.progress().accept(String.format(Locale.ROOT, "  on %s: %,.0f commits/s", branch, rate));
    long found = Patience.read(branch, tx -> tx.linksTo(Bench.FIRST_HUB, TYPE).count());
    recorder
        .history()
        .add(
            new Census(
                "the hub's new links on " + branch, Standing.REACHABLE, found, commits.sum()));
  }

  /** Returns how many links were added. */
  private int link(Branch branch, int client) {
    long id = recorder.nextId();
    long began = System.nanoTime();
    String own = entityOf(client);
    try (Transaction tx = branch.transaction(Isolation.STRONG)) {
      tx.getMany(List.of(Bench.FIRST_HUB, own), false);
      long snapshot = tx.snapshot();
      tx.set(own, Map.of("last", id));
      tx.link(own, TYPE, Bench.FIRST_HUB);
      OptionalLong stamp = Patience.settle(tx);
      stamp.ifPresent(
          committed ->
              recorder
                  .history()
                  .add(
                      new Txn(
                          id,
                          "hub",
                          branch.name(),
                          Level.STRONG,
                          false,
                          began,
                          System.nanoTime(),
                          0,
                          0,
                          snapshot,
                          0,
                          List.of(),
                          List.of(new Write(own, id)),
                          Outcome.COMMITTED,
                          committed)));
      return stamp.isPresent() ? 1 : 0;
    } catch (ConflictException e) {
      recorder.surprise("linking to the hub met a conflict: " + e.getMessage());
      return 0;
    }
  }

  private String entityOf(int client) {
    return recorder.name("gauge" + client);
  }
}
