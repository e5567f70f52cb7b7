package org.branchgraph.core.branch;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;

/**
 * Puts new forks on few lanes, so that one log entry, one frame and one sync serve many commits.
 *
 * <p>A new fork has no load yet, and a night's forks all start at once. So each is given a quota of
 * its lane, as if it were running. A quota is a catalog row: concurrent forks cannot overbook a
 * lane, however old their views.
 */
final class Packing {
  /** Keyed by {@code shard id/number}. */
  static final Table<Quota> QUOTAS = new Table<>("quota", Quota.parser());

  /**
   * A scenario makes about 70 commits a second, and the busiest of some hundred many times that. So
   * many leave a slow core room for those, and for the reads that miss its cache.
   */
  static final int FORKS_PER_LANE = 40;

  /**
   * Longer than a night, and over before the next. By then a fork shows its load, if it has any.
   */
  private static final long QUOTA_LIFETIME = 12 * 3600 * Stamps.SECOND;

  private static final int RETRY_WINDOW = FORKS_PER_LANE / 4;
  private static final int DOUBLINGS_MAX = 10;
  private static final int RETRY_LANES_MIN = 4;

  /** The shards that one lane of a node leads. */
  private record Leader(String node, int lane) {}

  /** The keys of a lane's free quotas, and the shard that takes its forks. */
  private record Offer(Layers.Room room, List<String> keys) {}

  private final Catalog.Update update;
  private final CatalogView view;
  private final RandomGenerator random;
  private final long now;

  Packing(Catalog.Update update, RandomGenerator random, long now) {
    this.update = update;
    this.random = random;
    this.now = now;
    view = update.unguarded();
  }

  /**
   * Unused ids for forks of this parent. Those for which no lane has a quota are dealt out evenly.
   *
   * @param conflicts how often other updates have come first, which is a reason to look further
   */
  List<Integer> choose(int parent, int count, int conflicts) {
    int wanted = count + (conflicts < 2 ? 0 : RETRY_WINDOW << Math.min(conflicts, DOUBLINGS_MAX));
    List<Offer> offers = new ArrayList<>();
    int offered = 0;
    // Conflicts are no reason to give a copyset a second leader.
    int widest = Math.max(RETRY_LANES_MIN, countCopysets(parent));
    for (List<Layers.Room> lane : lanes(parent, count)) {
      Offer offer = offer(lane);
      offers.add(offer);
      offered += offer.keys().size();
      if (offered >= wanted || (offered >= count && offers.size() >= widest)) {
        break;
      }
    }
    Collections.shuffle(offers, random);
    Set<Integer> ids = new LinkedHashSet<>();
    for (int i = 0; ids.size() < Math.min(count, offered); i++) {
      Offer offer = offers.get(i % offers.size());
      if (!offer.keys().isEmpty()) {
        take(offer.keys().removeLast(), Layers.add(update, random, offer.room(), ids));
      }
    }
    Layers.deal(update, random, parent, count, ids);
    return List.copyOf(ids);
  }

  private int countCopysets(int parent) {
    int replicas = view.shardAt(Keys.firstPosition(parent)).getMembersCount();
    return view.rows(Table.NODES, "").size() / replicas;
  }

  private void take(String key, int branch) {
    // The read guards it.
    var unused = update.get(QUOTAS, key);
    update.put(
        QUOTAS, key, Quota.newBuilder().setBranch(branch).setUntil(now + QUOTA_LIFETIME).build());
  }

  /**
   * The lanes in the order in which they are filled. The parent's is first, so that a chain is read
   * in one place. Then one node of each replica set leads, before a second one of any does: its
   * followers can then carry all its load if it fails, or a part if it is overloaded. The last to
   * lead is the one that serves the set's inherited reads.
   */
  private List<List<Layers.Room>> lanes(int parent, int count) {
    List<Layers.Room> rooms =
        view.shards().stream()
            .filter(shard -> !shard.getCrowded())
            .map(shard -> Layers.Room.of(view, shard))
            .filter(room -> room.fits(count))
            .sorted(
                Comparator.comparing(
                        (Layers.Room room) -> room.shard().getMembers(0).getNode(),
                        Router.POOLING_ORDER.reversed())
                    .thenComparingInt(room -> room.shard().getId()))
            .toList();
    Map<Leader, List<Layers.Room>> lanes = new LinkedHashMap<>();
    Map<String, Integer> rounds = new HashMap<>();
    Map<String, BitSet> roundsTaken = new HashMap<>();
    for (Layers.Room room : rooms) {
      Leader leader = leaderOf(room.shard());
      lanes.computeIfAbsent(leader, unused -> new ArrayList<>()).add(room);
      rounds.computeIfAbsent(leader.node(), unused -> takeRound(room.shard(), roundsTaken));
    }
    boolean chain = count == 1 && parent != Charter.MAIN_ID;
    Leader home = leaderOf(view.shardAt(Keys.firstPosition(parent)));
    return lanes.entrySet().stream()
        .sorted(
            Comparator.comparingInt(
                lane ->
                    chain && lane.getKey().equals(home)
                        ? -1
                        : rounds.getOrDefault(lane.getKey().node(), 0)))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** The first round in which none of the shard's members works for another leader. */
  private static int takeRound(Shard shard, Map<String, BitSet> roundsTaken) {
    List<BitSet> members =
        shard.getMembersList().stream()
            .map(member -> roundsTaken.computeIfAbsent(member.getNode(), unused -> new BitSet()))
            .toList();
    BitSet taken = new BitSet();
    members.forEach(taken::or);
    int round = taken.nextClearBit(0);
    members.forEach(member -> member.set(round));
    return round;
  }

  private Leader leaderOf(Shard shard) {
    String node = shard.getMembers(0).getNode();
    NodeRow row = view.get(Table.NODES, node);
    return new Leader(node, shard.getId() % Math.max(1, row == null ? 1 : row.getShardLanes()));
  }

  private Offer offer(List<Layers.Room> lane) {
    Set<String> held = new HashSet<>();
    for (Layers.Room room : lane) {
      view.rows(QUOTAS, room.shard().getId() + "/").entrySet().stream()
          .filter(row -> isHeld(view, row.getValue(), now))
          .forEach(row -> held.add(row.getKey()));
    }
    List<String> free = new ArrayList<>();
    for (int i = 0; held.size() + free.size() < FORKS_PER_LANE; i++) {
      String key = lane.getFirst().shard().getId() + "/" + i;
      if (!held.contains(key)) {
        free.add(key);
      }
    }
    Collections.shuffle(free, random);
    return new Offer(lane.getFirst(), free);
  }

  static boolean isHeld(CatalogView view, Quota quota, long now) {
    Branch branch = view.branch(quota.getBranch());
    return now < quota.getUntil() && branch != null && branch.getDeletedAt() == 0;
  }
}
