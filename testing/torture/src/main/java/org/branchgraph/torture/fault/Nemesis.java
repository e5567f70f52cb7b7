package org.branchgraph.torture.fault;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.bench.Firewall;
import org.branchgraph.bench.Mirrors;
import org.branchgraph.bench.Patience;
import org.branchgraph.bench.Tasks;
import org.branchgraph.client.BranchgraphException;
import org.branchgraph.client.Database;
import org.branchgraph.client.UnavailableException;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Poll;
import org.branchgraph.torture.check.Event;
import org.branchgraph.torture.check.Event.Surprise;
import org.branchgraph.torture.check.History;

/**
 * Injects a fault, or a pair of them, and waits until the cluster has recovered. It plays the part
 * of a service manager, which starts a process again, and of no other operator.
 */
public final class Nemesis {
  private static final Duration RECOVERY_MAX = Duration.ofMinutes(2);
  private static final Duration POLL = Duration.ofMillis(200);

  /** Longer than weak reads may lag, so that a failover that is too slow shows. */
  private static final Duration LONG_HOLD = Duration.ofSeconds(7);

  /** On a busy machine a process runs on for a moment after SIGSTOP. */
  private static final Duration SIGNAL_DELAY = Duration.ofMillis(250);

  /** The time that a node gets to notice that it is cut off. */
  private static final Duration NOTICE = Duration.ofSeconds(3);

  private final LocalCluster cluster;
  private final Database database;
  private final History history;
  private final SplittableRandom random;
  private final Consumer<String> progress;
  private final Firewall firewall = new Firewall();

  /** A node that finds its data damaged or outdated may stop, once, to set it aside. */
  private final Set<LocalNode> mayStop = new HashSet<>();

  private String current = "";

  public Nemesis(
      LocalCluster cluster,
      Database database,
      History history,
      SplittableRandom random,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.database = database;
    this.history = history;
    this.random = random;
    this.progress = progress;
  }

  /** Those of the kinds that this machine and this cluster allow. Says why it skips the others. */
  public List<FaultKind> possible(List<FaultKind> kinds) {
    List<FaultKind> possible = new ArrayList<>(kinds);
    if (kinds.stream().anyMatch(FaultKind::needsFirewall)) {
      Optional<String> obstacle = firewall.obstacle();
      obstacle.ifPresent(
          why -> progress.accept("Skipping partitions, which need nftables: " + why));
      possible.removeIf(kind -> obstacle.isPresent() && kind.needsFirewall());
    }
    if (cluster.nodes().size() <= status().getReplicas()
        && possible.removeIf(FaultKind::needsSpareNode)) {
      progress.accept("Skipping moves, which need more nodes than replicas");
    }
    return possible;
  }

  /** Goes through the kinds in random order, again and again, until so many are enough. */
  public void run(List<FaultKind> kinds, Duration gap, IntPredicate enough) {
    List<FaultKind> deck = new ArrayList<>();
    for (int done = 0; !enough.test(done); done++) {
      Tasks.sleep(gap.plusMillis(random.nextInt(500, 2_000)));
      if (deck.isEmpty()) {
        deck.addAll(kinds);
      }
      if (!deck.isEmpty() && !enough.test(done)) {
        inject(deck.remove(random.nextInt(deck.size())));
      }
    }
    recover();
  }

  /** Kills a node and starts it again at once. */
  public void crash() {
    record(FaultKind.KILL, node -> killFor(node, Duration.ZERO));
  }

  private void inject(FaultKind kind) {
    record(
        kind,
        node -> {
          switch (kind) {
            case KILL -> killFor(node, hold());
            case PAUSE -> pause(List.of(node));
            case RESTART -> restart(node);
            case WIPE -> wipe(node);
            case WIPE_TWICE -> wipeTwice(node);
            case LOST_WRITE -> loseLastWrite(node);
            case KILL_IN_MOVE -> killInMove(node);
            case OLD_DISK -> rollBack(node);
            case UNSEEN_OLD_DISK -> rollBackUnseen(node, () -> {});
            case OLD_MACHINE -> rollBackUnseen(node, () -> forgetTallies(node));
            case CORRUPT -> corrupt(node);
            case ROT -> rot(node);
            case FULL_DISK -> fillDisk(node);
            case KILL_ALL -> killAll(node);
            case POWER_CUT -> cutPower(node);
            case PAUSE_MAJORITY -> pause(othersThan(node));
            case PARTITION -> cut(node, othersThan(node), true);
            case ONE_WAY -> cut(node, othersThan(node), false);
            case PARTIAL -> cut(node, List.of(any(othersThan(node))), true);
            case SPLIT -> {
              current = kind.toString();
              split();
            }
            case MOVE -> move();
            case DISK_AND_MORE -> harmDiskAndMore(node);
          }
        });
  }

  private void record(FaultKind kind, Consumer<LocalNode> fault) {
    LocalNode node = any(cluster.nodes());
    current = kind + " " + node;
    long began = System.nanoTime();
    Instant at = Instant.now();
    try {
      fault.accept(node);
      recover();
    } finally {
      history.add(
          new Event.Fault(current + " at " + at, began, System.nanoTime(), kind.disconnects()));
      if (kind.isolates()) {
        history.add(new Event.CutOff(node.address(), began, System.nanoTime()));
      }
    }
    progress.accept(
        String.format(
            Locale.ROOT, "  %s: healthy after %.1f s", current, Tasks.secondsSince(began)));
  }

  private void killFor(LocalNode node, Duration time) {
    node.kill();
    Tasks.sleep(time);
    node.start();
  }

  private void pause(List<LocalNode> nodes) {
    nodes.forEach(LocalNode::pause);
    Tasks.sleep(SIGNAL_DELAY);
    long frozen = System.nanoTime();
    Tasks.sleep(hold());
    if (nodes.size() == cluster.nodes().size() - 1) {
      history.add(new Event.NoMajority(List.of(), frozen, System.nanoTime()));
    }
    nodes.forEach(LocalNode::resume);
  }

  private void restart(LocalNode node) {
    node.stop();
    node.start();
  }

  private void wipe(LocalNode node) {
    node.wipe();
    node.start();
  }

  /** The second time at about the moment when its new replicas get their votes. */
  private void wipeTwice(LocalNode node) {
    wipe(node);
    Tasks.sleep(Duration.ofMillis(random.nextInt(2_000, 8_000)));
    wipe(node);
  }

  /** All processes die, and one disk then lacks its last write. */
  private void loseLastWrite(LocalNode node) {
    Tasks.forEach(cluster.nodes(), cluster.nodes().size(), LocalNode::kill);
    Disks.dropLastBatch(node);
    mayStop.add(node);
    node.start();
    othersThan(node).forEach(LocalNode::start);
  }

  private void killInMove(LocalNode node) {
    move();
    current += ", and kill " + node;
    Tasks.sleep(Duration.ofMillis(random.nextInt(1_500)));
    killFor(node, hold());
  }

  private void rollBack(LocalNode node) {
    node.kill();
    Path copy = Disks.copy(node);
    node.start();
    recover();
    Tasks.sleep(Duration.ofSeconds(1));
    Disks.restore(node, copy);
    mayStop.add(node);
    node.start();
  }

  /** One node sees nothing of the writes that are rolled back, and one that does is then down. */
  private void rollBackUnseen(LocalNode node, Runnable beforeRestore) {
    List<LocalNode> others = othersThan(node);
    LocalNode unaware = others.getFirst();
    LocalNode witness = others.getLast();
    unaware.kill();
    node.kill();
    Path copy = Disks.copy(node);
    node.start();
    touchRoot();
    Tasks.sleep(Duration.ofSeconds(1));
    witness.kill();
    beforeRestore.run();
    Disks.restore(node, copy);
    mayStop.add(node);
    node.start();
    unaware.start();
    Tasks.sleep(LONG_HOLD);
    witness.start();
  }

  /** As a snapshot of its whole machine does, which leaves nothing that shows the disk's age. */
  private void forgetTallies(LocalNode node) {
    node.cutPower();
    Disks.deleteTallies(cluster.dir().resolve("run/notes"));
  }

  private void corrupt(LocalNode node) {
    startCorrupted(node);
    recoverAndCheck();
  }

  private void startCorrupted(LocalNode node) {
    node.kill();
    current += ", " + Disks.corrupt(node, random);
    mayStop.add(node);
    node.start();
  }

  /** The second fault strikes before the cluster has recovered from the disk's. */
  private void harmDiskAndMore(LocalNode node) {
    LocalNode other = any(othersThan(node));
    strikeOneOf(
        List.of(
            Map.entry("wipe", () -> wipe(node)),
            Map.entry("old-disk", () -> rollBack(node)),
            Map.entry("corrupt", () -> startCorrupted(node)),
            Map.entry("full-disk", () -> fillDisk(node))));
    Tasks.sleep(Duration.ofMillis(random.nextInt(5_000)));
    List<Map.Entry<String, Runnable>> more =
        new ArrayList<>(
            List.of(
                Map.entry("kill it again", () -> killFor(node, hold())),
                Map.entry("kill " + other, () -> killFor(other, hold())),
                Map.entry("pause " + other, () -> pause(List.of(other))),
                Map.entry("kill all", this::restartAll),
                Map.entry("split", this::split)));
    if (firewall.obstacle().isEmpty()) {
      more.add(Map.entry("cut from " + other, () -> cutFor(node, other, LONG_HOLD)));
    }
    strikeOneOf(more);
    recoverAndCheck();
  }

  private void strikeOneOf(List<Map.Entry<String, Runnable>> faults) {
    Map.Entry<String, Runnable> fault = any(faults);
    current += ", " + fault.getKey();
    fault.getValue().run();
  }

  private void restartAll() {
    Tasks.forEach(cluster.nodes(), cluster.nodes().size(), LocalNode::kill);
    cluster.nodes().forEach(LocalNode::start);
  }

  private void cutFor(LocalNode one, LocalNode other, Duration time) {
    firewall.cut(List.of(new Firewall.Cut(one, other), new Firewall.Cut(other, one)));
    try {
      Tasks.sleep(time);
    } finally {
      firewall.heal();
    }
  }

  private void recoverAndCheck() {
    recover();
    // Damage that nobody has read would meet the next fault, and two disks of three would be lost.
    ask(() -> Mirrors.inspector(database).check(List.of("*")));
  }

  /** The node must find it by itself. Another disk is lost once the cluster is healthy again. */
  private void rot(LocalNode node) {
    // Stopping writes what it holds to files.
    restart(node);
    recover();
    Disks.Flip flip = Disks.flipABit(node, random);
    current += ", " + flip;
    if (!Poll.until(RECOVERY_MAX, flip::isGone)) {
      throw new IllegalStateException("nobody found the damage of " + current);
    }
    mayStop.add(node);
    recover();
    wipe(any(othersThan(node)));
  }

  /** The node may halt. Room is made only once it is down, as an operator would. */
  private void fillDisk(LocalNode node) {
    Disks.refuseWrites(node, random);
    Tasks.sleep(hold());
    killFor(node, Duration.ZERO);
  }

  /** All go at once, and the cluster must come back while one is still missing. */
  private void killAll(LocalNode late) {
    Tasks.forEach(cluster.nodes(), cluster.nodes().size(), LocalNode::kill);
    othersThan(late).forEach(LocalNode::start);
    touchRoot();
    late.start();
  }

  /** All machines boot, and one so late that the others wait for it. */
  private void cutPower(LocalNode late) {
    Tasks.forEach(cluster.nodes(), cluster.nodes().size(), LocalNode::cutPower);
    othersThan(late).forEach(LocalNode::start);
    Tasks.sleep(hold());
    late.start();
  }

  private void touchRoot() {
    Patience.commit(
        Patience.get(() -> database.branch("main")),
        tx -> tx.set("root", Map.of("restarted", true)));
  }

  private void cut(LocalNode node, List<LocalNode> others, boolean bothWays) {
    boolean outbound = random.nextBoolean();
    List<Firewall.Cut> cuts = new ArrayList<>();
    for (LocalNode other : others) {
      if (bothWays || outbound) {
        cuts.add(new Firewall.Cut(node, other));
      }
      if (bothWays || !outbound) {
        cuts.add(new Firewall.Cut(other, node));
      }
    }
    // Only then does every node have a replica of everything.
    boolean allServe = cluster.nodes().size() == status().getReplicas();
    firewall.cut(cuts);
    try {
      long cut = System.nanoTime();
      Tasks.sleep(NOTICE);
      long noticed = System.nanoTime();
      Tasks.sleep(LONG_HOLD);
      if (others.size() == cluster.nodes().size() - 1) {
        history.add(new Event.NoMajority(List.of(node.address()), cut, System.nanoTime()));
      }
      if (allServe) {
        List<String> clients = cluster.nodes().stream().map(LocalNode::address).toList();
        history.add(new Event.MustServe(clients, noticed, System.nanoTime()));
      }
    } finally {
      firewall.heal();
    }
  }

  private void split() {
    ShardStatus shard = busyShard();
    current += " shard " + shard.getId();
    ask(
        () ->
            database.call(
                ClusterGrpc.getSplitShardMethod(),
                SplitRequest.newBuilder().setShard(shard.getId()).build()));
  }

  private void move() {
    ShardStatus shard = busyShard();
    var request =
        MoveRequest.newBuilder().setShard(shard.getId()).setFrom(any(shard.getReplicasList()));
    current = "move shard " + shard.getId() + " off " + request.getFrom();
    ask(() -> database.call(ClusterGrpc.getMoveReplicaMethod(), request.build()));
  }

  /** The cluster may be making a change of its own to the same shard, or find its data damaged. */
  private void ask(Runnable call) {
    try {
      call.run();
    } catch (BranchgraphException e) {
      current += " (refused: " + e.getMessage() + ")";
    }
  }

  private ShardStatus busyShard() {
    return any(
        status().getShardsList().stream()
            .skip(1)
            .sorted(Comparator.comparingDouble(ShardStatus::getCommitsPerSecond).reversed())
            .limit(3)
            .toList());
  }

  private void recover() {
    long deadline = System.nanoTime() + RECOVERY_MAX.toNanos();
    while (true) {
      cluster.nodes().stream().filter(node -> !node.isRunning()).forEach(this::revive);
      List<String> problems = problems();
      if (problems.isEmpty()) {
        return;
      }
      if (System.nanoTime() > deadline) {
        throw new IllegalStateException(
            "the cluster did not recover from " + current + ": " + problems);
      }
      Tasks.sleep(POLL);
    }
  }

  private void revive(LocalNode node) {
    if (!mayStop.remove(node)) {
      history.add(
          new Surprise(node + " stopped by itself before " + Instant.now() + ", after " + current));
    }
    node.start();
  }

  private List<String> problems() {
    try {
      ClusterStatus status =
          database.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance());
      boolean allUp =
          status.getNodesList().stream().allMatch(n -> n.getState() == NodeStatus.State.UP);
      return status.getHealthy() && allUp
          ? List.of()
          : Stream.concat(Stream.of("not healthy"), status.getProblemsList().stream()).toList();
    } catch (UnavailableException e) {
      return List.of(String.valueOf(e.getMessage()));
    }
  }

  private ClusterStatus status() {
    return Patience.get(
        () -> database.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance()));
  }

  private Duration hold() {
    return random.nextBoolean() ? LONG_HOLD : Duration.ofMillis(random.nextInt(200, 2_000));
  }

  private List<LocalNode> othersThan(LocalNode node) {
    return cluster.nodes().stream().filter(other -> other != node).toList();
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
