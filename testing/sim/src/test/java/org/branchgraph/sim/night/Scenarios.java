package org.branchgraph.sim.night;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.branchgraph.api.Begin;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Get;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Server;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.night.Operation.Kind;
import org.branchgraph.sim.world.Machine;
import org.branchgraph.sim.world.World;

/**
 * The users of {@code workloads/real-night.json}: a client for each fork, which asks at a set rate
 * however late the answers are. As the Java client does, it sends all its work to its fork's
 * leader, leaves a node that is silent, and tries again unless it is told of an overload.
 */
final class Scenarios {
  private static final int FORKS_PER_NODE = 5;
  private static final int ENTITIES_PER_NODE = 200;
  private static final int ENTITIES_PER_LOAD = 1000;
  private static final int REACHES_UPSTREAM = 128;
  private static final double FORK_SKEW = 0.8;
  private static final double MAIN_SHARE = 0.02;
  private static final double LINK_SHARE = 0.2;
  private static final double WALK_SHARE = 0.002;
  private static final int EDITS_PER_STRONG = 40;

  private static final long TIMEOUT_MILLIS = 10_000;
  private static final long TICK_MILLIS = 50;
  private static final long LATE_MILLIS = 300;
  private static final long SILENT_MILLIS = 800;
  private static final long RETRANSMISSION_MILLIS = 200;

  /** As on real nodes, where a full lane needs about 15 s to become warm. */
  private static final int OPERATIONS_TO_WARM = 10_000;

  private static final double COLDNESS = 2.5;

  private record Line(SimNode node, SimClient client) {}

  private final class Scenario {
    final BranchInfo fork;

    /** New work takes the last. */
    final List<Line> lines = new ArrayList<>();

    /** For {@code Begin.held_back}. Work is held back while its node's card drops packets. */
    int heldBack;

    Scenario(BranchInfo fork) {
      this.fork = fork;
    }

    void turnTo(SimNode node) {
      if (lines.isEmpty() || lines.getLast().node() != node) {
        Line line = lineTo(node);
        lines.remove(line);
        lines.add(line);
      }
    }

    /** Work on a fork that has been divided goes to the leader of its first entity. */
    Line lineFor(BranchInfo branch, String id) {
      return branch.equals(fork) && map.onlyShardOf(fork.getId()) == null
          ? lineTo(bestNodeFor(map.shardAt(Keys.position(fork.getId(), Keys.header(id)))))
          : lines.getLast();
    }

    private Line lineTo(SimNode node) {
      if (lines.stream().noneMatch(each -> each.node() == node)) {
        lines.addFirst(new Line(node, clientOf(node)));
      }
      return lines.stream().filter(each -> each.node() == node).findAny().orElseThrow();
    }

    /** It asks another node what became of a commit, if that one is lost. */
    private SimClient clientOf(SimNode node) {
      Server server = () -> (answers(node) ? node : lines.getLast().node()).door();
      return new SimClient(world, List.of(server), SimCluster.ADMIN_TOKEN).withPatience(true);
    }
  }

  private final SimCluster cluster;
  private final World world;
  private final Map<String, SimNode> nodes = new HashMap<>();
  private final Map<SimNode, Long> heardMillis = new HashMap<>();
  private final Map<SimNode, Integer> operationsToWarm = new HashMap<>();
  private final int entities;
  private final BranchInfo main;
  private final List<Scenario> scenarios;
  private final double[] weightsUpTo;
  private final List<Operation> operations = new ArrayList<>();
  private CatalogView map;
  private double commitsPerSecond;

  /** Loads a river basin in which reach {@code i} flows into reach {@code i / 2}, and forks it. */
  Scenarios(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    cluster.nodes().forEach(node -> nodes.put(node.address(), node));
    entities = ENTITIES_PER_NODE * nodes.size();
    SimBranch basin = cluster.client().branch("main");
    main = basin.info();
    for (int from = 0; from < entities; from += ENTITIES_PER_LOAD) {
      load(basin, from, Math.min(entities, from + ENTITIES_PER_LOAD));
    }
    List<String> names =
        IntStream.range(0, FORKS_PER_NODE * nodes.size()).mapToObj(i -> "run-" + i).toList();
    scenarios = basin.forkMany(names, 0).stream().map(fork -> new Scenario(fork.info())).toList();
    weightsUpTo =
        IntStream.rangeClosed(1, names.size()).mapToDouble(i -> Math.pow(i, -FORK_SKEW)).toArray();
    for (int i = 1; i < weightsUpTo.length; i++) {
      weightsUpTo[i] += weightsUpTo[i - 1];
    }
    map = cluster.node(0).gateway().router().map();
    followLeaders();
    world.lane().every(TICK_MILLIS, this::followLeaders);
    world.start(this::keepOffering);
  }

  /** Each commit comes with about one read. */
  void offer(double rate) {
    commitsPerSecond = rate;
  }

  /** Raises one fork's rate to this, and leaves the others' as they are. */
  void heat(int fork, double rate) {
    double total = weightsUpTo[weightsUpTo.length - 1];
    double own = weightsUpTo[fork] - (fork == 0 ? 0 : weightsUpTo[fork - 1]);
    double more = rate / commitsPerSecond * total - own;
    for (int i = fork; i < weightsUpTo.length; i++) {
      weightsUpTo[i] += more;
    }
    commitsPerSecond *= (total + more) / total;
  }

  /** The nodes that serve no client now will be slow at first when they do. */
  void chillOtherNodes() {
    cluster.nodes().forEach(node -> operationsToWarm.put(node, OPERATIONS_TO_WARM));
    gateways().forEach(operationsToWarm::remove);
  }

  /** Each fork's shards, the busiest fork's first. */
  List<List<Shard>> shardsOfForks() {
    return scenarios.stream().map(each -> map.shardsOf(each.fork.getId())).toList();
  }

  List<Operation> operations() {
    return operations;
  }

  /** The copy of the catalog that the clients go by, which is up to a tick old. */
  CatalogView map() {
    return map;
  }

  /** The newest copy that any running node has. */
  CatalogView newestMap() {
    return cluster.nodes().stream()
        .filter(Scenarios::isRunning)
        .map(node -> node.gateway().router().map())
        .reduce(map, (one, other) -> other.version() > one.version() ? other : one);
  }

  private static boolean isRunning(SimNode node) {
    return node.isReady() && Objects.requireNonNull(node.host().process()).isRunning();
  }

  /** The node that each fork's client uses, the busiest fork's first. */
  List<SimNode> gateways() {
    return scenarios.stream().map(each -> each.lines.getLast().node()).toList();
  }

  private static void load(SimBranch basin, int from, int to) {
    basin.write(
        tx -> {
          for (int i = from; i < to; i++) {
            tx.create(id(i), "Reach", Map.of("flow", i));
            tx.link(id(i), "flows", id(i / 2));
          }
        });
  }

  private void followLeaders() {
    cluster.nodes().stream()
        .filter(Scenarios::isRunning)
        .forEach(node -> heardMillis.put(node, world.millis()));
    map = newestMap();
    Map<Integer, SimNode> best = new HashMap<>();
    for (Scenario scenario : scenarios) {
      Shard shard = map.shardAt(Keys.firstPosition(scenario.fork.getId()));
      scenario.turnTo(best.computeIfAbsent(shard.getId(), unused -> bestNodeFor(shard)));
      for (Line line : scenario.lines) {
        if (silentMillis(line.node()) > SILENT_MILLIS) {
          line.client().disconnect();
        }
      }
    }
  }

  private SimNode bestNodeFor(Shard shard) {
    List<SimNode> candidates = new ArrayList<>();
    if (cluster.replication().leaderOf(shard.getId()) instanceof String leader) {
      candidates.add(nodes.get(leader));
    }
    shard.getMembersList().forEach(member -> candidates.add(nodes.get(member.getNode())));
    return candidates.stream().filter(this::answers).findFirst().orElse(candidates.getFirst());
  }

  private boolean answers(SimNode node) {
    return node.isReady() && silentMillis(node) < LATE_MILLIS;
  }

  private long silentMillis(SimNode node) {
    return world.millis() - heardMillis.getOrDefault(node, 0L);
  }

  private void keepOffering() {
    int kinds = 2 * EDITS_PER_STRONG + 1;
    double due = 0;
    while (true) {
      long before = world.unixMicros();
      world.sleep(1);
      double commits = commitsPerSecond * (world.unixMicros() - before) / 1e6;
      for (due += commits * kinds / (EDITS_PER_STRONG + 1); due >= 1; due--) {
        int draw = world.random().nextInt(kinds);
        Kind read = world.chance(WALK_SHARE) ? Kind.WALK : Kind.READ;
        begin(draw == 0 ? Kind.STRONG : draw <= EDITS_PER_STRONG ? Kind.EDIT : read);
      }
    }
  }

  private void begin(Kind kind) {
    double draw = world.random().nextDouble(weightsUpTo[weightsUpTo.length - 1]);
    Scenario scenario = scenarios.get(Math.abs(Arrays.binarySearch(weightsUpTo, draw) + 1));
    BranchInfo branch = world.chance(MAIN_SHARE) ? main : scenario.fork;
    int lowest = kind == Kind.WALK ? entities / REACHES_UPSTREAM / 2 : 0;
    int count = kind == Kind.STRONG ? 4 : kind == Kind.EDIT && world.chance(LINK_SHARE) ? 2 : 1;
    List<String> ids =
        world
            .random()
            .ints(count, lowest, kind == Kind.WALK ? 2 * lowest : entities)
            .mapToObj(Scenarios::id)
            .toList();
    int[] shards =
        ids.stream()
            .flatMapToInt(id -> IntStream.of(shardOf(main, id), shardOf(branch, id)))
            .toArray();
    Operation operation = new Operation(kind, branch.equals(main), world.millis(), shards);
    operations.add(operation);
    world.start(() -> persist(operation, scenario, branch, ids));
  }

  private void persist(Operation operation, Scenario by, BranchInfo branch, List<String> ids) {
    for (int tries = 0; operation.endedMillis == Long.MAX_VALUE; tries++) {
      Line line = by.lineFor(branch, ids.getFirst());
      long deadline = operation.beganMillis + TIMEOUT_MILLIS;
      try {
        passCard(Objects.requireNonNull(line.node().host().machine()), by);
        Begin.Builder begin = Begin.newBuilder().setStrong(operation.kind == Kind.STRONG);
        if (branch.equals(by.fork)) {
          begin.setHeldBack(by.heldBack);
          by.heldBack = 0;
        }
        perform(operation.kind, line.client().branch(branch).begin(begin), ids);
        operation.endedMillis = world.millis();
        warm(line.node());
      } catch (ClientError error) {
        boolean passing =
            error.code() == ErrorCode.CONFLICT
                || (error.code() == ErrorCode.UNAVAILABLE && !error.isOverloaded());
        if (passing && world.millis() + SILENT_MILLIS < deadline) {
          world.sleep(1 + world.random().nextLong(4L << Math.min(tries, 5)));
        } else {
          operation.refusal = String.valueOf(error.getMessage());
          operation.endedMillis = world.millis();
        }
      }
    }
  }

  private void warm(SimNode node) {
    Integer left = operationsToWarm.computeIfPresent(node, (unused, was) -> Math.max(0, was - 1));
    if (left != null) {
      node.host().setColdness(1 + (COLDNESS - 1) * left / OPERATIONS_TO_WARM);
    }
  }

  /** For a request and its answer. */
  private void passCard(Machine machine, Scenario by) {
    long in = machine.receivePacket();
    long out = in == Machine.DROPPED ? in : machine.sendPacket();
    int held = out == Machine.DROPPED ? 1 : 0;
    by.heldBack += held;
    for (int losses = 0; out == Machine.DROPPED; losses++) {
      // A first loss is noticed when the client's next request follows.
      world.sleep(losses == 0 ? TICK_MILLIS / 5 : RETRANSMISSION_MILLIS);
      out = machine.sendPacket();
    }
    world.sleep((Math.max(0, in) + out) / 1_000_000);
    by.heldBack -= held;
  }

  private void perform(Kind kind, SimTransaction tx, List<String> ids) {
    Map<String, Long> flow = Map.of("flow", world.millis());
    switch (kind) {
      case EDIT -> {
        if (ids.size() == 1) {
          tx.set(ids.getFirst(), flow);
        } else {
          tx.link(ids.getFirst(), "feeds", ids.getLast());
        }
        tx.commit();
      }
      case STRONG -> {
        tx.get(Get.newBuilder().addAllIds(ids).build());
        ids.subList(0, 2).forEach(id -> tx.set(id, flow));
        tx.commit();
      }
      case READ -> {
        if (!tx.get(Get.newBuilder().addAllIds(ids).setLinks(true).build()).get(0).hasEntity()) {
          world.fail(new AssertionError(ids + " is missing"));
        }
        tx.rollback();
      }
      case WALK -> {
        Traverse.Builder upstream = Traverse.newBuilder().setStart(ids.getFirst());
        if (tx.traverse(upstream.setIncoming(true).setType("flows")).size() < REACHES_UPSTREAM) {
          world.fail(new AssertionError("reaches are missing upstream of " + ids));
        }
        tx.rollback();
      }
    }
  }

  private int shardOf(BranchInfo branch, String id) {
    return map.shardAt(Keys.position(branch.getId(), Keys.header(id))).getId();
  }

  private static String id(int index) {
    return "reach/" + index;
  }
}
