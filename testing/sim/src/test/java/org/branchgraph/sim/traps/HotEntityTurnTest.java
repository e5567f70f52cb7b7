package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;
import static org.branchgraph.sim.traps.WideMain.IDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.api.Begin;
import org.branchgraph.api.Found;
import org.branchgraph.api.Get;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Nemesis.Fault;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** The next reader of a busy entity goes on as soon as the commit before it is decided. */
class HotEntityTurnTest {
  @Test
  void oneEntityServesATransactionInLittleMoreThanThreeRoundTripsBetweenNodes() {
    Seeds.run(
        1,
        world -> {
          world.giveCachesRoom();
          Transfers transfers = new Transfers(world, new WideMain(world, 9, 16), IDS);
          // With the links' own delays, that is 1.75 ms.
          world.network().setRoundTripMillis(1);
          world.sleep(3000);
          transfers.start(32);
          world.sleep(3000);
          assertThat(transfers.committed / 3).as("a second").isGreaterThan(130);
          transfers.stopAndCheck();
        });
  }

  @Test
  void whatIsReadBeforeADecisionIsAppliedIsWhatTheStampShowsLater() {
    Set<Fault> faults = Set.of(Fault.USURPER, Fault.CRASH, Fault.LOSS, Fault.SPLIT, Fault.DELAY);
    Seeds.run(
        4,
        world -> {
          WideMain wide = new WideMain(world, world.pick(List.of(3, 5)), 6);
          Transfers transfers = new Transfers(world, wide, IDS.subList(0, 7));
          transfers.start(5);
          Nemesis nemesis = Nemesis.start(wide.cluster, faults, 1500);
          world.sleep(5000);
          nemesis.stop();
          transfers.stopAndCheck();
        });
  }

  @Test
  void aReaderSeesAPrepareOnceItIsDecidedAndNeverOneThatAborts() {
    Stage.play(
        stage -> {
          SimTransaction writer = stage.via(2).strong();
          writer.get(stage.right);
          List.of(stage.left, stage.right).forEach(id -> writer.set(id, Map.of("level", 1)));
          boolean aborts = stage.world.chance(0.5);
          if (aborts) {
            stage.main.write(tx -> tx.set(stage.right, Map.of("level", 5)));
          }
          stage.delay(2, ShardCalls.DECIDE, stage.leftShard, 20);
          Promise<Long> commit = stage.attempt(writer::commit);
          while (!commit.isDone()) {
            stage.world.sleep(1);
          }
          stage.world.sleep(3);
          stage.cluster.nodes().forEach(node -> node.host().setDiskMillis(400));

          long began = stage.world.millis();
          SimTransaction reader =
              stage.via(0).begin(Begin.newBuilder().setStrong(true).setStampOnDemand(true));
          assertThat(reader.number(stage.left, "level")).isEqualTo(commit.await() == 0 ? 0 : 1);
          if (commit.await() != 0) {
            assertThat(stage.world.millis() - began).as("without the disk").isLessThan(200);
          }
        });
  }

  /** Each reads four gauges, and moves a unit from the first of all to the second that it read. */
  private static final class Transfers {
    private record Sight(long stamp, Get get, List<Found> found) {}

    int committed;
    private final World world;
    private final WideMain wide;
    private final List<String> ids;
    private final List<Promise<Done>> users = new ArrayList<>();
    private final List<Sight> sights = new ArrayList<>();
    private boolean stopped;

    Transfers(World world, WideMain wide, List<String> ids) {
      this.world = world;
      this.wide = wide;
      this.ids = ids;
    }

    void start(int clients) {
      for (int i = 0; i < clients; i++) {
        SimNode node = wide.cluster.node(i % wide.cluster.nodes().size());
        SimBranch main = wide.cluster.client(node).withStampsOnDemand(true).branch(wide.main);
        users.add(world.start(() -> keepTransferring(main)));
      }
    }

    void stopAndCheck() {
      stopped = true;
      Promise.awaitAll(users);
      List<Found> all = wide.main.read(tx -> tx.get(Get.newBuilder().addAllIds(ids).build()));
      assertThat(all.stream().mapToLong(Transfers::levelOf).sum()).as("the sum").isZero();
      assertThat(committed).isPositive();
      for (Sight sight : sights) {
        SimTransaction past = wide.main.at(sight.stamp());
        assertThat(past.get(sight.get())).isEqualTo(sight.found());
        past.rollback();
      }
    }

    private void keepTransferring(SimBranch main) {
      while (!stopped) {
        if (codeOf(() -> main.write(this::transfer)) == null) {
          committed++;
        } else {
          world.sleep(100);
        }
      }
    }

    private void transfer(SimTransaction tx) {
      List<String> read = new ArrayList<>(ids.subList(0, 1));
      while (read.size() < 4) {
        read.add(world.pick(ids.stream().filter(id -> !read.contains(id)).toList()));
      }
      Get get = Get.newBuilder().addAllIds(read).build();
      List<Found> found = tx.get(get);
      sights.add(new Sight(tx.readsHoldAt(), get, found));
      tx.set(read.get(0), Map.of("level", levelOf(found.get(0)) - 1));
      tx.set(read.get(1), Map.of("level", levelOf(found.get(1)) + 1));
    }

    private static long levelOf(Found found) {
      return found.getEntity().getProps(0).getValue().getInteger();
    }
  }
}
