package org.branchgraph.core.query.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.branchgraph.core.query.plan.Route;
import org.branchgraph.core.query.syntax.Direction;
import org.branchgraph.core.query.value.Meter;
import org.jspecify.annotations.Nullable;

/**
 * Finds all that lies upstream of an entity, as {@link Flood} would, but in no order. It takes
 * whole ranges of {@link Basins} at once, and follows links only at the entities that are
 * exceptions to those.
 */
public final class Catchment {
  private final Wiring wiring;
  private final Route route;
  private final Meter meter;
  private final Wiring.LinkVisitor follow;

  /** A range stops at these: the exceptions, and each entity from which one has begun. */
  private final long[] stops;

  private final BitSet met;
  private final IntArrayList pending = new IntArrayList();
  private boolean metTwice;

  public Catchment(Wiring wiring, Route route, Meter meter) {
    this.wiring = wiring;
    this.route = route;
    this.meter = meter;
    boolean[] types = wiring.typesAmong(route.types());
    follow =
        (far, type, _) -> {
          if (types[type]) {
            meter.memory().add(Integer.BYTES);
            pending.add(far);
          }
        };
    meter.memory().add(4L * wiring.size() / Byte.SIZE);
    long[] exceptions = wiring.exceptionsToBasins(route.types()).toLongArray();
    stops = Arrays.copyOf(exceptions, wiring.size() / Long.SIZE + 1);
    met = new BitSet(wiring.size());
  }

  public static boolean canFollow(Route route, Wiring wiring) {
    return route.direction() == Direction.IN
        && route.min() <= 1
        && route.max() >= wiring.size()
        && !route.needsPaths()
        && !route.hasConditionsOnSteps()
        && wiring.followsBasins(route.types());
  }

  /** Call it once. Null if each path counts, and several lead to one entity. */
  public @Nullable BitSet of(int start) {
    if (route.min() == 0) {
      pending.add(start);
    } else {
      wiring.forEachLink(start, Direction.IN, follow);
    }
    while (!pending.isEmpty()) {
      takeBasin(pending.popInt());
    }
    return route.onlyInATree() && metTwice ? null : met;
  }

  private void takeBasin(int outlet) {
    int end = wiring.basinEnd(outlet);
    for (int from = outlet; from < end; ) {
      meter.tick(1);
      int stop = met.get(from) ? from : firstStop(from, end);
      met.set(from, stop);
      if (stop == end) {
        break;
      } else if (met.get(stop)) {
        metTwice = true;
      } else {
        met.set(stop);
        wiring.forEachLink(stop, Direction.IN, follow);
      }
      from = wiring.basinEnd(stop);
    }
    stops[outlet >> 6] |= 1L << outlet;
  }

  /** {@link BitSet#nextSetBit} would search on past the end, for each small basin anew. */
  private int firstStop(int from, int end) {
    for (int at = from; at < end; at = (at | 63) + 1) {
      long bits = stops[at >> 6] >>> at;
      if (bits != 0) {
        return Math.min(end, at + Long.numberOfTrailingZeros(bits));
      }
    }
    return end;
  }
}
