package org.branchgraph.core.cluster.recovery;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Figure;
import org.branchgraph.core.catalog.LostCommits;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.RevivedMirrors;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.cluster.Change;
import org.branchgraph.core.cluster.Changes;
import org.branchgraph.core.cluster.Groups;
import org.branchgraph.core.cluster.Roster;
import org.branchgraph.core.cluster.Tenancy;
import org.branchgraph.core.cluster.placement.Ranges;
import org.branchgraph.core.log.Member;

/**
 * Tells a revived catalog what it may have missed. The replicas know better than it does how a
 * shard was moved or split, so none is erased on its word until the shard's leader has spoken.
 */
public final class Relisting {
  /** The catalog that dealt out an unknown incarnation has dealt out the next ones too. */
  private static final int INCARNATIONS_SKIPPED = 1 << 16;

  private Relisting() {}

  /** Part of the catalog's revival. */
  static void doubtAll(Catalog.Update update, long revival) {
    for (Shard shard : update.shards()) {
      int idsFrom = shard.getIdsFrom() == 0 ? 0 : Ranges.pastLostIds(shard, revival);
      Groups.put(update, shard.toBuilder().setUnconfirmed(true).setIdsFrom(idsFrom));
    }
  }

  /** Whether the row may be wrong about this replica, which no revival has left behind. */
  public static boolean mayCorrect(Shard row, Tenancy tenancy) {
    return row.getUnconfirmed() && tenancy.getRevival() >= row.getRevival();
  }

  /**
   * Makes the row say what the group's leader knows. A member that is not listed and does not keep
   * up stays off it, since its node may have lost it.
   */
  public static void confirm(
      Catalog.Update update,
      Shard row,
      Tenancy leader,
      List<Member> voters,
      List<Member> lagging,
      long now) {
    List<Member> running = Changes.running(row, Changes.of(update, row.getId()));
    if (!Objects.equals(row, update.shard(row.getId()))
        || !(mayCorrect(row, leader) || running.contains(leader.getMember()))) {
      throw UNAVAILABLE.because(Groups.name(row.getId()) + " has changed meanwhile");
    }
    List<Member> members =
        voters.stream()
            .filter(voter -> running.contains(voter) || !lagging.contains(voter))
            .sorted(Comparator.comparingInt(voter -> placeIn(running, voter)))
            .toList();
    if (2 * lagging.size() >= voters.size()) {
      throw UNAVAILABLE.because("most members of " + Groups.name(row.getId()) + " are behind");
    }
    members.forEach(member -> noteIncarnation(update, member));
    Shard.Builder confirmed = row.toBuilder().clearUnconfirmed();
    if (leader.getRevival() > row.getRevival()) {
      confirmed.setRevival(leader.getRevival()).clearRevivedFrom();
      Figure.REVIVALS.set(update, Math.max(leader.getRevival(), Figure.REVIVALS.in(update) + 1));
      // Nobody knows any more up to which stamp that revival kept all commits.
      LostCommits.after(update, row, 0);
      RevivedMirrors.mark(update, Map.of(row, 0L), now);
    }
    Groups.put(update, confirmed.clearMembers().addAllMembers(members));
    Changes.dropMove(update, row.getId());
  }

  private static int placeIn(List<Member> members, Member member) {
    return members.contains(member) ? members.indexOf(member) : members.size();
  }

  private static void noteIncarnation(Catalog.Update update, Member member) {
    NodeRow node = update.get(Table.NODES, member.getNode());
    if (node == null) {
      throw UNAVAILABLE.because("node " + member.getNode() + " has yet to report to the catalog");
    } else if (node.getLastIncarnation() < member.getIncarnation()) {
      int last = member.getIncarnation() + INCARNATIONS_SKIPPED;
      Roster.put(update, node.toBuilder().setLastIncarnation(last));
    }
  }

  /**
   * Gives a row to the child of a split. It takes its positions from the row that covers them,
   * which may be that of any ancestor or sibling, so children can be listed in any order.
   */
  public static void listChild(Catalog.Update update, Shard cover, Tenancy child, long now) {
    Groups.put(update, cover.toBuilder().setTo(child.getFrom()));
    Change change = Changes.of(update, cover.getId());
    if (change != null && change.getSplitAt() >= child.getFrom()) {
      // If it has happened, its child is listed in this way too.
      Changes.drop(update, cover.getId());
    }
    Shard.Builder row =
        cover.toBuilder()
            .setId(child.getGroup())
            .setFrom(child.getFrom())
            .setParent(cover.getId())
            .setBornAt(now)
            .setUnconfirmed(true);
    if (cover.getRevivedFrom().equals(child.getMember())) {
      String node = child.getMember().getNode();
      row.clearMembers().addMembers(Changes.newMember(update, node, cover.getRevival()));
    }
    Groups.put(update, row);
    if (Figure.LAST_SHARD_ID.in(update) < child.getGroup()) {
      Figure.LAST_SHARD_ID.set(update, child.getGroup());
    }
  }
}
