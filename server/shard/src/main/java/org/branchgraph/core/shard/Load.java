package org.branchgraph.core.shard;

import java.util.Arrays;
import org.branchgraph.core.shard.state.ReadWriteSet;

/** What a replica has been asked to do since it opened, for balancing and metrics. */
public final class Load {
  private static final int SAMPLES = 256;

  private final long[] recentPositions = new long[SAMPLES];
  private long commits;
  private long reads;

  public long commits() {
    return commits;
  }

  public long reads() {
    return reads;
  }

  /** Where the latest commits fell, sorted: the median halves the load. */
  public long[] recentPositions() {
    return Arrays.stream(recentPositions).filter(position -> position != 0).sorted().toArray();
  }

  public void noteCommit(ReadWriteSet readWriteSet) {
    if (readWriteSet.size() > 0) {
      recentPositions[(int) (commits % SAMPLES)] =
          readWriteSet.position((int) (commits % readWriteSet.size()));
    }
    commits++;
  }

  public void noteRead() {
    reads++;
  }
}
