package org.branchgraph.core.shard.route;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The transactions that one lane's clients want of each branch, whether or not the lane has the
 * time for them. A full lane serves no more however much it is offered, so only this tells the
 * placement controller how many lanes a fork needs.
 */
public final class OfferedLoad {
  private static final long SLICE_NANOS = 250_000_000;
  private static final int SLICES = 4;

  /** Clients choose the ids, and need not name branches that exist. */
  private static final int BRANCHES_MAX = 4096;

  /** The last whole slices of time, and the present one. */
  private final Int2IntOpenHashMap[] slices = new Int2IntOpenHashMap[SLICES + 1];

  private long present;

  public OfferedLoad(long nanos) {
    Arrays.setAll(slices, _ -> new Int2IntOpenHashMap());
    present = Math.floorDiv(nanos, SLICE_NANOS);
  }

  public void add(long nanos, int branch, int transactions) {
    moveOnTo(nanos);
    Int2IntOpenHashMap counts = slice(present);
    if (counts.size() < BRANCHES_MAX) {
      counts.addTo(branch, transactions);
    }
  }

  /**
   * The rates a second that are above the given one, by branch. Each is the median of the last
   * second's slices, so the requests that arrive at once after a stall do not count as load.
   */
  public SortedMap<Integer, Double> ratesAbove(long nanos, double least) {
    moveOnTo(nanos);
    SortedMap<Integer, Double> rates = new TreeMap<>();
    // A load that has only just begun would seem smaller than it is.
    for (int branch : slice(present - SLICES).keySet().toIntArray()) {
      int[] counts = new int[SLICES];
      Arrays.setAll(counts, age -> slice(present - 1 - age).get(branch));

      Arrays.sort(counts);
      double rate = (counts[1] + counts[2]) / 2.0 * 1e9 / SLICE_NANOS;
      if (rate > least && counts[1] > 0) {
        rates.put(branch, rate);
      }
    }
    return rates;
  }

  private void moveOnTo(long nanos) {
    long now = Math.floorDiv(nanos, SLICE_NANOS);
    for (present = Math.max(present, now - slices.length); present < now; ) {
      slice(++present).clear();
    }
  }

  private Int2IntOpenHashMap slice(long number) {
    return slices[Math.floorMod(number, slices.length)];
  }
}
