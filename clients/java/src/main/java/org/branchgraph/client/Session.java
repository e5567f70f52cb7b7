package org.branchgraph.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;
import org.jspecify.annotations.Nullable;

/**
 * One connection to one node, which carries many transactions.
 *
 * <p>Any thread may {@link #send}. Requests that gather during one round of the {@link Loop} leave
 * in one message, so batches grow with load and a lone request waits for nothing. While few calls
 * are under way, a thread that blocks for its own {@linkplain Connection serves the socket itself}.
 * The callbacks of all other calls run on the loop.
 */
final class Session implements Connection.Listener {
  private static final int CALLS_MAX = 200_000;
  private static final int BUSY_CALLS = 8;
  private static final int LARGE_BYTES = 64 << 10;

  /** Of the timeout, for a reply of unknown size to arrive. */
  private static final double REPLY_SHARE = 0.4;

  private static final int BATCH_BYTES = 256 << 10;

  /** Over a batch of more than 96 MiB a node would end the session, with all its transactions. */
  private static final int REQUEST_BYTES_MAX = 95 << 20;

  private static final long STAMPS_PER_MILLI = 250L << 14;
  private static final long TICK = Loop.TICK;
  private static final long PING_WHEN_WAITING = MILLISECONDS.toNanos(200);
  private static final long PING_WHEN_IDLE = SECONDS.toNanos(5);

  // Silence is counted in ticks, so that a pause of this process is not held against the node.
  private static final int LATE_TICKS = 3;
  private static final int SECOND_LINE_TICKS = 5;
  private static final int SILENT_TICKS = 12;
  private static final int QUEUE_GONE_TICKS = 6;
  private static final int CALM_TICKS = 100;
  private static final int DEAD_TICKS = 600;

  /** The cluster's clock in the last message, and when that came. */
  private record Heard(long now, long at) {}

  private final Node node;
  private final Loop loop;
  private final Connection connection;
  private final Queue<Call> outbox = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean flushDue = new AtomicBoolean();
  private final Backlog backlog;
  private final StallWatch stalls;
  private final AtomicInteger calls = new AtomicInteger();
  private final Map<Long, Call> awaited = new ConcurrentHashMap<>();

  /** Those of the awaited calls that no thread serves the socket for. */
  private final AtomicInteger awaitedByLoop = new AtomicInteger();

  private final CompletableFuture<Boolean> greeting = new CompletableFuture<>();

  /** Held from taking calls out of the outbox until they are written, which keeps their order. */
  private final ReentrantLock writing = new ReentrantLock();

  private volatile @Nullable BranchgraphException end;
  private volatile boolean greeted;
  private volatile boolean draining;
  private volatile boolean cutOff;
  private volatile int unansweredTicks;
  private volatile int frozenTicks;
  private volatile int calmTicks = CALM_TICKS;
  private final Runnable ticker = this::tick;
  private volatile boolean pinged = true; // The greeting is awaited like the answer to a ping.
  private volatile long wroteAt;
  private volatile Heard heard = new Heard(0, 0);
  private final AtomicLong clusterNow = new AtomicLong();
  private long lastId;
  private long flushedInRound = -1;

  Session(Node node, Loop loop) {
    this.node = node;
    this.loop = loop;
    backlog = new Backlog(System.nanoTime());
    stalls = new StallWatch(loop, new Stalls());
    connection = new Connection(loop, this);
    if (node.isShutOut()) {
      close(node.shutOutError());
    } else {
      connection.open(node.hostAndPort(), node.tls(), node.opening());
    }
    onLoop(this::start);
  }

  Node node() {
    return node;
  }

  boolean isGreeted() {
    return greeted;
  }

  /** Fails if the session ends first. */
  Future<?> greeting() {
    return greeting;
  }

  boolean isClosed() {
    return end != null;
  }

  boolean isLost() {
    return end instanceof NodeLostException;
  }

  boolean isDraining() {
    return draining;
  }

  boolean isCutOff() {
    return cutOff;
  }

  /**
   * Too early to give up on its calls, but those sent now might have to be moved as well. A node
   * that has just had a queue is more likely overloaded, and another would only pass the work to
   * it.
   */
  boolean isLate() {
    int ticks = calmTicks < CALM_TICKS ? SILENT_TICKS : LATE_TICKS;
    return stalls.isStalled() || (greeted && unansweredTicks >= ticks);
  }

  boolean isSilent() {
    return unansweredTicks >= SILENT_TICKS;
  }

  /** Whether the node's silence has gone on for longer than a {@link Call#patience}. */
  boolean outlasts(int patience) {
    return frozenTicks / SILENT_TICKS >= patience;
  }

  boolean isBusy() {
    return calls.get() >= BUSY_CALLS;
  }

  /** Whether calls are made faster than the node answers them, so that more would only queue. */
  boolean isBacklogged() {
    return backlog.holdsBack();
  }

  /** Whether the node answers, and has had a queue within the last few seconds. */
  boolean isOverloaded() {
    return calmTicks < CALM_TICKS && !isSilent() && !cutOff && !isClosed();
  }

  /** Has a new transaction wait for its turn. Returns false if the session has ended. */
  boolean holdBack(Backlog.Waiter waiter) {
    if (backlog.size() >= CALLS_MAX) {
      throw tooManyCalls();
    }
    return backlog.add(waiter);
  }

  private static UnavailableException tooManyCalls() {
    return new UnavailableException("too many calls are under way; wait for some to end");
  }

  void send(Call call) {
    if (calls.get() >= CALLS_MAX) {
      call.failed(tooManyCalls());
      return;
    }
    boolean few = calls.incrementAndGet() <= BUSY_CALLS && awaitedByLoop.get() == 0;
    call.blocks = call.caller.isAboutToBlock();
    if (few && greeted && call.blocks && !call.request.hasRollback()) {
      call.waiter = Thread.currentThread();
    }
    outbox.add(call);
    if (isClosed()) {
      failUnsent();
    } else if (call.waiter != null) {
      call.caller.blockIn(
          () -> {
            writeQueued();
            connection.await(call);
          });
    } else if (!flushDue.get() && flushDue.compareAndSet(false, true)) {
      onLoop(this::flush);
    }
  }

  void close(BranchgraphException cause) {
    onLoop(() -> shut(cause));
  }

  private void onLoop(Runnable task) {
    if (!loop.tryExecute(task)) {
      end = Nodes.closedError();
      failUnsent();
    }
  }

  private void start() {
    if (!isClosed()) {
      loop.addTicker(ticker);
    }
  }

  private void flush() {
    if (flushedInRound == loop.round()) {
      loop.inNextRound(this::flush);
      return;
    }
    flushedInRound = loop.round();
    flushDue.set(false);
    writeQueued();
  }

  private void writeQueued() {
    writing.lock();
    try {
      while (greeted && !isClosed() && !outbox.isEmpty() && connection.hasRoom()) {
        Requests.Builder batch = nextBatch();
        connection.setLoopListens(awaitedByLoop.get() > 0);
        write(batch);
      }
    } finally {
      writing.unlock();
    }
  }

  private Requests.Builder nextBatch() {
    var batch = Requests.newBuilder().setPatient(true).setPipelined(true);
    long now = System.nanoTime();
    int bytes = 0;
    for (Call call; bytes < BATCH_BYTES && (call = outbox.poll()) != null; ) {
      Request.Builder builder = call.request;
      builder.setId(++lastId).setTimeoutMillis(call.nodeTimeoutMillis(now));
      if (builder.hasCommit()) {
        builder.getCommitBuilder().getIdBuilder().setSent(clusterNow.get());
      }
      Request request = builder.build();
      if (request.getSerializedSize() > REQUEST_BYTES_MAX) {
        calls.decrementAndGet();
        Call refused = call;
        onLoop(
            () ->
                fail(
                    refused,
                    new InvalidArgumentException("a request holds at most 95 MiB; ask for less")));
        continue;
      }
      call.sent = true;
      call.bytes = request.getSerializedSize();
      if (builder.hasRollback()) {
        calls.decrementAndGet();
      } else {
        countForLoop(call, 1);
        awaited.put(lastId, call);
      }
      bytes += request.getSerializedSize();
      batch.addRequests(request).setPatient(batch.getPatient() && !call.hurried);
      batch.setPipelined(batch.getPipelined() && !call.blocks);
    }
    return batch;
  }

  private void countForLoop(Call call, int more) {
    if (call.waiter == null) {
      awaitedByLoop.addAndGet(more);
      loop.count(more);
    }
  }

  /** Whoever gets the call must end it. */
  private @Nullable Call take(long id) {
    Call call = awaited.remove(id);
    if (call != null) {
      calls.decrementAndGet();
      countForLoop(call, -1);
    }
    return call;
  }

  private void write(Requests.Builder batch) {
    long now = System.nanoTime();
    wroteAt = now;
    Heard last = heard;
    connection.send(
        batch.setNow(last.now + NANOSECONDS.toMillis(now - last.at) * STAMPS_PER_MILLI).build());
  }

  @Override
  public void hasRoom() {
    flush();
  }

  @Override
  public void broke(IOException cause) {
    boolean unasked = !greeted && cause instanceof EOFException;
    String why = unasked ? " at once, as nodes before release 0.4.0 do" : "";
    close(new NodeLostException(node.address(), Throwables.getRootCause(cause).getMessage() + why));
  }

  /**
   * A node ends the session over a message that it has no room for, and cannot say which. If only
   * one request is large, that one is refused. All others have just lost their node.
   */
  private BranchgraphException blame(BranchgraphException cause) {
    if (!greeted || !(cause instanceof InvalidArgumentException)) {
      return cause;
    }
    List<Call> large = awaited.values().stream().filter(call -> call.bytes > LARGE_BYTES).toList();
    if (large.size() == 1) {
      large.get(0).refusal = cause;
    }
    return new NodeLostException(
        node.address(), "it ended the session over a request: " + cause.getMessage());
  }

  @Override
  public void received(Answers answers) {
    Problem reason = answers.end;
    if (reason != null) {
      onLoop(() -> shut(blame(BranchgraphException.of(reason))));
      return;
    }
    long now = System.nanoTime();
    noteNews(answers, now);
    long shortestWait = Long.MAX_VALUE;
    int begun = 0;
    for (Answer answer : answers.all) {
      Call call = take(answer.id);
      if (call != null) {
        shortestWait = Math.min(shortestWait, now - call.madeAt);
        begun += call.request.hasBegin() ? 1 : 0;
        deliver(call, answer, now);
      }
    }
    long waited = shortestWait == Long.MAX_VALUE ? 0 : shortestWait;
    stalls.heard(now, waited);
    giveTurns(backlog.answered(begun, waited, answers.queuedMillis, calls.get()));
  }

  /** One whose branch has moved passes its turn on, since no answer will come here for it. */
  private void giveTurns(List<Backlog.Waiter> first) {
    for (List<Backlog.Waiter> next = first; !next.isEmpty(); ) {
      int unused = 0;
      for (Backlog.Waiter waiter : next) {
        unused += waiter.resume(true) ? 0 : 1;
      }
      next = backlog.take(unused);
    }
  }

  private void deliver(Call call, Answer answer, long now) {
    if (call.waiter != null) {
      try {
        call.answered(answer);
      } finally {
        connection.release(call);
      }
    } else if (loop.thread().inEventLoop()) {
      if (call.caller.release(now)) {
        loop.wakesCaller(now);
      }
      call.answered(answer);
    } else {
      onLoop(() -> deliver(call, answer, now));
    }
  }

  private void fail(Call call, BranchgraphException cause) {
    try {
      call.failed(cause);
    } finally {
      connection.release(call);
    }
  }

  private void noteNews(Answers answers, long now) {
    heard = new Heard(answers.now, now);
    pinged = false;
    unansweredTicks = 0;
    frozenTicks = 0;
    clusterNow.accumulateAndGet(answers.now, Math::max);
    if (answers.draining) {
      draining = true;
    }
    cutOff = answers.cutOff;
    if (answers.queuedMillis > NANOSECONDS.toMillis(TICK)) {
      calmTicks = 0;
    }
    answers.nodes.forEach(node::heardOf);
    if (answers.shutOut != null) {
      node.heardOf(answers.shutOut);
    }
    if (!answers.partners.isEmpty()) {
      node.heardOfPartners(answers.partners);
      node.setCold(answers.cold);
    }
    if (!greeted) {
      greeted = true;
      greeting.complete(true);
      flush();
    }
  }

  private void tick() {
    connection.poll();
    long now = System.nanoTime();
    calmTicks = Math.min(calmTicks + 1, CALM_TICKS);
    stalls.resume(calls.get() > 0);
    if (pinged) {
      unansweredTicks++;
    } else if (isPingDue(now, isAwaited())) {
      ping();
    }
    frozenTicks = ticksWithoutSignOfLife(now);
    // One message may take as long as a call.
    if (frozenTicks >= DEAD_TICKS
        || unansweredTicks >= Math.max(DEAD_TICKS, node.timeoutNanos() / TICK)) {
      shut(new NodeLostException(node.address(), "it has been silent for 30 s or more"));
    } else if (calls.get() > 0) {
      boolean move = outlasts(1) && node.hasAlternative();
      abandon(
          call -> call.deadline - now < TICK || (move && outlasts(call.patience)),
          () -> move ? new NodeLostException(node.address(), "it fell silent") : timedOut());
      if (cutOff && node.hasAlternative()) {
        abandon(
            call -> call.leavesIfCutOff && now - call.madeAt > Attempts.SLOW,
            () -> new NodeLostException(node.address(), "it is cut off from the other nodes"));
      }
    }
    if (backlog.holdsBack()) {
      tendBacklog(now);
    }
  }

  private void tendBacklog(long now) {
    backlog.overdue(now).forEach(Backlog.Waiter::refuse);
    if ((isSilent() || draining) && node.hasAlternative()) {
      backlog.takeAll().forEach(waiter -> waiter.resume(false));
    }
    giveTurns(backlog.topUp(calls.get()));
  }

  /** On a slow line a ping queues behind large messages, so a second connection is asked too. */
  private int ticksWithoutSignOfLife(long now) {
    boolean doubtful =
        greeted && unansweredTicks >= SECOND_LINE_TICKS && isAwaited() && mayBeSlow();
    Session second = doubtful && node.hasAlternative() ? node.secondLine() : null;
    if (second == null) {
      return unansweredTicks;
    } else if (!second.pinged && second.isPingDue(now, true)) {
      second.ping(); // It is on this loop too.
    }
    return Math.min(unansweredTicks, second.unansweredTicks + SECOND_LINE_TICKS);
  }

  /** Otherwise this connection alone may have died, as when a firewall has forgotten it. */
  private boolean mayBeSlow() {
    return unansweredTicks * TICK < REPLY_SHARE * node.timeoutNanos()
        || awaited.values().stream().mapToLong(call -> call.bytes).sum() > LARGE_BYTES;
  }

  private void ping() {
    pinged = true;
    write(Requests.newBuilder());
  }

  private boolean isAwaited() {
    return calls.get() > 0 || node.isWatched();
  }

  /** A node that answers its pings is up, so the error must not send the user looking for it. */
  NodeLostException timedOut() {
    return greeted && !isSilent()
        ? NodeLostException.slow(node.address())
        : new NodeLostException(node.address(), "the time ran out");
  }

  private boolean isPingDue(long now, boolean waiting) {
    return now - heard.at > (waiting ? PING_WHEN_WAITING : PING_WHEN_IDLE)
        || now - wroteAt > PING_WHEN_IDLE;
  }

  private void abandon(Predicate<Call> overdue, Supplier<NodeLostException> cause) {
    List<Call> abandoned = new ArrayList<>();
    // A rollback stays: it frees what the node holds, however late it arrives.
    Predicate<Call> unsent =
        call -> !call.request.hasRollback() && overdue.test(call) && abandoned.add(call);
    writing.lock();
    try {
      outbox.removeIf(unsent);
      calls.addAndGet(-abandoned.size());
      abandoned.addAll(takeAll(overdue));
    } finally {
      writing.unlock();
    }
    if (!abandoned.isEmpty()) {
      NodeLostException lost = cause.get();
      abandoned.forEach(call -> fail(call, lost));
    }
  }

  private List<Call> takeAll(Predicate<Call> wanted) {
    List<Call> taken = new ArrayList<>();
    awaited.forEach(
        (id, call) -> {
          if (wanted.test(call) && take(id) != null) {
            taken.add(call);
          }
        });
    return taken;
  }

  private void shut(BranchgraphException cause) {
    if (isClosed()) {
      return;
    }
    writing.lock();
    try {
      end = cause;
    } finally {
      writing.unlock();
    }
    loop.removeTicker(ticker);
    connection.close();
    takeAll(call -> true)
        .forEach(call -> fail(call, Objects.requireNonNullElse(call.refusal, cause)));
    failUnsent();
    if (greeted) {
      node.sessionEnded();
    }
  }

  private void failUnsent() {
    BranchgraphException cause = end;
    if (cause != null) {
      greeting.completeExceptionally(cause);
      backlog.close().forEach(waiter -> waiter.resume(false));
    }
    for (Call call; cause != null && (call = outbox.poll()) != null; ) {
      calls.decrementAndGet();
      fail(call, cause);
    }
  }

  private final class Stalls implements StallWatch.Watched {
    @Override
    public boolean isWaiting() {
      connection.poll();
      return greeted && calls.get() > 0;
    }

    @Override
    public boolean couldLeave() {
      return calmTicks >= QUEUE_GONE_TICKS
          && calls.get() <= StallWatch.CALLS_MAX
          && awaited.values().stream().anyMatch(call -> call.leavesIfStalled)
          && awaited.values().stream().allMatch(call -> call.bytes <= LARGE_BYTES)
          && !connection.isWithinMessage()
          && node.hasHealthyPartner();
    }

    @Override
    public void ping() {
      Session.this.ping();
    }

    @Override
    public void leave() {
      abandon(call -> call.leavesIfStalled, () -> NodeLostException.stalled(node.address()));
    }
  }
}
