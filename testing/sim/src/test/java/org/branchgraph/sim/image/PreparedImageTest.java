package org.branchgraph.sim.image;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.image.EntityImageTest.awaitImage;
import static org.branchgraph.sim.image.EntityImageTest.awaitRoster;
import static org.branchgraph.sim.image.EntityImageTest.requireAllAsStored;
import static org.branchgraph.sim.image.EntityImageTest.servedShare;
import static org.branchgraph.sim.world.SimNetwork.Tap.DROP;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.PrepareRequest;
import org.branchgraph.api.PrepareState;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.image.ImageCalls;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.junit.jupiter.api.Test;

/** An image is there before its forks are read, and outlasts its keeper and its holders. */
class PreparedImageTest {
  private static final long HOUR = 3_600_000;
  private static final int MANY = 100;

  @Test
  void manyForksGetAnImageUnreadAndKeepItForHours() {
    Seeds.run(
        1,
        world -> {
          River river = River.withRoomForEntities(world, HOUR);
          List<SimBranch> forks = forkMany(river, "night");
          world.sleep(5000);
          assertThat(holders(river)).isNotEmpty();

          world.sleep(HOUR + 60_000);
          List<String> scanned = calleesOf(river, ImageCalls.EXTRACT);
          assertThat(servedShare(river, forks.getLast())).isGreaterThan(0.9);
          assertThat(scanned).isEmpty();
        });
  }

  @Test
  void theCommandWaitsForImagesOfEntitiesAndLinksAtTheNewestForks() {
    Seeds.run(
        2,
        world -> {
          River river = new River(world, HOUR, River.INHERITED_BYTES, 1 << 20);
          assertThat(prepare(river, "main")).isEqualTo(PrepareState.getDefaultInstance());
          assertThat(ClientError.codeOf(() -> prepare(river, "none")))
              .isEqualTo(ErrorCode.NOT_FOUND);
          SimBranch old = forkMany(river, "old").getFirst();
          IntStream.range(0, world.pick(List.of(1, 10)))
              .forEach(_ -> river.main.write(river::changeEntities));
          SimBranch fork = forkMany(river, "new").getFirst();

          assertThat(prepare(river, world.pick(List.of("main", fork.name()))).getParts())
              .isEqualTo(2);

          List<String> scanned = calleesOf(river, ImageCalls.EXTRACT);
          assertThat(servedShare(river, fork)).isGreaterThan(0.9);
          SimTransaction walker = fork.weak();
          IntStream.range(0, 2).forEach(_ -> walker.traverse(River.whole(true)));
          walker.rollback();
          assertThat(river.cluster.nodes())
              .anyMatch(node -> node.images().counts().lists.served() > 0);
          River.requireAsListed(fork.weak(), River.whole(true));
          assertThat(scanned).isEmpty();
          requireAllAsStored(river, fork.weak());
          requireAllAsStored(river, old.weak());
        });
  }

  @Test
  void theCommandConnectsTheNodesOfForksAndTellsThemWhereTheImageIs() {
    Seeds.run(
        2,
        world -> {
          River river = River.withRoomForEntities(world, HOUR);
          SimBranch fork = forkMany(river, "night").getFirst();
          List<List<String>> pings = new ArrayList<>();
          world
              .network()
              .tap(
                  (from, to, frame) -> {
                    if (Frames.calls(frame, "net.ping")) {
                      pings.add(List.of(from, to));
                    }
                    return 0;
                  });

          prepare(river, "main");

          CatalogView map = river.leaderOf(fork).gateway().router().map();
          for (String from : nodesOf(map, fork)) {
            for (String to : nodesOf(map, river.main)) {
              assertThat(from.equals(to) || pings.contains(List.of(from, to))).isTrue();
            }
            assertThat(EntityImageTest.layoutAt(river, river.nodeAt(from)).getHoldersList())
                .isNotEmpty();
          }
        });
  }

  private static List<String> nodesOf(CatalogView map, SimBranch branch) {
    return map.shardsOf(branch.id()).stream()
        .flatMap(shard -> shard.getMembersList().stream())
        .map(member -> member.getNode())
        .distinct()
        .toList();
  }

  @Test
  void theCommandWaitsForColdNodesOnceThereAreManyForks() {
    Seeds.run(
        2,
        world -> {
          River river = River.withRoomForEntities(world, HOUR);
          SimNode cold = world.pick(river.cluster.nodes());
          CompletableFuture<Done> warm = new CompletableFuture<>();
          List<BooleanSupplier> warmUps = new ArrayList<>();
          cold.warmUpWith(wanted -> warmUps.add(wanted) ? warm : null);
          world.sleep(10_000);
          cold.stop();
          cold.start();
          world.sleep(10_000);
          river.main.fork("lone");
          prepare(river, "main");
          assertThat(warmUps).isEmpty();

          forkMany(river, "night");
          var prepared =
              world.start(() -> assertThat(prepare(river, "main").getProblemsList()).isEmpty());
          world.sleep(30_000);
          assertThat(prepared.isDone()).isFalse();
          assertThat(warmUps).singleElement().matches(BooleanSupplier::getAsBoolean);
          warm.complete(Done.DONE);

          prepared.await();
          prepare(river, "main");
          assertThat(warmUps).hasSize(1);
        });
  }

  @Test
  void nodesWithoutForksStopWarmingUpFirst() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(21));
          Map<String, BooleanSupplier> wanted = new HashMap<>();
          CompletableFuture<Done> warm = new CompletableFuture<>();
          for (SimNode node : cluster.nodes()) {
            node.warmUpWith(still -> wanted.put(node.address(), still) == null ? warm : null);
            node.stop();
            node.start();
          }
          cluster.awaitHealthy();
          world.sleep(10_000);
          List<String> names = IntStream.range(0, MANY).mapToObj(i -> "night" + i).toList();
          CatalogView map = cluster.node(0).gateway().router().map();
          Set<String> withForks =
              cluster.client().branch("main").forkMany(names, 0).stream()
                  .flatMap(fork -> map.shardsOf(fork.id()).getFirst().getMembersList().stream())
                  .map(member -> member.getNode())
                  .collect(Collectors.toSet());
          var request = PrepareRequest.newBuilder().setName("main").build();
          while (wanted.size() < cluster.nodes().size()) {
            cluster.client().call(BranchesGrpc.getPrepareMethod(), request);
          }

          world.sleep(40_000);
          assertThat(withForks).hasSizeLessThan(wanted.size());
          assertThat(Maps.filterValues(wanted, BooleanSupplier::getAsBoolean).keySet())
              .isEqualTo(withForks);
          world.sleep(25_000);
          assertThat(wanted.values()).noneMatch(BooleanSupplier::getAsBoolean);
        });
  }

  @Test
  void theCommandCountsNodesWhoseWarmUpWasCutShort() {
    Seeds.run(
        1,
        world -> {
          River river = River.withRoomForEntities(world, HOUR);
          SimNode cold = world.pick(river.cluster.nodes());
          cold.warmUpWith(_ -> CompletableFuture.failedFuture(new IllegalStateException()));
          world.sleep(10_000);
          cold.stop();
          cold.start();
          world.sleep(10_000);
          forkMany(river, "night");

          assertThat(prepare(river, "main").getColdNodes()).isEqualTo(1);
        });
  }

  @Test
  void forksOfAnEmptyPastLeaveTheImageToTheOthers() {
    Seeds.run(
        1,
        world -> {
          River river = River.withRoomForEntities(world, HOUR);
          SimBranch fork = forkMany(river, "night").getFirst();
          prepare(river, "main");
          List<String> names = IntStream.range(0, MANY).mapToObj(i -> "empty" + i).toList();
          SimBranch empty = river.main.forkMany(names, river.emptyAt).getFirst();
          prepare(river, "main");

          List<String> scanned = calleesOf(river, ImageCalls.EXTRACT);
          assertThat(servedShare(river, fork)).isGreaterThan(0.9);
          assertThat(scanned).isEmpty();
          assertThat(empty.<List<?>>read(SimTransaction::scan)).hasSize(1);
        });
  }

  @Test
  void theCommandSaysWhyThereIsNoImage() {
    Seeds.run(
        1,
        world -> {
          River river = new River(world, HOUR, 2 << 10);
          river.main.fork("fork");
          assertThat(prepare(river, "main").getProblemsList())
              .first()
              .asString()
              .contains("holders");
        });
  }

  @Test
  void aLostHolderIsReplacedBeforeAnyRead() {
    Seeds.run(
        2,
        world -> {
          River river = River.withRoomForEntities(world, HOUR);
          SimBranch fork = forkMany(river, "night").getFirst();
          world.sleep(10_000);
          List<SimNode> before = holders(river);

          world.pick(before).crash();
          world.sleep(20_000);

          assertThat(holders(river)).hasSameSizeAs(before);
          servedShare(river, fork);
          assertThat(servedShare(river, fork)).isGreaterThan(0.9);
          requireAllAsStored(river, fork.weak());
        });
  }

  @Test
  void anImageOutlastsItsKeeperAndReturnsToItWithoutAScan() {
    Seeds.run(
        4,
        world -> {
          River river = new River(world, HOUR, 80 << 10, 1 << 20);
          river.main.write(tx -> tx.create("note", "Table", Map.of("rows", "x".repeat(300 << 10))));
          List<String> keepers = calleesOf(river, ImageCalls.DEMAND);
          SimBranch fork = forkMany(river, "night").getFirst();
          river.main.write(river::changeEntities);
          world.sleep(10_000);
          SimNode keeper = river.nodeAt(keepers.getFirst());
          SimBranch later = river.main.fork("later");
          awaitImage(river, later);
          boolean holdsToo = holders(river).contains(keeper);
          List<String> scanned = calleesOf(river, ImageCalls.EXTRACT);

          Runnable end = fail(river, keeper);
          world.sleep(world.pick(List.of(8000L, 50_000L)));
          SimClient client =
              river.cluster.client(river.cluster.node(keeper == river.cluster.node(0) ? 1 : 0));
          SimBranch main = client.branch(river.main);
          main.write(river::changeEntities);
          List<SimBranch> forks =
              List.of(main.fork("last"), client.branch(later), client.branch(fork));
          requireServedAndRight(river, forks);
          end.run();
          world.sleep(world.pick(List.of(2000L, 70_000L)));
          requireServedAndRight(river, forks.reversed());

          assertThat(holdsToo || scanned.isEmpty()).as("no shard was scanned").isTrue();
          awaitRoster(river, fork);
          fork.write(tx -> tx.set("note", Map.of("flow", 1)));
          assertThat(
                  ClientError.codeOf(() -> fork.write(tx -> tx.set("reach/7", Map.of("flow", 1)))))
              .isEqualTo(ErrorCode.NOT_FOUND);
        });
  }

  /** On a busy cluster, the scans of a repair take a minute. Here they never end. */
  @Test
  void anImageIsWholeSoonAfterAPartitionWithoutAScanOrFurtherKeepers() {
    Seeds.run(
        4,
        world -> {
          River river = River.withRoomForEntities(world, HOUR);
          List<String> keepers = calleesOf(river, ImageCalls.DEMAND);
          SimBranch fork = forkMany(river, "night").getFirst();
          world.sleep(10_000);
          SimNode keeper = river.nodeAt(keepers.getFirst());
          SimNode cut = world.chance(0.5) ? keeper : world.pick(holders(river));
          world.network().tap((_, _, frame) -> Frames.calls(frame, ImageCalls.EXTRACT) ? DROP : 0);
          Set<String> adopters = new HashSet<>();
          world
              .network()
              .tap(
                  (from, _, frame) -> {
                    if (Frames.calls(frame, ImageCalls.ADOPT) && !from.equals(keeper.address())) {
                      adopters.add(from);
                    }
                    return 0;
                  });

          cutOff(river, cut);
          world.sleep(world.random().nextLong(15_000, 30_000));
          world.network().heal();
          world.sleep(10_000);

          servedShare(river, fork);
          assertThat(servedShare(river, fork)).isGreaterThan(0.95);
          assertThat(adopters).hasSizeLessThanOrEqualTo(cut == keeper ? 1 : 0);
          requireAllAsStored(river, fork.weak());
        });
  }

  @Test
  void aHolderThatComesBackIsFirstToldOfTheChangesThatItHasMissed() {
    Seeds.run(
        2,
        world -> {
          River river = River.withRoomForEntities(world, HOUR);
          SimBranch fork = forkMany(river, "night").getFirst();
          world.sleep(10_000);
          IntStream.range(0, 3).forEach(_ -> river.main.write(river::changeEntities));
          SimBranch later = river.main.fork("later");
          List<String> deaf = new ArrayList<>();
          List<SimNode> holders = holders(river);
          Runnable allowScans =
              world
                  .network()
                  .tap((_, _, frame) -> Frames.calls(frame, ImageCalls.EXTRACT) ? DROP : 0);
          Runnable hear =
              world
                  .network()
                  .tap(
                      (_, to, frame) -> {
                        boolean marks = Frames.calls(frame, ImageCalls.MARK);
                        if (marks && deaf.isEmpty()) {
                          deaf.add(to);
                        }
                        return marks && deaf.contains(to) ? DROP : 0;
                      });
          for (int tries = 0; deaf.isEmpty(); tries++) {
            assertThat(tries).as("passes before the image is widened").isLessThan(30);
            servedShare(river, later);
            world.sleep(1000);
          }
          world.sleep(12_000);
          requireAllAsStored(river, later.weak());
          hear.run();
          world.sleep(8000);
          if (holders.contains(river.leaderOf(later)) || holders.contains(river.leaderOf(fork))) {
            // Under these reads it gives its part up, which only a scan can replace.
            allowScans.run();
          }

          requireServedAndRight(river, List.of(later, fork));
        });
  }

  @Test
  void aLateHolderServesOnIfItsPartCannotBeMoved() {
    Seeds.run(
        2,
        world -> {
          River river = River.withRoomForEntities(world, HOUR);
          SimBranch fork = river.settledFork();
          awaitImage(river, fork);
          String late = EntityImageTest.layoutAt(river, river.leaderOf(fork)).getHolders(0);
          int[] scans = {0};
          world
              .network()
              .tap(
                  (from, to, frame) -> {
                    if (Frames.calls(frame, ImageCalls.EXTRACT)) {
                      scans[0]++;
                      return DROP;
                    }
                    return to.equals(late) && Frames.calls(frame, ImageCalls.READ) ? 10 : 0;
                  });

          for (long end = world.millis() + 120_000; world.millis() < end; world.sleep(2000)) {
            assertThat(servedShare(river, fork)).isGreaterThan(0.9);
          }
          assertThat(scans[0]).isPositive();
          requireAllAsStored(river, fork.weak());
        });
  }

  private static void requireServedAndRight(River river, List<SimBranch> forks) {
    for (SimBranch fork : forks) {
      requireAllAsStored(river, fork.weak());
      awaitImage(river, fork);
      requireAllAsStored(river, fork.weak());
    }
  }

  /** Crashes the node or cuts it off, and returns what ends that. */
  private static Runnable fail(River river, SimNode node) {
    if (river.world.chance(0.5)) {
      node.crash();
      return node::start;
    }
    cutOff(river, node);
    return river.world.network()::heal;
  }

  private static void cutOff(River river, SimNode node) {
    river
        .world
        .network()
        .partition(
            List.of(node.address()),
            river.cluster.nodes().stream()
                .filter(other -> other != node)
                .map(SimNode::address)
                .toList());
  }

  private static List<SimBranch> forkMany(River river, String prefix) {
    return river.main.forkMany(IntStream.range(0, MANY).mapToObj(i -> prefix + i).toList(), 0);
  }

  private static List<SimNode> holders(River river) {
    return river.cluster.nodes().stream()
        .filter(node -> node.isUp() && node.images().heldBytes() > 0)
        .toList();
  }

  /** The list grows with each such call. */
  private static List<String> calleesOf(River river, Method<?, ?> method) {
    List<String> callees = new ArrayList<>();
    river
        .world
        .network()
        .tap(
            (from, to, frame) -> {
              if (Frames.calls(frame, method)) {
                callees.add(to);
              }
              return 0;
            });
    return callees;
  }

  private static PrepareState prepare(River river, String branch) {
    PrepareRequest request = PrepareRequest.newBuilder().setName(branch).setIncoming(true).build();
    PrepareState state;
    do {
      state = river.cluster.client().call(BranchesGrpc.getPrepareMethod(), request);
    } while (state.getUnderWay());
    return state;
  }
}
