package org.branchgraph.core.branch;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Rpc;

/** Chooses the ids of new branches, and with them the shards that they start on. */
public final class Layers {
  /** Ids are drawn at random, so a range must have many more than it has branches. */
  private static final int SPARSENESS = 16;

  private static final int SHARDS_COMPARED = 8;

  /** A chain leaves its parent's shard once that has this many branches more than another. */
  private static final int CHAIN_SURPLUS_MAX = 256;

  /** Wide enough that concurrent forks seldom draw the same id. */
  private static final int FIRST_WINDOW = 256;

  private static final int DRAWS_PER_WINDOW = 4;

  record Room(Shard shard, int fromId, int toId, int branches, long spent) {
    static Room of(CatalogView view, Shard shard) {
      int fromId = Keys.layerAt(shard.getFrom() - 1) + 1;
      int toId = Keys.layerAt(shard.getTo());
      int branches = view.countBranches(fromId, toId);
      int firstId = Math.max(fromId, shard.getIdsFrom());
      return new Room(shard, firstId, toId, branches, SpentIds.crowding(view, firstId, toId));
    }

    boolean fits(int more) {
      return !shard.getClosed() && toId - fromId - spent > SPARSENESS * ((long) branches + more);
    }
  }

  private Layers() {}

  /** Unused ids for layers without a parent, which this node is about to write. */
  public static List<Integer> choose(Catalog.Update update, Rpc rpc, int count) {
    return choose(update, rpc, count, "");
  }

  /**
   * The same, on the shards that a node usually leads, or else holds, if any of those has room.
   *
   * @param preferredNode its client address; empty for none
   */
  public static List<Integer> choose(
      Catalog.Update update, Rpc rpc, int count, String preferredNode) {
    CatalogView view = update.unguarded();
    Predicate<Shard> avoided = lostShards(view, rpc);
    if (!preferredNode.isEmpty()) {
      Predicate<Member> isIt = each -> preferredNode.equals(view.clientAddress(each.getNode()));
      avoided = narrow(view, count, avoided, it -> it.getMembersList().stream().anyMatch(isIt));
      avoided = narrow(view, count, avoided, it -> isIt.test(it.getMembers(0)));
    }
    Set<Integer> ids = new LinkedHashSet<>();
    deal(update, rpc.lane().random(), 0, count, ids, avoided);
    return List.copyOf(ids);
  }

  /** Avoids also the shards that are not wanted, unless that leaves no room. */
  private static Predicate<Shard> narrow(
      CatalogView view, int count, Predicate<Shard> avoided, Predicate<Shard> wanted) {
    Predicate<Shard> left = wanted.and(avoided.negate());
    return firstRooms(view, view.shards().stream().filter(left), count).isEmpty()
        ? avoided
        : left.negate();
  }

  /**
   * Those whose majority is absent or out of this node's reach. New layers avoid them, or a lost
   * shard would hold up work on unrelated branches.
   */
  public static Predicate<Shard> lostShards(CatalogView view, Rpc rpc) {
    Predicate<String> isUp =
        node ->
            rpc.reaches(node)
                && !(view.get(CatalogTable.NODES, node) instanceof NodeRow row && row.getAbsent());
    return shard ->
        2 * shard.getMembersList().stream().map(Member::getNode).filter(isUp).count()
            <= shard.getMembersCount();
  }

  /**
   * Adds ids until there are so many. Many are dealt out evenly. A single one stays with its
   * parent, so a chain is read in one place.
   *
   * @param avoided these shards get ids only if no other has room
   */
  public static void deal(
      Catalog.Update update,
      RandomGenerator random,
      int parent,
      int count,
      Set<Integer> ids,
      Predicate<Shard> avoided) {
    if (ids.size() == count) {
      return;
    }
    CatalogView view = update.unguarded();
    List<Room> rooms = emptiestOfSome(view, random, count, avoided);
    if (count == 1 && parent != 0) {
      Room home = Room.of(view, view.shardAt(Keys.firstPosition(parent)));
      if (home.fits(1)
          && !avoided.test(home.shard())
          && home.branches() < rooms.getFirst().branches() + CHAIN_SURPLUS_MAX) {
        rooms = List.of(home);
      }
    }
    for (int i = 0; ids.size() < count; i++) {
      add(update, random, rooms.get(i % rooms.size()), ids);
    }
  }

  /** Adds an unused id of the room, and returns it. */
  static int add(Catalog.Update update, RandomGenerator random, Room room, Set<Integer> ids) {
    // Guarded, since a shard that has been closed may be dropped.
    var unused = update.shard(room.shard().getId());
    int width = room.toId() - room.fromId();
    long window = room.shard().getIdsFrom() == 0 ? width : FIRST_WINDOW;
    for (int draws = 1; ; draws++) {
      int id = room.fromId() + random.nextInt((int) Math.min(window, width));
      // Only the id that is taken is guarded.
      if (update.unguarded().branch(id) == null
          && !SpentIds.include(update.unguarded(), id)
          && ids.add(id)
          && update.branch(id) == null) {
        return id;
      }
      window = draws % DRAWS_PER_WINDOW == 0 ? Math.min(2 * window, width) : window;
    }
  }

  /** Keeps new branches off these ids, whose rows are being removed. */
  public static void passOver(Catalog.Update update, List<Integer> freed) {
    Map<Integer, Shard> moved = new TreeMap<>();
    List<Integer> aboveMarks = new ArrayList<>();
    for (int id : freed) {
      Shard shard = update.shardAt(Keys.firstPosition(id));
      Room room = Room.of(update.unguarded(), shard);
      // An id far above the window was drawn when any would do, and is not worth all below it.
      boolean near = id - room.fromId() < SPARSENESS * ((long) FIRST_WINDOW + room.branches());
      if (shard.getIdsFrom() == 0 || !near) {
        aboveMarks.add(id);
      } else if (id >= moved.getOrDefault(shard.getId(), shard).getIdsFrom()) {
        moved.put(shard.getId(), shard.toBuilder().setIdsFrom(id + 1).build());
      }
    }
    moved.forEach((id, shard) -> update.put(CatalogTable.SHARDS, id.toString(), shard));
    SpentIds.add(update, aboveMarks);
  }

  private static List<Room> emptiestOfSome(
      CatalogView view, RandomGenerator random, int count, Predicate<Shard> avoided) {
    List<Shard> shards = new ArrayList<>(view.shards());
    Collections.shuffle(shards, random);
    shards.sort(Comparator.comparing(Shard::getCrowded));
    List<Room> rooms = firstRooms(view, shards.stream().filter(avoided.negate()), count);
    if (rooms.isEmpty()) {
      rooms = firstRooms(view, shards.stream(), count);
    }
    if (rooms.isEmpty()) {
      throw INVALID_ARGUMENT.because("no shard has room for " + count + " more branches");
    }
    return rooms.stream().sorted(Comparator.comparingInt(Room::branches)).toList();
  }

  private static List<Room> firstRooms(CatalogView view, Stream<Shard> shards, int count) {
    return shards
        .map(shard -> Room.of(view, shard))
        .filter(room -> room.fits(count))
        .limit(Math.max(count, SHARDS_COMPARED))
        .toList();
  }
}
