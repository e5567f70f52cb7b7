package org.branchgraph.sim.image;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Found;
import org.branchgraph.api.FramePage;
import org.branchgraph.api.Get;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.ReadFrame;
import org.branchgraph.api.Request;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.image.ImageCalls;
import org.branchgraph.core.image.ImageCounts;
import org.branchgraph.core.image.ImageLayout;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.junit.jupiter.api.Test;

/** What a fork inherits of single entities is the same with an image as without. */
class EntityImageTest {
  private static final long HOUR = 3_600_000;
  private static final int ROOM_FOR_A_ROSTER = 80 << 10;

  @Test
  void forksAtOtherStampsAndOfForksReadTheirOwnEntities() {
    Seeds.run(
        2,
        world -> {
          River river = River.withRoomForEntities(world, HOUR);
          List<SimBranch> forks = new ArrayList<>(List.of(river.main.fork("early")));
          long beforeImage = river.main.write(river::changeEntities);
          river.main.write(river::changeEntities);
          SimBranch imaged = river.main.fork("imaged");
          awaitImage(river, imaged);
          imaged.write(river::changeEntities);
          SimBranch nested = imaged.fork("nested");
          nested.write(river::changeEntities);
          long between = river.main.write(river::changeEntities);
          river.main.write(river::changeEntities);
          forks.addAll(List.of(imaged, nested, river.main.fork("late")));

          for (SimBranch fork : forks) {
            awaitImage(river, fork);
            requireAllAsStored(river, fork.weak());
          }
          requireAllAsStored(river, river.main.forkAt("between", between).strong());
          requireAllAsStored(river, imaged.at(beforeImage));
          for (String id : river.changedIds()) {
            // What one fork has cached must not reach another for which it differs.
            forks.forEach(fork -> requireAsStored(fork.weak(), List.of(id)).rollback());
          }
        });
  }

  @Test
  void editsLearnWithoutAReadWhichEntitiesTheirForksInherit() {
    Seeds.run(
        2,
        world -> {
          River river = new River(world, HOUR, ROOM_FOR_A_ROSTER);
          List<SimBranch> forks = new ArrayList<>();
          for (int i = 0; i < 4; i++) {
            river.main.write(river::changeEntities);
            String born = "reach/" + (5000 + i);
            String dead = "reach/" + (4999 + i);
            river.main.write(
                tx -> {
                  tx.create(born, "Reach", Map.of());
                  if (tx.get(dead) != null) {
                    tx.delete(dead);
                  }
                });
            forks.add(river.main.fork("fork" + i));
          }
          forks.get(1).write(river::changeEntities);
          forks.get(1).write(tx -> tx.delete("reach/5001"));
          forks.add(forks.get(1).fork("nested"));
          Collections.shuffle(forks, world.random());
          forks.forEach(fork -> awaitRoster(river, fork));

          List<String> ids = new ArrayList<>(river.changedIds());
          ids.addAll(
              List.of(
                  "reach/5000",
                  "reach/5001",
                  "reach/5002",
                  "reach/5003",
                  "reach/05",
                  "reach/",
                  "reach/4294967301",
                  "reach/7",
                  River.id(7)));
          for (SimBranch fork : forks) {
            for (String id : ids) {
              boolean exists =
                  fork.read(tx -> tx.get(get(List.of(id), true))).getFirst().hasEntity();
              assertThat(ClientError.codeOf(() -> fork.write(tx -> tx.set(id, Map.of("flow", 1)))))
                  .as(id)
                  .isEqualTo(exists ? null : ErrorCode.NOT_FOUND);
              assertThat(
                      ClientError.codeOf(() -> fork.write(tx -> tx.create(id, "Reach", Map.of()))))
                  .as(id)
                  .isEqualTo(exists ? ErrorCode.ALREADY_EXISTS : null);
            }
          }
        });
  }

  @Test
  void aRosterListsNumbersWithManyGapsAndIdsWithoutNumbers() {
    Seeds.run(
        1,
        world -> {
          River river = new River(world, HOUR, ROOM_FOR_A_ROSTER, 1 << 20);
          List<String> ids =
              IntStream.range(0, 5000)
                  .mapToObj(i -> "plot/" + i + (i % 20 == 0 ? "x" : ""))
                  .toList();
          Set<String> made =
              ids.stream().filter(_ -> world.chance(0.5)).collect(toCollection(TreeSet::new));
          river.main.write(tx -> made.forEach(id -> tx.create(id, "Plot", Map.of())));
          SimBranch fork = river.main.fork("fork");
          awaitRoster(river, fork);

          for (String id : ids.subList(0, 400)) {
            assertThat(ClientError.codeOf(() -> fork.write(tx -> tx.set(id, Map.of("flow", 1)))))
                .as(id)
                .isEqualTo(made.contains(id) ? null : ErrorCode.NOT_FOUND);
          }
          assertThat(river.cluster.nodes())
              .filteredOn(node -> node.images().heldBytes() == 0)
              .allMatch(node -> node.images().limitBytes() == ROOM_FOR_A_ROSTER);
        });
  }

  @Test
  void aBlindSetCannotTakeAnInheritedEntityPastTheLimit() {
    Seeds.run(
        1,
        world -> {
          River river = new River(world, HOUR, ROOM_FOR_A_ROSTER);
          Map<String, String> nearlyAll = Map.of("rows", "x".repeat(Limits.PROPS_BYTES_MAX - 1000));
          Map<String, SimBranch> forks = new TreeMap<>();
          Consumer<String> largeInOneFork =
              id -> {
                river.main.write(tx -> tx.set(id, nearlyAll));
                forks.put(id, river.main.fork("fork" + forks.size()));
                river.main.write(tx -> tx.set(id, Map.of("rows", "")));
              };
          largeInOneFork.accept(River.id(1));
          river.main.write(tx -> tx.set(River.id(2), nearlyAll));
          SimBranch imaged = river.main.fork("imaged");
          forks.put(River.id(2), imaged);
          awaitRoster(river, imaged);
          largeInOneFork.accept(River.id(3));
          awaitRoster(river, river.main.fork("last"));

          List<String> overgrown = new ArrayList<>();
          forks.forEach(
              (id, fork) -> {
                awaitRoster(river, fork);
                if (ClientError.codeOf(
                        () -> fork.write(tx -> tx.set(id, Map.of("more", "x".repeat(2000)))))
                    != ErrorCode.INVALID_ARGUMENT) {
                  overgrown.add(id);
                }
              });
          assertThat(overgrown).isEmpty();
        });
  }

  @Test
  void largeEntitiesAndHubsAreReadFromTheirShards() {
    Seeds.run(
        1,
        world -> {
          River river = new River(world, HOUR, River.INHERITED_BYTES, 1 << 20);
          river.main.write(
              tx -> {
                tx.create("survey", "Table", Map.of("rows", "x".repeat(3 << 20)));
                tx.create("series", "Table", Map.of("rows", "x".repeat(300 << 10)));
                tx.create("note", "Table", Map.of("rows", "x".repeat(17 << 10)));
              });
          SimBranch fork = river.main.fork("fork");
          awaitImage(river, fork);
          for (String id : List.of("survey", "series", "note", River.LAKE)) {
            assertThat(requireAsStored(fork.weak(), List.of(id)).get(id)).isNotNull();
          }
        });
  }

  @Test
  void inheritedFramesAreTheSameFromAnImage() {
    Seeds.run(
        2,
        world -> {
          River river = River.withRoomForEntities(world, HOUR);
          river.main.write(river::changeEntities);
          river.main.write(
              tx -> tx.create("series", "Table", Map.of("rows", "x".repeat(300 << 10))));
          SimBranch parent = river.main.fork("parent");
          parent.write(river::changeEntities);
          SimBranch fork = parent.fork("fork");
          List<String> entities = inheritedIds(fork, false);
          List<String> links = inheritedIds(fork, true);
          assertThat(entities).hasSizeGreaterThan(River.REACHES).contains("series");
          assertThat(links).hasSizeGreaterThan(2 * River.REACHES);
          awaitImage(river, fork);
          int[] scans = {0};
          world
              .network()
              .tap(
                  (from, to, frame) -> {
                    scans[0] += Frames.calls(frame, ImageCalls.SCAN) ? 1 : 0;
                    return 0;
                  });

          assertThat(inheritedIds(fork, false)).isEqualTo(entities);
          assertThat(inheritedIds(fork, true)).isEqualTo(links);
          assertThat(scans[0]).isPositive();
        });
  }

  @Test
  void forksMadeOneByOneShareOneImageAlsoWhileNewOnesKeepComing() {
    Seeds.run(
        1,
        world -> {
          River river = River.withRoomForEntities(world, HOUR);
          SimBranch early = river.main.fork("early");
          river.main.write(river::changeEntities);
          awaitImage(river, river.main.fork("imaged"));

          for (int i = 0; i < 8; i++) {
            SimBranch newest = river.main.fork("new" + i);
            Promise<Done> read = world.start(() -> servedShare(river, newest));
            servedShare(river, early);
            read.await();
            world.sleep(2000);
          }
          assertThat(servedShare(river, early)).isGreaterThan(0.9);
        });
  }

  @Test
  void aLostPartIsReplacedWhileTheOthersServe() {
    Seeds.run(
        2,
        world -> {
          River river = River.withRoomForEntities(world, HOUR);
          SimBranch fork = river.settledFork();
          SimNode gateway = river.leaderOf(fork);
          awaitImage(river, fork);
          ImageLayout before = layoutAt(river, gateway);
          assertThat(before.getHoldersCount()).isGreaterThan(1);
          String keeper = keeperOf(river, fork);
          int lost = before.getHolders(0).equals(keeper) ? 1 : 0;

          river.nodeAt(before.getHolders(lost)).crash();
          assertThat(servedShare(river, fork)).isBetween(0.3, 0.9);
          awaitImage(river, fork);

          ImageLayout after = layoutAt(river, gateway);
          assertThat(after.getImage()).isEqualTo(before.getImage());
          assertThat(after.getHolders(1 - lost)).isEqualTo(before.getHolders(1 - lost));
        });
  }

  @Test
  void aPartMovesOffAHolderThatAnswersLateAndIsServedThroughout() {
    Seeds.run(
        2,
        world -> {
          River river = River.withRoomForEntities(world, HOUR);
          SimBranch fork = river.settledFork();
          SimNode gateway = river.leaderOf(fork);
          awaitImage(river, fork);
          ImageLayout before = layoutAt(river, gateway);
          String late = before.getHolders(0);
          world
              .network()
              .tap(
                  (from, to, frame) ->
                      to.equals(late) && Frames.calls(frame, ImageCalls.READ) ? 10 : 0);

          for (long end = world.millis() + 25_000; world.millis() < end; world.sleep(500)) {
            assertThat(servedShare(river, fork)).isGreaterThan(0.9);
          }
          assertThat(layoutAt(river, gateway).getHoldersList())
              .contains(before.getHolders(1))
              .doesNotContain(late);
        });
  }

  @Test
  void aPausedHolderCostsAReadOnlyAHedge() {
    Seeds.run(
        2,
        world -> {
          River river = River.withRoomForEntities(world, HOUR);
          SimBranch fork = river.settledFork();
          SimNode gateway = river.leaderOf(fork);
          awaitImage(river, fork);
          river.nodeAt(layoutAt(river, gateway).getHolders(0)).pause();

          for (int reach = 0; reach < River.REACHES; reach++) {
            long began = world.millis();
            SimTransaction tx = fork.weak();
            assertThat(tx.get(get(List.of(River.id(reach)), false)).getFirst().hasEntity())
                .isTrue();
            tx.rollback();
            assertThat(world.millis() - began).isLessThan(100);
          }
        });
  }

  @Test
  void aHolderThatStallsCostsItsFirstReadTenMillisecondsAndTheOthersNothing() {
    Seeds.run(
        2,
        world -> {
          River river = River.withRoomForEntities(world, HOUR);
          SimBranch fork = river.settledFork();
          awaitImage(river, fork);
          SimNode holder = river.nodeAt(layoutAt(river, river.leaderOf(fork)).getHolders(0));
          long usual = timeReads(river, fork, 300).getLast();
          world
              .network()
              .tap(
                  (from, to, frame) ->
                      to.equals(holder.address()) && Frames.calls(frame, ImageCalls.READ)
                          ? 250
                          : 0);

          List<Long> millis = timeReads(river, fork, 40);

          assertThat(millis.getLast()).isBetween(8L, usual + 12);
          assertThat(millis.get(36)).isLessThan(8);
        });
  }

  @Test
  void whenAllHoldersAreLateFewReadsGoToTheShards() {
    Seeds.run(
        2,
        world -> {
          River river = River.withRoomForEntities(world, HOUR);
          SimBranch fork = river.settledFork();
          awaitImage(river, fork);
          world
              .network()
              .tap(
                  (from, to, frame) ->
                      Frames.calls(frame, ImageCalls.READ) ? world.random().nextInt(10, 100) : 0);
          ImageCounts.Kind counts = river.leaderOf(fork).images().counts().entities;
          long served = counts.served();
          long missed = counts.missed();

          Promise.awaitAll(
              Stream.generate(() -> world.start(() -> timeReads(river, fork, 100)))
                  .limit(50)
                  .toList());

          assertThat(counts.served() - served).isGreaterThan(1000);
          assertThat(counts.missed() - missed).isLessThan((counts.served() - served) / 4);
        });
  }

  /** Of reads one after another, the shortest first. */
  private static List<Long> timeReads(River river, SimBranch fork, int reads) {
    List<Long> millis = new ArrayList<>();
    SimTransaction tx = fork.weak();
    for (int i = 0; i < reads; i++) {
      long began = river.world.millis();
      assertThat(tx.get(get(List.of(river.anyReach()), false)).getFirst().hasEntity()).isTrue();
      millis.add(river.world.millis() - began);
    }
    tx.rollback();
    Collections.sort(millis);
    return millis;
  }

  @Test
  void aHolderThatComesToLeadForksGivesItsPartUpOnceTheyAreAtWork() {
    Seeds.run(
        2,
        world -> {
          River river = River.withRoomForEntities(world, HOUR);
          SimBranch fork = river.settledFork();
          SimNode gateway = river.leaderOf(fork);
          awaitImage(river, fork);
          SimNode holder = river.nodeAt(layoutAt(river, gateway).getHolders(0));
          assertThat(holder.images().limitBytes()).isGreaterThan(River.INHERITED_BYTES);
          ShardStatus shard = river.cluster.shardOf(fork, River.LAKE);
          if (!shard.getReplicasList().contains(holder.name())) {
            MoveRequest.Builder move =
                MoveRequest.newBuilder()
                    .setShard(shard.getId())
                    .setFrom(shard.getLeader())
                    .setTo(holder.name());
            river.cluster.client().call(ClusterGrpc.getMoveReplicaMethod(), move.build());
            world.sleep(5000);
          }

          river.cluster.replication().usurp(shard.getId(), holder.address());
          world.sleep(2500);
          assertThat(river.cluster.leaderOf(shard.getId())).isSameAs(holder);
          assertThat(holder.images().limitBytes()).isGreaterThan(River.INHERITED_BYTES);

          SimBranch busy = river.cluster.client(holder).branch(fork);
          river.cluster.replication().usurp(shard.getId(), holder.address());
          for (int i = 0; i < 1000; i++) {
            String id = "new" + i;
            world.start(() -> busy.write(tx -> tx.create(id, "T", Map.of())));
            world.sleep(3);
          }
          assertThat(river.cluster.leaderOf(shard.getId())).isSameAs(holder);
          assertThat(holder.images().limitBytes()).isEqualTo(River.INHERITED_BYTES);
        });
  }

  @Test
  void readsAreRightUnderFaultsWhileMainChangesAndIsPruned() {
    Seeds.run(
        4,
        world -> {
          River river = River.withRoomForEntities(world, 30_000);
          List<SimBranch> forks = new ArrayList<>(List.of(river.main.fork("first")));
          awaitImage(river, forks.getFirst());
          Nemesis nemesis = Nemesis.start(river.cluster, Nemesis.someFaults(world), 8000);
          int compared = 0;
          for (int step = 0; step < 30; step++) {
            try {
              world.pick(List.of(river.main, world.pick(forks))).write(river::changeEntities);
              if (step % 3 == 0) {
                forks.add(world.pick(List.of(river.main, world.pick(forks))).fork("f" + step));
              }
              List<String> ids = new ArrayList<>(river.changedIds());
              Stream.generate(river::anyReach).limit(200).forEach(ids::add);
              requireAsStored(world.pick(forks).weak(), ids).rollback();
              compared++;
            } catch (ClientError refused) {
              world.sleep(1000);
            }
            world.sleep(1000);
          }
          nemesis.stop();
          assertThat(compared).isGreaterThan(10);
        });
  }

  static void awaitImage(River river, SimBranch fork) {
    for (int tries = 0; servedShare(river, fork) < 0.9; tries++) {
      assertThat(tries).as("passes before an image serves them").isLessThan(30);
      river.world.sleep(2000);
    }
  }

  static void awaitRoster(River river, SimBranch fork) {
    LongSupplier checks =
        () ->
            river.cluster.nodes().stream().mapToLong(node -> node.images().counts().checks()).sum();
    long before = checks.getAsLong();
    for (int tries = 0; checks.getAsLong() < before + 1000; tries++) {
      assertThat(tries).as("passes before a roster serves them").isLessThan(30);
      for (List<String> ids : Lists.partition(River.ids().subList(100, River.REACHES), 16)) {
        fork.write(tx -> ids.forEach(tx::keep));
      }
      river.world.sleep(2000);
    }
  }

  /** Reads all reaches. */
  static double servedShare(River river, SimBranch fork) {
    ToLongFunction<ToLongFunction<ImageCounts.Kind>> sum =
        count ->
            river.cluster.nodes().stream()
                .filter(SimNode::isUp)
                .map(node -> node.images().counts().entities)
                .mapToLong(count)
                .sum();
    long served = -sum.applyAsLong(ImageCounts.Kind::served);
    long missed = -sum.applyAsLong(ImageCounts.Kind::missed);
    SimTransaction tx = fork.weak();
    Lists.partition(River.ids(), 16).forEach(ids -> tx.get(get(ids, false)));
    tx.rollback();
    served += sum.applyAsLong(ImageCounts.Kind::served);
    missed += sum.applyAsLong(ImageCounts.Kind::missed);
    return (double) served / Math.max(1, served + missed);
  }

  static ImageLayout layoutAt(River river, SimNode node) {
    Branch main = requireNonNull(node.gateway().catalog().view().branch(river.main.id()));
    return node.imageReaders().stream()
        .map(reader -> reader.entities(main))
        .filter(Objects::nonNull)
        .findAny()
        .orElseThrow();
  }

  /** Empty if the fork's leader is the keeper. */
  static String keeperOf(River river, SimBranch fork) {
    String[] keeper = {""};
    Runnable stop =
        river
            .world
            .network()
            .tap(
                (from, to, frame) -> {
                  keeper[0] = Frames.calls(frame, ImageCalls.DEMAND) ? to : keeper[0];
                  return 0;
                });
    river.world.sleep(1000);
    servedShare(river, fork);
    stop.run();
    return keeper[0];
  }

  static void requireAllAsStored(River river, SimTransaction tx) {
    List<String> many =
        Stream.concat(river.changedIds().stream(), River.ids().stream()).limit(1000).toList();
    assertThat(tx.get(get(many, false)))
        .isEqualTo(Lists.transform(tx.get(get(many, true)), EntityImageTest::withoutContent));
    requireAsStored(requireAsStored(tx, River.ids()), river.changedIds()).rollback();
  }

  /** A read with content uses neither the cache nor an image. */
  private static SimTransaction requireAsStored(SimTransaction tx, List<String> all) {
    for (List<String> ids : Lists.partition(all, 10)) {
      List<Found> found = tx.get(get(ids, false));
      assertThat(found)
          .isEqualTo(Lists.transform(tx.get(get(ids, true)), EntityImageTest::withoutContent));
    }
    return tx;
  }

  private static Found withoutContent(Found found) {
    return found.hasEntity()
        ? found.toBuilder()
            .setEntity(found.getEntity().toBuilder().clearContent())
            .setContentSize(found.getEntity().getContent().size())
            .build()
        : found;
  }

  private static Get get(List<String> ids, boolean content) {
    return Get.newBuilder().addAllIds(ids).setLinks(true).setContent(content).build();
  }

  private static List<String> inheritedIds(SimBranch fork, boolean links) {
    SimTransaction tx = fork.weak();
    ReadFrame.Builder read =
        ReadFrame.newBuilder().setPart(ReadFrame.Part.INHERITED).setLinks(links);
    List<String> ids = new ArrayList<>();
    do {
      FramePage page = tx.send(Request.newBuilder().setFrame(read)).getFrame();
      page.getFramesList().forEach(frame -> ids.addAll(frame.getIdsList()));
      read.setCursor(page.getCursor());
    } while (!read.getCursor().isEmpty());
    tx.rollback();
    return ids;
  }
}
