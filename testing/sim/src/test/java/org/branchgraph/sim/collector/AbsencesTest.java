package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;
import static org.branchgraph.sim.collector.Scene.draw;
import static org.branchgraph.sim.collector.Scene.entities;
import static org.branchgraph.sim.collector.Scene.present;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.control.Admin;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * Nodes are paused, cut off or killed for 1 to 1,000 s, while an operator purges a fork, retires
 * them and revives their shards. Each of their answers is the model's, or an error.
 */
class AbsencesTest {
  private static final SimSpec SPEC =
      SimSpec.of(6)
          .withShards(2, 1)
          .withRetention(20_000)
          .withRules(rules -> rules.setBalance(false));

  private static final List<String> GAUGES = IntStream.range(0, 4).mapToObj(i -> "g" + i).toList();

  @Test
  void absentNodesAnswerRightlyOrNotAtAll() {
    Scene.play(8, SPEC, scene -> new Play(scene).run());
  }

  private enum Fault {
    PAUSE,
    CUT,
    KILL,
    KILL_AND_START_IN_A_CUT
  }

  /** The gauge was at least so high from then on. */
  private record Acknowledged(String gauge, long level, long millis) {}

  private static final class Play {
    final World world;
    final SimCluster cluster;
    final List<SimNode> away;
    final Scene home;
    final SimBranch far;
    final List<Acknowledged> levels = new ArrayList<>();
    final List<String> markedAfterRevival = new ArrayList<>();
    final Deque<SimTransaction> onFork = new ArrayDeque<>();
    long level = 2;
    boolean revived;
    boolean isOver;

    Play(Scene scene) {
      world = scene.world;
      cluster = scene.cluster;
      List<String> catalog = cluster.status().getShards(0).getReplicasList();
      List<SimNode> others =
          cluster.nodes().stream().filter(node -> !catalog.contains(node.name())).toList();
      int first = world.random().nextInt(2);
      away = others.subList(first, first + (world.chance(0.7) ? 2 : 1));
      SimNode[] staying =
          cluster.nodes().stream().filter(node -> !away.contains(node)).toArray(SimNode[]::new);
      home = new Scene(cluster, cluster.client(staying).withTimeout(3000));
      far = cluster.client(away.getFirst()).withTimeout(3000).branch(scene.main);
    }

    void run() {
      if (world.chance(0.5)) {
        world.network().putFirewallsBetweenMachines();
      }
      GAUGES.forEach(gauge -> draw(home.main, "root>" + gauge));
      GAUGES.forEach(gauge -> home.main.write(tx -> tx.set(gauge, Map.of("level", 1L))));
      SimBranch fork = home.main.fork("done");
      GAUGES.forEach(this::raise);
      world.sleep(25_000);
      draw(home.main, "ring>ring/b>ring");
      far.read(tx -> tx.get("ring"));
      SimTransaction onRing = far.weak();
      present(onRing, "ring");
      for (int i = 0; i < 2 * GAUGES.size(); i++) {
        onFork.add(cluster.client(away.getFirst()).branch(fork).weak());
        present(onFork.getLast(), "root");
      }
      home.client.deleteBranch("done");

      Promise<Done> operator = world.start(this::operate);
      stayAway();
      isOver = true;
      List<Runnable> feeds =
          world.chance(0.5) ? away.stream().map(cluster::starveOfCatalog).toList() : List.of();
      Promise<Done> asked = world.start(this::ask);
      onRing.put("ring", "T", Map.of(), ByteString.EMPTY);
      onRing.link("root", "to", "ring");
      boolean linked = codeOf(onRing::commit) == null;
      Promise.awaitAll(List.of(operator, asked));
      feeds.forEach(Runnable::run);

      world.sleep(20_000);
      checkWhatIsLeft(linked);
    }

    void stayAway() {
      Fault fault = world.chance(0.3) ? Fault.CUT : world.pick(List.of(Fault.values()));
      // The longest outlast a lease, and must not be rare.
      long millis =
          world.chance(0.3)
              ? world.random().nextLong(700_000, 1_000_000)
              : (long) (1000 * Math.pow(700, world.random().nextDouble()));
      switch (fault) {
        case PAUSE -> away.forEach(SimNode::pause);
        case CUT -> cluster.isolate(away);
        case KILL, KILL_AND_START_IN_A_CUT -> away.forEach(SimNode::crash);
      }
      world.sleep(millis);
      if (fault == Fault.PAUSE) {
        away.forEach(SimNode::resume);
      } else if (fault == Fault.KILL) {
        away.forEach(SimNode::start);
      } else {
        if (fault != Fault.CUT) {
          cluster.isolate(away);
          away.forEach(SimNode::start);
          world.sleep(10_000);
        }
        ask();
        world.network().heal();
      }
    }

    void operate() {
      RetireRequest.Builder retire = RetireRequest.newBuilder().setNode(away.getFirst().name());
      BranchName done = BranchName.newBuilder().setName("done").build();
      Admin admin = new Admin(home.client);
      List<Runnable> acts =
          List.of(
              () -> home.client.call(BranchesGrpc.getPurgeBranchMethod(), done),
              () ->
                  home.client.call(
                      ClusterGrpc.getRetireNodeMethod(),
                      retire.setCancel(world.chance(0.3)).build()),
              () -> {
                revived |= admin.reviveIfDue(away).getQuarantinedCount() > 0;
                admin.accept("*");
              });
      for (long pause = 500; !isOver; pause = Math.min(2 * pause, 15_000)) {
        world.sleep(world.random().nextLong(pause));
        codeOf(world.pick(acts));
        codeOf(() -> raise(world.pick(GAUGES)));
      }
    }

    void raise(String gauge) {
      long next = level++;
      home.main.write(tx -> tx.set(gauge, Map.of("level", next)));
      levels.add(new Acknowledged(gauge, next, millis()));
    }

    void ask() {
      List<Promise<Done>> users = new ArrayList<>();
      for (String gauge : GAUGES) {
        List<Runnable> uses =
            List.of(
                () ->
                    assertThat(onFork.remove().number(gauge, "level")).as("inherited").isEqualTo(1),
                () -> read(far.strong(), gauge),
                () -> read(far.weak(), gauge),
                () -> mark(gauge));
        uses.forEach(use -> users.add(world.start(() -> codeOf(use))));
      }
      Promise.awaitAll(users);
    }

    void read(SimTransaction tx, String gauge) {
      long began = millis();
      long found = tx.number(gauge, "level");
      assertThat(found)
          .as("%s at an age of %s ms", gauge, tx.snapshotAgeMillis())
          .isGreaterThanOrEqualTo(levelAt(gauge, began - tx.snapshotAgeMillis()));
      tx.rollback();
    }

    /** Only a revival may give an acknowledged commit up, and none that comes after it. */
    void mark(String gauge) {
      boolean afterRevival = revived;
      SimTransaction tx = far.weak();
      tx.set(gauge, Map.of("marked", 1L));
      tx.commit();
      if (afterRevival) {
        markedAfterRevival.add(gauge);
      }
    }

    void checkWhatIsLeft(boolean linked) {
      SimBranch main = cluster.client(cluster.leaderOf(0)).branch(home.main);
      codeOf(() -> Admin.at(cluster).accept("*"));
      for (String gauge : GAUGES) {
        long found = main.read(tx -> tx.number(gauge, "level"));
        assertThat(found).isGreaterThanOrEqualTo(levelAt(gauge, Long.MAX_VALUE));
      }
      for (String gauge : markedAfterRevival) {
        long marked = main.read(tx -> tx.number(gauge, "marked"));
        assertThat(marked).as("the mark on %s", gauge).isOne();
      }
      if (linked) {
        assertThat(entities(main)).contains("ring", "ring/b");
      }
    }

    long levelAt(String gauge, long millis) {
      return levels.stream()
          .filter(each -> each.gauge().equals(gauge) && each.millis() < millis)
          .mapToLong(Acknowledged::level)
          .max()
          .orElse(0);
    }

    long millis() {
      return world.lane().nanos() / 1_000_000;
    }
  }
}
