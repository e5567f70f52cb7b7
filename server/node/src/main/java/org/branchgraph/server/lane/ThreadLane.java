package org.branchgraph.server.lane;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.branchgraph.core.runtime.FailingJobs;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pace;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stopwatch;
import org.branchgraph.transport.RestingLoop;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lane on a thread of its own, which also serves the lane's sockets, and waits in epoll when
 * idle. A turn reads the sockets, runs tasks and timers, and then writes what those have sent.
 *
 * <p>Its queues cannot refuse a task, since most tasks finish work that is already under way. They
 * are bounded by what feeds them: sessions are read only as fast as they are served, and peers send
 * only what their own sessions and jobs are waiting for.
 */
final class ThreadLane implements Lane {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadLane.class);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** However many tasks wait, the sockets and timers get their turn after this long. */
  private static final long TURN_NANOS = 1_000_000;

  private static final int UNFINISHED_TURNS_MAX = 3;

  private final Queue<Runnable> arrivals = new MpscUnboundedArrayQueue<>(1024);
  private final Queue<Runnable> ready = new ArrayDeque<>();
  private final Queue<Runnable> last = new ArrayDeque<>();
  private final TickQueues ticks = new TickQueues(ready, last);
  private final List<Runnable> preludes = new ArrayList<>();
  private final Timers timers = new Timers();
  private final FailingJobs failingJobs = new FailingJobs();
  private final Pace pace = new Pace(System::nanoTime, this::idleNanos);
  private final Rest rest = new Rest();
  private final RandomGenerator random;
  private final Executor workers;
  private final Thread thread;
  private final ManualIoEventLoop sockets;
  private volatile boolean running;
  private int unfinishedTurns;
  private boolean waiting;
  private long waitingSince;
  private long waitNanos;
  private long wokeNanos;
  private long idleNanos;

  /** Serves sockets at once, since binding one needs that. Tasks wait for {@link #start}. */
  ThreadLane(String name, long seed, Executor workers) {
    this.random = new SplittableRandom(seed);
    this.workers = workers;
    thread = new FastThreadLocalThread(this::loop, name);
    thread.setDaemon(true);
    sockets = new SocketLoop();
    thread.start();
  }

  private final class SocketLoop extends ManualIoEventLoop implements RestingLoop {
    SocketLoop() {
      super(thread, EpollIoHandler.newFactory());
    }

    @Override
    protected boolean canBlock() {
      return !running || (ready.isEmpty() && last.isEmpty() && arrivals.isEmpty());
    }

    @Override
    public void wakeFor(FileDescriptor socket) {
      rest.wakeFor(socket);
    }
  }

  EventLoop sockets() {
    return sockets;
  }

  void start() {
    running = true;
    sockets.wakeup();
  }

  /** Returns once no task runs any more. The sockets stay open. */
  void stop() {
    running = false;
    sockets.submit(() -> {}).awaitUninterruptibly();
  }

  void closeSockets() {
    var unused = sockets.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    Uninterruptibles.joinUninterruptibly(thread);
    rest.close();
  }

  @Override
  public void execute(Runnable task) {
    if (Thread.currentThread() == thread) {
      endWait();
      ready.add(task);
    } else {
      arrivals.add(task);
      sockets.wakeup();
    }
  }

  @Override
  public void executePromptly(Runnable task) {
    execute(task);
    rest.cutShort();
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    if (Thread.currentThread() != thread) {
      execute(() -> schedule(delayMillis, task));
    } else if (delayMillis <= 0) {
      ready.add(task);
    } else {
      timers.add(nanos(), delayMillis, task);
    }
  }

  @Override
  public void atEndOfTurn(Runnable task) {
    last.add(task);
  }

  @Override
  public void onTick(Runnable task) {
    if (pace.holdsRequests()) {
      endWait();
      ticks.onTick(task);
    } else {
      execute(task);
    }
  }

  @Override
  public void atEndOfBeat(Runnable task) {
    if (pace.ticksOnBeat()) {
      ticks.atEndOfTick(task);
    } else {
      Lane.super.atEndOfBeat(task);
    }
  }

  @Override
  public void onMultipleOf(long millis, Runnable task) {
    long now = nanos();
    timers.add(now, Math.floorMod(-Math.ceilDiv(now, Timers.TICK_NANOS), millis), task);
  }

  @Override
  public void beforeEachTurn(Runnable task) {
    preludes.add(task);
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long idleNanos() {
    return idleNanos;
  }

  @Override
  public long computedNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  @Override
  public FailingJobs failingJobs() {
    return failingJobs;
  }

  @Override
  public Pace pace() {
    return pace;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public <T> Promise<T> offload(Supplier<T> work) {
    Invariants.check(Thread.currentThread() == thread, "work is offloaded from its lane");
    Supplier<T> timed = Stopwatch.carriedInto(work);
    Promise<T> result = new Promise<>();
    workers.execute(
        () -> {
          try {
            T value = timed.get();
            execute(() -> result.complete(value));
          } catch (RuntimeException e) {
            // A fiber tells failures from bugs.
            execute(() -> result.follow(spawn(() -> rethrow(e))));
          }
        });
    return result;
  }

  private static <T> T rethrow(RuntimeException e) {
    throw e;
  }

  @Override
  public void report(RuntimeException bug) {
    LOG.error("A request or job failed because of a bug; please report it", bug);
  }

  private void loop() {
    while (!sockets.isTerminated()) {
      serveSockets();
      // After a long turn the sockets are read first, lest a timeout blame a peer for the delay.
      if (running && runTasks()) {
        sockets.runNonBlockingTasks(0);
        rest();
      }
    }
  }

  /**
   * Lets work gather until the next tick. Only the log's packets and syncs wake it meanwhile, since
   * each of those is a whole batch already.
   */
  private void rest() {
    long period = pace.tickNanos();
    if (ready.isEmpty() && period > 0 && !pace.isAlert()) {
      long now = nanos();
      long left =
          pace.ticksOnBeat()
              ? ticks.nanosToNext(now)
              : (Math.floorDiv(wokeNanos, period) + 1) * period - now;
      if (left > 0) {
        rest.sleep(left);
        noteIdle(nanos() - now, left);
      }
    }
  }

  private void serveSockets() {
    waiting = ready.isEmpty();
    waitingSince = nanos();
    waitNanos = running ? timers.nanosToNext(waitingSince) : Long.MAX_VALUE;
    if (running && ticks.hasWaiting()) {
      waitNanos = Math.min(waitNanos, ticks.nanosToNext(waitingSince));
    }
    // To Netty, a wait of zero is one without end.
    sockets.run(waitNanos > 0 ? waitNanos : -1);
    endWait();
  }

  /** Netty waits and reads in one call, so the first task from a socket marks the wait's end. */
  private void endWait() {
    if (waiting) {
      waiting = false;
      wokeNanos = nanos();
      noteIdle(wokeNanos - waitingSince, waitNanos);
    }
  }

  /** A lane that oversleeps was kept from its work, as by a host that withholds its core. */
  private void noteIdle(long sleptNanos, long plannedNanos) {
    idleNanos +=
        sleptNanos - Math.max(0, sleptNanos - Timers.TICK_NANOS - Math.max(0, plannedNanos));
  }

  /** Returns whether it ran them all in time. */
  private boolean runTasks() {
    rest.reset();
    for (int count = arrivals.size(); count > 0; count--) {
      ready.add(arrivals.remove());
    }
    preludes.forEach(Runnable::run);
    long start = nanos();
    timers.moveDue(start, ready);
    ticks.beginTurn(start, pace.ticksOnBeat() ? pace.tickNanos() : 0);
    if (pace.isAlert()) {
      ticks.releaseHeld();
    }
    for (Runnable task = next(); task != null; task = next()) {
      task.run();
      if (nanos() - start > TURN_NANOS) {
        if (++unfinishedTurns >= UNFINISHED_TURNS_MAX) {
          ready.addAll(last);
          last.clear();
        }
        return false;
      }
    }
    unfinishedTurns = 0;
    return true;
  }

  private @Nullable Runnable next() {
    if (ready.isEmpty() && !last.isEmpty()) {
      // Peers can work on what they were sent while the last tasks answer the clients.
      sockets.runNonBlockingTasks(0);
    }
    return ready.isEmpty() ? last.poll() : ready.poll();
  }
}
