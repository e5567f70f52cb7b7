package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.collector.Scene.draw;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.SimNetwork;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * Passes on many workers and sweeping nodes, under faults. No sweep checks what another branch
 * reaches, so here only the mark keeps main's entities: any that it misses is removed.
 */
class WorkerFaultsTest {
  private static final int SHARED = 1200;
  private static final int RINGS_AT_ONCE = 30;
  private static final int RING = 3;
  private static final long SLOW_POLL = 600;
  private static final long MILLIS = 25_000;
  private static final long LONGER_THAN_A_BARRIER_WAITS = 12_000;

  private static final List<String> WORK =
      List.of(
          "mark.begin",
          "mark.ancestors",
          "mark.reach",
          "mark.catch-up",
          "mark.suspects",
          "mark.unmarked",
          "sweep.survey",
          "sweep.condemn",
          "sweep.delete",
          "sweep.lift");

  private static final SimSpec SPEC =
      SimSpec.of(8)
          .withRetention(Scene.RETENTION_MILLIS)
          .withShards(6, 2)
          .withRules(rules -> rules.setCollectorBytes(100_000));

  @Test
  void anyFaultsLoseNothingThatAForkReaches() {
    Scene.play(
        3,
        SPEC,
        scene ->
            play(
                scene,
                () -> Nemesis.start(scene.cluster, Nemesis.someFaults(scene.world), 4000)::stop));
  }

  @Test
  void nodesThatRestartOrFreezeAtTheirWorkLoseNothing() {
    Scene.play(3, SPEC, scene -> play(scene, () -> strikeAtWork(scene, 0, 1)));
  }

  @Test
  void severalNodesThatDoSoAtOnceLoseNothing() {
    Scene.play(
        2,
        SPEC,
        scene ->
            play(
                scene,
                () -> {
                  List<Runnable> ends =
                      IntStream.range(0, 3).mapToObj(i -> strikeAtWork(scene, i, 3)).toList();
                  return () ->
                      Promise.awaitAll(ends.stream().map(end -> scene.world.start(end)).toList());
                }));
  }

  @Test
  void aReplacedCoordinatorLeavesTheWorkersToItsSuccessor() {
    Scene.play(
        3,
        SPEC,
        scene -> {
          draw(
              scene.main,
              IntStream.range(0, 4 * SHARED).mapToObj(i -> "root>s" + i).toArray(String[]::new));
          AtomicInteger begun = new AtomicInteger();
          scene
              .world
              .network()
              .tap(
                  (from, to, frame) -> {
                    begun.addAndGet(Frames.calls(frame, "mark.begin") ? 1 : 0);
                    return Frames.calls(frame, "mark.poll") ? SLOW_POLL : 0;
                  });
          SimNode replaced = scene.cluster.leaderOf(1);
          var first = scene.world.lane().spawn(() -> scene.pass(true));
          while (begun.get() == 0) {
            scene.world.sleep(10);
          }
          replaced.pause();
          scene.world.sleep(2500);
          replaced.resume();
          scene.world.sleep(200);
          assertThat(scene.cluster.leaderOf(1)).isNotSameAs(replaced);
          var second = scene.pass(true);

          assertThat(List.of(first.await().getProblem(), second.getProblem())).containsOnly("");
          int marksOfThreeDryRuns = 6;
          assertThat(begun.get())
              .isLessThanOrEqualTo((marksOfThreeDryRuns + 2) * scene.cluster.nodes().size());
        });
  }

  @Test
  void aSweepWhoseBarrierTimesOutGoesOnWithTheSameMark() {
    Scene.play(
        2,
        SPEC,
        scene -> {
          List<String> shared = IntStream.range(0, SHARED).mapToObj(i -> "s" + i).toList();
          draw(scene.main, shared.toArray(String[]::new));
          draw(scene.main.fork("fork"), "root>" + String.join(">", shared));
          AtomicLong troubleEnds = new AtomicLong();
          AtomicInteger begunMeanwhile = new AtomicInteger();
          scene
              .world
              .network()
              .tap(
                  (from, to, frame) -> {
                    long now = scene.world.millis();
                    if (Frames.calls(frame, "sweep.condemn")) {
                      troubleEnds.compareAndSet(0, now + LONGER_THAN_A_BARRIER_WAITS);
                    } else if (troubleEnds.get() != 0) {
                      begunMeanwhile.addAndGet(Frames.calls(frame, "mark.begin") ? 1 : 0);
                    }
                    return Frames.calls(frame, ShardCalls.ADMIN_COMMAND)
                        ? Math.max(0, troubleEnds.get() - now)
                        : 0;
                  });
          draw(scene.main, IntStream.range(0, 300).mapToObj(i -> "g" + i).toArray(String[]::new));
          scene.age();
          scene.collect();

          assertThat(scene.world.millis()).isGreaterThan(troubleEnds.get());
          assertThat(troubleEnds.get()).isPositive();
          assertThat(begunMeanwhile.get()).isZero();
          assertThat(Scene.entities(scene.main)).isEqualTo(shared.stream().sorted().toList());
        });
  }

  @Test
  void aRepairOutlastsAShardThatIsOutOfReachForOverHalfAMinute() {
    Scene.play(
        2,
        SPEC,
        scene -> {
          SurveyTrouble trouble = new SurveyTrouble(scene, 35_000);
          scene.collect();

          assertThat(trouble.scanningAgain).as("a second mark has all workers scan").hasSize(1);
          assertThat(Scene.entities(scene.main)).isEqualTo(trouble.shared);
        });
  }

  @Test
  void noSurveyReadsOnceTheMarkIsBeyondRepair() {
    Scene.play(
        2,
        SPEC,
        scene -> {
          SurveyTrouble trouble = new SurveyTrouble(scene, 3_600_000);
          scene.pass(false);

          assertThat(trouble.scanningAgain).isNotEmpty();
          assertThat(trouble.lateReads).isZero();
          assertThat(Scene.entities(scene.main)).containsAll(trouble.shared);
        });
  }

  /**
   * At the first survey a worker loses its share, and for a time no scan reaches one of the forks'
   * shards. Only a fork reaches what main shares with it.
   */
  private static final class SurveyTrouble implements SimNetwork.Tap {
    /** By then the coordinator's surveys wait for the repair. */
    private static final long LATE_MILLIS = 10_000;

    final List<String> shared = IntStream.range(0, SHARED).mapToObj(i -> "s" + i).sorted().toList();
    final Set<String> scanningAgain = new HashSet<>();
    int lateReads;
    private final Scene scene;
    private final long millis;
    private final String coordinator;
    private final int lostShard;
    private final Set<Integer> mainShards;
    private String worker = "";
    private long began;

    SurveyTrouble(Scene scene, long millis) {
      this.scene = scene;
      this.millis = millis;
      draw(scene.main, shared.toArray(String[]::new));
      draw(scene.main.fork("fork"), "root>" + String.join(">", shared));
      coordinator = scene.status().getCoordinator();
      CatalogView map = scene.cluster.node(0).gateway().router().map();
      lostShard = Iterables.getLast(map.shards()).getId();
      mainShards =
          map.shardsOf(scene.main.id()).stream()
              .skip(1)
              .map(Shard::getId)
              .collect(Collectors.toSet());
      scene.world.network().tap(this);
      draw(
          scene.main,
          IntStream.range(0, 200).mapToObj(i -> "g" + i + ">s" + i).toArray(String[]::new));
      scene.age();
    }

    @Override
    public long intercept(String from, String to, byte[] frame) {
      long now = scene.world.millis();
      if (began == 0) {
        if (Frames.calls(frame, "mark.suspects") && !to.equals(coordinator)) {
          worker = to;
        } else if (Frames.calls(frame, "sweep.survey")) {
          began = now;
          scene.world.lane().execute(() -> scene.world.start(this::restartWorker));
        }
      } else if (Frames.calls(frame, "mark.scan")) {
        scanningAgain.add(from);
        return Frames.slot(frame) == lostShard && now < began + millis ? DROP : 0;
      } else if (Frames.calls(frame, ShardCalls.GET) && mainShards.contains(Frames.slot(frame))) {
        lateReads += from.equals(coordinator) && now > began + LATE_MILLIS ? 1 : 0;
      }
      return 0;
    }

    private void restartWorker() {
      scene.nodeAt(worker).crash();
      scene.world.sleep(100);
      scene.nodeAt(worker).start();
    }
  }

  /**
   * @param faults starts them, and returns what ends them
   */
  private static void play(Scene scene, Supplier<Runnable> faults) {
    List<String> shared = IntStream.range(0, SHARED).mapToObj(i -> "s" + i).toList();
    draw(scene.main, shared.toArray(String[]::new));
    draw(
        scene.main.fork("fork"),
        "root>"
            + shared.stream().map(id -> "own-" + id + ">" + id).collect(Collectors.joining(">")));
    Runnable endFaults = faults.get();
    long end = scene.world.millis() + MILLIS;
    for (int lot = 0; scene.world.millis() < end; lot++) {
      String name = "ring" + lot + "/";
      String[] rings =
          IntStream.range(0, RINGS_AT_ONCE)
              .mapToObj(i -> "#a>#b>#c>#a>".replace("#", name + i) + scene.world.pick(shared))
              .toArray(String[]::new);
      ClientError.codeOf(() -> draw(scene.main, rings));
      scene.world.sleep(scene.world.random().nextLong(500, 1500));
      ClientError.codeOf(() -> scene.pass(false));
    }
    endFaults.run();
    Multiset<String> rings = HashMultiset.create();
    Scene.entities(scene.main).stream()
        .filter(id -> id.startsWith("ring"))
        .forEach(id -> rings.add(id.substring(0, id.length() - 1)));
    assertThat(rings.entrySet()).allMatch(ring -> ring.getCount() == RING);
    // Until the transactions that lost their clients have ended.
    scene.world.sleep(70_000);
    scene.collect();
    assertThat(Scene.entities(scene.main)).isEqualTo(shared.stream().sorted().toList());
  }

  /** One node of the group at a time, as a call for the collector is on its way to it. */
  private static Runnable strikeAtWork(Scene scene, int group, int groups) {
    World world = scene.world;
    AtomicReference<String> nextAt = new AtomicReference<>(world.pick(WORK));
    AtomicReference<Promise<Done>> struck = new AtomicReference<>(Promise.of(Done.DONE));
    Runnable untap =
        world
            .network()
            .tap(
                (from, to, frame) -> {
                  if (world.chance(0.001)) {
                    nextAt.set(world.pick(WORK));
                  }
                  if (struck.get().isDone()
                      && Frames.calls(frame, nextAt.get())
                      && scene.cluster.nodes().indexOf(scene.nodeAt(to)) % groups == group) {
                    Promise<Done> over = new Promise<>();
                    struck.set(over);
                    nextAt.set(world.pick(WORK));
                    world
                        .lane()
                        .execute(
                            () -> over.follow(world.start(() -> strike(scene, scene.nodeAt(to)))));
                  }
                  return 0;
                });
    return () -> {
      untap.run();
      struck.get().await();
      scene.cluster.awaitHealthy();
    };
  }

  private static void strike(Scene scene, SimNode node) {
    if (scene.world.chance(0.3)) {
      node.pause();
      scene.world.sleep(scene.world.random().nextLong(4000, 9000));
      node.resume();
    } else {
      node.crash();
      scene.world.sleep(scene.world.random().nextLong(1, 300));
      node.start();
    }
    scene.world.sleep(scene.world.random().nextLong(1, 2000));
  }
}
