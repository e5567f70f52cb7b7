package org.branchgraph.core.runtime;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What one piece of work holds of the {@link HeapBudget}. It draws in steps, so most calls touch
 * nothing that other threads share. Not thread-safe.
 */
public final class Account implements AutoCloseable {
  /** For the cluster's own small reads, which run a few at a time. */
  public static final Account UNMETERED = new Account(new HeapBudget(0), null, WithoutRoom.WAITS);

  private static final long STEP_BYTES = 8 << 10;
  private static final long GUARDED_STEP_BYTES = 16 << 10;
  private static final long CLAIM_MILLIS = 30_000;
  private static final long VERDICT_POLL_MILLIS = 20;

  /** So much of a request is paid for by the first step of its transaction. */
  private static final long PREPAID_BYTES = 4 << 10;

  /**
   * The rest of a timeout is for the work itself, so that a commit that is sent gets its answer.
   */
  private static final int WAITS_PER_TIMEOUT = 3;

  enum WithoutRoom {
    WAITS,
    IS_REFUSED,
    OVERDRAWS,
    /** It draws only what it reserves. */
    IS_ONLY_WATCHED
  }

  private final HeapBudget budget;
  private final @Nullable Account transaction;
  private final WithoutRoom withoutRoom;
  private final long alarmsBefore;
  private long used;
  private long drawn;

  /** In a transaction's account, what it and the accounts of all its requests have drawn. */
  private long drawnInAll;

  /** In a transaction's account, all that has passed through it and its requests' accounts. */
  private long handled;

  /** In a transaction's account, the last alarm that stopped it. */
  private HeapBudget.@Nullable Alarm suspectedBy;

  private long kept;
  private long covered;
  private boolean closed;
  private boolean refused;
  private int recordBytesMax = Integer.MAX_VALUE;
  private boolean declinedRecord;

  Account(HeapBudget budget, @Nullable Account transaction, WithoutRoom withoutRoom) {
    this.withoutRoom = withoutRoom;
    this.budget = budget;
    this.transaction = transaction;
    alarmsBefore = budget.alarms();
  }

  /** The account for one request, or one part, of the transaction whose account this is. */
  public Account forRequest() {
    return isMetered() ? new Account(budget, this, withoutRoom) : this;
  }

  public boolean isMetered() {
    return isWatched() && withoutRoom != WithoutRoom.IS_ONLY_WATCHED;
  }

  /** Whether an alarm can stop its work. */
  private boolean isWatched() {
    return !equals(UNMETERED);
  }

  public long used() {
    return used;
  }

  /** What it holds for things that are used and dropped again. */
  public long covered() {
    return covered;
  }

  /** The time for which to wait for memory. */
  public static Deadline patience(Deadline deadline) {
    return deadline.within(deadline.millisLeft() / WAITS_PER_TIMEOUT);
  }

  /**
   * Notes that the work has had so many more bytes in hand, and throws if it must stop. Nothing is
   * ever subtracted, so the sum also covers what the work holds on to by mistake.
   */
  public void handle(long bytes) {
    if (isWatched()) {
      noteHandled(bytes);
      if (reasonToStop() instanceof Failure reason) {
        throw reason;
      }
    }
  }

  /** Present if an {@linkplain HeapBudget#raiseAlarm alarm} stops work as large as this. */
  public @Nullable Failure reasonToStop() {
    HeapBudget.Alarm alarm = budget.alarm();
    Account whole = whole();
    if (alarm == null || whole.handled < alarm.cutoffBytes) {
      return null;
    }
    // Work that began after the heap was measured did not fill it.
    if (alarm.number > whole.alarmsBefore && !alarm.equals(whole.suspectedBy)) {
      whole.suspectedBy = alarm;
      budget.noteStoppedBy(alarm);
    }
    return budget.shortage();
  }

  /**
   * What to tell the client of failed work that has dropped all it held. If an alarm stopped it,
   * this waits for the heap to be measured again. The error is final only if the work filled the
   * heap: it was stopped alone, and that freed much which no account had.
   */
  public Failure verdictOn(Failure failure, Deadline deadline) {
    HeapBudget.Alarm alarm = whole().suspectedBy;
    if (alarm == null || failure.kind() != UNAVAILABLE) {
      return failure;
    }
    for (Deadline patience = patience(deadline);
        alarm.equals(budget.lastToStopWork()) && !patience.passed(); ) {
      deadline.lane().sleep(VERDICT_POLL_MILLIS);
    }
    return alarm.hasFreedHiddenMemory && alarm.suspects.get() == 1
        ? INVALID_ARGUMENT.because(
            "the node's heap was nearly full because of this request; split or narrow it, or give the nodes larger heaps")
        : failure;
  }

  /** Call it before allocating. Waits for room, and throws if there is none in time. */
  public void take(long bytes, Deadline deadline) {
    if (!takeBy(bytes, lacking(bytes) == 0 ? deadline : patience(deadline))) {
      throw budget.shortage();
    }
  }

  /** As {@link #take}, but waits for all the time given, and says whether there was room. */
  public boolean takeBy(long bytes, Deadline patience) {
    handle(bytes);
    if (!isMetered()) {
      return true;
    }
    long more = lacking(bytes);
    requirePossible(more);
    boolean granted =
        more == 0 || tryDraw(more) || (withoutRoom == WithoutRoom.WAITS && await(more, patience));
    refused |= !granted;
    return granted && note(bytes, more);
  }

  /** As {@link #take}, but also on a {@linkplain HeapBudget#openForCall call's account}. */
  public void reserve(long bytes, Deadline deadline) {
    if (!tryReserve(bytes)) {
      long more = lacking(bytes);
      if (!await(more, patience(deadline))) {
        throw budget.shortage();
      }
      noteHandled(bytes);
      note(bytes, more);
    }
  }

  /** As {@link #reserve}, but says whether there was room at once. */
  public boolean tryReserve(long bytes) {
    if (!isWatched()) {
      return true;
    }
    long more = lacking(bytes);
    requirePossible(more);
    handle(0);
    if (more > 0 && !budget.tryDraw(more, drawn + more)) {
      return false;
    }
    noteHandled(bytes);
    return note(bytes, more);
  }

  /** For what exists already, and so cannot wait. Takes the bytes if they fit, and else nothing. */
  public boolean tryTake(long bytes) {
    if (isBarredExtra()) {
      return false;
    }
    long more = lacking(bytes);
    requirePossible(more);
    return (more == 0 || budget.tryDrawInHand(more, drawn + more, whole().drawnInAll + more))
        && note(bytes, more);
  }

  /** For what outlasts a request. It stays until the account is closed. Throws unless it fits. */
  public void keep(long bytes) {
    if (!isMetered()) {
      return;
    }
    handle(bytes);
    long more = lacking(bytes);
    requirePossible(more);
    if (more > 0 && !budget.tryKeep(more, withTransaction() + more, whole().drawnInAll + more)) {
      throw budget.shortage();
    }
    kept += more;
    note(bytes, more);
  }

  /** Counts the bytes whether or not they fit. */
  public void add(long bytes) {
    long more = lacking(bytes);
    budget.add(more);
    note(bytes, more);
  }

  /**
   * For a job that learns its size only as it grows, and must not starve. It counts so many bytes
   * in all at once, so that clients' work makes room, and then waits until that has.
   */
  public void claim(long bytes, Lane lane) {
    if (closed || bytes <= used) {
      return;
    }
    add(bytes - used);
    Deadline patience = lane.deadline(CLAIM_MILLIS);
    for (int tries = 0; budget.isOver() && !closed; tries++) {
      patience.backOff(tries, budget.shortage());
    }
  }

  /** For what is used and dropped again, such as pages: only the largest need so far is held. */
  public void cover(long bytes, Deadline deadline) {
    handle(isMetered() ? Math.min(bytes, covered) : bytes);
    if (isMetered() && bytes > covered) {
      take(bytes - covered, deadline);
      covered = Math.max(covered, bytes);
    }
  }

  /**
   * {@linkplain #cover Covers} a result whose size is known only afterwards. If there is no room,
   * it drops the result, waits, and reads again.
   */
  public <T> T fetch(Supplier<T> read, ToLongFunction<T> need, Deadline deadline) {
    while (true) {
      T result = read.get();
      long bytes = isWatched() ? need.applyAsLong(result) : 0;
      if (tryCover(bytes)) {
        return result;
      }
      // Otherwise the suspended frame would keep it alive.
      result = null;
      cover(bytes, deadline);
    }
  }

  /**
   * For the first step of a job's page, which must have no effects. If it is refused memory, so
   * that another can finish, it gives up all that it holds and queues again, sparing the job.
   */
  public <T> T begin(Supplier<T> step, Deadline deadline) {
    for (int tries = 0; ; tries++) {
      refused = false;
      try {
        return step.get();
      } catch (Failure failure) {
        if (!refused) {
          throw failure;
        }
        giveBack(used);
        deadline.backOff(tries, failure);
      }
    }
  }

  /** For work that would drop a larger record: its reads then fail rather than fetch one. */
  public void limitRecords(int bytesMax) {
    if (isMetered()) {
      recordBytesMax = bytesMax;
    }
  }

  /** Call it before making room for one large record. Throws if that is over the limit. */
  public void admitRecord(int bytes) {
    if (bytes > recordBytesMax) {
      declinedRecord = true;
      throw INVALID_ARGUMENT.because("a record is larger than was asked for");
    }
  }

  public boolean hasDeclinedRecord() {
    return declinedRecord;
  }

  /** As {@link #cover}, but says whether there was room at once. */
  public boolean tryCover(long bytes) {
    if (!isWatched()) {
      return true;
    } else if (isBarredExtra() || reasonToStop() != null) {
      return false;
    }
    noteHandled(bytes);
    if (bytes <= covered || !isMetered()) {
      return true;
    }
    long more = lacking(bytes - covered);
    if (more > 0 && (closed || !isPossible(more) || !tryDraw(more))) {
      return false;
    }
    note(bytes - covered, more);
    covered = bytes;
    return true;
  }

  /** As {@link #tryCover}, for work that can stop here, and should while others wait for room. */
  public boolean tryCoverSpare(long bytes) {
    return !budget.hasWaiters() && tryCover(bytes);
  }

  /** Only what was taken or added. */
  public void giveBack(long bytes) {
    if (isMetered() && !closed) {
      used -= bytes;
      covered = Math.min(covered, used);
      long spare = drawn - Math.max(kept, roundUp(used - prepaid()));
      if (spare > 0) {
        drawn -= spare;
        whole().drawnInAll -= spare;
        budget.add(-spare);
      }
    }
  }

  /** Call it before waiting for another node, whose senior may be waiting for this one. */
  public void resign() {
    budget.resign(this);
  }

  @Override
  public void close() {
    if (isWatched() && !closed) {
      closed = true;
      if (kept > 0) {
        budget.unkeep(kept);
      }
      if (drawn > 0) {
        whole().drawnInAll -= drawn;
        budget.add(-drawn);
      }
      resign();
    }
  }

  private void noteHandled(long bytes) {
    Account whole = whole();
    long stepsBefore = whole.handled / GUARDED_STEP_BYTES;
    whole.handled += bytes;
    if (whole.handled / GUARDED_STEP_BYTES > stepsBefore) {
      budget.askGuard();
    }
  }

  private boolean tryDraw(long more) {
    if (withoutRoom != WithoutRoom.OVERDRAWS) {
      return budget.tryDraw(more, drawn + more);
    }
    budget.add(more);
    return true;
  }

  private boolean await(long more, Deadline patience) {
    var draw = new HeapBudget.Draw(this, more, drawn, patience.lane(), new Promise<>());
    budget.join(draw);
    boolean granted =
        (draw.granted().endsBy(patience) || !budget.withdraw(draw)) && draw.granted().await();
    if (closed) {
      // The request has ended without this fiber.
      budget.add(granted ? -more : 0);
      resign();
      return false;
    }
    return granted;
  }

  private void requirePossible(long more) {
    if (more == 0) {
      return;
    } else if (closed) {
      throw UNAVAILABLE.because("the request has ended");
    } else if (!isPossible(more)) {
      throw INVALID_ARGUMENT.because(
          "this needs more than the %s MiB that a node with this heap has for one request; split or narrow it, or give the nodes larger heaps"
              .formatted(budget.accountLimit() >> 20));
    }
  }

  private boolean isBarredExtra() {
    return withoutRoom == WithoutRoom.IS_REFUSED && budget.isAlarmed();
  }

  private boolean isPossible(long more) {
    return whole().drawnInAll + more <= budget.accountLimit();
  }

  private Account whole() {
    return transaction == null ? this : transaction;
  }

  private long withTransaction() {
    return drawn + (transaction == null ? 0 : transaction.drawn);
  }

  private boolean note(long bytes, long more) {
    used += bytes;
    drawn += more;
    whole().drawnInAll += more;
    return true;
  }

  private long lacking(long bytes) {
    return roundUp(used + bytes - prepaid() - drawn);
  }

  private long prepaid() {
    return transaction == null ? 0 : PREPAID_BYTES;
  }

  private static long roundUp(long bytes) {
    return bytes <= 0 ? 0 : (bytes + STEP_BYTES - 1) & -STEP_BYTES;
  }
}
