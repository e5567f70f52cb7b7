package org.branchgraph.sim.night;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.log.Member;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.world.Machine;
import org.branchgraph.sim.world.World;

/**
 * The night on simulated machines, each with five nodes, two cores for their lanes, and a card for
 * 80,000 packets a second. Machines and load are both a tenth of the real ones. {@code
 * -Dsim.nodes=600} plays the full size, and {@code -Dsim.report} prints every period.
 */
final class Night {
  static final int SLOWDOWN = 10;

  static final double PACKETS_PER_SECOND = 80_000.0 / SLOWDOWN;

  private static final double COMMITS_PER_NODE = 342.0 / SLOWDOWN;
  private static final int WARM_UP_SECONDS = 3;

  record Shape(int nodes, int nodesPerMachine, int cores) {
    static final Shape USUAL = new Shape(Integer.getInteger("sim.nodes", 30), 5, 2);
  }

  final double commitsPerSecond;
  final World world;
  final SimCluster cluster;
  final List<Machine> machines = new ArrayList<>();
  final Scenarios scenarios;
  private final List<Period> periods = new ArrayList<>();

  private Night(World world, Shape shape) {
    commitsPerSecond = COMMITS_PER_NODE * shape.nodes();
    this.world = world;
    world.giveCachesRoom();
    world.makeScriptInstant();
    SimSpec spec =
        SimSpec.of(shape.nodes())
            .withLanes(2)
            .withRules(rules -> rules.setSplitLoad(rules.getSplitLoad() / SLOWDOWN));
    cluster = SimCluster.empty(world, spec);
    cluster.keepInheritedCachesSmall();
    for (int i = 0; i < shape.nodes(); i++) {
      if (i % shape.nodesPerMachine() == 0) {
        machines.add(new Machine(world, "machine" + machines.size(), shape.cores(), 1));
      }
      cluster.addNodeOn(machines.getLast());
    }
    cluster.awaitHealthy();
    scenarios = new Scenarios(cluster);
    // Most connections are made in the first seconds, which a real night spreads over its ramp.
    scenarios.offer(commitsPerSecond);
    world.sleep(WARM_UP_SECONDS * 1000);
    for (Machine machine : machines) {
      machine.slowDown(SLOWDOWN);
      machine.setPacketsPerSecond(PACKETS_PER_SECOND);
    }
  }

  static void play(String title, Consumer<Night> script) {
    play(title, Shape.USUAL, 1, script);
  }

  static void play(String title, Shape shape, int seeds, Consumer<Night> script) {
    Seeds.run(seeds, staged(title, shape, script));
  }

  /** See {@link Seeds#runUntilOneFails}. */
  static void playUntilOneFails(String title, Shape shape, int seedsMax, Consumer<Night> script) {
    Seeds.runUntilOneFails(seedsMax, staged(title, shape, script));
  }

  private static Consumer<World> staged(String title, Shape shape, Consumer<Night> script) {
    return world -> {
      Night night = new Night(world, shape);
      try {
        script.accept(night);
      } finally {
        if (System.getProperty("sim.report") != null) {
          System.out.println(
              night.periods.stream()
                  .map(Period::toString)
                  .collect(Collectors.joining("\n", title + "\n", "")));
        }
      }
    };
  }

  /** Lets the load run. The figures are final only once its operations have ended. */
  Period run(int seconds) {
    long from = world.millis();
    List<Operation> all = scenarios.operations();
    int first = all.size();
    long computed = computedNanos();
    long packets = packets();
    world.sleep(seconds * 1000L);
    long commits =
        all.stream()
            .filter(each -> each.isCommit() && !each.isRefused())
            .filter(each -> each.endedMillis > from && each.endedMillis <= world.millis())
            .count();
    List<Operation> begun = List.copyOf(all.subList(first, all.size()));
    periods.add(
        new Period(from, seconds, begun, commits, computedNanos() - computed, packets() - packets));
    return periods.getLast();
  }

  /** Changes the speed of all cores so that the present load needs this share of them. */
  void fitCoresTo(double share) {
    Period sample = run(5);
    int cores = machines.stream().mapToInt(Machine::cores).sum();
    double used = sample.computedNanos() / 1e9 / sample.seconds() / cores;
    machines.forEach(machine -> machine.slowDown(share / used));
  }

  /** From now on, lists each shard that is taken over by a node that was not asked to lead it. */
  List<Integer> watchForLostLeaders() {
    List<Integer> lost = new ArrayList<>();
    Map<Integer, String> leaders = new HashMap<>();
    Runnable look =
        () -> {
          CatalogView map = scenarios.newestMap();
          for (Shard shard : map.shards()) {
            String leader = cluster.replication().leaderOf(shard.getId());
            String former = leader == null ? null : leaders.put(shard.getId(), leader);
            if (former != null
                && !former.equals(leader)
                && shard.getMembers(0).getNode().equals(former)
                && GroupChanges.of(map, shard.getId()) == null) {
              lost.add(shard.getId());
            }
          }
        };
    world.lane().every(100, look);
    return lost;
  }

  /** The machine that leads the busiest fork. */
  Machine busiestMachine() {
    return Objects.requireNonNull(scenarios.gateways().getFirst().host().machine());
  }

  List<SimNode> nodesOn(Machine machine) {
    return cluster.nodes().stream().filter(node -> machine.equals(node.host().machine())).toList();
  }

  /** Three nodes that hold shards of {@code main}, and lead no fork. */
  List<SimNode> copysetOfMain() {
    List<SimNode> gateways = scenarios.gateways();
    return scenarios.map().shardsOf(Charter.MAIN_ID).stream()
        .map(this::nodesOf)
        .min(Comparator.comparingLong(set -> gateways.stream().filter(set::contains).count()))
        .orElseThrow();
  }

  Set<Integer> shardsOn(Collection<SimNode> nodes) {
    return scenarios.map().shards().stream()
        .filter(shard -> nodesOf(shard).stream().anyMatch(nodes::contains))
        .map(Shard::getId)
        .collect(Collectors.toSet());
  }

  List<SimNode> nodesOf(Shard shard) {
    List<String> members = shard.getMembersList().stream().map(Member::getNode).toList();
    return cluster.nodes().stream().filter(node -> members.contains(node.address())).toList();
  }

  private long computedNanos() {
    return machines.stream().mapToLong(Machine::computedNanos).sum();
  }

  private long packets() {
    return machines.stream().mapToLong(Machine::packets).sum();
  }
}
