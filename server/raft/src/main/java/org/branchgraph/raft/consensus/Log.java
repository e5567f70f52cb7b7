package org.branchgraph.raft.consensus;

import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Voters;
import org.jspecify.annotations.Nullable;

/** What a member stores. Writes show at once, and become durable in their order. */
public interface Log {
  long term();

  @Nullable Member vote();

  void saveVote(long term, @Nullable Member vote);

  /** The entries up to here have been dropped. 0 for a member that has no state yet. */
  long baseIndex();

  long lastIndex();

  /** For any index from the base to the last. */
  long termAt(long index);

  /** For any index above the base. */
  LogEntry entry(long index);

  /** The voters as of any index from the base on. */
  Voters votersAt(long index);

  void append(LogEntry entry);

  void truncateAfter(long index);
}
