package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.placement.Spread;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Stamps;
import org.jspecify.annotations.Nullable;

/**
 * The steps of splits and moves, as the catalog records them. A group has one {@link Change} at a
 * time. Whoever wants one begins it here, and the group's leader carries it out: see {@link Mover}.
 *
 * <p>A change may name the {@link ShardPart}s that its shard is to become. The update that ends it
 * then begins the next, so that a shard does not wait for the controller, or rest between two
 * copysets.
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
    if (CatalogScalar.LAST_SHARD_ID.in(update) < child) {
      CatalogScalar.LAST_SHARD_ID.set(update, child);
      begin(update, splitOff(shard, position, child, leader));
    }
  }

  private static Change.Builder splitOff(int shard, long position, int child, Member leader) {
    return Change.newBuilder()
        .setGroup(shard)
        .setSplitAt(position)
        .setChild(child)
        .setChildLeader(leader);
  }

  /** At most one move to a node may begin in an update, which does not see its own writes. */
  public static void beginMove(
      Catalog.Update update, int group, @Nullable Member leaving, String to) {
    beginMove(update, group, leaving, to, List.of());
  }

  /** The other replicas then follow to the nodes of the shard's part, if it has one. */
  public static void beginMove(
      Catalog.Update update,
      int group,
      @Nullable Member leaving,
      String to,
      List<ShardPart> parts) {
    begin(update, move(update, group, leaving, to).addAllParts(parts));
  }

  private static Change.Builder move(
      Catalog.Update update, int group, @Nullable Member leaving, String to) {
    Change.Builder change =
        Change.newBuilder()
            .setGroup(group)
            .setJoining(newMember(update, to, CatalogScalar.REVIVALS.in(update)));
    return leaving == null ? change : change.setLeaving(leaving);
  }

  /**
   * Begins to split the shard into the parts, and to move them. They are in order, and so are their
   * ids. Does nothing if a split has taken one of those, or a later one, since they were chosen.
   */
  public static void beginDivision(Catalog.Update update, int shard, List<ShardPart> parts) {
    ShardPart lowest =
        parts.stream().filter(part -> part.getChild() != 0).findFirst().orElseThrow();
    if (CatalogScalar.LAST_SHARD_ID.in(update) < lowest.getChild()) {
      CatalogScalar.LAST_SHARD_ID.set(
          update, parts.stream().mapToInt(ShardPart::getChild).max().orElseThrow());
      begin(
          update,
          splitOff(shard, lowest.getFrom(), lowest.getChild(), lowest.getChildLeader())
              .addAllParts(parts));
    }
  }

  /** Begins the next move of a shard that has no change, or whose change has just ended. */
  private static boolean moveOn(Catalog.Update update, Shard shard, List<ShardPart> parts) {
    for (ShardPart part : parts) {
      if (part.getFrom() == shard.getFrom()
          && moveTowards(update, shard, part.getNodesList()) instanceof Change.Builder move) {
        put(update, move.addParts(part));
        return true;
      }
    }
    return false;
  }

  /** The leader's replica goes first. No step breaks the rule for hosts and zones. */
  private static Change.@Nullable Builder moveTowards(
      Catalog.Update update, Shard shard, List<String> nodes) {
    if (nodes.isEmpty()) {
      return null;
    }
    CatalogView view = update.unguarded();
    List<NodeRow> staying = NodeRoster.staying(view);
    List<NodeRow> free =
        staying.stream()
            .filter(node -> nodes.contains(node.getAddress()) && !node.getAbsent())
            .filter(node -> !CatalogView.isOn(shard, node.getAddress()))
            .sorted(Comparator.comparingInt(node -> nodes.indexOf(node.getAddress())))
            .toList();
    Spread spread = Spread.of(staying, shard.getMembersCount());
    for (Member member : shard.getMembersList()) {
      for (NodeRow node : free) {
        if (!nodes.contains(member.getNode())
            && spread.allows(node, NodeRoster.nodesOf(view, shard, member))) {
          return move(update, shard.getId(), member, node.getAddress());
        }
      }
    }
    return null;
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
    CatalogScalar.REVIVALS.set(update, revival);
    drop(update, row.getId());
  }

  public static void drop(Catalog.Update update, int group) {
    update.remove(TABLE, Integer.toString(group));
  }

  /** Whether the change takes a busy part towards a lane that was set aside for it. */
  public static boolean isDivision(@Nullable Change change) {
    return change != null
        && change.getPartsList().stream().anyMatch(part -> part.getCommitsPerSecond() > 0);
  }

  /** Whether a split that is under way makes the shard. */
  public static boolean makes(CatalogView view, int child) {
    return view.rows(TABLE, "").values().stream()
        .flatMapToInt(GroupChanges::childIds)
        .anyMatch(id -> id == child);
  }

  static IntStream childIds(Change change) {
    return change.getChild() == 0
        ? IntStream.empty()
        : IntStream.concat(
            IntStream.of(change.getChild()),
            change.getPartsList().stream().mapToInt(ShardPart::getChild));
  }

  /** The shards that the splits under way make, whether they have yet or not. */
  public static List<Shard> plannedShards(CatalogView view) {
    return view.rows(TABLE, "").values().stream()
        .filter(change -> change.getChild() != 0)
        .flatMap(split -> childrenOf(PlacedGroups.require(view, split.getGroup()), split).stream())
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
    put(update, change.toBuilder().clearJoining().clearParts().setLeaving(change.getJoining()));
  }

  /** Records that the next step of the change is done, unless it was recorded or cancelled. */
  public static void advance(Catalog.Update update, Change change, long now) {
    if (!Objects.equals(change, of(update, change.getGroup()))) {
      return;
    }
    Shard group = PlacedGroups.require(update, change.getGroup());
    Shard.Builder next = group.toBuilder();
    if (change.getChild() != 0) {
      listChildren(update, change, change.getSplitAt(), now);
      next.setTo(change.getSplitAt());
    } else if (change.hasJoining()) {
      int place = group.getMembersList().indexOf(change.getLeaving());
      Member joined = change.getJoining();
      PlacedGroups.put(
          update, place < 0 ? next.addMembers(joined) : next.setMembers(place, joined));
    } else {
      PlacedGroups.put(update, next.setVacatedAt(now));
    }
    if (change.hasJoining() && change.hasLeaving()) {
      put(update, change.toBuilder().clearJoining());
    } else if (!moveOn(update, next.build(), change.getPartsList())) {
      drop(update, change.getGroup());
    }
  }

  /** Records the children of a split that has got so far that its shard ends at this position. */
  public static void listChildren(Catalog.Update update, Change split, long end, long now) {
    if (!Objects.equals(split, of(update, split.getGroup()))) {
      return;
    }
    Shard parent = PlacedGroups.require(update, split.getGroup());
    for (Shard child : childrenOf(parent, split)) {
      if (child.getFrom() >= end) {
        PlacedGroups.put(update, child.toBuilder().setBornAt(now));
        moveOn(update, child, split.getPartsList());
      }
    }
    PlacedGroups.put(update, parent.toBuilder().setTo(Math.min(end, parent.getTo())));
  }

  /** Those that the parent's row still covers, the highest first. */
  public static List<Shard> childrenOf(Shard parent, Change split) {
    List<ShardPart> parts =
        split.getPartsCount() > 0
            ? split.getPartsList()
            : List.of(
                ShardPart.newBuilder()
                    .setFrom(split.getSplitAt())
                    .setChild(split.getChild())
                    .setChildLeader(split.getChildLeader())
                    .build());
    List<Shard> children = new ArrayList<>();
    long to = parent.getTo();
    for (ShardPart part : parts.reversed()) {
      if (part.getChild() != 0 && part.getFrom() < to) {
        children.add(
            PlacedGroups.preferring(parent, part.getChildLeader())
                .setId(part.getChild())
                .setFrom(part.getFrom())
                .setTo(to)
                .setParent(parent.getId())
                .build());
        to = part.getFrom();
      }
    }
    return children;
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

  /** If so, a voter that the row lacks may have taken the place of one that it has, or had. */
  public static boolean mayHaveForgottenMove(CatalogView view, Shard row, List<Member> voters) {
    return !voters.containsAll(row.getMembersList())
        || row.getMembersCount() < NodeRoster.rules(view).getReplicas();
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
