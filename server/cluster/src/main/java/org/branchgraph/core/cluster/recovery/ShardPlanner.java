package org.branchgraph.core.cluster.recovery;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Voters;
import org.jspecify.annotations.Nullable;

/**
 * Works out what a row of the catalog must become, from the replicas that are left. They know
 * better than the row how the shard was split or moved. Say that the row has positions 0 to 100,
 * and its most advanced replica only 0 to 40. Then another replica, without a row, must begin at
 * 40, unless no branch has records there.
 */
final class ShardPlanner {
  /**
   * A shard as it is to be listed.
   *
   * @param survivor the replica that founds it again; null if it still has a majority
   */
  record Part(Shard row, @Nullable ReplicaInventory survivor) {}

  /** The parts are in order of position. There are none if there is an obstacle. */
  record Plan(Shard row, List<Part> parts, String obstacle) {
    static Plan refusing(Shard row, String obstacle) {
      return new Plan(row, List.of(), obstacle);
    }
  }

  /**
   * The later of two replicas of a group is the greater. A later term has replaced what it lacks.
   */
  static final Comparator<ReplicaInventory> PROGRESS =
      Comparator.comparingLong(ReplicaInventory::getLastTerm)
          .thenComparingLong(ReplicaInventory::getAppliedIndex)
          .thenComparingInt(ReplicaInventory::getUnappliedEntries);

  private final CatalogView view;
  private final Casualties casualties;
  private final ListMultimap<Integer, ReplicaInventory> byGroup;
  private final List<ReplicaInventory> withoutRow;

  ShardPlanner(Casualties casualties, List<ReplicaInventory> replicas) {
    view = casualties.view();
    this.casualties = casualties;
    List<ReplicaInventory> usable =
        replicas.stream().filter(each -> !casualties.isGone(each.getMember())).toList();
    byGroup = Multimaps.index(usable, ReplicaInventory::getGroup);
    withoutRow =
        usable.stream().filter(each -> PlacedGroups.get(view, each.getGroup()) == null).toList();
  }

  /** Leaves out those that the group has removed. */
  List<ReplicaInventory> replicasOf(Shard row) {
    List<Member> running = running(row);
    return byGroup.get(row.getId()).stream()
        .filter(
            each ->
                running.contains(each.getMember()) || row.getRevivedFrom().equals(each.getMember()))
        .toList();
  }

  Plan plan(Shard row) {
    List<Member> left = running(row).stream().filter(each -> !casualties.isGone(each)).toList();
    String silence = casualties.silenceAmong(left.stream().map(Member::getNode));
    List<ReplicaInventory> replicas = replicasOf(row);
    if (silence != null) {
      return Plan.refusing(row, silence);
    } else if (replicas.isEmpty()) {
      return Plan.refusing(
          row,
          "no replica with its data is left; start one of %s, or restore a backup"
              .formatted(casualties.names(GroupChanges.hosts(view, row))));
    }
    List<Part> parts = new ArrayList<>();
    List<ReplicaInventory> children = new ArrayList<>(childrenOf(row));
    for (Shard next = row; next != null; ) {
      ReplicaInventory best = Collections.max(replicas, PROGRESS);
      boolean revived = hasLostMajority(next, replicas, parts);
      String obstacle = obstacle(row, replicas, best, revived);
      if (obstacle != null) {
        return Plan.refusing(row, obstacle);
      }
      long end = Math.min(best.getTo(), row.getTo());
      Shard.Builder part = next.toBuilder().setTo(end);
      parts.add(revived ? new Part(part.build(), best) : new Part(withVoters(part, best), null));
      best.getUnbornList().forEach(child -> children.add(unborn(best, child)));

      ReplicaInventory child = firstFrom(children, end);
      if (holdsBranches(end, child == null ? row.getTo() : child.getFrom())) {
        return Plan.refusing(
            row,
            "it was split, and no replica of the part that was split off is left; start the lost nodes, or restore a backup");
      }
      next = child == null ? null : rowOf(child, row);
      replicas =
          children.stream()
              .filter(each -> child != null && each.getGroup() == child.getGroup())
              .toList();
    }
    return new Plan(row, parts, "");
  }

  private List<Member> running(Shard row) {
    return GroupChanges.running(row, GroupChanges.of(view, row.getId()));
  }

  private List<ReplicaInventory> childrenOf(Shard row) {
    return withoutRow.stream()
        .filter(each -> row.getFrom() < each.getFrom() && each.getFrom() < row.getTo())
        .filter(
            each ->
                each.getRevival() == row.getRevival() || running(row).contains(each.getMember()))
        .toList();
  }

  /** A child is born only on the nodes where its parent goes on. */
  private boolean hasLostMajority(Shard row, List<ReplicaInventory> replicas, List<Part> before) {
    Voters voters = newestVoters(replicas);
    if (before.stream().allMatch(part -> part.survivor() == null)) {
      return casualties.takeQuorumOf(voters)
          || (before.isEmpty()
              && casualties.takeMajorityOf(row.getMembersList())
              && !anyLeads(replicas));
    }
    return !voters.isQuorum(replicas.stream().map(ReplicaInventory::getMember).toList()::contains);
  }

  static Voters newestVoters(List<ReplicaInventory> replicas) {
    ReplicaInventory best = Collections.max(replicas, PROGRESS);
    return new Voters(best.getVotersList(), best.getReplacement());
  }

  private static boolean anyLeads(List<ReplicaInventory> replicas) {
    return replicas.stream().anyMatch(ReplicaInventory::getLeads);
  }

  private @Nullable String obstacle(
      Shard row, List<ReplicaInventory> replicas, ReplicaInventory best, boolean revived) {
    if (revived && best.getTo() > row.getTo()) {
      return "the replica that is left has missed a split; start the lost nodes, or restore a backup";
    } else if (!revived
        && !anyLeads(replicas)
        && replicas.stream().anyMatch(each -> each.getUnbornCount() > 0)) {
      return "only its next leader can say whether it was split; try again once it has one";
    }
    return null;
  }

  /** A row that has every voter stays as it is, and a move that is under way goes on. */
  private Shard withVoters(Shard.Builder row, ReplicaInventory best) {
    if (view.shard(row.getId()) == null
        || !running(row.build()).containsAll(best.getVotersList())) {
      // The leader removes a voter that has no row.
      row.clearMembers()
          .addAllMembers(best.getVotersList().stream().filter(casualties::isListed).toList());
    }
    return row.clearUnconfirmed().build();
  }

  private static ReplicaInventory unborn(ReplicaInventory parent, Shard child) {
    return parent.toBuilder()
        .setGroup(child.getId())
        .setFrom(child.getFrom())
        .setTo(child.getTo())
        .clearVoters()
        .clearReplacement()
        .addAllVoters(child.getMembersList())
        .clearAppliedIndex()
        .clearLastTerm()
        .clearUnborn()
        .build();
  }

  private @Nullable ReplicaInventory firstFrom(List<ReplicaInventory> children, long position) {
    return children.stream()
        .filter(each -> each.getFrom() >= position && view.shard(each.getGroup()) == null)
        .min(Comparator.comparingLong(ReplicaInventory::getFrom))
        .orElse(null);
  }

  private static Shard rowOf(ReplicaInventory child, Shard parent) {
    return parent.toBuilder()
        .setId(child.getGroup())
        .setFrom(child.getFrom())
        .setParent(parent.getId())
        .build();
  }

  /** Positions without any were those of an empty shard, which was dropped. */
  private boolean holdsBranches(long from, long to) {
    return from < to && view.countBranches(Keys.layerAt(from), Keys.layerAt(to - 1) + 1) > 0;
  }
}
