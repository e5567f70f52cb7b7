package org.branchgraph.core.cluster.placement;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.shard.route.Outcomes;

/**
 * Splits shards that have grown large, gives every copyset a shard for new forks, and keeps the
 * number of shards from growing with the nights. Shards are never merged: a surplus one takes no
 * new branches, and is dropped when its last has gone. The ids in its range are given up. So once
 * there are enough shards, each deals out ids from its low end, and a split sheds only a few.
 */
public final class RangePlanner {
  private static final int OPEN_SHARDS_PER_NODE = 2;
  private static final int LAYERS_TO_DIVIDE_MIN = 1 << 16;

  /** More than the window from which the forks of a large night draw their ids on one shard. */
  private static final int LOST_IDS_MIN = 1 << 14;

  private RangePlanner() {}

  static void plan(Census census, Plan plan, long now) {
    // A commit's outcome is looked up in the shard that it was made in.
    long forgotten =
        Ages.at(census.view, now).ago(Math.max(Outcomes.KEPT_MIN, Retention.longest(census.view)));
    Set<Integer> parents =
        census.view.shards().stream()
            .filter(shard -> shard.getBornAt() > forgotten)
            .map(Shard::getParent)
            .collect(Collectors.toSet());
    for (Census.Group group : census.groups()) {
      Shard shard = group.row;
      if (group.id() == CatalogMachine.GROUP || !plan.isFree(group)) {
        continue;
      }
      if (takesNoBranch(shard) && isEmpty(census.view, shard) && !parents.contains(shard.getId())) {
        plan.decide(
            group,
            "Dropping the empty shard " + shard.getId(),
            update -> update.remove(CatalogTable.SHARDS, Integer.toString(shard.getId())));
      } else if (group.isWhole() && group.leading().getSizeSplit() != 0) {
        plan.split(group, group.leading().getSizeSplit(), "it has grown large");
      }
    }
    closeSurplus(census, plan);
    if (!plan.isRepairing()) {
      supplyCopysets(plan);
    }
  }

  /** Whether new forks may start on it. */
  static boolean isOpen(Shard shard) {
    return PlacedGroups.holdsForks(shard) && !takesNoBranch(shard);
  }

  /** Without a whole layer it can take none, so it need not be closed first. */
  private static boolean takesNoBranch(Shard shard) {
    return shard.getClosed() || wholeLayers(shard) <= 0;
  }

  /** The open shards of the copysets that have several. */
  private static Stream<Census.Group> spare(Plan plan) {
    return plan.copysets().stream()
        .map(Copyset::openShards)
        .filter(open -> open.size() > 1)
        .flatMap(List::stream);
  }

  private static void closeSurplus(Census census, Plan plan) {
    List<Census.Group> open = census.groups().stream().filter(group -> isOpen(group.row)).toList();
    int wanted = Math.max(census.rules.getForkShards(), OPEN_SHARDS_PER_NODE * plan.size());
    if (open.size() > wanted) {
      // A wide one is not closed merely because the narrowest is busy, or alone in its copyset.
      Stream.concat(
              spare(plan),
              open.stream().filter(each -> wholeLayers(each.row) < LAYERS_TO_DIVIDE_MIN))
          .min(Comparator.comparingInt(each -> wholeLayers(each.row)))
          .filter(plan::isFree)
          .ifPresent(group -> close(plan, group));
    }
    if (open.size() >= wanted) {
      open.stream()
          .filter(group -> group.row.getIdsFrom() == 0 && plan.isFree(group) && group.isIdle())
          .forEach(group -> dealFromLowEnd(census, plan, group));
    }
  }

  private static void dealFromLowEnd(Census census, Plan plan, Census.Group group) {
    long revival = PlacedGroups.require(census.view, CatalogMachine.GROUP).getRevival();
    int first = revival == 0 ? Keys.layerAt(group.row.getFrom()) : pastLostIds(group.row, revival);
    plan.decide(
        group,
        "Giving new branches on shard " + group.id() + " the lowest ids",
        update -> PlacedGroups.put(update, group.row.toBuilder().setIdsFrom(first)));
  }

  /**
   * The lowest ids may be those of forks that a revived catalog has missed, whose records the shard
   * still has. The revival's random number keeps the new ones off another revival's too.
   */
  public static int pastLostIds(Shard shard, long revival) {
    int unused = Math.max(0, wholeLayers(shard));
    long skipped = LOST_IDS_MIN + revival % (unused / 4 + 1);
    return Keys.layerAt(shard.getTo()) - (int) Math.max(0, unused - skipped);
  }

  /** A cluster that has grown must be ready for a night that needs its new nodes at once. */
  private static void supplyCopysets(Plan plan) {
    List<Copyset> lacking =
        plan.copysets().stream()
            .filter(set -> set.openShards().isEmpty() && set.canTake(0))
            .toList();
    for (Copyset set : lacking) {
      spare(plan)
          .filter(group -> isMovable(plan, group))
          .min(Comparator.comparingLong(Census.Group::bytes))
          .ifPresent(
              group -> plan.rehome(group, set.seats, false, "its nodes have no shard for forks"));
    }
    List<Census.Group> open =
        plan.copysets().stream().flatMap(set -> set.openShards().stream()).toList();
    if (open.size() < plan.copysets().size()
        && open.stream().allMatch(group -> group.change == null)) {
      open.stream()
          .filter(group -> isMovable(plan, group) && wholeLayers(group.row) >= LAYERS_TO_DIVIDE_MIN)
          .sorted(Comparator.comparingInt(group -> -wholeLayers(group.row)))
          .limit(plan.copysets().size() - open.size())
          .forEach(
              group -> plan.split(group, SplitPoints.middle(group.row), "the cluster has grown"));
    }
  }

  private static boolean isMovable(Plan plan, Census.Group group) {
    return plan.isFree(group) && group.isWhole() && !group.isPacked();
  }

  private static void close(Plan plan, Census.Group group) {
    plan.decide(
        group,
        "Closing the surplus shard " + group.id() + " to new branches",
        update -> PlacedGroups.put(update, group.row.toBuilder().setClosed(true)));
  }

  private static int wholeLayers(Shard shard) {
    return Keys.layerAt(shard.getTo())
        - Math.max(Keys.layerAt(shard.getFrom() - 1) + 1, shard.getIdsFrom());
  }

  private static boolean isEmpty(CatalogView view, Shard shard) {
    int lastLayer = Keys.layerAt(shard.getTo() - 1);
    return view.countBranches(Keys.layerAt(shard.getFrom()), lastLayer + 1) == 0;
  }
}
