package org.branchgraph.core.cluster.placement;

import java.util.Arrays;
import java.util.function.LongBinaryOperator;
import java.util.function.LongToDoubleFunction;
import java.util.stream.LongStream;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.BusiestBranch;
import org.branchgraph.core.graph.Keys;

/**
 * Chooses where to cut a shard. A cut between layers is preferred even if it is uneven, because a
 * branch on one shard commits in one round. 0 means that no cut would help, as with one hot entity.
 */
public final class SplitPoints {
  private static final double SMALLEST_SHARE = 0.2;

  /** Of the commits. A busy branch sheds even so few neighbours before it is divided itself. */
  private static final double SMALLEST_NEIGHBOURS = 0.08;

  private static final int SAMPLES_MIN = 32;

  private SplitPoints() {}

  /**
   * @param timesSplitLoad the shard's requests. With far more than a lane serves, to shed a few
   *     neighbours first would only delay the division of the busiest branch
   */
  public static long byLoad(Shard shard, long[] samples, double timesSplitLoad) {
    double smallest =
        timesSplitLoad > OverloadRebalancer.VERY_HOT ? SMALLEST_SHARE : SMALLEST_NEIGHBOURS;
    return countBelow(shard, samples, shard.getTo()) < SAMPLES_MIN
        ? 0
        : cut(shard, (from, to) -> countBelow(shard, samples, to), smallest);
  }

  /** The share of the shard's samples that lie at the position or above. */
  public static float shareAbove(Shard shard, long[] samples, long position) {
    float all = Math.max(1, countBelow(shard, samples, shard.getTo()));
    return 1 - countBelow(shard, samples, position) / all;
  }

  /** The branch that has most of the shard's samples, which are sorted. Empty if it has too few. */
  public static BusiestBranch busiestBranch(Shard shard, long[] samples) {
    long[] own =
        Arrays.stream(samples).filter(at -> at >= shard.getFrom() && at < shard.getTo()).toArray();
    int bestFrom = 0;
    int bestTo = 0;
    for (int from = 0, to = 1; to <= own.length; to++) {
      from = Keys.layerAt(own[to - 1]) == Keys.layerAt(own[from]) ? from : to - 1;
      if (to - from > bestTo - bestFrom) {
        bestFrom = from;
        bestTo = to;
      }
    }
    BusiestBranch.Builder busiest = BusiestBranch.newBuilder();
    if (bestTo - bestFrom >= SAMPLES_MIN) {
      busiest.setId(Keys.layerAt(own[bestFrom])).setShare((float) (bestTo - bestFrom) / own.length);
      Arrays.stream(own, bestFrom, bestTo).forEach(at -> busiest.addHashes((int) at));
    }
    return busiest.build();
  }

  private static long countBelow(Shard shard, long[] samples, long position) {
    return Arrays.stream(samples).filter(at -> at >= shard.getFrom() && at < position).count();
  }

  static boolean isBetweenBranches(long position) {
    return position == Keys.firstPosition(Keys.layerAt(position));
  }

  /** The measure gives the weight of the positions from the shard's first up to another. */
  public static long bySize(Shard shard, LongBinaryOperator measure) {
    return cut(shard, measure, SMALLEST_SHARE);
  }

  private static long cut(Shard shard, LongBinaryOperator measure, double smallestBranches) {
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
    LongToDoubleFunction smallerPart =
        cut ->
            cut > from && cut < shard.getTo()
                ? (total - Math.abs(total - 2.0 * measure.applyAsLong(from, cut))) / (2 * total)
                : 0;
    long start = Keys.firstPosition(Keys.layerAt(median));
    long end = Keys.firstPosition(Keys.layerAt(median) + 1);
    long between = smallerPart.applyAsDouble(start) >= smallerPart.applyAsDouble(end) ? start : end;
    return smallerPart.applyAsDouble(between) >= smallestBranches
        ? between
        : LongStream.of(median, median + 1)
            .filter(cut -> smallerPart.applyAsDouble(cut) >= SMALLEST_SHARE)
            .findFirst()
            .orElse(0);
  }

  /** The middle of the range, without regard to what it holds. */
  public static long middle(Shard shard) {
    long middle = shard.getFrom() + (shard.getTo() - shard.getFrom()) / 2;
    long boundary = Keys.firstPosition(Keys.layerAt(middle));
    return boundary > shard.getFrom() ? boundary : middle;
  }
}
