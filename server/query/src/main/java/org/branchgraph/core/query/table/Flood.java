package org.branchgraph.core.query.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.branchgraph.core.query.plan.Route;
import org.branchgraph.core.query.syntax.Direction;
import org.branchgraph.core.query.value.Meter;
import org.jspecify.annotations.Nullable;

/**
 * A breadth-first walk over numbered entities. It meets the nodes that {@code BreadthFirstWalk}
 * would.
 */
public final class Flood {
  private static final int LINKS_PER_TICK = 16;

  private final Wiring wiring;
  private final Route route;
  private final boolean[] types;
  private final @Nullable IntPredicate mayLeave;
  private final @Nullable IntPredicate mayEnter;
  private final Meter meter;
  private final long[] met;
  private final boolean bothWays;
  private final Wiring.LinkVisitor follow = this::follow;

  /** The nodes as they were met. A <em>place</em> is an index of these arrays; the start's is 0. */
  private int[] numbers = new int[0];

  /** The place that each came from. This and the next are filled only if they are needed. */
  private int[] previous = new int[0];

  /** The type of the link that led to each, or its complement if the link was an incoming one. */
  private int[] arrivals = new int[0];

  private int count;
  private int firstResult;
  private int place;
  private boolean mayTurnBack;
  private long linksPassed;

  /** The ends of each link that led to a node which had been met. */
  private final IntArrayList shortcuts = new IntArrayList();

  private boolean metTwice;
  private boolean closedACycle;
  private int firstUnmetTarget;

  public Flood(
      Wiring wiring,
      Route route,
      @Nullable IntPredicate mayLeave,
      @Nullable IntPredicate mayEnter,
      Meter meter) {
    this.wiring = wiring;
    this.route = route;
    this.mayLeave = mayLeave;
    this.mayEnter = mayEnter;
    this.meter = meter;
    types = wiring.typesAmong(route.types());
    bothWays = route.direction() == Direction.BOTH;
    meter.memory().add(wiring.size() / Byte.SIZE);
    met = new long[wiring.size() / Long.SIZE + 1];
  }

  /**
   * Call it once. False if a walk cannot tell the answer.
   *
   * @param targets it may stop once it has met these. Absent if all nodes are wanted.
   */
  public boolean run(int start, @Nullable BitSet targets) {
    append(start, 0);
    // One way, it comes back to the start as to any other node.
    if (route.min() == 0 || bothWays || route.onlyInATree()) {
      met[start >> 6] |= 1L << start;
    }
    BitSet enough = targets == null || targets.get(start) ? null : targets;
    for (int depth = 0; place < count && depth < route.max(); depth++) {
      firstResult = depth < route.min() ? count : firstResult;
      if (route.onlyInATree() ? metTwice : enough != null && hasMetAll(enough)) {
        break;
      }
      descend();
    }
    firstResult = route.max() < route.min() ? count : firstResult;
    if (route.onlyInATree()) {
      return !metTwice;
    }
    closedACycle =
        bothWays && route.min() > 0 && enough == null && metTwice && shortestCycle() <= route.max();
    if (closedACycle) {
      append(start, 0);
    }
    return true;
  }

  private boolean hasMetAll(BitSet targets) {
    int target = targets.nextSetBit(firstUnmetTarget);
    while (target >= 0 && hasMet(target)) {
      target = targets.nextSetBit(target + 1);
    }
    firstUnmetTarget = target;
    return target < 0;
  }

  private void descend() {
    for (int end = count; place < end; place++) {

      if (mayLeave == null || mayLeave.test(numbers[place])) {
        mayTurnBack = bothWays && place > 0;
        wiring.forEachLink(numbers[place], route.direction(), follow);
      }
    }
    meter.tick(1 + linksPassed / LINKS_PER_TICK);
    linksPassed = 0;
  }

  private void follow(int far, int type, boolean incoming) {
    linksPassed++;
    if (!types[type]) {
      return;
    } else if (hasMet(far)) {
      meetAgain(far);
    } else if (mayEnter == null || mayEnter.test(far)) {
      met[far >> 6] |= 1L << far;
      append(far, incoming ? ~type : type);
    }
  }

  /** The same nodes as the places from {@link #firstResult} on. */
  public BitSet results() {
    meter.memory().add(wiring.size() / Byte.SIZE);
    BitSet results = BitSet.valueOf(met);
    // One way, the start counts as met only if the walk has come back to it.
    boolean startIsResult = closedACycle || !(bothWays || route.onlyInATree());
    for (int at = startIsResult ? 1 : 0; at < firstResult; at++) {
      results.clear(numbers[at]);
    }
    return results;
  }

  public boolean hasMet(int number) {
    return (met[number >> 6] & 1L << number) != 0;
  }

  private void meetAgain(int far) {
    if (mayTurnBack && far == numbers[previous[place]]) {
      // That is the link by which it came.
      mayTurnBack = false;
      return;
    }
    metTwice = true;
    if (bothWays) {
      meter.memory().add(Long.BYTES);
      shortcuts.add(numbers[place]);
      shortcuts.add(far);
    }
  }

  private void append(int number, int arrival) {
    if (count == numbers.length) {
      grow();
    }
    if (count < previous.length) {
      previous[count] = place;
      arrivals[count] = arrival;
    }
    numbers[count++] = number;
  }

  private void grow() {
    int size = (int) Math.min(wiring.size() + 1, 1024 + 8L * count);
    int linked = bothWays || route.needsPaths() ? size : 0;
    meter.memory().add(Integer.BYTES * (size + 2L * linked));
    numbers = Arrays.copyOf(numbers, size);
    previous = Arrays.copyOf(previous, linked);
    arrivals = Arrays.copyOf(arrivals, linked);
  }

  /**
   * The length of the shortest cycle through the start. Each of the start's links has a tree of
   * nodes, and a cycle has a shortcut that joins two of those, or one and the start.
   */
  private long shortestCycle() {
    long shortest = Long.MAX_VALUE;
    if (mayEnter != null && !mayEnter.test(numbers[0])) {
      return shortest;
    }
    meter.memory().add(2L * Integer.BYTES * wiring.size());
    int[] trees = new int[wiring.size()];
    int[] depths = new int[wiring.size()];
    for (int each = 1; each < count; each++) {
      int before = numbers[previous[each]];
      trees[numbers[each]] = previous[each] == 0 ? each : trees[before];
      depths[numbers[each]] = depths[before] + 1;
    }
    for (int i = 0; i < shortcuts.size(); i += 2) {
      int near = shortcuts.getInt(i);
      int far = shortcuts.getInt(i + 1);
      if ((trees[near] == 0 || trees[near] != trees[far])
          && (mayLeave == null || mayLeave.test(far))) {
        shortest = Math.min(shortest, depths[near] + 1L + depths[far]);
      }
    }
    return shortest;
  }

  /** Whether the last place is the start again, to which it has kept no path. */
  public boolean closedACycle() {
    return closedACycle;
  }

  /** The places from this one on are those of the nodes that are far enough from the start. */
  public int firstResult() {
    return firstResult;
  }

  public int places() {
    return count;
  }

  public int numberAt(int at) {
    return numbers[at];
  }

  public int placeBefore(int at) {
    return previous[at];
  }

  public boolean cameByIncomingLink(int at) {
    return arrivals[at] < 0;
  }

  /** See {@link Wiring#typeOf}. */
  public int typeOfLinkTo(int at) {
    return arrivals[at] < 0 ? ~arrivals[at] : arrivals[at];
  }
}
