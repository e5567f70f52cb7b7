package org.branchgraph.core.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Stamps;

/**
 * Splits shards that have grown large, and keeps the number of shards from growing with the nights.
 * Shards are never merged: a surplus one takes no new branches, and is dropped when its last has
 * gone. The ids in its range are given up, which costs little since the narrowest goes first.
 */
final class Ranges {
  private static final int OPEN_SHARDS_PER_NODE = 2;

  /** A commit's outcome is looked up in the shard that it was made in, for an hour at least. */
  private static final long PARENT_NEEDED = 2 * 3600 * Stamps.SECOND;

  private Ranges() {}

  static void plan(Census census, Plan plan, long now) {
    Set<Integer> parents =
        census.view.shards().stream()
            .filter(shard -> shard.getBornAt() > now - PARENT_NEEDED)
            .map(Shard::getParent)
            .collect(Collectors.toSet());
    List<Census.Group> open = new ArrayList<>();
    for (Census.Group group : census.groups()) {
      Shard shard = group.row;
      if (group.id() == CatalogMachine.GROUP || !plan.isFree(group)) {
        continue;
      }
      // Without a whole layer it can take no branch, so it need not be closed first.
      boolean closed = shard.getClosed() || wholeLayers(shard) <= 0;
      if (closed && isEmpty(census.view, shard) && !parents.contains(shard.getId())) {
        plan.decide(
            group,
            "Dropping the empty shard " + shard.getId(),
            update -> update.remove(Table.SHARDS, Integer.toString(shard.getId())));
      } else if (group.isWhole() && group.leading().getSizeSplit() != 0) {
        plan.split(group, group.leading().getSizeSplit(), "it has grown large");
      } else if (!closed && shard.getFrom() >= Keys.firstPosition(Charter.MAIN_ID + 1)) {
        open.add(group);
      }
    }
    int wanted = Math.max(census.rules.getForkShards(), OPEN_SHARDS_PER_NODE * plan.size());
    if (open.size() > wanted) {
      close(plan, Collections.min(open, Comparator.comparingInt(each -> wholeLayers(each.row))));
    }
  }

  private static void close(Plan plan, Census.Group group) {
    plan.decide(
        group,
        "Closing the surplus shard " + group.id() + " to new branches",
        update -> Groups.put(update, group.row.toBuilder().setClosed(true)));
  }

  private static int wholeLayers(Shard shard) {
    return Keys.layerAt(shard.getTo()) - Keys.layerAt(shard.getFrom() - 1) - 1;
  }

  private static boolean isEmpty(CatalogView view, Shard shard) {
    int lastLayer = Keys.layerAt(shard.getTo() - 1);
    return view.countBranches(Keys.layerAt(shard.getFrom()), lastLayer + 1) == 0;
  }
}
