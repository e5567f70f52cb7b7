package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.branchgraph.api.Begin;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Found;
import org.branchgraph.api.Get;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** The night's share of {@code main}, from clients that are far away. */
class HotEntityTest {
  private static final int ENTITIES = 4000;
  private static final int SECONDS = 30;

  /** Draws are as from so many entities. The cold ones stand in for each other. */
  private static final double DRAWN_FROM = 400_000;

  private static final double FULL_BASIN = 24_000_000;

  /** Edits of the others hardly ever meet a transfer, and are left out. */
  private static final int EDITED = 8;

  private static final int EDITS_PER_MILLI = 4;

  @Test
  void skewLengthensTheSlowestTransfersByLittleMoreThanOneRetry() {
    Seeds.run(
        2,
        world -> {
          SimBranch main = start(world);
          Load uniform = new Load(world, main, 20, false).play();
          Load skewed = new Load(world, main, 20, true).play();

          assertThat(skewed.refusals).isZero();
          assertThat(skewed.conflicts).isLessThan(skewed.transfers.size() / 100);
          assertThat(percentile(skewed.transfers, 99))
              .isLessThan(percentile(uniform.transfers, 99) * 9 / 4);
          assertThat(percentile(skewed.edits, 99)).isLessThan(60);
        });
  }

  @Test
  void onTheFullBasinSkewDoesNotDoubleTheSlowestTransfers() {
    Seeds.run(
        2,
        world -> {
          SimBranch main = start(world);
          Load uniform = new Load(world, main, 20, false).play();
          Load skewed = new Load(world, main, 20, true).onFullBasin().play();
          assertThat(skewed.refusals).isZero();
          assertThat(percentile(skewed.transfers, 99))
              .isLessThan(2 * percentile(uniform.transfers, 99));
        });
  }

  @Test
  void nodesThatAreAsFarApartAsTheirClientsRefuseNobody() {
    Seeds.run(
        2,
        world -> {
          SimBranch main = start(world);
          world.network().setRoundTripMillis(10);
          Load load = new Load(world, main, 10, true).onFullBasin().play();
          assertThat(load.refusals).isZero();
          assertThat(load.conflicts).isLessThan(load.transfers.size() / 40);
          assertThat(percentile(load.transfers, 75)).isLessThan(200);
        });
  }

  @Test
  void noQueueBuildsUpWhereTheReadersCouldNotEachHaveTheEntityAlone() {
    Seeds.run(
        2,
        world -> {
          Load load = new Load(world, start(world), 40, true).play();

          assertThat(load.refusals).isZero();
          assertThat(percentile(load.transfers, 99)).isLessThan(1000);
        });
  }

  @Test
  void transactionsThatOnlyReadABusyEntityShareItAndNoneConflicts() {
    Seeds.run(
        2,
        world -> {
          SimBranch main = start(world);
          Load load = new Load(world, main, 20, true);
          load.edit("e0");
          for (int i = 1; i <= 1000; i++) {
            String own = "e" + i;
            load.edits.add(load.timed(() -> load.edit("e0")));
            load.transfers.add(load.timed(() -> load.copy("e0", own)));
            world.sleep(2);
          }

          assertThat(percentile(load.transfers, 99)).isLessThan(150);
          assertThat(percentile(load.edits, 99)).isLessThan(100);
        });
  }

  private static SimBranch start(World world) {
    SimSpec spec = SimSpec.of(6).withShards(12, 1).withRules(rules -> rules.setBalance(false));
    SimBranch main = SimCluster.start(world, spec).client().branch("main");
    main.write(
        tx ->
            IntStream.range(0, ENTITIES)
                .forEach(i -> tx.create("e" + i, "Account", Map.of("amount", 0))));
    world.sleep(4000);
    return main;
  }

  private static long percentile(List<Promise<Long>> millis, int percent) {
    List<Long> sorted = Promise.awaitAll(millis).stream().sorted().toList();
    return sorted.get(sorted.size() * percent / 100);
  }

  /** Each second, 4,000 weak edits, and 100 transfers that read four entities and write two. */
  private static final class Load {
    final List<Promise<Long>> transfers = new ArrayList<>();
    final List<Promise<Long>> edits = new ArrayList<>();
    int conflicts;
    int refusals;

    private final World world;
    private final SimBranch main;
    private final long roundTripMillis;
    private final boolean skewed;
    private double drawnFrom = DRAWN_FROM;

    Load(World world, SimBranch main, long roundTripMillis, boolean skewed) {
      this.world = world;
      this.main = main;
      this.roundTripMillis = roundTripMillis;
      this.skewed = skewed;
    }

    Load onFullBasin() {
      drawnFrom = FULL_BASIN;
      return this;
    }

    Load play() {
      for (int milli = 0; milli < SECONDS * 1000; milli++) {
        for (int i = 0; i < EDITS_PER_MILLI; i++) {
          int entity = draw();
          if (entity < EDITED) {
            edits.add(timed(() -> edit("e" + entity)));
          }
        }
        if (world.chance(0.1)) {
          transfers.add(timed(this::transfer));
        }
        world.sleep(1);
      }
      Promise.awaitAll(transfers);
      return this;
    }

    private int draw() {
      if (!skewed) {
        return world.random().nextInt(ENTITIES);
      }
      int rank = (int) (0.7 * Math.pow(drawnFrom, world.random().nextDouble()) - 0.7);
      return rank < ENTITIES ? rank : world.random().nextInt(ENTITIES / 4, ENTITIES);
    }

    private void edit(String id) {
      SimTransaction tx = main.weak();
      tx.set(id, Map.of("level", world.millis()));
      try {
        fromAfar(tx::commit);
      } catch (ClientError error) {
        refusals++;
      }
    }

    private void copy(String from, String to) {
      SimTransaction tx = main.strong();
      tx.set(to, Map.of("amount", fromAfar(() -> tx.number(from, "amount"))));
      fromAfar(tx::commit);
    }

    private void transfer() {
      Set<String> drawn = new LinkedHashSet<>();
      while (drawn.size() < 4) {
        drawn.add("e" + draw());
      }
      for (int retries = 0; ; retries++) {
        SimTransaction tx = main.begin(Begin.newBuilder().setStrong(true).setRetries(retries));
        try {
          List<Found> found = fromAfar(() -> tx.get(Get.newBuilder().addAllIds(drawn).build()));
          for (int i = 0; i < 2; i++) {
            long amount = found.get(i).getEntity().getProps(0).getValue().getInteger();
            tx.set(found.get(i).getEntity().getId(), Map.of("amount", amount + 2 * i - 1));
          }
          fromAfar(tx::commit);
          return;
        } catch (ClientError error) {
          if (error.code() != ErrorCode.CONFLICT) {
            refusals++;
            return;
          }
          conflicts++;
        }
      }
    }

    private <T> T fromAfar(Supplier<T> call) {
      world.sleep(roundTripMillis / 2);
      try {
        return call.get();
      } finally {
        world.sleep(roundTripMillis / 2);
      }
    }

    private Promise<Long> timed(Runnable work) {
      long began = world.millis();
      return world
          .lane()
          .spawn(
              () -> {
                work.run();
                return world.millis() - began;
              });
    }
  }
}
