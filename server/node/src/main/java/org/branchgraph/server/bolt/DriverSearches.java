package org.branchgraph.server.bolt;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** How far each machine's drivers have come in looking for a fresh snapshot. Thread-safe. */
final class DriverSearches {
  private static final Duration LOST_MIN = Duration.ofMinutes(1);
  private static final Duration LOST_MAX_PER_NODE = Duration.ofMinutes(5);

  /** A driver spends at most one part in so many of its time on trying the others. */
  private static final int LOST_PER_SEARCH = 10;

  /** Longer than a driver pauses between two tries. */
  private static final Duration REFUSAL_KEPT = Duration.ofMinutes(1);

  private static final int REMEMBERED_MAX = 10_000;

  /**
   * @param branch 0 for all those of which this node's side of a partition holds no shard
   */
  record Seeker(InetAddress machine, int branch) {}

  /** That transactions were refused, and whether any of them was routed as a write. */
  record Refusals(Stopwatch age, boolean ofWrites) {
    private Refusals and(Refusals later) {
      return new Refusals(age, ofWrites || later.ofWrites);
    }
  }

  private record Loss(Seeker seeker, String node) {}

  /** Tells the repetition of a transaction from a driver's other work. */
  record Work(InetAddress machine, int branch, int firstQueryHash) {}

  /** The transactions whose snapshot was too new for a shard that is cut off. */
  final Set<Work> interrupted = recent();

  /** Those that wanted something of which this side has no replica. */
  final Set<Seeker> handedOver = recent();

  private final Map<Seeker, Refusals> refusals =
      CacheBuilder.newBuilder().expireAfterWrite(REFUSAL_KEPT).<Seeker, Refusals>build().asMap();
  private final Map<Loss, Long> lostUntilNanos = new ConcurrentHashMap<>();

  final Ticker ticker;

  DriverSearches(Ticker ticker) {
    this.ticker = ticker;
  }

  private static <T> Set<T> recent() {
    return Collections.newSetFromMap(
        CacheBuilder.newBuilder()
            .expireAfterWrite(REFUSAL_KEPT)
            .maximumSize(REMEMBERED_MAX)
            .<T, Boolean>build()
            .asMap());
  }

  /** Returns for how long the refusals have gone on. */
  Duration noteRefusal(Seeker seeker, boolean ofWrite) {
    var refusal = new Refusals(Stopwatch.createStarted(ticker), ofWrite);
    return refusals.merge(seeker, refusal, Refusals::and).age().elapsed();
  }

  @Nullable Refusals refusalsOf(Seeker seeker) {
    return refusals.get(seeker);
  }

  void noteLost(Seeker seeker, List<String> nodes, Duration searched) {
    long now = ticker.read();
    long nanos =
        Math.clamp(
            LOST_PER_SEARCH * searched.toNanos(),
            LOST_MIN.toNanos(),
            LOST_MAX_PER_NODE.toNanos() * nodes.size());
    lostUntilNanos.values().removeIf(until -> until - now < 0);
    nodes.forEach(node -> lostUntilNanos.put(new Loss(seeker, node), now + nanos));
    refusals.remove(seeker);
  }

  /** Those of the nodes that it has not lately lost. */
  List<String> untried(Seeker seeker, List<String> nodes) {
    long now = ticker.read();
    return nodes.stream()
        .filter(node -> lostUntilNanos.getOrDefault(new Loss(seeker, node), now) - now <= 0)
        .toList();
  }
}
