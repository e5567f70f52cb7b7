package org.branchgraph.core.cluster.placement;

import java.util.Arrays;
import java.util.function.LongBinaryOperator;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;

/**
 * Chooses where to cut a shard. A cut between layers is preferred even if it is uneven, because a
 * branch on one shard commits in one round. 0 means that no cut would help, as with one hot entity.
 */
public final class SplitPoints {
  private static final double SMALLEST_SHARE = 0.2;
  private static final int SAMPLES_MIN = 32;

  private SplitPoints() {}

  public static long byLoad(Shard shard, long[] samples) {
    long[] within =
        Arrays.stream(samples).filter(at -> at >= shard.getFrom() && at < shard.getTo()).toArray();
    return within.length < SAMPLES_MIN
        ? 0
        : bySize(shard, (from, to) -> Arrays.stream(within).filter(at -> at < to).count());
  }

  /** The measure gives the weight of the positions from the shard's first up to another. */
  public static long bySize(Shard shard, LongBinaryOperator measure) {
    long from = shard.getFrom();
    double total = measure.applyAsLong(from, shard.getTo());
    long median = from;
    for (long above = shard.getTo(); above - median > 1; ) {
      long middle = median + (above - median) / 2;
      if (measure.applyAsLong(from, middle) <= total / 2) {
        median = middle;
      } else {
        above = middle;
      }
    }
    int layer = Keys.layerAt(median);
    long[] cuts = {Keys.firstPosition(layer), Keys.firstPosition(layer + 1), median, median + 1};
    for (long cut : cuts) {
      if (cut > from && cut < shard.getTo()) {
        double share = measure.applyAsLong(from, cut) / total;
        if (share >= SMALLEST_SHARE && share <= 1 - SMALLEST_SHARE) {
          return cut;
        }
      }
    }
    return 0;
  }

  /** The middle of the range, without regard to what it holds. */
  public static long middle(Shard shard) {
    long middle = shard.getFrom() + (shard.getTo() - shard.getFrom()) / 2;
    long boundary = Keys.firstPosition(Keys.layerAt(middle));
    return boundary > shard.getFrom() ? boundary : middle;
  }
}
