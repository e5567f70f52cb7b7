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
import java.util.random.RandomGenerator;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;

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

  /** An unused id, for a branch with this parent, or with none if that is 0. */
  public static int choose(Catalog.Update update, RandomGenerator random, int parent) {
    return choose(update, random, parent, 1).getFirst();
  }

  public static List<Integer> choose(
      Catalog.Update update, RandomGenerator random, int parent, int count) {
    Set<Integer> ids = new LinkedHashSet<>();
    deal(update, random, parent, count, ids);
    return List.copyOf(ids);
  }

  /**
   * Adds ids until there are so many. Many are dealt out evenly. A single one stays with its
   * parent, so a chain is read in one place.
   */
  public static void deal(
      Catalog.Update update, RandomGenerator random, int parent, int count, Set<Integer> ids) {
    if (ids.size() == count) {
      return;
    }
    CatalogView view = update.unguarded();
    List<Room> rooms = emptiestOfSome(view, random, count);
    if (count == 1 && parent != 0) {
      Room home = Room.of(view, view.shardAt(Keys.firstPosition(parent)));
      if (home.fits(1) && home.branches() < rooms.getFirst().branches() + CHAIN_SURPLUS_MAX) {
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

  private static List<Room> emptiestOfSome(CatalogView view, RandomGenerator random, int count) {
    List<Shard> shards = new ArrayList<>(view.shards());
    Collections.shuffle(shards, random);
    shards.sort(Comparator.comparing(Shard::getCrowded));
    List<Room> rooms =
        shards.stream()
            .map(shard -> Room.of(view, shard))
            .filter(room -> room.fits(count))
            .limit(Math.max(count, SHARDS_COMPARED))
            .toList();
    if (rooms.isEmpty()) {
      throw INVALID_ARGUMENT.because("no shard has room for " + count + " more branches");
    }
    return rooms.stream().sorted(Comparator.comparingInt(Room::branches)).toList();
  }
}
