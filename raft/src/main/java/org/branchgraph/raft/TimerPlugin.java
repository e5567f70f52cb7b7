package org.branchgraph.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.RaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/**
 * Found by the library's service loader. Puts all its timers on the transport's loop, where the
 * library would start threads for each group that wake every millisecond.
 */
@SPI(priority = 10)
public final class TimerPlugin implements RaftTimerFactory {
  /** Moves a delay's end back to the last beat, so that all groups' heartbeats leave together. */
  static long onBeat(long delayMillis) {
    long pastBeat = Math.floorMod(System.nanoTime() / 1_000_000 + delayMillis, Library.BEAT_MILLIS);
    return pastBeat < delayMillis ? delayMillis - pastBeat : delayMillis;
  }

  static void run(TimerTask task) {
    try {
      // The library's only task ignores its argument.
      task.run(null);
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return Library.starting().electionTimer();
  }

  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    GroupMember member = Library.starting();
    return new LoopTimer(
        member.host().loop(), member.host().workers(), asked -> member.elections().untilGivingUp());
  }

  @Override
  public Timer getStepDownTimer(boolean shared, String name) {
    return createTimer(name);
  }

  @Override
  public Timer getSnapshotTimer(boolean shared, String name) {
    return createTimer(name);
  }

  @Override
  public Scheduler getRaftScheduler(boolean shared, int threads, String name) {
    return createScheduler(threads, name);
  }

  @Override
  public Timer createTimer(String name) {
    return new LoopTimer(Library.starting().host().loop(), Runnable::run, TimerPlugin::onBeat);
  }

  @Override
  public Scheduler createScheduler(int threads, String name) {
    return new LoopScheduler(Library.starting().host().loop());
  }

  private record LoopTimer(
      ScheduledExecutorService loop, Executor runner, LongUnaryOperator delayMillis)
      implements Timer {
    @Override
    public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
      long millis = delayMillis.applyAsLong(unit.toMillis(delay));
      Runnable fire = () -> runner.execute(() -> run(task));
      return new LoopTimeout(this, task, loop.schedule(fire, millis, MILLISECONDS));
    }

    @Override
    public Set<Timeout> stop() {
      return Set.of();
    }
  }

  private record LoopTimeout(Timer timer, TimerTask task, Future<?> future) implements Timeout {
    @Override
    public boolean isExpired() {
      return future.isDone() && !future.isCancelled();
    }

    @Override
    public boolean isCancelled() {
      return future.isCancelled();
    }

    @Override
    public boolean cancel() {
      return future.cancel(false);
    }
  }

  private record LoopScheduler(ScheduledExecutorService loop) implements Scheduler {
    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
      return loop.schedule(task, onBeat(unit.toMillis(delay)), MILLISECONDS);
    }

    @Override
    public ScheduledFuture<?> scheduleAtFixedRate(
        Runnable task, long first, long period, TimeUnit unit) {
      return loop.scheduleAtFixedRate(task, first, period, unit);
    }

    @Override
    public ScheduledFuture<?> scheduleWithFixedDelay(
        Runnable task, long first, long delay, TimeUnit unit) {
      return loop.scheduleWithFixedDelay(task, first, delay, unit);
    }

    @Override
    public void shutdown() {}
  }
}
