package org.branchgraph.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Room;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.world.SimNetwork;
import org.branchgraph.sim.world.SimStore;
import org.branchgraph.sim.world.World;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings random faults on a cluster, several at a time, and undoes each after a while. */
public final class Nemesis {
  private static final Logger LOG = LoggerFactory.getLogger(Nemesis.class);
  private static final long FAULT_MILLIS_MAX = 7000;
  private static final long LEARNER_MILLIS_MAX = 10_000;
  private static final long OPERATOR_MILLIS = 1000;
  private static final long HOLD_UP_MILLIS_MAX = 40_000;
  private static final int NEW_NODES_MAX = 2;
  private static final int SHARDS_MAX = 24;

  /** What can happen. */
  public enum Fault {
    CRASH,
    POWER_CUT,
    RESTART,
    WIPE,
    WIPE_TWICE,
    UNMOUNTED_DISK,
    OLD_DISK,
    LOST_WRITES,
    PAUSE,
    PARTITION,
    ONE_WAY_CUTS,
    LOSS,
    DELAY,
    STALLS,
    SLOW_DISK,
    STUCK_DISK,
    CLOCK_SKEW,
    CLOCK_JUMP,
    USURPER,
    LAGGARD,
    SPLIT,
    MOVE,
    CRASH_IN_MOVE,
    NEW_NODE,
    RETIREMENT,
    ROT,
    FULL_DISKS
  }

  /** A fault, and the time for which it lasted. */
  public record Episode(Fault fault, long fromMillis, long toMillis) {}

  private final SimCluster cluster;
  private final World world;
  private final SimNetwork network;
  private final List<Fault> faults;
  private final List<Episode> episodes = new ArrayList<>();
  private final List<Promise<Done>> underWay = new ArrayList<>();
  private final Set<SimNode> occupied = new HashSet<>();
  private final Set<SimNode> powerless = new HashSet<>();
  private final List<Long> bootMillis = new ArrayList<>();
  private final List<Episode> waitsAfterBoots = new ArrayList<>();
  private @Nullable SimNode unrepaired;
  private @Nullable SimNode restored;
  private long calmFromMillis = Long.MAX_VALUE;
  private boolean wiping;
  private boolean clockIsWild;
  private boolean stopped;

  private Nemesis(SimCluster cluster, Set<Fault> faults) {
    this.cluster = cluster;
    this.faults = faults.stream().sorted().toList();
    world = cluster.world();
    network = world.network();
  }

  /** Starts one of these faults now and then, on average at the given interval. */
  public static Nemesis start(SimCluster cluster, Set<Fault> faults, long meanGapMillis) {
    Nemesis nemesis = new Nemesis(cluster, faults);
    if (!faults.isEmpty()) {
      cluster.world().start(() -> nemesis.strikeEvery(meanGapMillis));
    }
    return nemesis;
  }

  /** A random share of all faults. Runs with a few kinds reach states that runs with all do not. */
  public static Set<Fault> someFaults(World world) {
    double share = world.random().nextDouble(0.1, 0.8);
    Set<Fault> some = EnumSet.allOf(Fault.class);
    some.removeIf(unused -> !world.chance(share));
    return some;
  }

  /** Lets every fault run its course, and waits until the cluster is healthy. */
  public void stop() {
    stopped = true;
    Promise.awaitAll(underWay);
    cluster.awaitHealthy();
    unrepaired = null;
  }

  /**
   * Runs a step that must succeed. Overlapping faults can deny it a majority for any time, so once
   * they have held it up for 40 s, no further one begins until it has ended.
   */
  public void letFinish(Runnable step) {
    calmFromMillis = world.millis() + HOLD_UP_MILLIS_MAX;
    step.run();
    calmFromMillis = Long.MAX_VALUE;
  }

  /** The faults that have ended. */
  public List<Episode> episodes() {
    return List.copyOf(episodes);
  }

  /** When machines came back from a loss of power while another node was down. */
  public List<Long> bootMillis() {
    return List.copyOf(bootMillis);
  }

  /** When shards may have had no leader for a boot beside a lost disk. */
  public List<Episode> waitsAfterBoots() {
    return List.copyOf(waitsAfterBoots);
  }

  private void strikeEvery(long meanGapMillis) {
    world.sleep(world.random().nextLong(2 * meanGapMillis));
    while (!stopped) {
      underWay.add(world.start(() -> strike(world.pick(faults), world.pick(cluster.nodes()))));
      world.sleep(world.random().nextLong(2 * meanGapMillis));
    }
  }

  private void strike(Fault fault, SimNode node) {
    long began = world.millis();
    if (began >= calmFromMillis) {
      return;
    }
    LOG.info("{} begins ({})", fault, node);
    switch (fault) {
      case CRASH -> alone(node, () -> forAWhile(() -> crash(List.of(node)), () -> start(node)));
      case POWER_CUT -> forAWhile(this::crashAll, () -> cluster.nodes().forEach(this::start));
      case RESTART -> alone(node, () -> forAWhile(node::stop, node::start));
      case WIPE -> alone(node, () -> loseDisk(node, () -> forAWhile(node::wipe, node::start)));
      case WIPE_TWICE -> alone(node, () -> loseDisk(node, () -> wipeTwice(node)));
      case UNMOUNTED_DISK -> alone(node, () -> loseDisk(node, () -> startWithoutDisk(node)));
      case LOST_WRITES -> alone(node, () -> loseDisk(node, () -> cutPowerAndLoseWrites(node)));
      case CRASH_IN_MOVE -> crashInMove(node);
      case OLD_DISK -> alone(node, () -> loseDisk(node, () -> restore(node)));
      case ROT -> alone(node, () -> loseDisk(node, () -> forAWhile(() -> rot(node), node::start)));
      case FULL_DISKS -> fillDisks();
      case PAUSE -> alone(node, () -> forAWhile(node::pause, node::resume));
      case PARTITION -> forAWhile(this::partition, network::heal);
      case ONE_WAY_CUTS -> forAWhile(this::cutSomeWires, network::heal);
      case LOSS -> forAWhile(() -> network.setLoss(between(0.01, 0.3)), () -> network.setLoss(0));
      case DELAY -> forAWhile(this::delay, () -> network.setDelay(0, 0));
      case STALLS -> forAWhile(() -> stall(node, between(0.01, 0.2)), () -> stall(node, 0));
      case SLOW_DISK ->
          forAWhile(
              () -> slowDisk(node, world.pick(List.of(20L, 150L, 600L))), () -> slowDisk(node, 0));
      case STUCK_DISK ->
          forAWhile(() -> node.host().setDiskStuck(true), () -> node.host().setDiskStuck(false));
      case CLOCK_SKEW -> node.host().setClockError(world.random().nextLong(-400, 400));
      case CLOCK_JUMP -> jumpClock(node);
      case USURPER -> usurp(anyGroup(), node);
      case LAGGARD -> lag(anyGroup(), node.address());
      case NEW_NODE -> grow();
      case RETIREMENT -> forAWhile(() -> retire(node, false), () -> retire(node, true));
      case SPLIT, MOVE -> ClientError.codeOf(() -> reshape(fault));
    }
    LOG.info("{} ends ({})", fault, node);
    episodes.add(new Episode(fault, began, world.millis()));
  }

  /** Short faults are as likely as long ones, on a logarithmic scale. */
  private void forAWhile(Runnable begin, Runnable end) {
    begin.run();
    world.sleep((long) (FAULT_MILLIS_MAX / Math.pow(30, between(0, 1) * between(0, 1))));
    end.run();
  }

  private void alone(SimNode node, Runnable fault) {
    if (occupied.add(node)) {
      fault.run();
      occupied.remove(node);
    }
  }

  private void crashAll() {
    crash(cluster.nodes());
  }

  /** Either their processes or their machines. */
  private void crash(List<SimNode> nodes) {
    if (world.chance(0.5)) {
      nodes.forEach(SimNode::crash);
    } else {
      nodes.forEach(SimNode::cutPower);
      powerless.addAll(nodes);
    }
  }

  private void start(SimNode node) {
    node.start();
    if (powerless.remove(node) && !cluster.nodes().stream().allMatch(SimNode::isUp)) {
      bootMillis.add(world.millis());
    }
  }

  /** One disk at a time, since losing two of three is more than any store survives. */
  private void loseDisk(SimNode node, Runnable loss) {
    if (wiping || cluster.spec().rules().getReplicas() == 1) {
      return;
    }
    wiping = true;
    if (cluster.problems().isEmpty()) {
      unrepaired = node;
      restored = null;
      int disks = node.host().disksLost();
      world.start(() -> declareLostWhenAsked(node, disks));
      world.start(() -> noteWaitsAfterBoots(node));
      loss.run();
      while (!stopped && !cluster.problems().isEmpty()) {
        world.sleep(500);
      }
      if (!stopped) {
        // It is repaired, so any later wait for this node must end by itself.
        unrepaired = null;
      }
    }
    wiping = false;
  }

  /**
   * The operator's part: replicas that have booted wait for those of a disk that is gone, and for
   * those that a restored disk is too old to have. Once the faults are over a restored node
   * answers, so the command is refused unless it does lack them.
   */
  private void declareLostWhenAsked(SimNode node, int disksLostBefore) {
    while (unrepaired == node) {
      if ((node.host().disksLost() > disksLostBefore || (stopped && restored == node))
          && cluster.waitsFor(node)
          && unrepaired == node
          && anotherHasBooted(node)) {
        declareLostAndAccept(node);
      }
      world.sleep(OPERATOR_MILLIS);
    }
  }

  /** A boot beside a lost disk keeps two nodes from voting, for as long as the booted one waits. */
  private void noteWaitsAfterBoots(SimNode node) {
    while (unrepaired == node) {
      if (anotherHasBooted(node)) {
        waitsAfterBoots.add(
            new Episode(Fault.POWER_CUT, world.millis(), world.millis() + OPERATOR_MILLIS));
      }
      world.sleep(OPERATOR_MILLIS);
    }
  }

  private void declareLostAndAccept(SimNode node) {
    if (!world.expectsQuarantines()) {
      world.expectQuarantines();
      world.start(this::keepAccepting);
    }
    ClientError.codeOf(() -> cluster.declareLost(node));
  }

  /** Nothing was lost. A deleted branch can be accepted only once it has been undeleted. */
  private void keepAccepting() {
    while (true) {
      world.sleep(OPERATOR_MILLIS);
      if (cluster.nodes().stream()
          .filter(SimNode::isReady)
          .anyMatch(node -> !Quarantine.branches(node.gateway().catalog().view()).isEmpty())) {
        ClientError.codeOf(cluster::acceptAllBranches);
      }
    }
  }

  /** Nothing else excuses a wait, so any other is left to fail the run. */
  private boolean anotherHasBooted(SimNode node) {
    return cluster.nodes().stream()
        .anyMatch(other -> !other.equals(node) && other.host().folder().isBroken());
  }

  private void rot(SimNode node) {
    double share = between(0.05, 0.6);
    node.rot(range -> world.chance(share));
  }

  /** Of any number of nodes, and some so far that not even deletions fit. */
  private void fillDisks() {
    List<SimStore> stores =
        cluster.nodes().stream()
            .filter(node -> world.chance(0.7))
            .map(node -> node.host().store())
            .toList();
    Room full = new Room(1 << 30, world.random().nextLong(1 << 28), 0);
    forAWhile(
        () -> stores.forEach(store -> store.setRoom(full)),
        () -> stores.forEach(store -> store.setRoom(Room.ENDLESS)));
  }

  private void restore(SimNode node) {
    Runnable restore = node.host().backUp();
    forAWhile(() -> {}, () -> {});
    forAWhile(restore, node::start);
    restored = node;
  }

  private void startWithoutDisk(SimNode node) {
    Runnable mount = node.host().unmount();
    forAWhile(node::start, () -> {});
    forAWhile(mount, node::start);
  }

  private void wipeTwice(SimNode node) {
    forAWhile(node::wipe, node::start);
    awaitLearner(List.of(node));
    forAWhile(node::wipe, node::start);
  }

  /** Not even the tally shows it, if there is no second fault that could hide a witness. */
  private void cutPowerAndLoseWrites(SimNode node) {
    Runnable restore = node.host().backUp();
    world.sleep(world.random().nextLong(200));
    crashAll();
    restore.run();
    if (EnumSet.of(Fault.LOST_WRITES, Fault.SPLIT, Fault.MOVE).containsAll(faults)) {
      node.host().folder().renew();
    }
    forAWhile(() -> {}, () -> cluster.nodes().forEach(SimNode::start));
    restored = node;
  }

  private void crashInMove(SimNode other) {
    ClientError.codeOf(() -> reshape(Fault.MOVE));
    SimNode joiner = awaitLearner(cluster.nodes());
    SimNode node = joiner != null && world.chance(0.5) ? joiner : other;
    alone(node, () -> forAWhile(() -> crash(List.of(node)), () -> start(node)));
  }

  /** Returns the node of a joining member at about its promotion, or null if none joins soon. */
  private @Nullable SimNode awaitLearner(List<SimNode> nodes) {
    for (long end = world.millis() + LEARNER_MILLIS_MAX; world.millis() < end; world.sleep(3)) {
      for (SimNode node : nodes) {
        if (cluster.replication().hasLearnerOn(node.address())) {
          world.sleep(world.random().nextLong(world.chance(0.5) ? 10 : 150));
          return node;
        }
      }
    }
    return null;
  }

  /** Sometimes a node is on neither side, and reaches both. */
  private void partition() {
    List<String> all = new ArrayList<>(cluster.nodes().stream().map(SimNode::address).toList());
    Collections.shuffle(all, world.random());
    int split = 1 + world.random().nextInt(Math.max(1, all.size() / 2));
    int end = Math.max(split, all.size() - (world.chance(0.3) ? 1 : 0));
    network.partition(all.subList(0, split), all.subList(split, end));
  }

  private void cutSomeWires() {
    for (int i = world.random().nextInt(cluster.nodes().size()); i >= 0; i--) {
      network.cut(world.pick(cluster.nodes()).address(), world.pick(cluster.nodes()).address());
    }
  }

  private void delay() {
    network.setDelay(between(0.01, 0.3), world.pick(List.of(10L, 200L, 3000L)));
  }

  private static void stall(SimNode node, double chance) {
    node.host().setStallChance(chance);
  }

  private static void slowDisk(SimNode node, long syncMillis) {
    node.host().setDiskMillis(syncMillis);
  }

  /** One at a time: nothing can tell the time if most clocks are far off. */
  private void jumpClock(SimNode node) {
    if (clockIsWild || cluster.nodes().size() < 3) {
      return;
    }
    clockIsWild = true;
    long error = world.pick(List.of(3_000L, 45_000L, 10_000_000L)) * (world.chance(0.5) ? 1 : -1);
    node.host().setClockError(error);
    if (world.chance(0.5)) {
      alone(node, () -> forAWhile(() -> crash(List.of(node)), () -> start(node)));
    }
    forAWhile(() -> {}, () -> node.host().setClockError(0));
    clockIsWild = false;
  }

  /** The old leader hears nothing of it for a while, and goes on answering. */
  private void usurp(int group, SimNode node) {
    String leader = cluster.replication().leaderOf(group);
    world.lane().schedule(2, () -> cluster.replication().usurp(group, node.address()));
    lag(group, leader == null ? node.address() : leader);
  }

  private void lag(int group, String node) {
    forAWhile(() -> cluster.replication().hold(group, node), cluster.replication()::releaseAll);
  }

  private void grow() {
    if (cluster.nodes().size() < cluster.spec().nodes() + NEW_NODES_MAX) {
      cluster.addNode();
    }
  }

  private void retire(SimNode node, boolean cancel) {
    RetireRequest request =
        RetireRequest.newBuilder().setNode(node.name()).setCancel(cancel).build();
    ClientError.codeOf(() -> cluster.client().call(ClusterGrpc.getRetireNodeMethod(), request));
  }

  private int anyGroup() {
    List<Integer> groups = cluster.replication().groups();
    return groups.isEmpty() ? 0 : world.pick(groups);
  }

  private void reshape(Fault fault) {
    List<ShardStatus> shards = cluster.status().getShardsList();
    ShardStatus shard = world.pick(shards);
    if (fault == Fault.MOVE && shard.getReplicasCount() > 0) {
      MoveRequest.Builder move =
          MoveRequest.newBuilder()
              .setShard(shard.getId())
              .setFrom(world.pick(shard.getReplicasList()));
      cluster.client().callOnce(ClusterGrpc.getMoveReplicaMethod(), move.build());
    } else if (fault == Fault.SPLIT && shards.size() < SHARDS_MAX) {
      SplitRequest.Builder split = SplitRequest.newBuilder().setShard(shard.getId());
      cluster
          .client()
          .callOnce(ClusterGrpc.getSplitShardMethod(), split.setAt(cutIn(shard)).build());
    }
  }

  /** Inside a branch that lies in the shard, so that the branch then needs two. */
  private long cutIn(ShardStatus shard) {
    List<Long> cuts =
        cluster.client().branches().stream()
            .map(branch -> (long) branch.getId() << 32 | world.random().nextLong(1L << 32))
            .filter(position -> position > shard.getFrom() && position < shard.getTo())
            .toList();
    return cuts.isEmpty() ? 0 : world.pick(cuts);
  }

  private double between(double low, double high) {
    return world.random().nextDouble(low, high);
  }
}
