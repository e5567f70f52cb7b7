package org.branchgraph.sim.world;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.junit.jupiter.api.Test;

/** A node of 64 MiB may hold 8 MiB outside its budget. */
class HeapWatchTest {
  private static final int MIB = 1 << 20;

  @Test
  void resultsThatAreKeptUnpaidFailTheRun() {
    assertThatThrownBy(() -> play((lane, account) -> keepResults(lane, () -> {})))
        .hasMessageContaining("results of HeapWatchTest");
  }

  @Test
  void resultsThatArePaidForDoNot() {
    assertThatCode(() -> play((lane, account) -> keepResults(lane, () -> account.add(MIB))))
        .doesNotThrowAnyException();
  }

  @Test
  void norDoResultsThatAreDropped() {
    assertThatCode(() -> play((lane, account) -> repeat(20, () -> result(lane))))
        .doesNotThrowAnyException();
  }

  @Test
  void fibersWithoutBoundFailTheRun() {
    assertThatThrownBy(
            () -> play((lane, account) -> repeat(5000, () -> lane.start(() -> lane.sleep(100)))))
        .hasMessageContaining("fibers of");
  }

  private static void keepResults(Lane lane, Runnable pay) {
    List<long[]> kept = new ArrayList<>();
    while (kept.size() < 20) {
      pay.run();
      kept.add(result(lane));
    }
  }

  private static long[] result(Lane lane) {
    return lane.offload(() -> new long[MIB / Long.BYTES]).await();
  }

  private static void repeat(int times, Runnable work) {
    for (int i = 0; i < times; i++) {
      work.run();
    }
  }

  private static void play(BiConsumer<Lane, Account> work) {
    World.run(
        1,
        world -> {
          SimProcess process = world.newHost("node").boot();
          HeapBudget budget = new HeapBudget(64 * MIB);
          process.heap().holdTo(budget);
          Lane lane = process.newLane();
          lane.execute(() -> lane.start(() -> work.accept(lane, budget.open())));
          world.sleep(1000);
        });
  }
}
