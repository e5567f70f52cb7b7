package org.branchgraph.raft.wal;

import java.io.Closeable;
import java.io.IOException;

/** Tells a log that only lost its process from one that may have been rolled back or restored. */
public interface Seal extends Closeable {

  /** Whether the log may have forgotten writes. It stays so, over restarts, until it is renewed. */
  boolean isBroken();

  /** Declares the log current. One caller at a time. */
  void renew() throws IOException;

  /** Notes a batch that has been synced. One caller at a time. */
  void advance(long batch);

  /** Whether it is broken because a tally has counted batches that the log lacks. */
  boolean isShort();

  /** How long before this start it was last renewed, by the machine's clock. */
  long idleMillis();

  /** Whether it is broken only because the node has since run on a new, empty folder. */
  boolean wasOnlyAway();
}
