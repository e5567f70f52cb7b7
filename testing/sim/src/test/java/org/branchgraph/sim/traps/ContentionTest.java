package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Get;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

class ContentionTest {
  private static final int ENTITIES = 300;
  private static final int SECONDS = 15;
  private static final int EDITS_PER_SECOND = 500;
  private static final int EDITS_PER_TRANSFER = 20;
  private static final List<String> RING = List.of("a", "b", "c");

  @Test
  void transfersAmongBusyEntitiesOnManyShardsDoNotPileUp() {
    Seeds.run(
        4,
        world -> {
          List<Long> millis = play(world, 0);
          assertThat(millis.get(millis.size() * 9 / 10)).isLessThan(500);
        });
  }

  @Test
  void aBacklogOfTransfersDrainsWhileNewOnesCome() {
    Seeds.run(4, world -> assertThat(play(world, 200).getLast()).isLessThan(SECONDS * 1000));
  }

  @Test
  void aLeaseHoldsUpOnlyThoseWhoWriteWhatWasRead() {
    Stage.play(
        stage -> {
          stage.main.write(tx -> tx.set(stage.left, Map.of("level", 1)));
          SimTransaction linker = stage.via(0).weak();
          linker.get(stage.left);
          linker.link(stage.left, "feeds", stage.right);
          SimTransaction setter = stage.via(0).weak();
          setter.get(stage.left);
          setter.set(stage.left, Map.of("level", 2));
          stage.via(2).strong().get(stage.left);

          Promise<Long> set = stage.attempt(setter::commit);
          linker.commit();
          stage.world.sleep(20);

          assertThat(set.isDone()).isFalse();
          assertThat(set.await()).isPositive();
        });
  }

  @Test
  void anEntityThatIsAlwaysBeingWrittenServesManyTransfersAndStarvesNoWriter() {
    Seeds.run(
        4,
        world -> {
          SimBranch main =
              SimCluster.start(world, SimSpec.of(6).withShards(6, 1)).client().branch("main");
          List<String> ids = IntStream.range(0, ENTITIES).mapToObj(i -> "e" + i).toList();
          main.write(tx -> ids.forEach(id -> tx.create(id, "Account", Map.of("amount", 0))));
          world.network().setDelay(1, 1);
          List<Promise<Long>> edits = new ArrayList<>();
          List<Promise<Long>> transfers = new ArrayList<>();
          for (int i = 0; i < 3000; i++) {
            String other = ids.get(1 + i % (ENTITIES - 1));
            SimTransaction tx = main.weak();
            if (i % 4 == 0) {
              tx.link("e0", "feeds", other);
            } else {
              tx.set("e0", Map.of("level", i));
            }
            edits.add(timed(world, tx::commit));
            if (i % 5 == 0) {
              List<String> read = i % 2 == 0 ? List.of("e0", other) : List.of(other, "e0");
              transfers.add(timed(world, () -> main.write(each -> raiseFirst(each, read))));
            }
            world.sleep(2);
          }

          assertThat(Collections.max(Promise.awaitAll(transfers))).isLessThan(300);
          assertThat(Collections.max(Promise.awaitAll(edits))).isLessThan(100);
          assertThat(main.<Long>read(tx -> tx.number("e0", "amount"))).isEqualTo(300);
        });
  }

  @Test
  void aWriterOfSeveralBusyEntitiesDoesNotWaitOutTheLeasesOfThoseWhoWaitForIt() {
    Seeds.run(
        4,
        world -> {
          SimBranch main =
              SimCluster.start(world, SimSpec.of(3).withShards(5, 1)).client().branch("main");
          List<String> ids = IntStream.range(0, 8).mapToObj(i -> "e" + i).toList();
          main.write(tx -> ids.forEach(id -> tx.create(id, "Account", Map.of("amount", 0))));
          long end = world.millis() + 5000;
          List<Promise<Integer>> transfers = new ArrayList<>();
          for (int client = 0; client < 4; client++) {
            transfers.add(
                repeat(world, end, () -> main.write(tx -> raiseFirst(tx, some(world, ids, 2)))));
          }
          List<Promise<Integer>> writes = new ArrayList<>();
          for (int client = 0; client < 3; client++) {
            writes.add(repeat(world, end, () -> setLevels(main, some(world, ids, 3))));
          }

          assertThat(Collections.min(Promise.awaitAll(transfers))).isGreaterThan(140);
          assertThat(Collections.min(Promise.awaitAll(writes))).isGreaterThan(140);
        });
  }

  private static Promise<Integer> repeat(World world, long untilMillis, Runnable work) {
    return world
        .lane()
        .spawn(
            () -> {
              int times = 0;
              for (; world.millis() < untilMillis; times++) {
                work.run();
              }
              return times;
            });
  }

  private static List<String> some(World world, List<String> ids, int count) {
    List<String> shuffled = new ArrayList<>(ids);
    Collections.shuffle(shuffled, world.random());
    return shuffled.subList(0, count);
  }

  private static void setLevels(SimBranch branch, List<String> ids) {
    SimTransaction tx = branch.weak();
    ids.forEach(id -> tx.set(id, Map.of("level", 1)));
    tx.commit();
  }

  private static Promise<Long> timed(World world, Runnable work) {
    long began = world.millis();
    return world
        .lane()
        .spawn(
            () -> {
              work.run();
              return world.millis() - began;
            });
  }

  private static void raiseFirst(SimTransaction tx, List<String> ids) {
    var first = tx.get(Get.newBuilder().addAllIds(ids).build()).getFirst().getEntity();
    tx.set(first.getId(), Map.of("amount", first.getProps(0).getValue().getInteger() + 1));
  }

  @Test
  void leasesAreNotSpentOnThoseWhoseTimeHasRunOut() {
    Seeds.run(
        4,
        world -> {
          SimBranch main =
              SimCluster.start(world, SimSpec.of(3)).client().withTimeout(1000).branch("main");
          main.write(tx -> tx.create("hot", "Account", Map.of("amount", 0)));
          world.network().setDelay(2, 4);
          List<Promise<Done>> work = new ArrayList<>();
          List<Long> millis = new ArrayList<>();
          for (int i = 0; i < 1400; i++) {
            work.add(
                world.start(
                    () -> {
                      long began = world.millis();
                      main.write(
                          tx -> tx.set("hot", Map.of("amount", tx.number("hot", "amount") + 1)));
                      millis.add(world.millis() - began);
                    }));
            world.sleep(i < 600 ? 0 : 40);
          }
          Promise.awaitAll(work);

          assertThat(millis.getLast()).isLessThan(500);
        });
  }

  @Test
  @KnownIssue(
      cause = "each takes its turn for a few round trips, and only then may the next one read",
      failsWith = "the refused transactions")
  void transactionsThatComeFasterThanOneEntityServesThemAreNotRefused() {
    Seeds.run(
        1,
        world -> {
          SimBranch main =
              SimCluster.start(world, SimSpec.of(3)).client().withTimeout(2000).branch("main");
          main.write(tx -> tx.create("hot", "Account", Map.of("amount", 0)));
          world.network().setDelay(2, 4);
          List<Promise<Long>> work = new ArrayList<>();
          List<ErrorCode> errors = new ArrayList<>();
          for (int i = 0; i < 1000; i++) {
            SimTransaction tx = main.strong();
            Runnable raise =
                () -> {
                  raiseFirst(tx, List.of("hot"));
                  tx.commit();
                };
            work.add(timed(world, () -> errors.add(ClientError.codeOf(raise))));
            world.sleep(2);
          }
          Promise.awaitAll(work);

          assertThat(errors.stream().filter(ErrorCode.UNAVAILABLE::equals).count())
              .as("the refused transactions")
              .isZero();
        });
  }

  @Test
  void aCrowdThatOneEntityCannotServeWithinATimeoutIsToldToQueueAgainAndAllCommits() {
    Seeds.run(
        2,
        world -> {
          SimBranch main =
              SimCluster.start(world, SimSpec.of(3)).client().withTimeout(2000).branch("main");
          main.write(tx -> tx.create("hot", "Account", Map.of("amount", 0)));
          world.network().setDelay(2, 4);
          Promise.awaitAll(
              IntStream.range(0, 400).mapToObj(i -> world.start(() -> runRaise(main))).toList());

          assertThat(main.strong().number("hot", "amount")).isEqualTo(400);
        });
  }

  /** As the clients' {@code run}, which repeats no other refusal. */
  private static void runRaise(SimBranch main) {
    while (true) {
      SimTransaction tx = main.strong();
      try {
        raiseFirst(tx, List.of("hot"));
        tx.commit();
        return;
      } catch (ClientError error) {
        if (error.code() != ErrorCode.CONFLICT && !error.isContended()) {
          throw error;
        }
      }
    }
  }

  @Test
  void theQueueThatAnOutageLeavesAtABusyEntityIsGoneTenSecondsLater() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(3, 1));
          SimBranch main = cluster.client(cluster.node(0)).branch("main");
          List<String> ids = IntStream.range(0, ENTITIES).mapToObj(i -> "e" + i).toList();
          main.write(tx -> ids.forEach(id -> tx.create(id, "Account", Map.of("amount", 0))));
          world.network().setDelay(1, 2);
          long healed = world.millis() + 30_000;
          List<SimNode> majority = List.of(cluster.node(1), cluster.node(2));
          majority.forEach(SimNode::crash);
          world.lane().schedule(30_000, () -> majority.forEach(SimNode::start));
          List<Promise<Long>> late = new ArrayList<>();
          for (int i = 0; world.millis() < healed + 12_000; i++) {
            List<String> read = List.of("e0", ids.get(1 + i % (ENTITIES - 1)));
            Runnable transfer =
                () -> {
                  SimTransaction tx = main.strong();
                  raiseFirst(tx, read);
                  tx.commit();
                };
            boolean counts = world.millis() > healed + 10_000;
            Promise<Long> took =
                timed(world, counts ? transfer : () -> ClientError.codeOf(transfer));
            late.addAll(counts ? List.of(took) : List.of());
            world.sleep(25);
          }

          assertThat(Collections.max(Promise.awaitAll(late))).isLessThan(100);
        });
  }

  @Test
  void transfersThatWaitForEachOtherInARingKeepMoving() {
    Seeds.run(
        4,
        world -> {
          SimBranch main =
              SimCluster.start(world, SimSpec.of(3).withShards(3, 1)).client().branch("main");
          main.write(tx -> RING.forEach(id -> tx.create(id, "Account", Map.of("amount", 0))));
          long alone = ringMillis(world, main, 1);
          long together = ringMillis(world, main, 12);
          assertThat(together).isLessThan(7 * alone);
        });
  }

  /** The virtual time of 240 transfers that each read one entity, and only then the next. */
  private static long ringMillis(World world, SimBranch branch, int clients) {
    long began = world.millis();
    List<Promise<Done>> work = new ArrayList<>();
    for (int client = 0; client < clients; client++) {
      work.add(
          world.start(
              () -> {
                for (int i = 0; i < 240 / clients; i++) {
                  int first = world.random().nextInt(RING.size());
                  String from = RING.get(first);
                  String to = RING.get((first + 1) % RING.size());
                  branch.write(
                      tx -> {
                        tx.set(from, Map.of("amount", tx.number(from, "amount") - 1));
                        tx.set(to, Map.of("amount", tx.number(to, "amount") + 1));
                      });
                }
              }));
    }
    Promise.awaitAll(work);
    return world.millis() - began;
  }

  /** Returns the virtual time that each transfer took, sorted. */
  private static List<Long> play(World world, int backlog) {
    SimBranch main =
        SimCluster.start(world, SimSpec.of(6).withShards(6, 1)).client().branch("main");
    List<String> ids = IntStream.range(0, ENTITIES).mapToObj(i -> "e" + i).toList();
    main.write(tx -> ids.forEach(id -> tx.create(id, "Account", Map.of("amount", 0))));
    world.network().setDelay(1, 8);

    List<Long> millis = new ArrayList<>();
    List<Promise<Done>> work = new ArrayList<>();
    for (int i = 0; i < SECONDS * EDITS_PER_SECOND; i++) {
      work.add(world.start(() -> edit(world, main)));
      for (int n = i == 0 ? backlog : i % EDITS_PER_TRANSFER == 0 ? 1 : 0; n > 0; n--) {
        work.add(world.start(() -> millis.add(transfer(world, main))));
      }
      world.sleep(1000 / EDITS_PER_SECOND);
    }
    Promise.awaitAll(work);

    world.network().heal();
    assertThat(main.<Long>read(tx -> ids.stream().mapToLong(id -> tx.number(id, "amount")).sum()))
        .isZero();
    millis.sort(null);

    return millis;
  }

  private static void edit(World world, SimBranch main) {
    SimTransaction tx = main.weak();
    tx.set(skewed(world), Map.of("level", world.millis()));
    tx.commit();
  }

  /** Reads four entities and moves an amount between two. Returns the virtual time that it took. */
  private static long transfer(World world, SimBranch main) {
    Set<String> drawn = new LinkedHashSet<>();
    while (drawn.size() < 4) {
      drawn.add(skewed(world));
    }
    List<String> ids = List.copyOf(drawn);
    long began = world.millis();
    main.write(
        tx -> {
          var found = tx.get(Get.newBuilder().addAllIds(ids).build());
          for (int i = 0; i < 2; i++) {
            long amount = found.get(i).getEntity().getProps(0).getValue().getInteger();
            tx.set(ids.get(i), Map.of("amount", amount + 2 * i - 1));
          }
        });
    return world.millis() - began;
  }

  /** About as a Zipf distribution would. */
  private static String skewed(World world) {
    return "e" + ((int) Math.pow(ENTITIES + 1, world.random().nextDouble()) - 1);
  }
}
