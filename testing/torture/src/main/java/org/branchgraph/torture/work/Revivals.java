package org.branchgraph.torture.work;

import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.branchgraph.bench.Passes;
import org.branchgraph.bench.Patience;
import org.branchgraph.bench.Tasks;
import org.branchgraph.client.Branch;
import org.branchgraph.client.ConflictException;
import org.branchgraph.client.Database;
import org.branchgraph.client.ExpiredException;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.UnavailableException;
import org.branchgraph.torture.check.Event.Census;
import org.branchgraph.torture.check.Event.Standing;
import org.branchgraph.torture.check.Verdict.Evidence;

/**
 * Makes garbage and, just as the collector comes for it, brings most of it back: by a link, by an
 * open transaction, or through a fork. Counts what is left of it at each step.
 */
public final class Revivals {
  /** Allows for the cluster's clocks being a little ahead of this one's reckoning. */
  private static final Duration CLOCK_SLACK = Duration.ofMillis(500);

  private static final Duration RETENTION_MAX = Duration.ofSeconds(30);
  private static final Duration OVERDUE_AFTER = Duration.ofMinutes(2);

  private record Placed(Ring ring, Branch branch) {}

  private final Recorder recorder;
  private final Database database;
  private final Duration retention;
  private final int ringMax;
  private final List<Branch> branches;
  private final Queue<Placed> revived = new ConcurrentLinkedQueue<>();
  private final Queue<Placed> abandoned = new ConcurrentLinkedQueue<>();

  /**
   * @param ringMax the size of the largest cycles
   */
  public Revivals(Recorder recorder, Database database, Duration retention, int ringMax) {
    this.recorder = recorder;
    this.database = database;
    this.retention = retention;
    this.ringMax = ringMax;
    Branch main = database.branch("main");
    this.branches = List.of(main, main.fork(recorder.name("garden")));
  }

  /** Whether garbage falls due within a run. */
  public static boolean fallDue(Duration retention) {
    return retention.compareTo(RETENTION_MAX) <= 0;
  }

  public List<Runnable> loops(int count, SplittableRandom seeds) {
    return Stream.generate(seeds::split)
        .limit(count)
        .map(random -> recorder.loop("a revival", Duration.ofMillis(50), () -> episode(random)))
        .toList();
  }

  /** How much of this evidence {@link #finish} will add, if the store keeps its promises. */
  public int pending(Evidence kind) {
    return switch (kind) {
      case GROUPS_KEPT -> revived.size();
      case GROUPS_COLLECTED -> abandoned.size();
      default -> 0;
    };
  }

  /** Once the loops have ended and no fork holds the garbage: it must go, and nothing else. */
  public void finish(Runnable releasePins) {
    long deadline = System.nanoTime() + OVERDUE_AFTER.toNanos();
    Set<Placed> left = ConcurrentHashMap.newKeySet();
    left.addAll(abandoned);
    while (!left.isEmpty() && System.nanoTime() < deadline) {
      Tasks.sleep(Duration.ofSeconds(1));
      releasePins.run();
      Passes.runOne(database);
      Tasks.forEach(
          List.copyOf(left),
          16,
          placed -> {
            if (census(placed, () -> Standing.GARBAGE) == 0) {
              left.remove(placed);
            }
          });
    }
    left.forEach(placed -> census(placed, () -> Standing.OVERDUE));
    Tasks.forEach(List.copyOf(revived), 16, placed -> census(placed, () -> Standing.REACHABLE));
  }

  private void episode(SplittableRandom random) {
    int size =
        random.nextInt(16) == 0 ? random.nextInt(ringMax / 2, ringMax) : random.nextInt(1, 12);
    var ring = new Ring(recorder.name("ring" + recorder.nextId()), size);
    Branch branch = branches.get(random.nextInt(branches.size()));
    var placed = new Placed(ring, branch);
    long attachedAt = Patience.commit(branch, ring::createAttached);
    long youngUntil = System.nanoTime() + retention.minus(CLOCK_SLACK).toNanos();
    Patience.commit(branch, ring::detach);
    Supplier<Standing> detached =
        () -> System.nanoTime() < youngUntil ? Standing.YOUNG : Standing.GARBAGE;
    int kind = random.nextInt(7);
    // Mostly after retention, as sweeps come and wait. A fork of the past must come before.
    double wait = kind == 0 ? random.nextDouble(0.5, 1.1) : random.nextDouble(0.8, 2.5);
    Tasks.sleep(Duration.ofNanos((long) (retention.toNanos() * wait)));
    census(placed, detached);
    switch (kind) {
      case 0 -> inFork(placed, attachedAt, fork -> true);
      case 1 -> inFork(placed, 0, fork -> link(fork, random));
      case 2 -> abandoned.add(placed);
      case 3, 4 -> (hold(placed, random) ? revived : abandoned).add(placed);
      default -> (link(placed, random) ? revived : abandoned).add(placed);
    }
  }

  private boolean link(Placed placed, SplittableRandom random) {
    try (Transaction tx = placed.branch.transaction(isolation(random))) {
      placed.ring.attach(tx, random.nextInt(placed.ring.size()));
      if (Patience.settle(tx).isEmpty()) {
        return false;
      }
    } catch (NotFoundException | UnavailableException | ConflictException notLinked) {
      return false;
    }
    census(placed, () -> Standing.REACHABLE);
    return true;
  }

  /** Reads one member, lets passes go by, and links another. The whole ring must have waited. */
  private boolean hold(Placed placed, SplittableRandom random) {
    Ring ring = placed.ring;
    long found = ring.records();
    try (Transaction tx = placed.branch.transaction(isolation(random))) {
      if (tx.get(ring.member(random.nextInt(ring.size()))).isEmpty()) {
        return false;
      }
      Tasks.sleep(Duration.ofMillis(random.nextLong(retention.toMillis() * 3 / 2)));
      // From outside, since the transaction's own snapshot would show the ring even once swept.
      found = count(placed);
      if (random.nextBoolean()) {
        record(placed, Standing.HELD, ring.countRecords(tx));
      }
      ring.attach(tx, random.nextInt(ring.size()));
      if (Patience.settle(tx).isEmpty()) {
        return false;
      }
    } catch (NotFoundException swept) {
      record(placed, Standing.HELD, 0);
      return false;
    } catch (ConflictException e) {
      record(placed, Standing.HELD, found);
      return false;
    } catch (UnavailableException | ExpiredException lostItsHold) {
      return false;
    }
    record(placed, Standing.HELD, found);
    census(placed, () -> Standing.REACHABLE);
    return true;
  }

  /** Forks, and if the ring is reachable there, sees that it outlasts retention. */
  private void inFork(Placed placed, long at, Predicate<Placed> makeReachable) {
    abandoned.add(placed);
    String name = recorder.name("revival" + recorder.nextId());
    try {
      Branch fork = Recorder.fork(placed.branch, name, at);
      var forked = new Placed(placed.ring, fork);
      if (makeReachable.test(forked)) {
        Tasks.sleep(retention.multipliedBy(3).dividedBy(2));
        census(forked, () -> Standing.REACHABLE);
      }
    } finally {
      Patience.delete(database, name);
    }
  }

  private long census(Placed placed, Supplier<Standing> standing) {
    long found = count(placed);
    record(placed, standing.get(), found);
    return found;
  }

  /** Counts in a snapshot of the past, which unlike other reads holds nothing back. */
  private static long count(Placed placed) {
    return ClientSite.readPast(placed.branch, 0, placed.ring::countRecords);
  }

  private void record(Placed placed, Standing standing, long found) {
    String group = placed.ring.name() + " on " + placed.branch;
    recorder.history().add(new Census(group, standing, found, placed.ring.records()));
  }

  private static Isolation isolation(SplittableRandom random) {
    return random.nextBoolean() ? Isolation.STRONG : Isolation.WEAK;
  }
}
