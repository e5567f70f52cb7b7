package org.branchgraph.core.usage;

import org.branchgraph.api.Activity;
import org.branchgraph.core.runtime.Failure;

/** An open transaction, a call under way, or a job that a call has begun. */
public interface Task {
  Label label();

  /** Its branch, and its last operation and query. */
  Activity.Builder describe();

  /** Equal for tasks that describe the same operation. The night asks for most of its requests. */
  default Object operation() {
    return describe().getOperation();
  }

  /** Whether it waits for its client. */
  default boolean isIdle() {
    return false;
  }

  /** Returns false if it has to go on. It may wait. */
  boolean cancel(Failure reason);

  /** Whose it is, and since when. It gets an id only once somebody looks. */
  final class Label {
    final String user;
    final long beganNanos;
    String id = "";

    public Label(String user, long beganNanos) {
      this.user = user;
      this.beganNanos = beganNanos;
    }
  }
}
