package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Figure;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Stamps;
import org.jspecify.annotations.Nullable;

/**
 * The steps of splits and moves, as the catalog records them. A group has one {@link Change} at a
 * time. Whoever wants one begins it here, and the group's leader carries it out: see {@link Mover}.
 */
public final class GroupChanges {
  /** Keyed by the group's decimal id. */
  public static final CatalogTable<Change> TABLE = new CatalogTable<>("change", Change.parser());

  private GroupChanges() {}

  /**
   * Begins a split, so that a shard will start at this position. Returns false if one does already.
   * Throws {@code UNAVAILABLE} while the shard is busy with another change.
   */
  public static boolean split(Catalog.Update update, long position) {
    return split(update, position, update.shardAt(position).getMembers(0));
  }

  /** Has that member of the shard lead the new one. */
  public static boolean split(Catalog.Update update, long position, Member leader) {
    Shard shard = update.shardAt(position);
    Change running = of(update, shard.getId());
    if (shard.getFrom() == position) {
      return false;
    } else if (running == null || running.getSplitAt() != position) {
      int child = new ShardIds(update.unguarded()).next();
      if (child == 0) {
        throw INVALID_ARGUMENT.because("a cluster has at most " + (Stamps.ISSUERS - 1) + " shards");
      }
      beginSplit(update, shard.getId(), position, child, leader);
    }
    return true;
  }

  public static @Nullable Change of(CatalogView view, int group) {
    return view.get(TABLE, Integer.toString(group));
  }

  /** Does nothing if another split has taken the id, or a later one, since it was chosen. */
  public static void beginSplit(
      Catalog.Update update, int shard, long position, int child, Member leader) {
    if (Figure.LAST_SHARD_ID.in(update) < child) {
      Figure.LAST_SHARD_ID.set(update, child);
      begin(
          update,
          Change.newBuilder()
              .setGroup(shard)
              .setSplitAt(position)
              .setChild(child)
              .setChildLeader(leader));
    }
  }

  /** At most one move to a node may begin in an update, which does not see its own writes. */
  public static void beginMove(
      Catalog.Update update, int group, @Nullable Member leaving, String to) {
    Change.Builder change =
        Change.newBuilder()
            .setGroup(group)
            .setJoining(newMember(update, to, Figure.REVIVALS.in(update)));
    begin(update, leaving == null ? change : change.setLeaving(leaving));
  }

  /**
   * Makes a new member on the survivor's node the group's only one. The lost members cannot reach
   * it, since they know only the survivor.
   */
  public static void revive(Catalog.Update update, Shard row, Member survivor, long revival) {
    Shard.Builder group =
        row.toBuilder().setRevivedFrom(survivor).setRevival(revival).clearUnconfirmed();
    PlacedGroups.put(
        update, group.clearMembers().addMembers(newMember(update, survivor.getNode(), revival)));
    Figure.REVIVALS.set(update, revival);
    drop(update, row.getId());
  }

  public static void drop(Catalog.Update update, int group) {
    update.remove(TABLE, Integer.toString(group));
  }

  /** Whether a split that is under way makes the shard. */
  public static boolean makes(CatalogView view, int child) {
    return view.rows(TABLE, "").values().stream().anyMatch(each -> each.getChild() == child);
  }

  /** The shards that the splits under way make, whether they have yet or not. */
  public static List<Shard> plannedShards(CatalogView view) {
    return view.rows(TABLE, "").values().stream()
        .filter(change -> change.getChild() != 0)
        .map(split -> childOf(PlacedGroups.require(view, split.getGroup()), split))
        .toList();
  }

  /** No incarnation is below the last revival's number, so none is that of a lost history. */
  public static Member newMember(Catalog.Update update, String address, long revival) {
    NodeRow node = NodeRoster.row(update, address);
    int unused = Math.max(node.getLastIncarnation() + 1, node.getFirstIncarnation());
    int incarnation = Math.max(unused, Math.toIntExact(revival));
    NodeRoster.put(update, node.toBuilder().setLastIncarnation(incarnation));
    return Member.newBuilder().setNode(address).setIncarnation(incarnation).build();
  }

  /** Takes a member off a group that has more than it needs. */
  public static void beginRemoval(Catalog.Update update, Shard group, Member leaving) {
    List<Member> staying = new ArrayList<>(group.getMembersList());
    staying.remove(leaving);
    PlacedGroups.put(update, group.toBuilder().clearMembers().addAllMembers(staying));
    begin(update, Change.newBuilder().setGroup(group.getId()).setLeaving(leaving));
  }

  private static void begin(Catalog.Update update, Change.Builder change) {
    if (of(update, change.getGroup()) != null) {
      throw UNAVAILABLE.because(
          PlacedGroups.name(change.getGroup())
              + " is being split or moved; try again when that is done");
    }
    put(update, change);
  }

  /** Gives up on the joining member. It may have become a voter, so it leaves in the usual way. */
  public static void cancel(Catalog.Update update, Change change) {
    put(update, change.toBuilder().clearJoining().setLeaving(change.getJoining()));
  }

  /** Records that the next step of the change is done, unless it was recorded or cancelled. */
  public static void advance(Catalog.Update update, Change change, long now) {
    if (!Objects.equals(change, of(update, change.getGroup()))) {
      return;
    }
    Shard group = PlacedGroups.require(update, change.getGroup());
    if (change.getChild() != 0) {
      PlacedGroups.put(update, group.toBuilder().setTo(change.getSplitAt()));
      PlacedGroups.put(update, childOf(group, change).toBuilder().setBornAt(now));
    } else if (change.hasJoining()) {
      int place = group.getMembersList().indexOf(change.getLeaving());
      Member joined = change.getJoining();
      Shard.Builder next = group.toBuilder();
      PlacedGroups.put(
          update, place < 0 ? next.addMembers(joined) : next.setMembers(place, joined));
    } else {
      PlacedGroups.put(update, group.toBuilder().setVacatedAt(now));
    }
    if (change.hasJoining() && change.hasLeaving()) {
      put(update, change.toBuilder().clearJoining());
    } else {
      drop(update, change.getGroup());
    }
  }

  public static Shard childOf(Shard parent, Change split) {
    return PlacedGroups.preferring(parent, split.getChildLeader())
        .setId(split.getChild())
        .setFrom(split.getSplitAt())
        .setParent(parent.getId())
        .build();
  }

  /** The members that must be running: those on the row, and those joining or leaving. */
  public static List<Member> running(Shard group, @Nullable Change change) {
    List<Member> members = new ArrayList<>(group.getMembersList());
    if (change != null && change.hasJoining()) {
      members.add(change.getJoining());
    } else if (change != null && change.hasLeaving()) {
      members.add(change.getLeaving());
    }
    return members;
  }

  /** The nodes of the shard's running members. */
  public static List<String> hosts(CatalogView view, Shard shard) {
    return running(shard, of(view, shard.getId())).stream()
        .map(Member::getNode)
        .distinct()
        .toList();
  }

  private static void put(Catalog.Update update, Change.Builder change) {
    update.put(TABLE, Integer.toString(change.getGroup()), change.build());
  }
}
