package org.branchgraph.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The library's timer for campaigning. It goes by {@link Elections}, and can be brought forward.
 */
final class ElectionTimer implements Timer {
  private final Host host;
  private final Elections elections;
  private volatile @Nullable Check pending;

  ElectionTimer(Host host, Elections elections) {
    this.host = host;
    this.elections = elections;
  }

  @Override
  public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
    Check check = new Check(task);
    pending = check;
    check.await();
    return check;
  }

  /** A connection to the node has closed. If it was the leader's, the wait for silence is over. */
  void lost(String node) {
    Check check = pending;
    if (elections.lost(node) && check != null) {
      host.loop().schedule(check::fireIfDeserted, elections.untilTurn(), MILLISECONDS);
    }
  }

  @Override
  public Set<Timeout> stop() {
    return Set.of();
  }

  private final class Check implements Timeout {
    private final TimerTask task;
    private final AtomicBoolean over = new AtomicBoolean();
    private volatile boolean fired;

    Check(TimerTask task) {
      this.task = task;
    }

    void fireIfDeserted() {
      if (elections.isDeserted()) {
        fire(elections::lease);
      }
    }

    /** The library would only find that its leader is alive, after a worker was woken for it. */
    void fireIfSilent() {
      if (over.get()) {
        return;
      }
      if (elections.isLeaderSilent()) {
        fire(elections::fullLease);
      } else {
        await();
      }
    }

    void await() {
      host.loop().schedule(this::fireIfSilent, elections.untilCampaign(), MILLISECONDS);
    }

    private void fire(Supplier<ScopedValue.Carrier> lease) {
      if (over.compareAndSet(false, true)) {
        fired = true;
        host.workers().execute(() -> lease.get().run(() -> TimerPlugin.run(task)));
      }
    }

    @Override
    public Timer timer() {
      return ElectionTimer.this;
    }

    @Override
    public TimerTask task() {
      return task;
    }

    @Override
    public boolean isExpired() {
      return fired;
    }

    @Override
    public boolean isCancelled() {
      return over.get() && !fired;
    }

    @Override
    public boolean cancel() {
      return over.compareAndSet(false, true);
    }
  }
}
