package org.branchgraph.raft;

import com.google.common.util.concurrent.RateLimiter;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.branchgraph.core.store.KeyRange;

/** What a node's snapshot transfers share: a rate, and the right to overwrite part of the store. */
final class Transfers {
  /** Loading 128 MiB a second takes most of a core, which a small node's clients would miss. */
  private static final double BYTES_PER_SECOND =
      Math.clamp(16L * Runtime.getRuntime().availableProcessors(), 32, 128) << 20;

  private final Collection<GroupMember> members;
  private final Map<GroupMember, List<KeyRange>> claims = new HashMap<>();
  private final RateLimiter rate = RateLimiter.create(BYTES_PER_SECOND);
  private volatile boolean closed;

  Transfers(Collection<GroupMember> members) {
    this.members = members;
  }

  /** Waits for the turn of so many bytes, read from the store or written to it. */
  void throttle(int bytes) {
    if (closed) {
      throw new CancellationException("the node is stopping");
    }
    rate.acquire(Math.max(1, bytes));
  }

  /**
   * Reserves ranges for an incoming snapshot, unless another member here holds part of them. That
   * is so while this node's copy of a split shard lags: its replay, or its own snapshot, would
   * overwrite the child's. Slow.
   */
  boolean claim(GroupMember claimant, List<KeyRange> ranges) {
    synchronized (this) {
      if (claims.values().stream().anyMatch(claimed -> Ranges.overlap(claimed, ranges))) {
        return false;
      }
      claims.put(claimant, ranges);
    }
    return members.stream()
        .filter(member -> member != claimant)
        .noneMatch(member -> Ranges.overlap(member.machine().ask(Ranges::heldBy).join(), ranges));
  }

  synchronized void release(GroupMember claimant) {
    claims.remove(claimant);
  }

  void close() {
    closed = true;
  }
}
