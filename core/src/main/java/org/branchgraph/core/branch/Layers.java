package org.branchgraph.core.branch;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.branchgraph.core.catalog.Catalog;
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

  /** A prime, so that the ids of one era share no bits. */
  private static final int ERAS = 1021;

  private static final int DRAWS_IN_ERA = 8;

  record Room(Shard shard, int fromId, int toId, int branches) {
    static Room of(CatalogView view, Shard shard) {
      int fromId = Keys.layerAt(shard.getFrom() - 1) + 1;
      int toId = Keys.layerAt(shard.getTo());
      return new Room(shard, fromId, toId, view.countBranches(fromId, toId));
    }

    boolean fits(int more) {
      return !shard.getClosed() && toId - fromId > SPARSENESS * ((long) branches + more);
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
  static void deal(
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
    for (int misses = 0; ; misses++) {
      int id = draw(update.unguarded(), random, room, misses < DRAWS_IN_ERA);
      if (update.branch(id) == null && ids.add(id)) {
        return id;
      }
    }
  }

  /**
   * An id is freed only after the horizon has risen by a retention, and so in a later era. While
   * each era keeps to ids of its own, a caller that gives no generation meets no other branch.
   */
  private static int draw(CatalogView view, RandomGenerator random, Room room, boolean inEra) {
    int any = random.nextInt(room.fromId(), room.toId());
    int ofEra = any - Math.floorMod(any - view.horizon() / view.retention(), ERAS);
    return inEra && ofEra >= room.fromId() ? ofEra : any;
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
