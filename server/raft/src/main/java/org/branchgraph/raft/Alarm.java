package org.branchgraph.raft;

import com.google.common.base.Throwables;
import java.util.concurrent.atomic.AtomicBoolean;

/** Reports the first thing that the node cannot go on from. From then on its members are silent. */
final class Alarm {
  private final RaftReplication.Alarms listener;
  private final AtomicBoolean silenced = new AtomicBoolean();

  Alarm(RaftReplication.Alarms listener) {
    this.listener = listener;
  }

  boolean silenced() {
    return silenced.get();
  }

  /** For an orderly stop. */
  void silence() {
    silenced.set(true);
  }

  void outdated(String evidence) {
    if (silenced.compareAndSet(false, true)) {
      listener.outdated(evidence);
    }
  }

  /** The data stays in place: it may be the only copy of acknowledged commits. */
  void forsaken(int group) {
    failed(
        new IllegalStateException(
            ("a member of group %s came back with an old disk while this node was away, and the group"
                    + " has gone on without writes that only this node holds; move this node's"
                    + " folder away to refill it, or restore a backup")
                .formatted(group)));
  }

  void failed(Throwable cause) {
    if (Throwables.getRootCause(cause) instanceof DamagedLogException damage) {
      outdated(String.valueOf(damage.getMessage()));
    } else if (silenced.compareAndSet(false, true)) {
      listener.failed(cause);
    }
  }

  /** The task, with whatever it throws reported. It does nothing once the members are silent. */
  Runnable guard(Runnable task) {
    return () -> {
      try {
        if (!silenced()) {
          task.run();
        }
      } catch (RuntimeException | Error e) {
        failed(e);
      }
    };
  }
}
