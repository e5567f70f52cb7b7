package org.branchgraph.torture.work;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.bench.Findings;
import org.branchgraph.bench.Mirrors;
import org.branchgraph.bench.Patience;
import org.branchgraph.bench.Tasks;
import org.branchgraph.client.Branch;
import org.branchgraph.client.BranchgraphException;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.UnavailableException;
import org.branchgraph.torture.check.Event;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Forgeries;

/** Clients that read and write the cells at every level, while branches are forked and synced. */
public final class Transactions implements AutoCloseable {
  private static final String AUDITOR = "auditor";
  private static final String PARTNER = "partner";
  private static final String PIPELINER = "client-0";
  private static final int LATE_PIPELINES_MAX = 200;
  private static final int CLIENTS = 4;
  private static final int THREADS_PER_CLIENT = 4;
  private static final int PIPELINED_AT_ONCE = 6;
  private static final int CONFINED_CLIENTS_MAX = 9;
  private static final int FORKS_MAX = 4;
  private static final Duration THINK = Duration.ofMillis(4);
  private static final Duration READER_THINK = Duration.ofMillis(20);
  private static final Duration BEAT = Duration.ofMillis(50);
  private static final Duration PIPELINE_GAP = Duration.ofMillis(150);
  private static final Duration FORK_GAP = Duration.ofMillis(700);
  private static final Duration SYNC_GAP = Duration.ofMillis(500);

  private final Recorder recorder;
  private final Database database;
  private final SplittableRandom seeds;
  private final Cells cells;
  private final LongList longList;
  private final Shelf shelf = new Shelf();
  private final Map<String, Database> clients = new LinkedHashMap<>();
  private final Map<String, Branch> mirrored = new ConcurrentHashMap<>();

  public Transactions(Recorder recorder, Database database, SplittableRandom seeds) {
    this.recorder = recorder;
    this.database = database;
    this.seeds = seeds;
    this.cells = new Cells(recorder);
    this.longList = new LongList(recorder);
    Branch main = database.branch("main");
    Patience.commit(main, longList::create);
    shelf.add(main, Patience.commit(main, cells::create));
    // P4 lets other clients' weak reads lack these commits for so long.
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(5));
  }

  /**
   * The clients' loops. Some clients may use any node. The others are each confined to one, so that
   * a node is asked questions also while it is cut off or coming back; those are named by their
   * node's address.
   */
  public List<Runnable> loops() {
    List<Runnable> loops = confinedReaders();
    Config config = database.config().withTimeout(Recorder.TIMEOUT);
    clients.put(AUDITOR, Database.connect(config));
    for (int i = 0; i < CLIENTS; i++) {
      String name = "client-" + i;
      clients.put(name, Database.connect(config));
      for (int thread = 0; thread < THREADS_PER_CLIENT; thread++) {
        loops.add(loop(name, THINK, (slot, random) -> transact(name, slot, random)));
      }
    }
    for (String node : confinedNodes()) {
      loops.add(loop(node, THINK, (slot, random) -> transact(node, slot, random)));
    }
    clients.keySet().stream()
        .filter(client -> !client.equals(AUDITOR))
        .forEach(client -> loops.add(openLoop(client)));
    SplittableRandom random = seeds.split();
    loops.add(
        recorder.loop(
            "forking", FORK_GAP, () -> shelf.withAny(random, slot -> fork(slot, random))));
    loops.add(recorder.loop("deleting", FORK_GAP, () -> retireForksOver(FORKS_MAX)));
    return loops;
  }

  /** After {@link #loops}: one of its clients pipelines too, beside its blocking threads. */
  public Runnable pipeliningLoop() {
    return loop(
        PIPELINER,
        PIPELINE_GAP,
        (slot, random) ->
            Stream.generate(() -> pipeline(PIPELINER, slot, random))
                .limit(PIPELINED_AT_ONCE)
                .toList()
                .forEach(Runnable::run));
  }

  /** Once the loops have ended: under faults, no pipeline may have read what it had edited. */
  public void finishPipelines() {
    SplittableRandom random = seeds.split();
    for (int i = 0;
        i < LATE_PIPELINES_MAX && !Forgeries.canDoctorPipelines(recorder.history());
        i++) {
      shelf.withAny(random, slot -> pipeline(PIPELINER, slot, random).run());
    }
  }

  /** Reads {@code main} on a cluster that was restored from a backup of this stamp. */
  public void readRestored(Database restored, long stamp) {
    Transaction tx = restored.branch("main").transaction(Isolation.STRONG);
    new Attempt(recorder, "restored", "main", Level.RESTORED, stamp, tx).run(this::readAll);
  }

  /** The part of {@link #loops} that shows that each node serves weak reads while it is cut off. */
  public List<Runnable> confinedReaders() {
    List<Runnable> loops = new ArrayList<>();
    Config config = database.config().withTimeout(Recorder.TIMEOUT);
    for (String node : confinedNodes()) {
      clients.put(node, Database.connect(config.withNodes(List.of(node))));
      loops.add(loop(node, READER_THINK, (slot, random) -> readWeakly(node, slot, random)));
    }
    return loops;
  }

  private List<String> confinedNodes() {
    return database.config().nodes().stream().limit(CONFINED_CLIENTS_MAX).toList();
  }

  /** One loop that syncs, and one that reads the mirrors meanwhile. */
  public List<Runnable> mirrorLoops(Mirrors mirrors, Database partner) {
    SplittableRandom sizes = seeds.split();
    Database reader = Database.connect(partner.config().withTimeout(Recorder.TIMEOUT));
    clients.put(PARTNER, reader);
    // In small chunks the long list would take much of a short run.
    sync(mirrors, partner, 0);
    return List.of(
        recorder.loop("syncing", SYNC_GAP, () -> sync(mirrors, partner, sizes.nextInt(20, 400))),
        loop("reading a mirror", READER_THINK, (slot, random) -> readMirror(reader, slot)));
  }

  /** Once the loops have ended: reads every cell of every branch, and deletes the forks. */
  public void finish() {
    retireForksOver(0);
    shelf.withAll(slots -> slots.forEach(slot -> readFinally(slot.branch())));
  }

  /** Syncs once more, reads the mirrors, and compares digests. */
  public void finishMirrors(Mirrors mirrors, Database partner) {
    sync(mirrors, partner, 0);
    // Under faults, the reader may have seen only the first snapshot, which has no values.
    Database reader = Objects.requireNonNull(clients.get(PARTNER));
    shelf.withAll(slots -> slots.forEach(slot -> readMirror(reader, slot)));
    var findings = new Findings();
    shelf.withAll(slots -> mirrors.compare(namesOf(slots), findings));
    findings.list().forEach(recorder::surprise);
  }

  @Override
  public void close() {
    clients.values().forEach(Database::close);
  }

  private Runnable loop(
      String work, Duration pause, BiConsumer<Shelf.Slot, SplittableRandom> step) {
    SplittableRandom random = seeds.split();
    return recorder.loop(
        work, pause, () -> shelf.withAny(random, slot -> step.accept(slot, random)));
  }

  /**
   * Begins transactions on a beat, so that some begin in the midst of a fault that stalls the rest.
   */
  private Runnable openLoop(String client) {
    SplittableRandom beats = seeds.split();
    return () -> {
      try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        while (!recorder.isStopped()) {
          SplittableRandom random = beats.split();
          Runnable step = () -> shelf.withAny(random, slot -> transact(client, slot, random));
          threads.execute(() -> recorder.attempt(client, step));
          Tasks.sleep(BEAT);
        }
      }
    };
  }

  private void transact(String client, Shelf.Slot slot, SplittableRandom random) {
    int kind = random.nextInt(20);
    Level level = kind < 10 ? Level.STRONG : kind < 18 ? Level.WEAK : Level.PAST;
    long demanded = level == Level.PAST || kind == 10 ? slot.recentStamp() : 0;
    int edits = level == Level.PAST ? 0 : Math.max(0, random.nextInt(-1, 4));
    int reads = random.nextInt(edits == 0 ? 1 : 0, 3);
    Consumer<Attempt> body =
        attempt -> {
          IntStream.range(0, reads).forEach(i -> readSome(attempt, random));
          IntStream.range(0, edits).forEach(i -> attempt.edit(cells::edit, random));
          if (edits > 0 && random.nextInt(5) == 0) {
            attempt.editGuest(cells, random);
          }
        };
    long stamp =
        kind < 3 ? runStrongly(client, slot, body) : begin(client, slot, level, demanded).run(body);
    if (stamp != 0 && edits > 0) {
      slot.committed(stamp);
    }
  }

  /** Only in {@code run} does a strong snapshot of few shards leave out those that go unread. */
  private long runStrongly(String client, Shelf.Slot slot, Consumer<Attempt> body) {
    Branch branch = branchOf(client, slot);
    try {
      return branch.run(
          Isolation.STRONG,
          tx -> new Attempt(recorder, client, branch.name(), Level.STRONG, 0, tx).run(body));
    } catch (BranchgraphException recorded) {
      return 0;
    }
  }

  private Branch branchOf(String client, Shelf.Slot slot) {
    return Objects.requireNonNull(clients.get(client)).branch(slot.branch().info());
  }

  private Runnable pipeline(String client, Shelf.Slot slot, SplittableRandom random) {
    Level level = random.nextInt(3) == 0 ? Level.STRONG : Level.WEAK;
    return begin(client, slot, level, 0)
        .pipeline(
            attempt -> {
              for (int calls = random.nextInt(2, 12); calls > 0; calls--) {
                switch (random.nextInt(16)) {
                  case 0 -> attempt.readAsync(cells::readPropsAsync);
                  case 1, 2 -> attempt.readAsync(tx -> longList.read(tx, random));
                  case 3, 4, 5, 6 ->
                      attempt.readAsync(tx -> cells.readEntitiesAsync(tx, someEntities(random)));
                  case 7, 8, 9, 10 -> attempt.edit(cells::edit, random);
                  default -> attempt.edit(longList::edit, random);
                }
              }
            });
  }

  private List<String> someEntities(SplittableRandom random) {
    return random
        .ints(random.nextInt(1, 3), 0, Cells.ENTITIES)
        .mapToObj(cells.entities()::get)
        .toList();
  }

  private void readWeakly(String client, Shelf.Slot slot, SplittableRandom random) {
    begin(client, slot, Level.WEAK, 0)
        .run(random.nextInt(10) == 0 ? this::readAll : attempt -> readSome(attempt, random));
  }

  private Attempt begin(String client, Shelf.Slot slot, Level level, long demanded) {
    Branch branch = branchOf(client, slot);
    Isolation isolation = level == Level.STRONG ? Isolation.STRONG : Isolation.WEAK;
    Transaction tx =
        level == Level.PAST
            ? branch.transactionAt(demanded)
            : demanded == 0
                ? branch.transaction(isolation)
                : branch.transactionAfter(isolation, demanded);
    return new Attempt(recorder, client, branch.name(), level, demanded, tx);
  }

  private void readSome(Attempt attempt, SplittableRandom random) {
    List<String> ids = someEntities(random);
    String guest = cells.guests().get(random.nextInt(Cells.GUESTS));
    switch (random.nextInt(8)) {
      case 0 -> attempt.read(tx -> cells.readIncoming(tx, ids.getFirst()));
      case 1 -> attempt.read(tx -> cells.readIncoming(tx, guest));
      case 2 -> attempt.read(tx -> cells.readGuests(tx, List.of(guest)));
      default -> attempt.read(tx -> cells.readEntities(tx, ids));
    }
  }

  private void readAll(Attempt attempt) {
    attempt.read(tx -> cells.readEntities(tx, cells.entities()));
    attempt.read(tx -> cells.readGuests(tx, cells.guests()));
  }

  private void fork(Shelf.Slot parent, SplittableRandom random) {
    if (shelf.size() > 2 * FORKS_MAX) {
      return;
    }
    String name = recorder.name("fork" + recorder.nextId());
    long at = random.nextInt(3) == 0 ? parent.recentStamp() : 0;
    long began = System.nanoTime();
    Branch fork = Recorder.fork(parent.branch(), name, at);
    recorder
        .history()
        .add(new Event.Fork(name, parent.branch().name(), began, at, fork.forkedAt()));
    shelf.add(fork, fork.forkedAt());
  }

  private void retireForksOver(int count) {
    while (shelf.size() - 1 > count) {
      Branch fork = shelf.takeOldestFork();
      readFinally(fork);
      mirrored.remove(fork.name());
      Patience.delete(database, fork.name());
    }
  }

  private void readFinally(Branch branch) {
    Database auditor = Objects.requireNonNull(clients.get(AUDITOR));
    Patience.get(
        () -> {
          Transaction tx = auditor.branch(branch.info()).transaction(Isolation.STRONG);
          if (new Attempt(recorder, AUDITOR, branch.name(), Level.STRONG, 0, tx).run(this::readAll)
              == 0) {
            throw new UnavailableException("the last read of " + branch + " was refused");
          }
          return true;
        });
  }

  private void sync(Mirrors mirrors, Database partner, int chunkSize) {
    shelf.withAll(
        slots -> {
          long began = System.nanoTime();
          for (var goal : mirrors.sync(namesOf(slots), chunkSize, moved -> {}).branches()) {
            long stamp = goal.getSnapshot().getStamp();
            recorder.history().add(new Event.Sync(goal.getName(), began, System.nanoTime(), stamp));
            mirrored.put(goal.getName(), partner.branch(mirrors.mirrorOf(goal.getName())));
          }
        });
  }

  private void readMirror(Database reader, Shelf.Slot slot) {
    Branch mirror = mirrored.get(slot.branch().name());
    if (mirror != null) {
      Transaction tx = reader.branch(mirror.info()).transaction(Isolation.STRONG);
      new Attempt(recorder, PARTNER, slot.branch().name(), Level.MIRROR, 0, tx).run(this::readAll);
    }
  }

  private static List<String> namesOf(List<Shelf.Slot> slots) {
    return slots.stream().map(slot -> slot.branch().name()).toList();
  }
}
