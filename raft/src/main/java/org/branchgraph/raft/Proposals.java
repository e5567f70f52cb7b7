package org.branchgraph.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a leader's proposals to the library. Confined to the member's lane.
 *
 * <p>The library refuses a task when one of its rings is full, and takes the next: a gap. So this
 * never has more tasks unapplied, or applied but not yet on the leader's own disk, than they hold.
 */
final class Proposals {
  private static final int TASKS_MAX = Library.RING_SLOTS / 4;
  private static final int BYTES_MAX = 4 << 20;
  private static final long DISK_PAUSE_MILLIS = 2;

  private final Node node;
  private final Lane lane;
  private final EntryLog entries;
  private final Closure neverBusy;
  private final Queue<ByteBuffer> waiting = new ArrayDeque<>();
  private long term;
  private int tasks;
  private long bytes;
  private long appliedIndex;
  private boolean retryDue;

  /** Set while proposals are held back; done once none is left in the library. */
  private @Nullable Promise<Done> drained;

  Proposals(Node node, Lane lane, EntryLog entries, Alarm alarm) {
    this.node = node;
    this.lane = lane;
    this.entries = entries;
    neverBusy =
        status -> {
          if (status.getRaftError() == RaftError.EBUSY && node.isLeader(false)) {
            alarm.failed(new AssertionError("broken invariant: a proposal refused: " + status));
          }
        };
  }

  /** The term that the state machine was told it leads in, or 0. */
  long term() {
    return term;
  }

  void startTerm(long leading) {
    term = leading;
    waiting.clear();
    tasks = 0;
    bytes = 0;
    drained = null;
  }

  void stop() {
    startTerm(0);
  }

  void propose(long expectedTerm, byte[] entry) {
    if (term != 0 && expectedTerm == term) {
      Fragments.cut(entry, waiting::add);
      submit();
    }
  }

  void committed(long index, int fragmentBytes) {
    if (term != 0) {
      appliedIndex = index;
      tasks--;
      bytes -= fragmentBytes;
      submit();
    }
  }

  boolean held() {
    return drained != null;
  }

  /** Holds further proposals back, until {@link #resume} or the end of the term. */
  Promise<Done> hold() {
    Promise<Done> promise = new Promise<>();
    drained = promise;
    submit();
    return promise;
  }

  void resume(Promise<Done> hold) {
    if (drained == hold) {
      drained = null;
      submit();
    }
  }

  private void submit() {
    if (drained != null) {
      if (tasks == 0) {
        drained.complete(Done.DONE);
      }
      return;
    }
    while (!waiting.isEmpty() && tasks < TASKS_MAX && bytes < BYTES_MAX) {
      if (appliedIndex - entries.durableIndex() > TASKS_MAX) {
        retryLater();
        return;
      }
      ByteBuffer fragment = waiting.remove();
      tasks++;
      bytes += fragment.remaining();
      try {
        node.apply(new Task(fragment, neverBusy, term));
      } catch (IllegalStateException shuttingDown) {
        stop();
      }
    }
  }

  private void retryLater() {
    if (!retryDue) {
      retryDue = true;
      lane.schedule(
          DISK_PAUSE_MILLIS,
          () -> {
            retryDue = false;
            submit();
          });
    }
  }
}
