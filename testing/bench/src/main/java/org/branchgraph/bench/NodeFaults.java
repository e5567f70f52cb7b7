package org.branchgraph.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.bench.Period.Disturbance;
import org.branchgraph.client.Database;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;

/**
 * The disturbances that strike a local cluster's nodes. Times are readings of {@link
 * System#nanoTime}. Closing it, or stopping this process, ends them all and starts what they
 * killed.
 */
final class NodeFaults implements AutoCloseable {
  /** Each node gets each in turn, give or take the spread, so that seeds differ little. */
  private static final List<Integer> STALL_MILLIS = List.of(55, 125, 195, 265);

  private static final int STALL_SPREAD_MILLIS = 35;

  /** The stalls then take 1.5% of the time. */
  private static final double NANOS_PER_STALL = 10.5e9;

  private static final Duration LIMP_STEP = Duration.ofMillis(10);
  private static final Duration SYNC_DELAY = Duration.ofMillis(200);
  private static final int LOSS_PERCENT = 5;
  private static final long FREEZE_NANOS = SECONDS.toNanos(5);
  private static final long RESTART_NANOS = SECONDS.toNanos(3);
  private static final long BOOT_NANOS = SECONDS.toNanos(10);

  private final LocalCluster cluster;
  private final Database database;
  private final SplittableRandom random;
  private final Runnable sampleSpending;
  private final Firewall firewall = new Firewall();
  private final SlowDisks disks;
  private final Map<LocalNode, ProcessBuilder> killed = new HashMap<>();
  private final Thread onExit = new Thread(this::endAll);
  private boolean ended;

  /**
   * @param sampleSpending is run before a process ends and after one starts
   */
  NodeFaults(
      LocalCluster cluster, Database database, SplittableRandom random, Runnable sampleSpending) {
    this.cluster = cluster;
    this.database = database;
    this.random = random;
    this.sampleSpending = sampleSpending;
    this.disks = new SlowDisks(cluster);
    // The first signal links a system call, which would lengthen a stall.
    cluster.nodes().forEach(LocalNode::resume);
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  /** Before the load, so that a machine that cannot do what is asked says so at once. */
  static void prepare(LocalCluster cluster, List<Period> periods, Progress progress) {
    List<Disturbance> asked = periods.stream().map(Period::disturbance).toList();
    if (asked.contains(Disturbance.PACKET_LOSS)) {
      new Firewall()
          .obstacle()
          .ifPresent(
              why -> {
                throw new IllegalArgumentException("packet-loss needs nftables and root: " + why);
              });
    }
    if (asked.contains(Disturbance.SLOW_DISK)) {
      new SlowDisks(cluster).install(progress);
    }
  }

  /** Returns what it did, by the names that the result has for it. */
  Map<String, Object> strike(Disturbance kind, long from, long to) {
    Map<String, Object> done = new LinkedHashMap<>();
    if (kind == Disturbance.STALLS) {
      Tasks.together(running().stream().map(node -> stallsOf(node, from, to)).toList());
      return done;
    }
    if (kind == Disturbance.COLD_START) {
      Tasks.sleepUntil(from);
      List<LocalNode> all = running();
      kill(all);
      start(all);
      return done;
    }
    LocalNode node = busiest();
    Tasks.sleepUntil(from);
    long began = System.nanoTime();
    done.put("node", node.name());
    done.put("struck_late_ms", (began - from) / 1_000_000);
    switch (kind) {
      case LIMP -> {
        do {
          pauseUntil(node, System.nanoTime() + LIMP_STEP.toNanos());
          Tasks.sleep(LIMP_STEP);
        } while (System.nanoTime() < to);
      }
      case SLOW_DISK -> {
        unlessEnded(() -> disks.slow(node, SYNC_DELAY));
        Tasks.sleepUntil(to);
        done.put("syncs_delayed", disks.delayed(node));
        disks.heal();
      }
      case PACKET_LOSS -> {
        firewall.lose(node, LOSS_PERCENT);
        Tasks.sleepUntil(to);
        done.put("packets_lost", firewall.dropped());
        firewall.heal();
      }
      case FREEZE -> pauseUntil(node, Math.min(to, began + FREEZE_NANOS));
      case KILL -> kill(List.of(node));
      case RESTART -> {
        kill(List.of(node));
        Tasks.sleepUntil(Math.min(to, began + RESTART_NANOS));
        start(List.of(node));
      }
      case POWER_CUT -> {
        // A machine without power closes no connection, as the kernel would for a killed process.
        unlessEnded(node::pause);
        Tasks.sleepUntil(Math.min(to, began + BOOT_NANOS));
        kill(List.of(node));
        node.cutPower();
        start(List.of(node));
      }
      default -> throw new IllegalArgumentException(kind + " strikes no node");
    }
    return done;
  }

  @Override
  public void close() {
    endAll();
    Runtime.getRuntime().removeShutdownHook(onExit);
  }

  private List<LocalNode> running() {
    return cluster.nodes().stream().filter(LocalNode::isRunning).toList();
  }

  /** The one that leads the most commits. */
  private LocalNode busiest() {
    List<ShardStatus> shards = Patience.status(database).getShardsList();
    return Collections.max(
        running(),
        Comparator.comparingDouble(
            node ->
                shards.stream()
                    .filter(shard -> shard.getLeader().equals(node.name()))
                    .mapToDouble(ShardStatus::getCommitsPerSecond)
                    .sum()));
  }

  private Runnable stallsOf(LocalNode node, long from, long to) {
    SplittableRandom own = random.split();
    List<Integer> lengths = new ArrayList<>(STALL_MILLIS);
    Collections.shuffle(lengths, own);
    long count = Math.max(1, Math.round((to - from) / NANOS_PER_STALL));
    long slot = (to - from) / count;
    return Tasks.onOwnThread(
        "bench-stalls",
        () -> {
          for (int i = 0; i < count; i++) {
            int spread = own.nextInt(-STALL_SPREAD_MILLIS, STALL_SPREAD_MILLIS + 1);
            long length = MILLISECONDS.toNanos(lengths.get(i % lengths.size()) + spread);
            Tasks.sleepUntil(from + i * slot + own.nextLong(slot - length));
            pauseUntil(node, System.nanoTime() + length);
          }
        });
  }

  private void pauseUntil(LocalNode node, long end) {
    unlessEnded(node::pause);
    Tasks.sleepUntil(end);
    node.resume();
  }

  private void kill(List<LocalNode> nodes) {
    sampleSpending.run();
    unlessEnded(
        () -> {
          nodes.forEach(node -> killed.put(node, node.command()));
          Tasks.forEach(nodes, nodes.size(), LocalNode::kill);
        });
  }

  private void start(List<LocalNode> nodes) {
    unlessEnded(() -> nodes.forEach(this::startIfKilled));
    sampleSpending.run();
  }

  private void startIfKilled(LocalNode node) {
    ProcessBuilder command = killed.remove(node);
    if (command != null) {
      node.start(command);
    }
  }

  private synchronized void unlessEnded(Runnable fault) {
    if (!ended) {
      fault.run();
    }
  }

  private synchronized void endAll() {
    ended = true;
    cluster.nodes().forEach(LocalNode::resume);
    cluster.nodes().forEach(this::startIfKilled);
    disks.heal();
    firewall.heal();
  }
}
