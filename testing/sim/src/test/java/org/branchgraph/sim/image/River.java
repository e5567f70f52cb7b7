package org.branchgraph.sim.image;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.branchgraph.api.Link;
import org.branchgraph.api.ListLinks;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.image.ImageCalls;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.World;

/** A braided river on {@code main}, whose image needs several nodes. */
final class River {
  static final int REACHES = 1500;
  static final String LAKE = "lake";
  static final int INHERITED_BYTES = 14 << 10;
  private static final int NODES = 7;
  private static final int HOLDER_BYTES = 24 << 10;
  private static final List<String> TYPES = List.of("feeds", "near");

  final World world;
  final SimCluster cluster;
  final SimBranch main;
  final long emptyAt;
  private final Set<String> changed = new LinkedHashSet<>();
  private int serial;

  River(World world, long retentionMillis) {
    this(world, retentionMillis, INHERITED_BYTES);
  }

  River(World world, long retentionMillis, long inheritedBytes) {
    this(world, retentionMillis, inheritedBytes, 0);
  }

  River(World world, long retentionMillis, long inheritedBytes, long holderBytes) {
    this.world = world;
    SimSpec spec = SimSpec.of(NODES).withShards(4, 1).withRetention(retentionMillis);
    cluster = SimCluster.empty(world, spec);
    cluster.limitInheritedBytes(inheritedBytes);
    cluster.allowHolderBytes(holderBytes);
    IntStream.range(0, NODES).forEach(unused -> cluster.addNode());
    cluster.awaitHealthy();
    main = cluster.client().branch("main");
    emptyAt = main.write(this::create) - 1;
  }

  static River withRoomForEntities(World world, long retentionMillis) {
    return new River(world, retentionMillis, INHERITED_BYTES, HOLDER_BYTES);
  }

  static List<String> ids() {
    return IntStream.range(0, REACHES).mapToObj(River::id).toList();
  }

  /** Most ids differ only in a number, and some in other ways. */
  static String id(int reach) {
    return switch (reach % 50) {
      case 7 -> "gauge/%05d".formatted(reach);
      case 8 -> reach + "/å";
      default -> "reach/" + reach;
    };
  }

  private void create(SimTransaction tx) {
    tx.create(LAKE, "Lake", Map.of());
    IntStream.range(0, REACHES)
        .forEach(reach -> tx.create(id(reach), "Reach", Map.of("flow", reach / 7.0)));
    for (int reach = 0; reach < REACHES; reach++) {
      String source = reach == 0 ? "root" : id(reach % 30 == 0 ? reach - 30 : reach - 1);
      tx.link(source, "feeds", id(reach), "a", Map.of());
      tx.link(source, "feeds", id(reach), "b", Map.of());
      if (reach % 4 == 0) {
        tx.link(id(reach), "near", LAKE, "a", Map.of());
        tx.link(id(reach), "near", anyReach(), "a", Map.of());
      }
    }
  }

  SimNode nodeAt(String address) {
    return cluster.nodes().stream()
        .filter(node -> node.address().equals(address))
        .findAny()
        .orElseThrow();
  }

  String anyReach() {
    return id(world.random().nextInt(REACHES));
  }

  /** Adds and removes a few links. Every reach stays reachable by its link {@code a}. */
  void change(SimTransaction tx) {
    for (int i = 0; i < 4; i++) {
      tx.link(anyReach(), world.pick(TYPES), anyReach(), "x" + serial++, Map.of());
      String spring = "spring/" + serial++;
      tx.create(spring, "Spring", Map.of());
      tx.link(anyReach(), "feeds", spring, "a", Map.of());
      tx.link(spring, "near", anyReach(), "a", Map.of());
      for (Link link : tx.linksFrom(id(4 * world.random().nextInt(REACHES / 4)))) {
        if (link.getType().equals("near") || !link.getKey().equals("a")) {
          tx.unlink(link.getSource(), link.getType(), link.getTarget(), link.getKey());
        }
      }
    }
  }

  /** As {@link #change}, and also sets props and content, and creates or deletes some ponds. */
  void changeEntities(SimTransaction tx) {
    change(tx);
    for (int i = 0; i < 3; i++) {
      String reach = id(world.random().nextInt(12));
      String pond = "pond/" + world.random().nextInt(6);
      changed.addAll(List.of(reach, pond));
      tx.set(
          reach,
          Map.of(world.pick(List.of("flow", "name")), world.pick(List.of(serial++, 0.5, "x"))));
      tx.setContent(reach, ByteString.copyFromUtf8("x".repeat(serial % 3)));
      if (tx.get(pond) == null) {
        tx.create(pond, "Pond", Map.of("depth", serial));
        tx.keep(pond);
      } else {
        tx.delete(pond);
      }
    }
  }

  /** Those whose bodies {@link #changeEntities} has changed, in any branch. */
  List<String> changedIds() {
    return List.copyOf(changed);
  }

  SimNode nodeWithout(SimBranch fork) {
    List<String> replicas = cluster.shardOf(fork, LAKE).getReplicasList();
    return cluster.nodes().stream()
        .filter(node -> !replicas.contains(node.name()))
        .findAny()
        .orElseThrow();
  }

  SimNode leaderOf(SimBranch fork) {
    return cluster.leaderOf(cluster.shardOf(fork, LAKE).getId());
  }

  /** A fork whose client asks only its leader. */
  SimBranch settledFork() {
    SimBranch fork = main.fork("fork");
    world.sleep(30_000);
    return cluster.client(leaderOf(fork)).branch(fork);
  }

  static Traverse.Builder whole(boolean incoming) {
    return Traverse.newBuilder().setStart(incoming ? LAKE : "root").setIncoming(incoming);
  }

  Traverse.Builder anyWalk() {
    Traverse.Builder walk = whole(world.chance(0.5));
    if (world.chance(0.5)) {
      walk.setStart(anyReach());
    }
    if (world.chance(0.2)) {
      walk.setType(world.pick(TYPES));
    }
    if (world.chance(0.2)) {
      walk.setMaxDepth(world.random().nextInt(40));
    }
    return world.chance(0.3) ? walk.setLimit(world.random().nextInt(REACHES)) : walk;
  }

  /** Walks until the fork's walks in that direction come from an image. */
  void awaitImage(SimBranch fork, boolean incoming) {
    for (int tries = 0; !isServed(fork, incoming); tries++) {
      assertThat(tries).as("walks before there is an image").isLessThan(100);
      world.sleep(2000);
    }
  }

  boolean isServed(SimBranch fork, boolean incoming) {
    List<Integer> shards =
        cluster
            .leaderOf(cluster.shardOf(fork, LAKE).getId())
            .gateway()
            .catalog()
            .view()
            .shardsOf(main.id())
            .stream()
            .map(Shard::getId)
            .toList();
    int[] reads = {0};
    int[] walks = {0};
    Runnable stop =
        world
            .network()
            .tap(
                (from, to, frame) -> {
                  boolean isRead =
                      Frames.calls(frame, ShardCalls.SCAN)
                          || Frames.calls(frame, ShardCalls.POINT_READS);
                  reads[0] += isRead && shards.contains(Frames.slot(frame)) ? 1 : 0;
                  walks[0] += Frames.calls(frame, ImageCalls.WALK) ? 1 : 0;
                  return 0;
                });
    SimTransaction tx = fork.weak();
    // A chain of 78 levels, each of which asks a shard if there is no image.
    tx.traverse(whole(incoming).setStart(id(incoming ? REACHES - 1 : 0)).setType("feeds"));
    stop.run();
    tx.traverse(whole(incoming));
    tx.rollback();
    return walks[0] > 0 && reads[0] == 0;
  }

  /** Compares a traversal with a walk that lists each entity's links, which no image serves. */
  static void requireAsListed(SimTransaction tx, Traverse.Builder walk) {
    List<String> found = tx.traverse(walk.clone());
    Map<String, Integer> depths = depthsByListing(tx, walk);
    tx.rollback();
    long limit = walk.getLimit() == 0 ? Long.MAX_VALUE : walk.getLimit();
    assertThat(found).doesNotHaveDuplicates();
    assertThat(found.stream().map(id -> depths.getOrDefault(id, -1)).toList())
        .as("the depths of what %s found", walk)
        .isEqualTo(depths.values().stream().skip(1).limit(limit).toList());
  }

  private static Map<String, Integer> depthsByListing(SimTransaction tx, Traverse.Builder walk) {
    Map<String, Integer> depths = new LinkedHashMap<>(Map.of(walk.getStart(), 0));
    for (Queue<String> next = new ArrayDeque<>(depths.keySet()); !next.isEmpty(); ) {
      ListLinks.Builder listing =
          ListLinks.newBuilder().setId(next.remove()).setIncoming(walk.getIncoming());
      int depth = depths.get(listing.getId()) + 1;
      if (walk.hasMaxDepth() && depth > walk.getMaxDepth()) {
        break;
      }
      for (Link link : tx.links(walk.hasType() ? listing.setType(walk.getType()) : listing)) {
        String far = walk.getIncoming() ? link.getSource() : link.getTarget();
        if (depths.putIfAbsent(far, depth) == null) {
          next.add(far);
        }
      }
    }
    return depths;
  }
}
