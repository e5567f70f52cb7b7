package org.branchgraph.core.shard.read;

/** While a node holds its lease, no shard is revived without it. Any lane may ask. */
public interface NodeLease {
  boolean isHeld(long nanos);

  /** The stamp at which this process's last lease ends; 0 if it has had none. */
  long endStamp();

  /** As {@link #endStamp}, of any process, if that lease ran out and none has followed; else 0. */
  long lapse();
}
