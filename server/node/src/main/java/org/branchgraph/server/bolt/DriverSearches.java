package org.branchgraph.server.bolt;

import com.google.common.cache.CacheBuilder;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** How far each machine's drivers have come in looking for a fresh snapshot. Thread-safe. */
final class DriverSearches {
  private static final Duration STRANDED_MIN = Duration.ofMinutes(1);

  /** A driver spends at most one part in so many of its time on trying the others. */
  private static final int STRANDED_PER_SEARCH = 10;

  /** Longer than a driver pauses between two tries. */
  private static final Duration REFUSAL_KEPT = Duration.ofMinutes(1);

  private static final int INTERRUPTED_MAX = 10_000;

  /**
   * @param branch 0 for all those of which this node's side of a partition holds no shard
   */
  record Seeker(InetAddress machine, int branch) {}

  /** That stale snapshots were refused, to transactions that were routed as reads or as writes. */
  record Refusals(long firstNanos, boolean ofReads, boolean ofWrites) {
    Duration age() {
      return Duration.ofNanos(System.nanoTime() - firstNanos);
    }

    private Refusals and(Refusals later) {
      return new Refusals(firstNanos, ofReads || later.ofReads, ofWrites || later.ofWrites);
    }
  }

  /** Tells the repetition of a transaction from a driver's other work. */
  record Work(InetAddress machine, int branch, int firstQueryHash) {}

  /** The transactions whose snapshot was too new for a shard that is cut off. */
  final Set<Work> interrupted =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .expireAfterWrite(REFUSAL_KEPT)
              .maximumSize(INTERRUPTED_MAX)
              .<Work, Boolean>build()
              .asMap());

  private final Map<Seeker, Refusals> refusals =
      CacheBuilder.newBuilder().expireAfterWrite(REFUSAL_KEPT).<Seeker, Refusals>build().asMap();
  private final Map<Seeker, Long> strandedUntilNanos = new ConcurrentHashMap<>();

  Refusals noteRefusal(Seeker seeker, boolean ofRead) {
    return refusals.merge(seeker, new Refusals(System.nanoTime(), ofRead, !ofRead), Refusals::and);
  }

  @Nullable Refusals refusalsOf(Seeker seeker) {
    return refusals.get(seeker);
  }

  void strand(Seeker seeker, Duration searched) {
    long now = System.nanoTime();
    strandedUntilNanos.values().removeIf(until -> until - now < 0);
    strandedUntilNanos.put(
        seeker, now + Math.max(STRANDED_MIN.toNanos(), STRANDED_PER_SEARCH * searched.toNanos()));
    refusals.remove(seeker);
  }

  boolean isStranded(Seeker seeker) {
    return strandedUntilNanos.get(seeker) instanceof Long until && until - System.nanoTime() > 0;
  }
}
