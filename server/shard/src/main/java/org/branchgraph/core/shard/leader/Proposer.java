package org.branchgraph.core.shard.leader;

import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLY;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Command;
import org.branchgraph.core.shard.Entry;
import org.branchgraph.core.shard.PackedPuts;
import org.branchgraph.core.shard.Prepared;
import org.branchgraph.core.shard.Progress;
import org.branchgraph.core.shard.read.EraCheck;
import org.branchgraph.core.shard.state.Locks;
import org.branchgraph.core.shard.state.ShardState;
import org.branchgraph.core.shard.state.Stages;

/**
 * For one term of leadership, issues a shard's stamps and gathers its commands into log entries. An
 * entry costs far more than a command, so entries grow with the load.
 */
public final class Proposer {
  /** An idle leader logs this often while nothing else moves its closed stamp and its ceiling. */
  private static final long IDLE_ENTRY_MILLIS = 1000;

  /** While all voters keep up, a heartbeat has closed a later stamp than this far back. */
  private static final long CLOSING_LAG_MILLIS = 400;

  private static final long BUSY_MILLIS = 100;
  private static final int IDLE_ENTRIES_TO_QUIESCE = 3;

  /** A replica that restarts knows only the closed stamp of the last entry. */
  private static final long QUIESCED_MILLIS_MAX = 60_000;

  private static final long FUTURE_MAX = 30 * Stamps.SECOND;

  /** The longest that a decision waits for an entry to ride with. */
  private static final long RIDE_MILLIS = 200;

  private static final long SPREAD_MILLIS = 250;

  /** From a last entry until quiescence. A read above the ceiling meanwhile would wake it. */
  private static final long QUIESCING_MILLIS = SPREAD_MILLIS + 250;

  /** Longer than the gaps in a stream of forks. */
  private static final long PROMISING_NANOS = 4_000_000_000L;

  private static final int WAITING_COMMANDS_MAX = 20_000;
  private static final int WAITING_BYTES_MAX = 64 << 20;

  /** An entry this large gains nothing by waiting for more. */
  private static final int FULL_ENTRY_BYTES = 256 << 10;

  private record Proposal(Entry entry, Promise<Done> applied) {
    boolean withdrawsCeiling() {
      return entry.getCeiling() == entry.getClosed();
    }
  }

  private final class RideTimeout implements Lane.Timeout {
    private final Entry.Builder entry = open;

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean isNeeded() {
      return entry == open;
    }

    @Override
    public void run() {
      if (isNeeded()) {
        logDecisions();
      }
    }
  }

  private final Lane lane;
  private final WaitingDecisions waitingDecisions;
  private final Consumer<Entry.Builder> describeEndOfEra;
  private final Clock wall;
  private final ReplicatedLog log;

  private final Stages stages;
  private final int issuer;
  private final long term;
  private final Ceilings ceilings = new Ceilings();
  private final Queue<Proposal> inFlight = new ArrayDeque<>();

  private Entry.Builder open = Entry.newBuilder();
  private Promise<Done> openApplied = new Promise<>();
  private long openBytes;
  private boolean entryWanted;

  private boolean flushDue;
  private boolean hurried;

  private long lastEntryNanos;
  private boolean ended;
  private boolean quiesced;
  private boolean lastMayQuiesce;

  /** Whether the last entry applied binds the next leader to the ceilings that voters promised. */
  private boolean heedsVoters;

  private long promisingUntilNanos;
  private boolean keepingAlive;

  /** Whether the last heartbeat asked the followers for promises. */
  private boolean asksForPromises;

  /**
   * What all voters have promised by heartbeats, and whether that has risen since the last entry.
   */
  private long promisedCeiling;

  private boolean promisedSinceEntry;

  /** The idle entries in a row, with those that heartbeats have made needless. */
  private int idleEntries;

  /** Whether all followers are to get the next entry, and the news of its commit, at once. */
  private boolean spreads;

  /** How many requests are waiting for a lock to be released. */
  private int lockWaiters;

  /** Every replica should soon be able to serve reads up to this stamp, which a fork may have. */
  private long forkPoint;

  /** At or above every stamp issued or promised, by this leader or an earlier one. */
  private long clock;

  private long ceiling;

  /** How many handovers and splits are under way. */
  private int yields;

  /** The log's last entry may be one that took the ceiling back. */
  private boolean ceilingWithdrawn;

  /** The last era of the clock that an entry has named. */
  private long era;

  public Proposer(
      Lane lane,
      Clock wall,
      ReplicatedLog log,
      ShardState state,
      EraCheck eraCheck,
      WaitingDecisions waitingDecisions,
      long term,
      long inherited) {
    this.waitingDecisions = waitingDecisions;
    describeEndOfEra = entry -> eraCheck.describeEnd(state.progress(), entry);
    Progress start = state.progress();
    stages = state.stages;
    this.lane = lane;
    this.wall = wall;
    this.log = log;
    this.term = term;
    issuer = start.getShard().getId();
    ceiling = inherited;
    era = start.getEra();
    forkPoint = start.getClosed();
    promisingUntilNanos = lane.nanos();
    clock = Math.max(start.getClosed(), ceiling);
    lastEntryNanos = lane.nanos() - IDLE_ENTRY_MILLIS * 1_000_000;
    keepAlive();
    lane.onMultipleOf(QUIESCED_MILLIS_MAX, this::interruptQuiescence);
  }

  /** Runs work that starts another leader, under entries without a ceiling for it to wait for. */
  public void yielding(Runnable work) {
    yields++;
    try {
      work.run();
    } finally {
      yields--;
    }
  }

  /**
   * Whether every later leader starts above the applied ceiling, and that of the last quiescence.
   */
  public boolean ceilingHolds() {
    return !ceilingWithdrawn;
  }

  boolean hasPassed(long time) {
    return wall.isAgreed() && wall.now() > time;
  }

  public long term() {
    return term;
  }

  public long now() {
    clock = Math.max(clock, wall.now());
    return clock;
  }

  /** A new stamp, above the given one. Its command must be appended before the next await. */
  long issue(long after) {
    unquiesce();
    advance(after);
    long before = clock;
    clock = Stamps.next(clock, issuer);
    Invariants.check(
        clock > before && Stamps.isIssuedBy(clock, issuer),
        "a shard's stamps rise, and are its own");
    return clock;
  }

  /** Issues nothing more at or below the stamp. One bad clock must not drag the shard along. */
  public void advance(long stamp) {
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
    openBytes += PackedPuts.bytesSaved(command.getAdminCommand());

    Promise<Done> applied = nextEntry();
    if (openBytes >= FULL_ENTRY_BYTES && !hurried) {
      hurry();
    }
    return applied;
  }

  /**
   * As {@link #append}, for the decision of a prepare. Its client has been answered, so it waits
   * for the next entry unless somebody needs it sooner.
   */
  Promise<Done> appendDecision(Command decision, Prepared prepare) {
    unquiesce();
    idleEntries = 0;
    spreads |= prepare.getStamp() <= forkPoint;
    // Of a commit whose stamp is ahead of the clock, only its entry tells when it was made.
    boolean ahead = decision.getDecision().getStamp() > wall.now();
    if (spreads || ahead || lockWaiters > 0 || prepare.getRequest().getStage() != 0) {
      return append(decision);
    }
    open.addCommands(decision);
    openBytes += decision.getSerializedSize();
    if (asksForPromises) {
      waitingDecisions.add(this);
    }
    if (open.getCommandsCount() == 1) {
      lane.schedule(RIDE_MILLIS, new RideTimeout());
    }
    return openApplied;
  }

  void logDecisions() {
    entryWanted |= open.getCommandsCount() > 0;
    flush();
  }

  /** Promises to commit nothing more up to the stamp, and lets every replica know at once. */
  Promise<Done> close(long stamp) {
    advance(stamp);
    forkPoint = Math.max(forkPoint, stamp);
    spreadNext();
    return nextEntry();
  }

  /**
   * As {@link #close}, without an entry, for a stamp under the applied ceiling. Returns false if
   * anything is waiting to be logged or applied.
   */
  boolean closeOutsideLog(long stamp) {
    if (!mayCloseOutsideLog()) {
      return false;
    }
    advance(stamp);
    forkPoint = Math.max(forkPoint, stamp);
    idleEntries = 0;
    log.announceClosed(stamp);
    return true;
  }

  private boolean mayCloseOutsideLog() {
    return isIdle() && !quiesced && !ceilingWithdrawn && era == wall.era() && !stages.inUse();
  }

  long forkPoint() {
    return forkPoint;
  }

  /** For a while, each entry binds the next leader to the ceilings that voters have promised. */
  void keepPromising() {
    boolean wasPromising = lane.nanos() - promisingUntilNanos < 0;
    promisingUntilNanos = lane.nanos() + PROMISING_NANOS;
    if (!wasPromising && !heedsVoters) {
      nextEntry();
    }
  }

  /**
   * Stamps nothing more at or below the stamp. Says whether the same holds for a successor, once
   * all voters have {@linkplain ReplicatedLog#promise promised} it.
   */
  public boolean promise(long stamp) {
    advance(stamp);
    forkPoint = Math.max(forkPoint, stamp);
    return successorHeedsVoters();
  }

  /** As an entry's ceiling, from the voters' promises. */
  public long ceilingOutsideLog() {
    if (asksForPromises && !quiesced) {
      gatherPromises();
    }
    return Math.max(promisedCeiling, log.quiescedCeiling());
  }

  /**
   * A shard with few entries moves its stamps on by heartbeats. A busy one does not, since a
   * successor would have to wait longer for the voters' promises than for its entries' ceiling.
   */
  public void beforeHeartbeat() {
    asksForPromises =
        wall.isAgreed() && (millisSinceEntry() >= BUSY_MILLIS || ceilings.areLongest());
    if (!asksForPromises) {
      return;
    }
    promisingUntilNanos = lane.nanos() + PROMISING_NANOS;
    if (!gatherPromises() && promisedSinceEntry) {
      // A change of voters waits for it.
      nextEntry();
    }
    long closed = mayCloseOutsideLog() ? Math.min(wall.now(), promisedCeiling) : 0;
    witness(closed);
    log.askForPromises(closed);
  }

  private boolean gatherPromises() {
    long promised = successorHeedsVoters() ? log.promisedByAll() : 0;
    promisedSinceEntry |= promised != 0;
    promisedCeiling = Math.max(promisedCeiling, promised);
    return promised != 0;
  }

  private boolean successorHeedsVoters() {
    return heedsVoters
        && !ended
        && yields == 0
        && era == wall.era()
        && inFlight.stream().allMatch(each -> each.entry().getMayRest());
  }

  /** Has the followers apply the next entry as soon as they can. */
  void spreadNext() {
    spreads = true;
  }

  /** Ends once an entry proposed after this call is applied, which proves that this still leads. */
  public Promise<Done> nextEntry() {
    unquiesce();
    idleEntries = 0;
    if (!entryWanted) {
      entryWanted = true;

      flushSoon();
    }
    return openApplied;
  }

  /** The entry that the log will apply next. */
  public Entry oldest() {
    return inFlight.element().entry();
  }

  public void oldestApplied() {
    Proposal oldest = inFlight.remove();
    heedsVoters = oldest.entry().getMayRest();
    ceilingWithdrawn =
        ceilingWithdrawn
            && (oldest.withdrawsCeiling()
                || inFlight.stream().anyMatch(Proposal::withdrawsCeiling));
    oldest.applied().complete(Done.DONE);
    flushSoon();
  }

  public void end() {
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
    keepingAlive = !ended && !quiesced;
    if (!keepingAlive) {
      return;
    }
    if (millisSinceEntry() >= (asksForPromises ? CLOSING_LAG_MILLIS : BUSY_MILLIS)) {
      logIdleEntry();
    }
    lane.onMultipleOf(IDLE_ENTRY_MILLIS, this::keepAlive);
  }

  private void logIdleEntry() {
    if (isIdle() && ++idleEntries >= IDLE_ENTRIES_TO_QUIESCE) {
      open.setMayRest(true);
      spreads = true;
      // By then the followers have the entry.
      lane.schedule(SPREAD_MILLIS, this::tryToQuiesce);
    } else if (mayCloseOutsideLog()
        && log.closedOutsideLog() > wall.now() - CLOSING_LAG_MILLIS * Stamps.MILLISECOND
        && millisSinceEntry() < QUIESCED_MILLIS_MAX) {
      return;
    }
    entryWanted = true;
    flush();
  }

  private boolean isIdle() {
    return !ended && !entryWanted && inFlight.isEmpty() && open.getCommandsCount() == 0;
  }

  private void tryToQuiesce() {
    if (lastMayQuiesce && mayCloseOutsideLog()) {
      quiesced = log.quiesce(this::quiescenceEnded);
    }
  }

  /** For what is about to propose an entry anyway. */
  private void unquiesce() {
    if (quiesced) {
      quiesced = false;
      log.unquiesce();
    }
  }

  private void quiescenceEnded() {
    clock = Math.max(clock, log.closedOutsideLog());
    ceiling = Math.max(ceiling, log.quiescedCeiling());
    idleEntries = 0;
    if (!keepingAlive) {
      keepingAlive = true;
      lane.onMultipleOf(IDLE_ENTRY_MILLIS, this::keepAlive);
    }
    if (quiesced) {
      quiesced = false;
      entryWanted = true;
      flush();
    }
  }

  private void interruptQuiescence() {
    if (quiesced) {
      unquiesce();
      idleEntries = IDLE_ENTRIES_TO_QUIESCE;
      logIdleEntry();
    }
    if (!ended) {
      lane.onMultipleOf(QUIESCED_MILLIS_MAX, this::interruptQuiescence);
    }
  }

  /** Waits for a lock. Returns false if the patience runs out. */
  boolean awaitEasing(Locks.Hold hold, Deadline patience) {
    lane.pace().beginLockWait();
    try {
      return awaitLock(hold.eased(), patience);
    } finally {
      lane.pace().endLockWait();
    }
  }

  /** Waits for what may need a decision to be applied. Returns false if the patience runs out. */
  public boolean awaitLock(Promise<Done> freed, Deadline patience) {
    lockWaiters++;
    entryWanted |= open.getCommandsCount() > 0;
    flushSoon();
    try {
      return freed.endsBy(patience);
    } finally {
      lockWaiters--;
    }
  }

  /** Proposes what has been appended without waiting for the beat. */
  void hurry() {
    entryWanted |= open.getCommandsCount() > 0;
    hurried = entryWanted;
    flushSoon();
  }

  private void flushSoon() {
    if (!mayFlush()) {
      return;
    }
    if (hurried || !lane.pace().gathers()) {
      lane.execute(this::flush);
    } else if (!flushDue) {
      flushDue = true;
      lane.atEndOfBeat(this::flushOnBeat);
    }
  }

  /** Last in its turn, or the commits that arrive on the same tick would wait a whole beat. */
  private void flushOnBeat() {
    flushDue = false;
    flush();
  }

  private boolean mayFlush() {
    return !ended && entryWanted && inFlight.size() < ReplicatedLog.PROPOSALS_IN_FLIGHT_MAX;
  }

  private void flush() {
    if (!mayFlush()) {
      return;
    }
    long current = wall.era();
    if (current != 0 && current != era) {
      if (era != 0) {
        // The wait for the comparison of the shards counts from this entry's stamp.
        witness(wall.now());
      }
      era = current;
      describeEndOfEra.accept(open.setEra(era));
      spreads = true;
      wall.recall(ceiling);
    }
    // A stamp of its own, so that no two entries share a key in the journal.
    long closed = issue(0);
    long now = wall.now();
    long lead =
        ceilings.nextLead(millisSinceEntry())
            + (open.getMayRest() ? QUIESCING_MILLIS * Stamps.MILLISECOND : 0);
    ceiling = Longs.max(ceiling, promisedCeiling, Math.max(now, closed) + lead);
    promisedSinceEntry = false;
    ceilingWithdrawn |= yields > 0;
    lastMayQuiesce = open.getMayRest();
    open.setMayRest(lastMayQuiesce || (yields == 0 && lane.nanos() - promisingUntilNanos < 0));
    Entry entry =
        open.setClosed(closed)
            .setCeiling(yields > 0 ? closed : ceiling)
            .setAhead(Math.max(0, closed - now))
            .build();
    lastEntryNanos = lane.nanos();
    inFlight.add(new Proposal(entry, openApplied));
    open = Entry.newBuilder();
    openApplied = new Promise<>();
    openBytes = 0;
    entryWanted = false;
    hurried = false;
    log.propose(term, entry.toByteArray());
    if (spreads) {
      spreads = false;
      log.spread();
    }
    waitingDecisions.logBeside(this);
  }
}
