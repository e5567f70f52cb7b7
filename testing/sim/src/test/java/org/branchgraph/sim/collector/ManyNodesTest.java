package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.collector.Scene.draw;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.graph.EndpointPair;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.Pass;
import org.branchgraph.api.PassStep;
import org.branchgraph.core.collector.scan.SpanReading;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.Views;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.SimNetwork;
import org.junit.jupiter.api.Test;

/** What a pass costs where the graph needs many workers and shards, counted in calls. */
class ManyNodesTest {
  private static final int DEPTH = 4000;
  private static final int CHAINS = 400;
  private static final int CHAIN_LENGTH = 8;
  private static final int PER_COMMIT = 250;

  /** Loading must not outlast it, or a pass that starts by itself would take the garbage. */
  private static final long RETENTION_MILLIS = 12_000;

  private static final SimSpec WIDE =
      SimSpec.of(12).withRetention(RETENTION_MILLIS).withShards(48, 3);
  private static final SimSpec SMALL_HEAPS =
      WIDE.withRules(rules -> rules.setCollectorBytes(100_000));
  private static final int STRAYS = 4000;
  private static final SimSpec ONE_SMALL_WORKER =
      SimSpec.of(3)
          .withRetention(RETENTION_MILLIS)
          .withRules(rules -> rules.setCollectorBytes(400_000));

  @Test
  void deepRiverCostsNoMessageForEachHop() {
    Scene.play(
        2,
        SMALL_HEAPS,
        scene -> {
          drawRiver(scene);
          draw(scene.main, "a>b>a");
          ripen(scene);
          scene.world.network().tap((from, to, frame) -> from.equals(to) ? 0 : 5);
          Pass pass = scene.collect();
          assertThat(pass.getCollected()).isEqualTo(2);
          assertThat(pass.getWorkers()).isGreaterThan(2);
          assertThat(seconds(pass, "trace")).isLessThan(DEPTH * 0.005 / 8);
        });
  }

  /** As after a load by files. The shorter name comes first among an entity's incoming links. */
  @Test
  void norDoesOneWhoseLinksAllHaveOneAge() {
    Scene.play(
        2,
        SMALL_HEAPS,
        scene -> {
          RandomGenerator random = scene.world.random();
          scene.main.write(
              tx -> {
                for (int i = 0; i < DEPTH; i++) {
                  tx.put("r" + i, "T", Map.of(), ByteString.EMPTY);
                  tx.link(i == 0 ? Keys.ROOT : "r" + (i - 1), "feeds", "r" + i);
                  tx.link("r" + i, "near", "r" + random.nextInt(i + 1));
                }
              });
          draw(scene.main, "a>b>a");
          ripen(scene);
          scene.world.network().tap((from, to, frame) -> from.equals(to) ? 0 : 5);
          Pass pass = scene.collect();
          assertThat(pass.getCollected()).isEqualTo(2);
          assertThat(pass.getWorkers()).isGreaterThan(2);
          assertThat(seconds(pass, "trace")).isLessThan(DEPTH * 0.005 / 8);
        });
  }

  @Test
  void severalLotsAtOnceReadTheSameInLessTime() {
    Scene.play(
        2,
        WIDE,
        scene -> {
          drawRiver(scene);
          scene.world.network().tap((from, to, frame) -> from.equals(to) ? 0 : 20);
          readRiver(scene, 1);
          long began = scene.world.millis();
          ListMultimap<Integer, Version> inTurn = readRiver(scene, 1);
          long between = scene.world.millis();
          assertThat(readRiver(scene, 8)).isEqualTo(inTurn);
          assertThat(inTurn.keySet()).hasSize(DEPTH);
          assertThat(scene.world.millis() - between).isLessThan(between - began);
        });
  }

  private static ListMultimap<Integer, Version> readRiver(Scene scene, int lotsAtOnce) {
    Gateway gateway = scene.cluster.node(0).gateway();
    Supplier<ListMultimap<Integer, Version>> read =
        () -> {
          Deadline deadline = gateway.lane().deadline(5000);
          Views views = gateway.views();
          ListMultimap<Integer, Version> records = ArrayListMultimap.create();
          new SpanReading(gateway.reader(), lotsAtOnce)
              .live(
                  views.latest(views.branch(scene.main.id(), deadline), deadline),
                  IntStream.range(0, DEPTH)
                      .mapToObj(i -> Spans.entity("r" + i, Part.HEADER, Part.IN))
                      .toList(),
                  (record, index) -> records.put(index, record));
          return records;
        };
    return scene.world.lane().on(gateway.lane(), read::get).await();
  }

  @Test
  void sweepCallsEachShardForManyEntitiesAtOnce() {
    Scene.play(
        2,
        WIDE,
        scene -> {
          drawRiver(scene);
          drawChains(scene);
          ripen(scene);
          scene.world.network().tap((from, to, frame) -> from.equals(to) ? 0 : 5);
          AtomicLong calls = countCalls(scene);
          Pass pass = scene.collect();
          assertThat(pass.getCollected()).isEqualTo(CHAINS * CHAIN_LENGTH);
          assertThat(calls.get()).isLessThan(pass.getCollected() / 2);
        });
  }

  @Test
  void deferredGarbageKeepsItsFlagsThoughItIsTooMuchToRemember() {
    Scene.play(
        2,
        ONE_SMALL_WORKER,
        scene -> {
          drawStrays(scene);
          SimTransaction open = scene.main.strong();
          Scene.present(open, Keys.ROOT);
          assertThat(scene.collect().getDeferred()).isEqualTo(STRAYS);
          scene.world.sleep(1000);
          assertThat(scene.stored(Column.GRAPH, key -> Keys.storedPart(key) == Part.CONDEMNED))
              .as("one version on each replica")
              .isEqualTo(3 * STRAYS);

          open.rollback();
          assertThat(scene.collect().getCollected()).isEqualTo(STRAYS);
        });
  }

  @Test
  void sweepBeginsBeforeItHasLookedUpAllIds() {
    Scene.play(
        2,
        ONE_SMALL_WORKER,
        scene -> {
          drawStrays(scene);
          List<String> calls = new ArrayList<>();
          scene
              .world
              .network()
              .tap(
                  (from, to, frame) -> {
                    Stream.of("mark.names", "sweep.delete")
                        .filter(method -> Frames.calls(frame, method))
                        .forEach(calls::add);
                    return 0;
                  });
          assertThat(scene.collect().getCollected()).isEqualTo(STRAYS);
          assertThat(calls).containsSubsequence("sweep.delete", "mark.names");
        });
  }

  private static void drawStrays(Scene scene) {
    draw(scene.main, IntStream.range(0, STRAYS).mapToObj(i -> "s" + i).toArray(String[]::new));
    ripen(scene);
  }

  @Test
  void workerThatDiesCostsOnlyItsOwnShare() {
    Scene.play(
        4,
        SMALL_HEAPS,
        scene -> {
          drawRiver(scene);
          draw(scene.main, "a>b>a");
          ripen(scene);
          SimNode coordinator = scene.cluster.leaderOf(1);
          String fatalCall = scene.world.seed() % 2 == 0 ? "mark.reach" : "mark.suspects";
          Promise<String> victim = new Promise<>();
          Set<String> scanningAgain = new HashSet<>();
          scene
              .world
              .network()
              .tap(
                  (from, to, frame) -> {
                    if (victim.isDone() && Frames.calls(frame, "mark.scan")) {
                      scanningAgain.add(from);
                    } else if (!victim.isDone()
                        && !to.equals(coordinator.address())
                        && Frames.calls(frame, fatalCall)) {
                      scene.world.lane().execute(() -> victim.complete(to));
                      return SimNetwork.Tap.DROP;
                    }
                    return 0;
                  });
          scene.world.start(() -> scene.nodeAt(victim.await()).crash());
          Pass pass = scene.cluster.client(coordinator).collect(false);
          assertThat(pass.getProblem()).isEmpty();
          assertThat(pass.getDeferred()).as("what waits for the dead node's clients").isEqualTo(2);
          assertThat(scanningAgain).hasSize(1);
        });
  }

  /**
   * Any links, made in any order, so that an entity's oldest link says little of its way to root.
   */
  @Test
  void manyWorkersFindJustWhatNoBranchReaches() {
    Scene.play(
        3,
        SimSpec.of(7)
            .withRetention(Scene.RETENTION_MILLIS)
            .withShards(9, 2)
            .withRules(rules -> rules.setCollectorBytes(50_000)),
        scene -> {
          RandomGenerator random = scene.world.random();
          MutableGraph<String> model = GraphBuilder.directed().allowsSelfLoops(true).build();
          model.addNode(Keys.ROOT);
          int workersMax = 0;
          for (int round = 0; round < 4; round++) {
            List<EndpointPair<String>> cuts =
                model.edges().stream()
                    .sorted(Comparator.comparing(EndpointPair::toString))
                    .filter(each -> random.nextInt(12) == 0)
                    .toList();
            scene.main.write(
                tx -> cuts.forEach(link -> tx.unlink(link.source(), "to", link.target())));
            cuts.forEach(model::removeEdge);
            List<String> paths = new ArrayList<>();
            for (int i = 0; i < 40; i++) {
              String name = "n" + round + "-";
              String last = scene.world.pick(List.copyOf(model.nodes()));
              last = i < 4 ? Keys.ROOT : last.startsWith(name) ? last : name + i;
              StringBuilder path = new StringBuilder(last);
              for (int hops = random.nextInt(1, 40); hops > 0; hops--) {
                String next = name + random.nextInt(4000);
                model.putEdge(last, next);
                path.append(">").append(next);
                last = next;
              }
              paths.add(path.toString());
            }
            draw(scene.main, paths.toArray(String[]::new));
            scene.age();
            scene.world.sleep(2000);
            Pass pass = scene.collect();
            assertThat(pass.getRescued()).isZero();
            workersMax = Math.max(workersMax, pass.getWorkers());
            Set<String> reached = Graphs.reachableNodes(model, Keys.ROOT);
            List.copyOf(model.nodes()).stream()
                .filter(id -> !reached.contains(id))
                .forEach(model::removeNode);
            assertThat(Scene.entities(scene.main))
                .isEqualTo(reached.stream().filter(id -> !id.equals(Keys.ROOT)).sorted().toList());
          }
          assertThat(workersMax).isGreaterThan(1);
          // What has survived may happen to fit one worker.
          draw(
              scene.main,
              IntStream.range(0, 2000)
                  .mapToObj(i -> ">more" + i)
                  .collect(Collectors.joining("", Keys.ROOT, "")));
          assertThat(scene.pass(true).getWorkers()).isGreaterThan(1);
        });
  }

  @Test
  void nodeThatMissesOnePollDefersNothing() {
    Scene.play(
        4,
        SimSpec.of(5).withRetention(Scene.RETENTION_MILLIS),
        scene -> {
          draw(scene.main, "a>b");
          scene.age();
          Multiset<String> polls = HashMultiset.create();
          String coordinator = scene.cluster.leaderOf(1).address();
          String late =
              scene.cluster.nodes().stream()
                  .map(SimNode::address)
                  .filter(each -> !each.equals(coordinator))
                  .findFirst()
                  .orElseThrow();
          scene
              .world
              .network()
              .tap(
                  (from, to, frame) ->
                      to.equals(late)
                              && Frames.calls(frame, "collector.fence")
                              && polls.add(to, 1) == 1
                          ? 1200
                          : 0);
          assertThat(scene.collect().getCollected()).isEqualTo(2);
        });
  }

  @Test
  void fenceHoldsThoughEveryPollMissesSomeNode() {
    Scene.play(
        2,
        SimSpec.of(7).withRetention(Scene.RETENTION_MILLIS),
        scene -> {
          draw(scene.main, "a>b");
          scene.age();
          String coordinator = scene.status().getCoordinator();
          List<String> others =
              scene.cluster.nodes().stream()
                  .map(SimNode::address)
                  .filter(each -> !each.equals(coordinator))
                  .toList();
          Set<String> asked = new HashSet<>();
          AtomicLong rounds = new AtomicLong();
          scene
              .world
              .network()
              .tap(
                  (from, to, frame) -> {
                    if (!Frames.calls(frame, "collector.fence")) {
                      return 0;
                    } else if (!asked.add(to)) {
                      asked.retainAll(Set.of(to));
                      rounds.incrementAndGet();
                    }
                    return to.equals(others.get((int) rounds.get() % others.size())) ? 1200 : 0;
                  });
          assertThat(scene.collect().getCollected()).isEqualTo(2);
        });
  }

  @Test
  void coordinatorKeepsItsJobAndItsFindingsWhenTheFirstShardChangesLeader() {
    Scene.play(
        2,
        SimSpec.of(5).withRetention(60_000),
        scene -> {
          draw(scene.main, "root>a");
          scene.world.sleep(3000);
          assertThat(scene.collect().getWorkers()).isOne();
          SimNode first = scene.cluster.leaderOf(1);
          first.pause();
          scene.world.sleep(2000);
          first.resume();
          scene.world.sleep(300);
          assertThat(scene.cluster.leaderOf(1)).isNotSameAs(first);

          Pass pass = scene.collect();
          assertThat(pass.getNode()).isEqualTo(first.address());
          assertThat(pass.getWorkers()).as("it needs no mark").isZero();

          first.crash();
          assertThat(scene.without(first).collect().getNode()).isNotEqualTo(first.address());
        });
  }

  @Test
  void slowWorkerDelaysOnlyThePathsThroughIt() {
    Scene.play(
        2,
        SMALL_HEAPS,
        scene -> {
          drawRiver(scene);
          ripen(scene);
          List<String> slow = new ArrayList<>();
          scene
              .world
              .network()
              .tap(
                  (from, to, frame) -> {
                    if (!Frames.calls(frame, "mark.reach")) {
                      return 0;
                    } else if (slow.isEmpty()) {
                      slow.add(to);
                    }
                    return slow.contains(to) ? 200 : 2;
                  });
          Pass pass = scene.collect();
          assertThat(pass.getWorkers()).isGreaterThan(4);
          assertThat(seconds(pass, "trace")).as("in rounds it takes about 5 s").isLessThan(4.2);
        });
  }

  @Test
  void quietShardsShareAFewRoundsOfPruningAndStillPrune() {
    int shards = 600;
    Scene.play(
        1,
        SimSpec.of(3).withLanes(1).withRetention(4000).withShards(shards, 1),
        scene -> {
          draw(scene.main, "root>a");
          scene.main.write(tx -> tx.set("a", Map.of("n", 1L)));
          scene.main.write(tx -> tx.set("a", Map.of("n", 2L)));
          scene.awaitStored("props", 1, key -> Keys.storedPart(key) == Part.PROP);
          Map<Integer, Long> before = horizons(scene, shards);
          scene.world.sleep(10_000);
          assertThat(Maps.difference(before, horizons(scene, shards)).entriesDiffering())
              .hasSizeBetween(1, shards / 2);
        });
  }

  private static Map<Integer, Long> horizons(Scene scene, int shards) {
    Map<Integer, Long> pruned = new HashMap<>();
    for (int shard = 1; shard <= shards; shard++) {
      for (SimNode node : scene.cluster.nodes()) {
        if (node.gateway().router().replicaHere(shard) instanceof Replica replica) {
          pruned.put(shard, replica.horizon().getPruned());
        }
      }
    }
    return pruned;
  }

  /** Each reach also links back upstream, as a later edit, so that the river is full of cycles. */
  private static void drawRiver(Scene scene) {
    for (int from = 0; from < DEPTH; from += PER_COMMIT) {
      draw(
          scene.main,
          IntStream.range(from - 1, from + PER_COMMIT)
              .mapToObj(i -> i < 0 ? Keys.ROOT : "r" + i)
              .collect(Collectors.joining(">")));
    }
    scene.main.write(
        tx -> IntStream.range(1, DEPTH).forEach(i -> tx.link("r" + i, "back", "r" + i / 2)));
  }

  private static void drawChains(Scene scene) {
    List<String> paths = new ArrayList<>();
    for (int i = 0; i < CHAINS * CHAIN_LENGTH; i++) {
      paths.add((i % CHAIN_LENGTH == 0 ? "" : "g" + (i - 1) + ">") + "g" + i + ">r" + i);
    }
    Lists.partition(paths, 4 * PER_COMMIT)
        .forEach(some -> draw(scene.main, some.toArray(String[]::new)));
  }

  /** The pass puts off the next one that would start by itself. */
  private static void ripen(Scene scene) {
    long loaded = scene.world.millis();
    assertThat(scene.collect().getCollected()).isZero();
    scene.world.sleep(Math.max(1, loaded + RETENTION_MILLIS + 2000 - scene.world.millis()));
  }

  private static AtomicLong countCalls(Scene scene) {
    AtomicLong calls = new AtomicLong();
    scene
        .world
        .network()
        .tap(
            (from, to, frame) -> {
              calls.addAndGet(Frames.isRequest(frame) ? 1 : 0);
              return 0;
            });
    return calls;
  }

  private static double seconds(Pass pass, String step) {
    return pass.getStepsList().stream()
        .filter(each -> each.getName().equals(step))
        .mapToDouble(PassStep::getSeconds)
        .findFirst()
        .orElseThrow();
  }
}
