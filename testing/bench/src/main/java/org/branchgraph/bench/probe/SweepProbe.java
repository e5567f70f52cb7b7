package org.branchgraph.bench.probe;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import org.branchgraph.api.Pass;
import org.branchgraph.bench.Basin;
import org.branchgraph.bench.Passes;
import org.branchgraph.bench.Patience;
import org.branchgraph.bench.Tasks;
import org.branchgraph.client.Database;
import org.branchgraph.client.Transaction;

/** One pass that removes much garbage from {@code main}, while clients commit to that branch. */
final class SweepProbe {
  private static final int LIVE = 100_000;
  private static final int GARBAGE = 500_000;
  private static final int HUB_LINKS = 1_000_000;
  private static final int SHORT_CHAIN = 8;
  private static final int LINKS_TO_LIVE = 2;
  private static final int PER_COMMIT = 200;
  private static final int COMMITS_AT_ONCE = 16;
  private static final int CLIENTS = 16;
  private static final Duration CLIENT_PAUSE = Duration.ofMillis(15);

  /** Keeps the garbage reachable until all of it is there. */
  private static final String HOLDER = "holder";

  private static final String LINK = "to";

  private final Database database;
  private final River river;

  private SweepProbe(Setting setting) {
    database = setting.database();
    river = River.load(database, setting.scaled(LIVE), 3, setting.scaled(1000));
    commit(
        tx -> {
          tx.put(HOLDER, "Junk", Map.of(), ByteString.EMPTY);
          tx.link("root", LINK, HOLDER, "0", Map.of());
        });
  }

  /** Short chains, each entity with two links to live ones. */
  static Map<String, Double> chains(Setting setting) {
    SweepProbe probe = new SweepProbe(setting);
    int entities = probe.addChains(setting.scaled(GARBAGE), SHORT_CHAIN);
    probe.deleteHolder();
    return probe.sweep("sweep", entities);
  }

  /** As many entities, in one cycle. */
  static Map<String, Double> ring(Setting setting) {
    SweepProbe probe = new SweepProbe(setting);
    int entities = probe.addChains(setting.scaled(GARBAGE), PER_COMMIT);
    probe.forEach(
        entities / PER_COMMIT,
        (tx, chain) -> {
          int next = (chain + 1) * PER_COMMIT;
          tx.link(id(next - 1), LINK, id(next % entities), "0", Map.of());
        });
    probe.deleteHolder();
    return probe.sweep("ring", entities);
  }

  /** One entity with a million links. */
  static Map<String, Double> hub(Setting setting) {
    SweepProbe probe = new SweepProbe(setting);
    probe.forEach(
        setting.scaled(HUB_LINKS),
        (tx, link) -> tx.link(HOLDER, LINK, probe.anyLive(), Integer.toString(link), Map.of()));
    probe.unlinkHolder();
    return probe.sweep("hub", 1);
  }

  /** Returns how many entities they have: whole commits' worth. */
  private int addChains(int wanted, int length) {
    int entities = Math.ceilDiv(wanted, PER_COMMIT) * PER_COMMIT;
    forEach(
        entities,
        (tx, entity) -> {
          tx.create(id(entity), "Junk", Map.of("number", (long) entity));
          String source = entity % length == 0 ? HOLDER : id(entity - 1);
          tx.link(source, LINK, id(entity), "0", Map.of());
          for (int i = 0; i < LINKS_TO_LIVE; i++) {
            tx.link(id(entity), LINK, anyLive(), Integer.toString(i), Map.of());
          }
        });
    return entities;
  }

  private void unlinkHolder() {
    commit(tx -> tx.unlink("root", LINK, HOLDER, "0"));
  }

  private void deleteHolder() {
    commit(
        tx -> {
          tx.unlink("root", LINK, HOLDER, "0");
          tx.delete(HOLDER);
        });
  }

  private void forEach(int count, ObjIntConsumer<Transaction> edit) {
    Tasks.forEach(
        Math.ceilDiv(count, PER_COMMIT),
        COMMITS_AT_ONCE,
        task ->
            commit(
                tx ->
                    IntStream.range(task * PER_COMMIT, Math.min(count, (task + 1) * PER_COMMIT))
                        .forEach(number -> edit.accept(tx, number))));
  }

  private void commit(Consumer<Transaction> edits) {
    Patience.commit(river.main(), edits);
  }

  private static String id(int entity) {
    return "junk/" + entity;
  }

  private String anyLive() {
    return Basin.id(ThreadLocalRandom.current().nextInt(river.entities()));
  }

  private Map<String, Double> sweep(String name, int entities) {
    // This pass finds it all young, and puts off the next one that would start by itself.
    long early = Passes.runOne(database).getCollected();
    commitFor(PassProbe.RETENTION);
    Timing idle = commitFor(PassProbe.RETENTION);
    CompletableFuture<Pass> running =
        CompletableFuture.supplyAsync(() -> Passes.runOne(database), Thread::startVirtualThread);
    Timing commits = commitUntil(running);
    Pass pass = running.join();
    checkState(pass.getProblem().isEmpty(), "a pass failed: %s", pass.getProblem());
    checkState(
        pass.getCollected() == entities,
        "the pass removed %s of %s entities, and the one before %s",
        pass.getCollected(),
        entities,
        early);
    return ImmutableMap.of(
        name + "_seconds",
        pass.getSeconds(),
        name + "_commit_p99_before_ms",
        idle.millisAt(99),
        name + "_commit_p99_ms",
        commits.millisAt(99),
        name + "_commit_max_ms",
        commits.millisAt(100));
  }

  private Timing commitFor(Duration time) {
    return commitUntil(CompletableFuture.runAsync(() -> Tasks.sleep(time)));
  }

  private Timing commitUntil(CompletableFuture<?> end) {
    Histogram nanos = new SynchronizedHistogram(3);
    Tasks.forEach(
        CLIENTS,
        CLIENTS,
        unused -> {
          do {
            long began = System.nanoTime();
            river.editOne(river.main());
            // A stall counts for every commit that it kept from starting.
            nanos.recordValueWithExpectedInterval(
                System.nanoTime() - began, CLIENT_PAUSE.toNanos());
            Tasks.sleep(CLIENT_PAUSE);
          } while (!end.isDone());
        });
    return new Timing(nanos);
  }
}
