package org.branchgraph.raft.wal;

import java.io.Closeable;
import java.io.IOException;

/** Tells a log that may have been restored from one that only lost its process or its power. */
public interface Seal extends Closeable {

  /** Whether the log may have forgotten writes. It stays so, over restarts, until it is renewed. */
  boolean isBroken();

  /** Whether it is broken because batches that were synced are known to be missing. */
  boolean lacksBatches();

  /** Declares the log current. One caller at a time. */
  void renew() throws IOException;

  /** Notes a batch that has been synced. One caller at a time. */
  void advance(long batch);
}
