package org.branchgraph.torture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.branchgraph.bench.Findings;
import org.branchgraph.bench.Mirrors;
import org.branchgraph.bench.Patience;
import org.branchgraph.bench.Tasks;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.client.Transaction;
import org.branchgraph.pump.Moved;
import org.branchgraph.pump.Partner;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Workers;
import org.branchgraph.torture.check.Event.Census;
import org.branchgraph.torture.check.Event.Standing;
import org.branchgraph.torture.check.Verdict.Evidence;
import org.branchgraph.torture.fault.Nemesis;
import org.branchgraph.torture.work.Recorder;

/**
 * Syncs one owner of very many links while nodes of both clusters crash, and while a reader counts
 * the links on the mirror. Then half of the links are replaced, and that change travels as loose
 * chunks that are shuffled and repeated.
 *
 * <p>In generation g the owner has the links numbered from g * links / 2 on, so the generation that
 * a reader finds on the owner says exactly which links it must find.
 */
final class CrashingSync {
  private static final int TARGETS = 1_000;
  private static final int LINKS_PER_COMMIT = 2_000;
  private static final int WIDTH = 8;
  private static final String TYPE = "owns";

  private final Stage stage;
  private final Recorder recorder;
  private final Stage.Side partner;
  private final Branch main;
  private final Mirrors mirrors;
  private final String origin;
  private final String owner;
  private final SplittableRandom random;
  private final int links;
  private final int chunks;

  CrashingSync(Stage stage, Recorder recorder) {
    this.stage = stage;
    this.recorder = recorder;
    this.partner = Objects.requireNonNull(stage.partner(), "this scenario needs a partner");
    this.main = stage.source().database().branch("main");
    this.origin = recorder.name("origin");
    this.mirrors = new Mirrors(stage.source().database(), partner.database(), origin);
    this.owner = recorder.name("owner");
    this.random = new SplittableRandom(stage.seed());
    this.links = 2 * stage.scaled(500_000, 1_000);
    this.chunks = stage.scaled(5_000, 50);
  }

  Map<Evidence, Long> run() {
    int crashes = stage.scaled(36, 2);
    stage.progress().accept("Writing an owner of " + links + " links");
    Patience.commit(main, this::createOwnerAndTargets);
    changeLinks(0, links, true);
    Runnable syncs =
        () -> {
          try {
            syncLive(crashes);
            syncLoose(crashes / 2);
          } finally {
            recorder.stop();
          }
        };
    Tasks.together(
        List.of(
            syncs, recorder.loop("reading the mirror", Duration.ofMillis(100), this::countMirror)));
    long least = stage.source().local() == null ? 0 : crashes + crashes / 2;
    return Map.of(Evidence.FAULTS, least, Evidence.MIRROR_READS, 2L);
  }

  private void syncLive(int crashes) {
    stage.progress().accept("Syncing in " + chunks + " chunks, through " + crashes + " crashes");
    throughCrashes(
        crashes,
        chunks,
        pace -> {
          Moved moved =
              mirrors
                  .sync(List.of("main"), chunkSize(), sofar -> pace.accept(sofar.chunks()))
                  .moved();
          if (moved.chunks() < chunks) {
            recorder.surprise("the sync took only " + moved.chunks() + " chunks");
          }
        });
    compare();
  }

  private void syncLoose(int crashes) {
    var pump = new Pump(stage.source().database()::call, Workers.threads(WIDTH));
    var target = new Partner(partner.database()::call, origin);

    List<Pump.Chunk> loose = Collections.synchronizedList(new ArrayList<>());
    long since =
        mirrors
            .sync(List.of("main"), 0, moved -> {})
            .branches()
            .getFirst()
            .getSnapshot()
            .getStamp();
    changeLinks(0, links / 2, false);
    changeLinks(links, links + links / 2, true);
    Patience.commit(main, tx -> tx.set(owner, Map.of("generation", 1)));
    pump.export(
        List.of("main"), since, chunkSize(), moved -> {}, (wave, chunk) -> loose.add(chunk));
    List<Pump.Chunk> deck = new ArrayList<>(loose);
    random.ints(loose.size() / 2, 0, loose.size()).mapToObj(loose::get).forEach(deck::add);
    Collections.shuffle(deck, random);
    stage
        .progress()
        .accept(
            "Applying %s chunks, shuffled and repeated, through %s crashes"
                .formatted(deck.size(), crashes));
    var applied = new AtomicLong();
    throughCrashes(
        crashes,
        deck.size(),
        pace ->
            Tasks.forEach(
                deck,
                WIDTH,
                chunk -> {
                  target.apply(List.of(chunk.bytes()));
                  pace.accept(applied.incrementAndGet());
                }));
    target
        .settle(loose.stream().map(Pump.Chunk::run).distinct().toList())
        .forEach(
            status -> recorder.surprise("a complete run was not published: " + status.getReason()));
    compare();
    Tasks.forEach(
        deck.subList(0, deck.size() / 10), WIDTH, chunk -> target.apply(List.of(chunk.bytes())));
    compare();
  }

  /**
   * Spreads the crashes over the work: each comes when its share of the chunks has travelled, and
   * the work waits rather than get further ahead than one crash on each cluster.
   */
  private void throughCrashes(int crashes, long total, Consumer<LongConsumer> work) {
    List<Nemesis> nemeses =
        Stream.of(stage.source(), partner)
            .flatMap(
                side -> side.nemesis(recorder.history(), random.split(), stage.progress()).stream())
            .toList();
    var travelled = new AtomicLong();
    var tickets = new AtomicInteger();
    var begun = new AtomicLong(nemeses.isEmpty() ? crashes : 0);
    List<Runnable> tasks = new ArrayList<>();
    for (Nemesis nemesis : nemeses) {
      tasks.add(
          () -> {
            try {
              for (int turn; (turn = tickets.incrementAndGet()) <= crashes; ) {
                long due = total * turn / (crashes + 2);
                waitUntil(() -> travelled.get() >= due);
                begun.incrementAndGet();
                nemesis.crash();
              }
            } catch (RuntimeException e) {
              begun.set(crashes);
              throw e;
            }
          });
    }
    tasks.add(
        () -> {
          try {
            work.accept(
                count -> {
                  travelled.accumulateAndGet(count, Math::max);
                  waitUntil(
                      () -> begun.get() >= Math.min(crashes, count * (crashes + 2) / total - 1));
                });
          } finally {
            travelled.set(total);
          }
        });
    Tasks.together(tasks);
  }

  private void compare() {
    var findings = new Findings();
    mirrors.compare(List.of("main"), findings);
    findings.list().forEach(recorder::surprise);
    Patience.get(this::countMirror);
  }

  /** Returns whether there was a mirror to read. */
  private boolean countMirror() {
    Branch mirror;
    try {
      mirror = partner.database().branch(mirrors.mirrorOf("main"));
    } catch (NotFoundException notYetPublished) {
      return false;
    }
    try (Transaction tx = mirror.transaction(Isolation.WEAK)) {
      long generation = (Long) tx.get(owner).orElseThrow().props().getOrDefault("generation", 0L);
      long first = generation * links / 2;
      var seen = new BitSet();
      var strays = new AtomicLong();
      tx.linksFrom(owner, TYPE)
          .mapToInt(link -> Integer.parseInt(link.key()))
          .forEach(
              number -> {
                if (number < first || number >= first + links || seen.get(number)) {
                  strays.incrementAndGet();
                } else {
                  seen.set(number);
                }
              });
      String group = "the owner in generation " + generation + ", with " + strays + " stray links,";
      recorder
          .history()
          .add(new Census(group, Standing.MIRRORED, seen.cardinality(), links + strays.get()));
    }
    return true;
  }

  private void createOwnerAndTargets(Transaction tx) {
    for (int i = -1; i < TARGETS; i++) {
      String id = i < 0 ? owner : targetOf(i);
      tx.create(id, "Site", Map.of());
      tx.link("root", "holds", id);
    }
  }

  private void changeLinks(int from, int to, boolean add) {
    Tasks.forEach(
        Math.ceilDiv(to - from, LINKS_PER_COMMIT),
        WIDTH,
        batch ->
            Patience.commit(
                main,
                tx -> {
                  int first = from + batch * LINKS_PER_COMMIT;
                  for (int i = first; i < Math.min(to, first + LINKS_PER_COMMIT); i++) {
                    if (add) {
                      tx.link(owner, TYPE, targetOf(i), Integer.toString(i), Map.of());
                    } else {
                      tx.unlink(owner, TYPE, targetOf(i), Integer.toString(i));
                    }
                  }
                }));
  }

  private String targetOf(int link) {
    return recorder.name("target" + link % TARGETS);
  }

  /** A link is two records, one at each end. */
  private int chunkSize() {
    return 2 * links / chunks;
  }

  private static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Tasks.sleep(Duration.ofMillis(5));
    }
  }
}
