package org.branchgraph.core.cluster.hosting;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.Change;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.Tenancy;
import org.branchgraph.core.log.Member;
import org.jspecify.annotations.Nullable;

/** Reads from the catalog which replicas the node with this address is to have. */
record Assignments(String self) {
  /** The groups that may want a replica here. Every node asks at every change of any shard. */
  List<Shard> candidates(CatalogView view) {
    SortedSet<Shard> shards = new TreeSet<>(Comparator.comparingLong(Shard::getFrom));
    shards.addAll(view.shardsOn(self));
    for (Change change : view.rows(GroupChanges.TABLE, "").values()) {
      if (view.shard(change.getGroup()) instanceof Shard changing) {
        shards.add(changing);
      }
    }
    List<Shard> groups = new ArrayList<>(view.rows(CatalogTable.CATALOG_GROUP, "").values());
    groups.removeIf(
        group -> !CatalogView.isOn(group, self) && GroupChanges.of(view, group.getId()) == null);
    groups.addAll(shards);
    return groups;
  }

  @Nullable Member wanted(CatalogView view, Shard group) {
    return mine(
        GroupChanges.running(group, GroupChanges.of(view, group.getId())).stream()
            .filter(member -> !NodeRoster.isLost(view, member)));
  }

  @Nullable Member mine(Stream<Member> members) {
    return members
        .filter(member -> member.getNode().equals(self))
        .max(Comparator.comparingInt(Member::getIncarnation))
        .orElse(null);
  }

  static boolean isUnwanted(CatalogView view, Tenancy tenancy) {
    Member member = tenancy.getMember();
    Shard group = PlacedGroups.get(view, tenancy.getGroup());
    if (group != null) {
      return !isRunning(view, group, member) && !group.getUnconfirmed();
    }
    Shard parent = shardOver(view, tenancy);
    if (parent == null) {
      return isDropped(view, tenancy.getGroup());
    } else if (parent.getFrom() == tenancy.getFrom()) {
      // It was shed, or is the child of a split that was lost and made again.
      return true;
    }
    // A child of a split is here before its row is, unless its parent went on from another replica.
    return (tenancy.hasRevival() ? isOfOtherRevival(parent, tenancy) : parent.hasRevivedFrom())
        && !parent.getUnconfirmed()
        && !parent.getRevivedFrom().equals(member)
        && !isRunning(view, parent, member);
  }

  /** The catalog lists a member until its group has committed its removal, lost or not. */
  static boolean isRunning(CatalogView view, Shard group, Member member) {
    return GroupChanges.running(group, GroupChanges.of(view, group.getId())).contains(member);
  }

  static boolean isSplitting(CatalogView view, int group) {
    Change change = GroupChanges.of(view, group);
    return change != null && change.getChild() != 0;
  }

  boolean isInTheWay(CatalogView view, Tenancy tenancy) {
    return candidates(view).stream()
        .filter(
            group ->
                group.getId() == tenancy.getGroup() || StoreRangeOwners.overlap(tenancy, group))
        .anyMatch(group -> wanted(view, group) != null);
  }

  /** Once the group has other members again, an old disk's replica must not found it twice. */
  boolean isRevivedFrom(Shard group, Tenancy tenancy) {
    return group.getRevivedFrom().equals(tenancy.getMember()) && isRevivedHere(group);
  }

  boolean isRevivedHere(Shard group) {
    return group.getRevivedFrom().getNode().equals(self)
        && group.getMembersCount() == 1
        && group.getMembers(0).getNode().equals(self);
  }

  /**
   * Whether the replica is to go because of a revival after the known one, and not because its
   * group has done without it.
   */
  boolean isOutlived(CatalogView view, Tenancy tenancy, long known) {
    Shard row = PlacedGroups.get(view, tenancy.getGroup());
    if (!isUnwanted(view, tenancy) || (row != null && isRevivedFrom(row, tenancy))) {
      return false;
    }
    return PlacedGroups.require(view, CatalogMachine.GROUP).getRevival() > known
        || (row == null
            ? shardOver(view, tenancy) != null
            : row.getRevival() > known || isOfOtherRevival(row, tenancy));
  }

  private static boolean isOfOtherRevival(Shard row, Tenancy tenancy) {
    return tenancy.hasRevival() && tenancy.getRevival() != row.getRevival();
  }

  /** The one that has the replica's first position. No shard takes over those of a dropped one. */
  private static @Nullable Shard shardOver(CatalogView view, Tenancy tenancy) {
    return view.shards().stream().filter(shard -> beginsIn(shard, tenancy)).findAny().orElse(null);
  }

  private static boolean beginsIn(Shard shard, Tenancy tenancy) {
    return shard.getFrom() <= tenancy.getFrom() && tenancy.getFrom() < shard.getTo();
  }

  private static boolean isDropped(CatalogView view, int id) {
    return id <= CatalogScalar.LAST_SHARD_ID.in(view) && !GroupChanges.makes(view, id);
  }
}
