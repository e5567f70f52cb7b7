package org.branchgraph.core.image;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;

/** The stamps at which the live forks read the branches that are no forks. */
final class ForkPoints {
  /** So many forks get an image before they have missed anything, and keep it while unread. */
  static final int MANY = 100;

  /** By layer, the newest fork's first. */
  private final ListMultimap<Integer, Long> stamps;

  ForkPoints(CatalogView catalog) {
    ImmutableListMultimap.Builder<Integer, Long> found = ImmutableListMultimap.builder();
    catalog
        .branches()
        .filter(branch -> branch.getParent() != 0 && branch.getDeletedAt() == 0)
        .sorted(Comparator.comparingLong(Branch::getCreatedIn).reversed())
        .forEach(
            fork -> {
              long stamp = Long.MAX_VALUE;
              Branch at = fork;
              while (catalog.branch(at.getParent()) instanceof Branch parent) {
                stamp = Math.min(stamp, at.getForkedAt());
                at = parent;
              }
              found.put(at.getId(), stamp);
            });
    stamps = found.build();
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
