package org.branchgraph.core.shard;

import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLY;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayDeque;
import java.util.Queue;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;

/**
 * For one term of leadership, issues a shard's stamps and gathers its commands into log entries. An
 * entry costs far more than a command, so entries grow with the load.
 */
final class Proposer {
  /** An idle leader still logs this often, which moves the closed stamp and the ceiling on. */
  private static final long IDLE_ENTRY_MILLIS = 1000;

  private static final long BUSY_MILLIS = 100;

  /** Long enough to reach the next idle entry, and about what a failover takes anyway. */
  private static final long CEILING_LEAD = 1500 * Stamps.MILLISECOND;

  private static final long CEILING_LEAD_MIN = 100 * Stamps.MILLISECOND;
  private static final long FUTURE_MAX = 30 * Stamps.SECOND;
  private static final int ENTRIES_IN_FLIGHT_MAX = 2;
  private static final int WAITING_COMMANDS_MAX = 20_000;
  private static final int WAITING_BYTES_MAX = 64 << 20;

  /** An entry this large gains nothing by waiting for more. */
  private static final int FULL_ENTRY_BYTES = 256 << 10;

  private record Proposal(Entry entry, Promise<Done> applied) {}

  private final Lane lane;
  private final Clock wall;
  private final ReplicatedLog log;
  private final Linger linger;
  private final int issuer;
  private final long term;
  private final Queue<Proposal> inFlight = new ArrayDeque<>();

  private Entry.Builder open = Entry.newBuilder();
  private Promise<Done> openApplied = new Promise<>();
  private long openBytes;
  private boolean entryWanted;

  private boolean flushDue;
  private boolean hurried;
  private int waitingForLocks;
  private long lastEntryNanos;
  private boolean ended;

  /** At or above every stamp issued or promised, by this leader or an earlier one. */
  private long clock;

  private long ceiling;

  Proposer(Lane lane, Clock wall, ReplicatedLog log, Linger linger, Progress start, long term) {
    this.linger = linger;
    this.lane = lane;
    this.wall = wall;
    this.log = log;
    this.term = term;
    issuer = start.getShard().getId();
    ceiling = start.getCeiling();
    clock = Math.max(start.getClosed(), ceiling);
    lastEntryNanos = lane.nanos() - IDLE_ENTRY_MILLIS * 1_000_000;
    keepAlive();
  }

  long term() {
    return term;
  }

  long now() {
    clock = Math.max(clock, wall.now());
    return clock;
  }

  /** A new stamp, above the given one. Its command must be appended before the next await. */
  long issue(long after) {
    advance(after);
    clock = Stamps.next(clock, issuer);
    return clock;
  }

  /** Issues nothing more at or below the stamp. One bad clock must not drag the shard along. */
  void advance(long stamp) {
    if (stamp > clock && stamp > wall.now() + FUTURE_MAX) {
      throw UNAVAILABLE.because("stamp " + stamp + " lies in the future; check the nodes' clocks");
    }
    clock = Math.max(clock, stamp);
  }

  /** As {@link #advance}, for a stamp that is already a fact. */
  void witness(long stamp) {
    clock = Math.max(clock, stamp);
  }

  void requireRoom() {
    // Stamped by a clock that stood still while the node was down, a commit would be born old.
    wall.requireAgreed();
    if (open.getCommandsCount() >= WAITING_COMMANDS_MAX || openBytes >= WAITING_BYTES_MAX) {
      throw Failure.Kind.OVERLOADED.because("shard " + issuer + " is overloaded; try again later");
    }
  }

  /** Ends once the command is applied, or with {@code NO_REPLY} if the term ends first. */
  Promise<Done> append(Command command) {
    open.addCommands(command);
    openBytes += command.getSerializedSize();
    linger.noteCommand();
    Promise<Done> applied = nextEntry();
    if (openBytes >= FULL_ENTRY_BYTES && !hurried) {
      hurry();
    }
    return applied;
  }

  /** Ends once an entry proposed after this call is applied, which proves that this still leads. */
  Promise<Done> nextEntry() {
    if (!entryWanted) {
      entryWanted = true;

      flushSoon();
    }
    return openApplied;
  }

  /** The entry that the log will apply next. */
  Entry oldest() {
    return inFlight.element().entry();
  }

  void oldestApplied() {
    inFlight.remove().applied().complete(Done.DONE);
    flushSoon();
  }

  void end() {
    ended = true;
    inFlight.add(new Proposal(Entry.getDefaultInstance(), openApplied));
    for (Proposal lost : inFlight) {
      lost.applied().fail(NO_REPLY.because("shard " + issuer + " lost its leader"));
    }
  }

  private long millisSinceEntry() {
    return (lane.nanos() - lastEntryNanos) / 1_000_000;
  }

  /** All of a node's idle shards log at the same moment, and so share one sync and one packet. */
  private void keepAlive() {
    if (ended) {
      return;
    }
    if (millisSinceEntry() >= BUSY_MILLIS) {
      nextEntry();
    }
    lane.onMultipleOf(IDLE_ENTRY_MILLIS, this::keepAlive);
  }

  /**
   * Waits for a lock, and meanwhile proposes without waiting for the beat: at a busy entity each
   * transaction waits for the one before, so they would take several beats each. Returns false if
   * the patience runs out.
   */
  boolean awaitEasing(Locks.Hold hold, Deadline patience) {
    waitingForLocks++;
    flushSoon();
    try {
      return hold.eased().endsBy(patience);
    } finally {
      waitingForLocks--;
    }
  }

  /** Proposes what has been appended without waiting for the beat. */
  void hurry() {
    hurried = entryWanted;
    flushSoon();
  }

  private void flushSoon() {
    if (!mayFlush()) {
      return;
    }
    if (hurried || waitingForLocks > 0) {
      lane.execute(this::flush);
    } else if (!flushDue) {
      flushDue = true;
      linger.onBeat(
          () -> {
            flushDue = false;
            flush();
          });
    }
  }

  private boolean mayFlush() {
    return !ended && entryWanted && inFlight.size() < ENTRIES_IN_FLIGHT_MAX;
  }

  private void flush() {
    if (!mayFlush()) {
      return;
    }
    // A stamp of its own, so that no two entries share a key in the journal.
    long closed = issue(0);
    long now = wall.now();
    ceiling = Math.max(ceiling, Math.max(now + CEILING_LEAD, closed + CEILING_LEAD_MIN));
    Entry entry =
        open.setClosed(closed).setCeiling(ceiling).setAhead(Math.max(0, closed - now)).build();
    lastEntryNanos = lane.nanos();
    inFlight.add(new Proposal(entry, openApplied));
    open = Entry.newBuilder();
    openApplied = new Promise<>();
    openBytes = 0;
    entryWanted = false;
    hurried = false;
    log.propose(term, entry.toByteArray());
  }
}
