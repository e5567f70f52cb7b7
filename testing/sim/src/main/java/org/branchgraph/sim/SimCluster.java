package org.branchgraph.sim;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.branchgraph.api.AcceptBranchesRequest;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.LostNode;
import org.branchgraph.api.LostNodeReply;
import org.branchgraph.api.LostNodesGrpc;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.core.access.Tokens;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.NodeSettings;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.shard.state.ShardState;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Server;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.log.SimReplication;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.Machine;
import org.branchgraph.sim.world.RandomSource;
import org.branchgraph.sim.world.SimNetwork;
import org.branchgraph.sim.world.World;
import org.jspecify.annotations.Nullable;

/** A whole cluster of real nodes in a simulated world. Use it from the world's script. */
public final class SimCluster {
  public static final String ADMIN_TOKEN = "the-simulated-admin";

  private static final int SEEDS_MAX = 3;

  private static final long CACHE_BYTES = 64 << 20;

  /** For every other seed, so that rows and pages are evicted all the time. */
  private static final long SMALL_CACHE_BYTES = 32 << 10;

  private static final long HEALING_MILLIS_MAX = 180_000;
  private static final long STATUS_PAUSE_MILLIS = 200;

  private static final List<String> CATALOG_CALLS = List.of("catalog.poll", "catalog.settle");

  private final World world;
  private final SimSpec spec;
  private final SimReplication replication;
  private final List<SimNode> nodes = new ArrayList<>();

  /** For polls and other choices whose number depends on timing. */
  private final RandomSource random;

  /** 0 leaves it to the world. */
  private long inheritedBytes;

  private long holderBytes;
  private boolean certified;

  private SimCluster(World world, SimSpec spec) {
    this.world = world;
    this.spec = spec;
    random = world.newRandom("cluster " + spec.name());
    replication = new SimReplication(world);
  }

  /** Founds a cluster, and waits until it is healthy. */
  public static SimCluster start(World world, SimSpec spec) {
    SimCluster cluster = empty(world, spec);
    for (int i = 0; i < spec.nodes(); i++) {
      cluster.addNode();
    }
    cluster.awaitHealthy();
    return cluster;
  }

  /** One whose nodes have yet to be added. */
  public static SimCluster empty(World world, SimSpec spec) {
    return new SimCluster(world, spec);
  }

  /** On the nodes that are added afterwards, nearly every read of what a fork inherits misses. */
  public void keepInheritedCachesSmall() {
    limitInheritedBytes(SMALL_CACHE_BYTES / 2);
  }

  /** For the nodes that are added from now on. */
  public void limitInheritedBytes(long bytes) {
    inheritedBytes = bytes;
  }

  /** What the nodes that are added from now on may hold of images, while they lead no fork. */
  public void allowHolderBytes(long bytes) {
    holderBytes = bytes;
  }

  /** Gives each node a certificate of its own, whose number is the hash of its address. */
  public void issueCertificates() {
    certified = true;
  }

  /** Starts one more node, without waiting for it. */
  public SimNode addNode() {
    return addNodeOn(null);
  }

  /** As {@link #addNode}, on a machine that it may share with others. */
  public SimNode addNodeOn(@Nullable Machine machine) {
    int index = nodes.size();
    String name = spec.name() + index;
    List<String> seeds =
        IntStream.range(0, Math.min(SEEDS_MAX, spec.nodes())).mapToObj(this::peerAddress).toList();
    long cacheBytes = world.hasSmallCaches() ? SMALL_CACHE_BYTES : CACHE_BYTES;
    NodeSettings settings =
        new NodeSettings(
            name,
            name + ":7400",
            machine == null ? name : machine.name(),
            "",
            seeds,
            spec.nodes(),
            spec.rules(),
            Tokens.hash(ADMIN_TOKEN),
            () -> Tokens.hash(Tokens.NODE_PREFIX + name),
            () -> certified ? peerAddress(index).hashCode() : 0,
            cacheBytes,
            inheritedBytes != 0 ? inheritedBytes : cacheBytes / 2,
            holderBytes);
    SimNode node =
        new SimNode(world.newHost(peerAddress(index)), settings, replication, spec.lanes());
    if (machine != null) {
      node.host().putOn(machine);
    }
    nodes.add(node);
    node.start();
    return node;
  }

  public World world() {
    return world;
  }

  public SimSpec spec() {
    return spec;
  }

  public SimReplication replication() {
    return replication;
  }

  public List<SimNode> nodes() {
    return List.copyOf(nodes);
  }

  public SimNode node(int index) {
    return nodes.get(index);
  }

  /** A new admin client that uses only these nodes, or any if none is given. */
  public SimClient client(SimNode... only) {
    return new SimClient(world, only.length == 0 ? nodes : List.of(only), ADMIN_TOKEN);
  }

  /**
   * A new admin client that connects to the lane which then leads the branch's first shard, as the
   * real clients do. While there is none, it connects anywhere.
   */
  public SimClient clientAtLeaderOf(Supplier<SimBranch> branch) {
    return new SimClient(
        world, List.<Server>of(() -> leadingLaneOf(branch.get()).door()), ADMIN_TOKEN);
  }

  private Server leadingLaneOf(SimBranch branch) {
    long position = Keys.firstPosition(branch.id());
    for (SimNode node : nodes.stream().filter(SimNode::isReady).toList()) {
      for (Shard shard : node.gateway().catalog().view().shards()) {
        if (ShardState.holds(shard, position)
            && node.address().equals(replication.leaderOf(shard.getId()))) {
          return node.laneOf(shard.getId());
        }
      }
    }
    return random.pick(nodes);
  }

  /** A client that shows this node its own key, in place of a token. */
  public SimClient keyHolder(SimNode node) {
    return new SimClient(world, List.of(node), Tokens.NODE_PREFIX + node.name());
  }

  /** Ends the wait for that node, as {@code retire --lost} does, through another that is up. */
  public LostNodeReply declareLost(SimNode lost) {
    LostNode request = LostNode.newBuilder().setNode(lost.name()).build();
    return keyHolder(anyReadyBut(lost)).call(LostNodesGrpc.getDeclareLostMethod(), request);
  }

  /** As {@link #declareLost}, for an operator who knows that the others have only booted. */
  public LostNodeReply declareLostAndAccept(SimNode lost) {
    LostNodeReply reply = declareLost(lost);
    if (reply.getQuarantinedCount() > 0) {
      acceptAllBranches();
    }
    return reply;
  }

  public void acceptAllBranches() {
    var request = AcceptBranchesRequest.newBuilder().addBranches("*");
    client().call(ClusterGrpc.getAcceptBranchesMethod(), request.build());
  }

  /** Whether {@code status} asks the operator to start that node, or to declare it lost. */
  public boolean waitsFor(SimNode silent) {
    try {
      return keyHolder(anyReadyBut(silent))
          .call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance())
          .getProblemsList()
          .stream()
          .anyMatch(problem -> problem.contains("retire " + silent.name() + " --lost"));
    } catch (ClientError unanswered) {
      return false;
    }
  }

  /** Or that node, if no other is ready. */
  private SimNode anyReadyBut(SimNode node) {
    List<SimNode> ready = nodes.stream().filter(each -> each != node && each.isReady()).toList();
    return ready.isEmpty() ? node : random.pick(ready);
  }

  /** Cuts these nodes off from the others, until the network heals. */
  public void isolate(Collection<SimNode> side) {
    world
        .network()
        .partition(
            side.stream().map(SimNode::address).toList(),
            nodes.stream().filter(node -> !side.contains(node)).map(SimNode::address).toList());
  }

  /**
   * Keeps the catalog's answers from a node that reaches everything else. Returns what ends that.
   */
  public Runnable starveOfCatalog(SimNode node) {
    return world
        .network()
        .tap(
            (from, to, frame) ->
                from.equals(node.address())
                        && CATALOG_CALLS.stream().anyMatch(call -> Frames.calls(frame, call))
                    ? SimNetwork.Tap.DROP
                    : 0);
  }

  public void retire(SimNode node) {
    RetireRequest request = RetireRequest.newBuilder().setNode(node.name()).build();
    client().call(ClusterGrpc.getRetireNodeMethod(), request);
  }

  public ClusterStatus status() {
    return statusFrom();
  }

  /** As one of these nodes sees it, or any if none is given. */
  public ClusterStatus statusFrom(SimNode... only) {
    return new SimClient(world, only.length == 0 ? nodes : List.of(only), ADMIN_TOKEN, random)
        .call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance());
  }

  /** The shard that holds the branch's own records of the entity. */
  public ShardStatus shardOf(SimBranch branch, String id) {
    return shardAt(Keys.position(branch.id(), Keys.header(id)));
  }

  public ShardStatus shardAt(long position) {
    return status().getShardsList().stream()
        .filter(shard -> shard.getFrom() <= position && position < shard.getTo())
        .findFirst()
        .orElseThrow();
  }

  /** Moves the position, and the rest of its shard, to a new shard. */
  public void splitAt(long position) {
    int old = shardAt(position).getId();
    SplitRequest split = SplitRequest.newBuilder().setShard(old).setAt(position).build();
    client().call(ClusterGrpc.getSplitShardMethod(), split);
    world.await("the split", 20_000, () -> shardAt(position).getId() != old);
  }

  /** Any node that does not lead the catalog. */
  public SimNode bystander() {
    SimNode leader = leaderOf(0);
    return world.pick(nodes.stream().filter(node -> !node.equals(leader)).toList());
  }

  /** Waits for the shard to have a leader. The catalog is shard 0. */
  public SimNode leaderOf(int shard) {
    world.await(
        "a leader of shard " + shard,
        HEALING_MILLIS_MAX,
        () -> replication.leaderOf(shard) != null);
    String address = Invariants.present(replication.leaderOf(shard), "a leader");
    return nodes.stream().filter(node -> node.address().equals(address)).findFirst().orElseThrow();
  }

  /** Waits until every shard has all its replicas, and every running node is ready. */
  public void awaitHealthy() {
    long limit = world.millis() + HEALING_MILLIS_MAX;
    for (List<String> problems = problems(); !problems.isEmpty(); problems = problems()) {
      if (world.millis() > limit) {
        throw new AssertionError("the cluster does not become healthy: " + problems);
      }
      world.sleep(STATUS_PAUSE_MILLIS);
    }
  }

  /** What keeps it from being healthy now. */
  public List<String> problems() {
    List<SimNode> waiting = nodes.stream().filter(node -> node.isUp() && !node.isReady()).toList();
    if (!waiting.isEmpty()) {
      return List.of("not ready: " + waiting);
    }
    try {
      ClusterStatus status = status();
      return status.getHealthy() ? List.of() : List.of(status.getProblemsList().toString());
    } catch (ClientError error) {
      return List.of(error.toString());
    }
  }

  private String peerAddress(int index) {
    return spec.name() + index + ":7401";
  }
}
