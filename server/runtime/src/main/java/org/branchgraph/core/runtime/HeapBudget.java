package org.branchgraph.core.runtime;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The part of a node's heap that clients' work and long jobs may fill. Each piece of work draws on
 * it through an {@link Account}. Thread-safe.
 *
 * <p>An account may grow only if it leaves free a multiple of its own size, so the large ones stop
 * at a quarter of the heap and small ones always find room. Those that have stopped wait in line.
 * They hold memory meanwhile, so the first becomes the <i>senior</i>, which may use the rest of the
 * budget until it ends. That rules out a deadlock.
 */
public final class HeapBudget {
  /** The multiple for memory that is yet to be allocated. */
  private static final int HEADROOM = 64;

  /** The multiple for memory that exists already, whose owner cannot wait and would be refused. */
  private static final int HEADROOM_IN_HAND = 4;

  /** A wait for so many more bytes. It ends on its lane, with whether they were granted. */
  record Draw(Account account, long bytes, long holding, Lane lane, Promise<Boolean> granted) {}

  /** While it lasts, work that has handled so many bytes is stopped. */
  static final class Alarm {
    final long number;
    final long cutoffBytes;

    /** The pieces of work that it has stopped, and that had begun before it. */
    final AtomicInteger suspects = new AtomicInteger();

    volatile boolean hasFreedHiddenMemory;

    Alarm(long number, long cutoffBytes) {
      this.number = number;
      this.cutoffBytes = cutoffBytes;
    }
  }

  /** For reads of ranges, of content or of many entities. */
  public final ReplyRoom largeReads;

  /** Apart, since these are many and mostly small, and would leave the others nothing. */
  public final ReplyRoom entityReads;

  private final long heapBytes;
  private final long limit;
  private final long accountLimit;
  private final long sharedLimit;
  private final long seniorLimit;
  private final AtomicLong held = new AtomicLong();

  /** Of those bytes, the ones that outlast a request, and that nobody can wait for. */
  private final AtomicLong kept = new AtomicLong();

  private final List<Runnable> reclaimers = new CopyOnWriteArrayList<>();
  private final Queue<Draw> waiting = new ArrayDeque<>();
  private final Queue<Draw> seniorsDraws = new ArrayDeque<>();
  private volatile @Nullable Account senior;
  private volatile boolean hasWaiters;
  private final AtomicLong alarms = new AtomicLong();
  private volatile @Nullable Alarm alarm;
  private volatile @Nullable Alarm lastToStopWork;
  private volatile Runnable guard = () -> {};

  public HeapBudget(long heapBytes) {
    this(heapBytes, 0);
  }

  /**
   * @param ownBytes what the process needs of the heap with no work at all
   */
  public HeapBudget(long heapBytes, long ownBytes) {
    // A request that stays within its limit must not raise the alarm, which comes at four fifths.
    accountLimit = Math.clamp(heapBytes / 4 * 3 - ownBytes, heapBytes / 4, heapBytes / 8 * 5);
    this.heapBytes = heapBytes;
    largeReads = new ReplyRoom(heapBytes);
    entityReads = new ReplyRoom(heapBytes);
    limit = heapBytes / 16 * 11;
    seniorLimit = limit - heapBytes / 32;
    sharedLimit = heapBytes / 4;
  }

  public long heapBytes() {
    return heapBytes;
  }

  /** The most that one request may need, with its transaction. */
  public long accountLimit() {
    return accountLimit;
  }

  public long heldBytes() {
    return held.get();
  }

  /** Only bytes that were {@linkplain Account#add added regardless} can make it so. */
  public boolean isOver() {
    return held.get() > limit;
  }

  boolean hasWaiters() {
    return hasWaiters;
  }

  public Account open() {
    return new Account(this, null, Account.WithoutRoom.WAITS);
  }

  /** For work that can be left out: it is refused at once where another would wait in line. */
  public Account openForExtras() {
    return new Account(this, null, Account.WithoutRoom.IS_REFUSED);
  }

  /** For work that holds other accounts, and would wait for itself. Others make room instead. */
  public Account openOverdrawing() {
    return new Account(this, null, Account.WithoutRoom.OVERDRAWS);
  }

  /**
   * For a call whose handler may open accounts of its own. It holds only what it {@linkplain
   * Account#reserve reserves}, since those would wait for what it had once read. An alarm counts
   * its reads all the same.
   */
  public Account openForCall() {
    return new Account(this, null, Account.WithoutRoom.IS_ONLY_WATCHED);
  }

  /** The reclaimer is run, on any thread, whenever work is refused for lack of memory. */
  public void onShortage(Runnable reclaimer) {
    reclaimers.add(reclaimer);
  }

  /** Has all that only saves time dropped. */
  public void reclaim() {
    reclaimers.forEach(Runnable::run);
  }

  /** Growing work runs the check now and then on its own thread, so it cannot outrun it. */
  public void guardWith(Runnable check) {
    guard = check;
  }

  void askGuard() {
    guard.run();
  }

  /** What to tell the caller whose work found no room. */
  public Failure shortage() {
    reclaim();
    return Failure.Kind.UNAVAILABLE.because(
        "other requests fill this node's memory; try again later, or allow a longer timeout");
  }

  /**
   * Says that the heap itself is nearly full, whatever the accounts add up to. Until the alarm
   * ends, extras get no room, and work that has {@linkplain Account#handle handled} so many bytes
   * fails at its next step.
   */
  public void raiseAlarm(long cutoffBytes) {
    alarm = new Alarm(alarms.incrementAndGet(), cutoffBytes);
  }

  /** Counts work that the alarm has stopped. Another may have been raised since it heard of it. */
  synchronized void noteStoppedBy(Alarm heard) {
    heard.suspects.incrementAndGet();
    Alarm last = lastToStopWork;
    if (alarm != null && (last == null || last.number < heard.number)) {
      lastToStopWork = heard;
    }
  }

  /** Says that much memory which no account had has come free since the alarm was raised. */
  public void noteHiddenMemoryFreed() {
    if (lastToStopWork() instanceof Alarm cause) {
      cause.hasFreedHiddenMemory = true;
    }
  }

  /** Stopped work may drop its memory only after further alarms, which have stopped nothing. */
  @Nullable Alarm lastToStopWork() {
    return lastToStopWork;
  }

  public synchronized void endAlarm() {
    alarm = null;
    lastToStopWork = null;
  }

  boolean isAlarmed() {
    return alarm != null;
  }

  long alarms() {
    return alarms.get();
  }

  @Nullable Alarm alarm() {
    return alarm;
  }

  /** Each of these is given the size that the account would have with the bytes. */
  boolean tryDraw(long bytes, long size) {
    return tryAdd(held, bytes, size, size, HEADROOM);
  }

  /**
   * @param own what its whole transaction would have, none of which is the load of others
   */
  boolean tryDrawInHand(long bytes, long size, long own) {
    return tryAdd(held, bytes, size, own, HEADROOM_IN_HAND);
  }

  boolean tryKeep(long bytes, long size, long own) {
    if (!tryAdd(kept, bytes, size, own, HEADROOM)) {
      return false;
    } else if (!tryDrawInHand(bytes, size, own)) {
      unkeep(bytes);
      return false;
    }
    return true;
  }

  void unkeep(long bytes) {
    kept.addAndGet(-bytes);
  }

  /** With a negative number, gives bytes back. */
  void add(long bytes) {
    held.addAndGet(bytes);
    if (bytes < 0 && hasWaiters) {
      admit();
    }
  }

  private boolean tryAdd(AtomicLong total, long bytes, long size, long own, int multiple) {
    while (true) {
      long before = total.get();
      long after = before + bytes;
      boolean leavesRoom = after <= Math.max(sharedLimit, limit - multiple * size);
      boolean isAlone = after - own <= heapBytes / 16 && after <= seniorLimit;
      if (!leavesRoom && !isAlone) {
        return false;
      } else if (total.compareAndSet(before, after)) {
        return true;
      }
    }
  }

  synchronized void join(Draw draw) {
    (draw.account().equals(senior) ? seniorsDraws : waiting).add(draw);
    hasWaiters = true;
    admit();
  }

  /** False if it has been decided already, and its promise is about to end. */
  synchronized boolean withdraw(Draw draw) {
    boolean withdrawn = seniorsDraws.remove(draw) || waiting.remove(draw);
    admit();
    return withdrawn;
  }

  /** Lets the next in line become the senior, if this account is. */
  void resign(Account account) {
    if (account.equals(senior)) {
      replaceSenior();
    }
  }

  private synchronized void replaceSenior() {
    senior = null;
    waiting.addAll(seniorsDraws);
    seniorsDraws.clear();
    admit();
  }

  private synchronized void admit() {
    while (admitSenior() && !waiting.isEmpty()) {
      Draw next = waiting.element();
      if (tryDraw(next.bytes(), next.holding() + next.bytes())) {
        decide(waiting.remove(), true);
      } else if (senior == null) {
        senior = next.account();
        waiting.removeIf(draw -> draw.account().equals(senior) && seniorsDraws.add(draw));
      } else {
        break;
      }
    }
    hasWaiters = !waiting.isEmpty() || !seniorsDraws.isEmpty();
  }

  /**
   * False if it must wait. Those in line whose memory it needs are then refused, as in wound-wait.
   */
  private boolean admitSenior() {
    while (!seniorsDraws.isEmpty() && held.get() + seniorsDraws.element().bytes() <= seniorLimit) {
      held.addAndGet(seniorsDraws.element().bytes());
      decide(seniorsDraws.remove(), true);
    }
    if (seniorsDraws.isEmpty()) {
      return true;
    }
    long holdable = seniorLimit - seniorsDraws.element().bytes() - seniorsDraws.element().holding();
    long holding = kept.get();
    Set<Draw> wounded = new LinkedHashSet<>();
    for (Draw draw : waiting) {
      if (draw.holding() > 0 && holding + draw.holding() > holdable) {
        wounded.add(draw);
      } else {
        holding += draw.holding();
      }
    }
    waiting.removeAll(wounded);
    wounded.forEach(draw -> decide(draw, false));
    return false;
  }

  private static void decide(Draw draw, boolean granted) {
    draw.lane().execute(() -> draw.granted().complete(granted));
  }
}
