package org.branchgraph.core.branch;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.jspecify.annotations.Nullable;

/**
 * Puts new forks on few lanes, so that one log entry, one frame and one sync serve many commits.
 *
 * <p>A new fork has no load yet, and a night's forks all start at once. So each is given a quota of
 * its lane, as if it were running. A quota is a catalog row: concurrent forks cannot overbook a
 * lane, however old their views.
 */
final class Packing {
  /** Keyed by {@code shard id/number}. */
  static final CatalogTable<Quota> QUOTAS = new CatalogTable<>("quota", Quota.parser());

  /**
   * A scenario makes about 70 commits a second, and the busiest of some hundred many times that. So
   * many leave a lane room for those, also while it is cold or its host withholds half of its time.
   */
  static final int FORKS_PER_LANE = 24;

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
  private final Predicate<Shard> isLost;
  private final long now;

  Packing(Catalog.Update update, Rpc rpc, long now) {
    this.update = update;
    this.now = now;
    random = rpc.lane().random();
    view = update.unguarded();
    isLost = Layers.lostShards(view, rpc);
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
    for (Lanes lanes = new Lanes(parent, count); lanes.hasNext(); ) {
      Offer offer = offer(lanes.next());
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
    Layers.deal(update, random, parent, count, ids, isLost);
    return List.copyOf(ids);
  }

  private int countCopysets(int parent) {
    int replicas = view.shardAt(Keys.firstPosition(parent)).getMembersCount();
    return view.rows(CatalogTable.NODES, "").size() / replicas;
  }

  private void take(String key, int branch) {
    // The read guards it.
    var unused = update.get(QUOTAS, key);
    update.put(
        QUOTAS, key, Quota.newBuilder().setBranch(branch).setUntil(now + QUOTA_LIFETIME).build());
  }

  /**
   * The lanes in the order in which they are filled. The parent's is first, so that a chain is read
   * in one place, and then those that have forks already. Of the rest, one node of each replica set
   * leads before a second one of any does: its followers can then carry all its load if it fails,
   * or a part if it is overloaded. The last to lead is the one that serves the set's inherited
   * reads. Among equals, the lane whose machine is quietest and has the least work comes first, and
   * then one with a follower on an idle machine.
   */
  private final class Lanes extends AbstractIterator<List<Layers.Room>> {
    /** A lane's place when it was last looked at. Filling others can only move it back. */
    private record Rank(
        int inUse,
        int round,
        int disturbance,
        boolean pooling,
        int hostLoad,
        int followerLoad,
        int index) {}

    private final PriorityQueue<Rank> queue =
        new PriorityQueue<>(
            Comparator.comparingInt((Rank rank) -> -rank.inUse())
                .thenComparingInt(Rank::round)
                .thenComparingInt(Rank::disturbance)
                .thenComparing(Rank::pooling)
                .thenComparingInt(Rank::hostLoad)
                .thenComparingInt(Rank::followerLoad)
                .thenComparingInt(Rank::index));
    private final List<List<Layers.Room>> lanes;
    private final HostLoads hostLoads = new HostLoads(view);

    /** For each node, the nodes whose forks it leads or follows. */
    private final SetMultimap<String, String> worksFor = HashMultimap.create();

    Lanes(int parent, int count) {
      Map<Leader, List<Layers.Room>> rooms = new LinkedHashMap<>();
      view.shards().stream()
          .filter(shard -> !shard.getCrowded() && !isLost.test(shard))
          .map(shard -> Layers.Room.of(view, shard))
          .filter(room -> room.fits(count))
          .sorted(
              Comparator.comparing(
                      (Layers.Room room) -> room.shard().getMembers(0).getNode(),
                      Router.POOLING_ORDER.reversed())
                  .thenComparingInt(room -> room.shard().getId()))
          .forEach(
              room ->
                  rooms
                      .computeIfAbsent(leaderOf(room.shard()), any -> new ArrayList<>())
                      .add(room));
      Set<Leader> inUse = new HashSet<>();
      for (Shard shard : view.shards()) {
        if (view.rows(QUOTAS, shard.getId() + "/").values().stream()
                .anyMatch(quota -> isHeld(view, quota, now))
            && inUse.add(leaderOf(shard))) {
          fill(shard);
        }
      }
      boolean chain = count == 1 && parent != Charter.MAIN_ID;
      Leader home = leaderOf(view.shardAt(Keys.firstPosition(parent)));
      lanes = List.copyOf(rooms.values());
      for (Leader lane : rooms.keySet()) {
        queue.add(
            rank(chain && lane.equals(home) ? 2 : inUse.contains(lane) ? 1 : 0, queue.size()));
      }
    }

    @Override
    protected @Nullable List<Layers.Room> computeNext() {
      while (queue.poll() instanceof Rank first) {
        Rank current = rank(first.inUse(), first.index());
        if (current.equals(first)) {
          List<Layers.Room> lane = lanes.get(first.index());
          if (first.inUse() == 0) {
            fill(lane.getFirst().shard());
          }
          return lane;
        }
        queue.add(current);
      }
      return endOfData();
    }

    private Rank rank(int inUse, int index) {
      Shard shard = lanes.get(index).getFirst().shard();
      String leader = shard.getMembers(0).getNode();
      Set<String> others = new HashSet<>();
      shard.getMembersList().forEach(member -> others.addAll(worksFor.get(member.getNode())));
      others.remove(leader);
      boolean pooling = HostLoads.poolingNodeOf(shard).equals(leader);
      return new Rank(
          inUse,
          others.size(),
          hostLoads.disturbanceOf(shard),
          pooling,
          hostLoads.atLeaderOf(shard),
          hostLoads.atFollowerOf(shard),
          index);
    }

    private void fill(Shard shard) {
      hostLoads.fill(shard);
      String leader = shard.getMembers(0).getNode();
      shard.getMembersList().forEach(member -> worksFor.put(member.getNode(), leader));
    }
  }

  private Leader leaderOf(Shard shard) {
    String node = shard.getMembers(0).getNode();
    NodeRow row = view.get(CatalogTable.NODES, node);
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
