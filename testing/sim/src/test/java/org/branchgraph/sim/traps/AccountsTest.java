package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Random requests that each take memory in several steps, and hold it while they wait. */
class AccountsTest {
  private static final int REQUESTS = 200;
  private static final long HEAP_BYTES = 512L << 20;

  private static final class Run {
    final HeapBudget budget = new HeapBudget(HEAP_BYTES);
    long inUse;
    int finished;

    Run(World world, long stepBytesMax, long patienceMillis) {
      List<Promise<Done>> requests = new ArrayList<>();
      for (int i = 0; i < REQUESTS; i++) {
        requests.add(world.start(() -> request(world, stepBytesMax, patienceMillis)));
      }
      Promise.awaitAll(requests);
      assertThat(budget.heldBytes()).isZero();
    }

    private void request(World world, long stepBytesMax, long patienceMillis) {
      long taken = 0;
      try (Account account = budget.open()) {
        for (int step = 0; step < 4; step++) {
          long bytes = world.random().nextLong(stepBytesMax >> world.random().nextInt(8));
          Deadline patience =
              world.lane().deadline(world.random().nextLong(patienceMillis / 2, patienceMillis));
          if (!account.takeBy(bytes, patience)) {
            return;
          }
          taken += bytes;
          inUse += bytes;
          assertThat(inUse).isLessThanOrEqualTo(budget.heldBytes());
          assertThat(budget.isOver()).isFalse();
          world.sleep(world.random().nextLong(5));
        }
        finished++;
      } finally {
        inUse -= taken;
      }
    }
  }

  @Test
  void patientRequestsNeverDeadlock() {
    Seeds.run(
        30,
        world -> {
          Run run = new Run(world, 64 << 20, 3_600_000);
          assertThat(world.millis()).as("nobody waited in vain").isLessThan(60_000);
          assertThat(run.finished).isGreaterThan(REQUESTS / 2);
        });
  }

  @Test
  void impatientOnesLeaveNothingBehind() {
    Seeds.run(
        30, world -> assertThat(new Run(world, 64 << 20, 6).finished).isBetween(1, REQUESTS - 1));
  }
}
