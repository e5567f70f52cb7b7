package org.branchgraph.torture.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.torture.check.Event.Backup;
import org.branchgraph.torture.check.Event.Census;
import org.branchgraph.torture.check.Event.Dependency;
import org.branchgraph.torture.check.Event.Fork;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Event.MustServe;
import org.branchgraph.torture.check.Event.NoMajority;
import org.branchgraph.torture.check.Event.Outcome;
import org.branchgraph.torture.check.Event.Read;
import org.branchgraph.torture.check.Event.Refusal;
import org.branchgraph.torture.check.Event.StaleCall;
import org.branchgraph.torture.check.Event.Standing;
import org.branchgraph.torture.check.Event.Study;
import org.branchgraph.torture.check.Event.Txn;
import org.branchgraph.torture.check.Event.Write;
import org.branchgraph.torture.check.Verdict.Demands;

/**
 * Tests the judge on a history that it has passed. Each forgery changes one event into what a
 * faulty store would have given, and the judge must find that very promise broken. The event is
 * chosen so that the change is certainly a violation.
 */
public final class Forgeries {
  private static final String MAIN = "main";

  private record Swap(Event original, Event forged) {}

  /**
   * @param work the promise whose tests give it an event to start from
   */
  private record Forgery(Promise promise, Promise work, String flaw, Optional<Swap> swap) {
    Forgery needing(Promise other) {
      return new Forgery(promise, other, flaw, swap);
    }
  }

  private final History history;
  private final Model model;
  private final Outages outages;
  private final Acknowledgements all;
  private final Acknowledgements own;
  private final List<NoMajority> minorities;
  private final List<Dependency> dependencies;

  private Forgeries(History history) {
    this.history = history;
    this.model = new Model(history);
    this.outages = new Outages(history);
    this.all = Acknowledgements.ofEachBranch(history);
    this.own = Acknowledgements.ofEachClient(history);
    this.minorities = history.all(NoMajority.class).toList();
    this.dependencies = history.all(Dependency.class).toList();
  }

  /** The history's verdict, with a case of {@link Promise#JUDGE} for each forgery. */
  public static Verdict tryOn(History history, Demands demands) {
    var forger = new Forgeries(history);
    var tally = new Tally();
    Stream.of(forger.ofCommits(), forger.ofReads(), forger.ofStaleness(demands), forger.ofJobs())
        .flatMap(List::stream)
        .filter(forgery -> demands.tested().contains(forgery.work()))
        .toList()
        .parallelStream()
        .map(forgery -> Map.entry(forgery.flaw(), forger.fate(forgery, demands)))
        .forEachOrdered(
            fate -> tally.judge(Promise.JUDGE, fate.getValue().isEmpty(), fate::toString));
    return Verdict.of(history, demands, tally);
  }

  public static boolean canDoctorPipelines(History history) {
    return new Forgeries(history)
        .ofReads().stream()
            .filter(forgery -> forgery.promise() == Promise.PIPELINING)
            .allMatch(forgery -> forgery.swap().isPresent());
  }

  /** Empty if the judge objects. */
  private String fate(Forgery forgery, Demands demands) {
    if (forgery.swap().isEmpty()) {
      return "the history has no event to doctor";
    }
    Swap swap = forgery.swap().get();
    var doctored = new History();
    history
        .all(Event.class)
        .forEach(event -> doctored.add(event.equals(swap.original()) ? swap.forged() : event));
    return Verdict.of(doctored, demands).broken().containsKey(forgery.promise())
        ? ""
        : "the judge missed " + swap;
  }

  private List<Forgery> ofCommits() {
    long seenWriter = firstWriterRead();
    var ofCells = Acknowledgements.ofEachCell(history);
    return List.of(
        txn(
            Promise.OUTCOMES,
            "a refused commit that is read",
            txn -> txn.wrote() && txn.id() == seenWriter,
            txn -> ended(txn, Outcome.REFUSED, 0)),
        txn(
            Promise.OUTCOMES,
            "an outcome that stays unknown",
            Txn::wrote,
            txn -> ended(txn, Outcome.UNKNOWN, 0)),
        txn(
            Promise.MAJORITY,
            "a commit without a majority",
            txn -> !txn.writes().isEmpty() && lacksMajority(txn),
            txn -> lasting(ended(txn, Outcome.COMMITTED, Long.MAX_VALUE), 0)),
        txn(
            Promise.MAJORITY,
            "a strong read without a majority",
            txn -> txn.level() == Level.STRONG && lacksMajority(txn),
            txn -> lasting(reading(txn, 0, List.of(new Read("unwritten", 0))), 0)),
        txn(
            Promise.NO_WEAK_CONFLICTS,
            "a weak transaction that conflicts",
            txn -> txn.level() == Level.WEAK,
            txn -> ended(txn, Outcome.CONFLICT, 0)),
        txn(
            Promise.STAMPS,
            "a stamp that its client had before",
            txn -> txn.wrote() && own.highestBefore(txn) != 0,
            txn -> ended(txn, Outcome.COMMITTED, own.highestBefore(txn))),
        txn(
            Promise.WRITE_ORDER,
            "a write that loses to an earlier one",
            txn -> txn.wrote() && ofCells.highestBefore(txn) != 0,
            txn -> ended(txn, Outcome.COMMITTED, ofCells.highestBefore(txn) - 1)),
        forge(
            Promise.REFUSALS,
            "a refusal that was never true",
            Refusal.class,
            refusal -> true,
            refusal -> new Refusal(refusal.txn(), "unwritten", true)),
        txn(
            Promise.SERIALIZABILITY,
            "a lost update",
            txn -> txn.level() == Level.STRONG && overwritten(txn).isPresent(),
            txn -> {
              var read = new Read(txn.writes().getFirst().cell(), 0);
              return rewound(txn, overwritten(txn).orElseThrow().stamp() - 1, List.of(read));
            }),
        txn(
            Promise.LINKS,
            "a deletion that leaves a link",
            txn -> txn.wrote() && linked(txn).isPresent(),
            txn -> writing(txn, new Write(linked(txn).orElseThrow().entity(), 0))));
  }

  private List<Forgery> ofReads() {
    Predicate<Txn> plain = txn -> !txn.pipelined() && txn.level() == Level.WEAK;
    return List.of(
        loss(Promise.SNAPSHOTS, "part of a commit", plain.and(txn -> txn.branch().equals(MAIN))),
        loss(Promise.FORKS, "a fork that lacks a write", plain.and(t -> model.isFork(t.branch()))),
        loss(Promise.MIRRORS, "half a mirror", txn -> txn.level() == Level.MIRROR),
        loss(Promise.RESTORES, "half a restore", txn -> txn.level() == Level.RESTORED),
        txn(
            Promise.SNAPSHOTS,
            "a read from the future",
            plain.and(txn -> txn.branch().equals(MAIN) && differs(txn, Long.MAX_VALUE)),
            txn -> reading(txn, txn.snapshot(), readsAt(txn, Long.MAX_VALUE, txn.reads()))),
        txn(
            Promise.FORKS,
            "a leak from main into a fork",
            plain.and(t -> model.isFork(t.branch()) && !fromMain(t).equals(t.reads())),
            txn -> reading(txn, txn.snapshot(), fromMain(txn))),
        txn(
            Promise.PIPELINING,
            "a read that shows later edits",
            txn -> txn.pipelined() && !reordered(txn, txn.writes().size()).equals(txn.reads()),
            txn -> reading(txn, txn.snapshot(), reordered(txn, txn.writes().size()))),
        txn(
            Promise.PIPELINING,
            "a read that lacks earlier edits",
            txn -> txn.pipelined() && txn.wrote() && !reordered(txn, 0).equals(txn.reads()),
            txn -> reading(txn, txn.snapshot(), reordered(txn, 0))),
        txn(
            Promise.DEMANDED_STAMPS,
            "a read below `after`",
            plain.or(t -> t.level() == Level.STRONG).and(t -> t.demanded() != 0 && hasRead(t)),
            txn -> rewound(txn, txn.demanded() - 1, txn.reads())));
  }

  private List<Forgery> ofStaleness(Demands demands) {
    Predicate<Txn> connected =
        txn -> txn.level() == Level.WEAK && hasRead(txn) && !outages.excuse(txn);
    Function<Txn, Long> beyondAge =
        txn ->
            all.highestBefore(
                txn.branch(), txn.began() - txn.snapshotAgeNanos() - Ordering.CLOCK_ERROR_NANOS);
    Function<Txn, Long> overdue =
        txn -> all.highestBefore(txn.branch(), txn.began() - Outages.LAG_MAX_NANOS);
    return List.of(
        txn(
            Promise.FRESHNESS,
            "a stale strong read",
            txn ->
                txn.level() == Level.STRONG
                    && txn.outcome() == Outcome.COMMITTED
                    && txn.snapshotReads().anyMatch(read -> isSettled(txn, read)),
            txn -> rewound(txn, 1, txn.reads())),
        txn(
            Promise.LAG,
            "a weak read that is just over 5 s old",
            connected.and(txn -> overdue.apply(txn) != 0),
            txn -> rewound(txn, overdue.apply(txn) - 1, txn.reads())),
        txn(
            Promise.OWN_COMMITS,
            "a weak read without its client's last commit",
            connected.and(txn -> own.highestBefore(txn) != 0),
            txn -> rewound(txn, own.highestBefore(txn) - 1, txn.reads())),
        txn(
            Promise.SNAPSHOT_AGE,
            "a stale snapshot that passes for fresh",
            connected.and(txn -> overdue.apply(txn) != 0),
            txn -> rewound(txn, overdue.apply(txn) - 1, txn.reads())),
        txn(
            Promise.SNAPSHOT_AGE,
            "an age that is too low",
            connected.and(txn -> beyondAge.apply(txn) != 0),
            txn -> rewound(txn, beyondAge.apply(txn) - 1, txn.reads())),
        txn(
            Promise.TIMEOUTS,
            "a stalled call",
            txn -> !txn.pipelined(),
            txn -> lasting(txn, demands.callMax().toNanos() + 1)),
        forge(
            Promise.PARTITION_READS,
            "a node that serves nothing",
            MustServe.class,
            window -> true,
            window -> new MustServe(List.of("silent"), window.began(), window.ended())),
        forge(
            Promise.FRESHNESS,
            "a fork that lacks a commit",
            Fork.class,
            fork -> fork.demanded() == 0 && all.highestBefore(fork.parent(), fork.began()) != 0,
            fork -> new Fork(fork.branch(), fork.parent(), fork.began(), 0, 1)),
        forge(
                Promise.FRESHNESS,
                "a backup that lacks a commit",
                Backup.class,
                backup -> all.highestBefore(MAIN, backup.began()) != 0,
                backup ->
                    new Backup(MAIN, backup.began(), all.highestBefore(MAIN, backup.began()) - 1))
            .needing(Promise.RESTORES));
  }

  private List<Forgery> ofJobs() {
    return List.of(
        census(Promise.COLLECTION, "a reachable cycle that went", Standing.REACHABLE, 0),
        census(Promise.GARBAGE, "half a cycle", Standing.GARBAGE, 1),
        forge(
            Promise.DELETED_BRANCHES,
            "a deleted branch that answers",
            StaleCall.class,
            call -> true,
            call -> new StaleCall(call.branch(), call.call(), "")),
        step(
            Promise.MERGES,
            "a conflict that is hidden or invented",
            step -> step instanceof Step.Merged merged ? misreported(merged) : step),
        step(
            Promise.MERGES,
            "a branch that has lost its cells",
            step -> step instanceof Step.Seen seen ? new Step.Seen(seen.branch(), Map.of()) : step),
        step(
            Promise.RESTORES,
            "a restore that drops the settings",
            step ->
                step instanceof Step.Restored restored
                    ? new Step.Restored(restored.backedUp(), new TreeMap<>())
                    : step));
  }

  private <T extends Event> Forgery forge(
      Promise promise, String flaw, Class<T> kind, Predicate<T> victim, UnaryOperator<T> change) {
    return new Forgery(
        promise,
        promise,
        flaw,
        history.all(kind).filter(victim).findFirst().map(one -> new Swap(one, change.apply(one))));
  }

  private Forgery txn(
      Promise promise, String flaw, Predicate<Txn> victim, UnaryOperator<Txn> change) {
    return forge(promise, flaw, Txn.class, victim, change);
  }

  /** One value that was read is missing. */
  private Forgery loss(Promise promise, String flaw, Predicate<Txn> reader) {
    Function<Txn, Optional<Read>> value =
        txn -> txn.reads().stream().filter(read -> read.value() != 0).findFirst();
    return txn(
        promise,
        flaw,
        reader.and(txn -> value.apply(txn).isPresent()),
        txn -> {
          Read lost = value.apply(txn).orElseThrow();
          List<Read> reads =
              txn.reads().stream().map(read -> read.equals(lost) ? valued(read, 0) : read).toList();
          return reading(txn, txn.snapshot(), reads);
        });
  }

  private Forgery census(Promise promise, String flaw, Standing standing, long found) {
    return forge(
        promise,
        flaw,
        Census.class,
        census -> census.standing() == standing,
        census -> new Census(census.group(), standing, found, census.size()));
  }

  /**
   * Changes the first step that the change affects. For a merge, that is one before any restore.
   */
  private Forgery step(Promise promise, String flaw, UnaryOperator<Step> change) {
    UnaryOperator<Study> doctor =
        study -> {
          List<Step> steps = new ArrayList<>(study.steps());
          IntStream.range(0, steps.size())
              .takeWhile(
                  i -> promise == Promise.RESTORES || !(steps.get(i) instanceof Step.Restored))
              .filter(i -> !change.apply(steps.get(i)).equals(steps.get(i)))
              .findFirst()
              .ifPresent(i -> steps.set(i, change.apply(steps.get(i))));
          return new Study(study.name(), steps);
        };
    return forge(promise, flaw, Study.class, study -> !doctor.apply(study).equals(study), doctor);
  }

  private long firstWriterRead() {
    return history
        .all(Txn.class)
        .flatMap(txn -> txn.snapshotReads().limit(1))
        .mapToLong(Read::value)
        .filter(value -> value != 0)
        .findFirst()
        .orElse(0);
  }

  private boolean lacksMajority(Txn txn) {
    return minorities.stream().anyMatch(window -> window.covers(txn));
  }

  /** The commit whose value this one's first write replaced. */
  private Optional<Txn> overwritten(Txn txn) {
    if (!txn.wrote()) {
      return Optional.empty();
    }
    Model.Versions versions = model.versions(txn.branch(), txn.writes().getFirst().cell());
    int index = versions.countUpTo(txn.stamp()) - 1;
    return index > 1 && versions.writers().get(index).id() == txn.id()
        ? Optional.of(versions.writers().get(index - 1))
        : Optional.empty();
  }

  private Optional<Dependency> linked(Txn txn) {
    return dependencies.stream()
        .filter(needs -> txn.written(needs.link(), txn.writes().size()).orElse(0) != 0)
        .findFirst();
  }

  /** Whether the cell has a write on this branch that was acknowledged before the reader began. */
  private boolean isSettled(Txn txn, Read read) {
    return model.versions(txn.branch(), read.cell()).writers().stream()
        .anyMatch(writer -> writer.ended() < txn.began());
  }

  private boolean differs(Txn txn, long snapshot) {
    return !readsAt(txn, snapshot, txn.reads()).equals(txn.reads());
  }

  private List<Read> readsAt(Txn txn, long snapshot, List<Read> reads) {
    return reads.stream().map(read -> valued(read, model.expected(txn, read, snapshot))).toList();
  }

  private List<Read> fromMain(Txn txn) {
    return txn.reads().stream()
        .map(read -> valued(read, model.valueAt(MAIN, read.cell(), txn.snapshot())))
        .toList();
  }

  /** What the reads would have got after so many of the transaction's writes. */
  private List<Read> reordered(Txn txn, int writes) {
    return txn.reads().stream()
        .map(r -> valued(r, model.expected(txn, new Read(r.cell(), 0, writes), txn.snapshot())))
        .toList();
  }

  /** It reads an older snapshot, and reads that one rightly. */
  private Txn rewound(Txn txn, long snapshot, List<Read> reads) {
    return reading(txn, snapshot, readsAt(txn, snapshot, reads));
  }

  private static boolean hasRead(Txn txn) {
    return !txn.reads().isEmpty();
  }

  private static Step misreported(Step.Merged m) {
    Set<String> conflicts = m.conflicts().isEmpty() ? Set.of("invented") : Set.of();
    return new Step.Merged(m.source(), m.target(), m.prefer(), conflicts, m.committed());
  }

  private static Read valued(Read read, long value) {
    return new Read(read.cell(), value, read.writesBefore());
  }

  private static Txn reading(Txn t, long snapshot, List<Read> reads) {
    return copy(
        t, t.ended(), t.slowestCallNanos(), snapshot, reads, t.writes(), t.outcome(), t.stamp());
  }

  private static Txn writing(Txn t, Write write) {
    List<Write> writes = Stream.concat(t.writes().stream(), Stream.of(write)).toList();
    return copy(
        t,
        t.ended(),
        t.slowestCallNanos(),
        t.snapshot(),
        t.reads(),
        writes,
        t.outcome(),
        t.stamp());
  }

  private static Txn ended(Txn t, Outcome outcome, long stamp) {
    return copy(
        t, t.ended(), t.slowestCallNanos(), t.snapshot(), t.reads(), t.writes(), outcome, stamp);
  }

  /** One call takes all of its time. */
  private static Txn lasting(Txn t, long nanos) {
    return copy(
        t, t.began() + nanos, nanos, t.snapshot(), t.reads(), t.writes(), t.outcome(), t.stamp());
  }

  private static Txn copy(
      Txn t,
      long ended,
      long slowestCallNanos,
      long snapshot,
      List<Read> reads,
      List<Write> writes,
      Outcome outcome,
      long stamp) {
    return new Txn(
        t.id(),
        t.client(),
        t.branch(),
        t.level(),
        t.pipelined(),
        t.began(),
        ended,
        slowestCallNanos,
        t.demanded(),
        snapshot,
        t.snapshotAgeNanos(),
        reads,
        writes,
        outcome,
        stamp);
  }
}
