package org.branchgraph.core.image;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.CatalogView;

/** The stamps at which the live forks read the branches that are no forks. */
final class ForkPoints {
  /** So many forks get an image before they have missed anything, and keep it while unread. */
  static final int MANY = 100;

  private record Point(int layer, long stamp) {}

  /** By layer, the newest fork's first. */
  private final ListMultimap<Integer, Long> stamps;

  ForkPoints(CatalogView catalog) {
    ImmutableListMultimap.Builder<Integer, Long> found = ImmutableListMultimap.builder();
    Map<Integer, Point> known = new HashMap<>();
    catalog
        .branches()
        .filter(branch -> branch.getParent() != 0 && BranchStatus.of(branch).isLive())
        .sorted(Comparator.comparingLong(Branch::getCreatedIn).reversed())
        .map(fork -> pointOf(fork, catalog, known))
        .forEach(point -> found.put(point.layer(), point.stamp()));
    stamps = found.build();
  }

  /** Notes those of its ancestors too, so that a chain of forks is walked only once. */
  private static Point pointOf(Branch fork, CatalogView catalog, Map<Integer, Point> known) {
    Deque<Branch> below = new ArrayDeque<>();
    Branch at = fork;
    while (!known.containsKey(at.getId())
        && catalog.branch(at.getParent()) instanceof Branch parent) {
      below.push(at);
      at = parent;
    }
    Point point = known.getOrDefault(at.getId(), new Point(at.getId(), Long.MAX_VALUE));
    for (Branch child : below) {
      point = new Point(point.layer(), Math.min(point.stamp(), child.getForkedAt()));
      known.put(child.getId(), point);
    }
    return point;
  }

  List<Integer> layersWithMany() {
    return stamps.keySet().stream().filter(layer -> stamps.get(layer).size() >= MANY).toList();
  }

  boolean hasAny(int layer) {
    return stamps.containsKey(layer);
  }

  boolean hasManyWithin(int layer, StampWindow window) {
    return stamps.get(layer).stream().filter(stamp -> Directory.has(window, stamp)).count() >= MANY;
  }

  /** Those of the layer's newest forks. */
  StampWindow ofNewest(int layer) {
    LongSummaryStatistics newest =
        stamps.get(layer).stream().limit(MANY).mapToLong(stamp -> stamp).summaryStatistics();
    return StampWindow.newBuilder().setFrom(newest.getMin()).setUntil(newest.getMax()).build();
  }
}
