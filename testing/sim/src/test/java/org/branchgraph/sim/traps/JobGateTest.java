package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.JobGate;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

class JobGateTest {
  private static final int WIDTH = 2;
  private static final int WAITING_MAX = 100;

  private static final class Jobs {
    final World world;
    final HeapBudget heap = new HeapBudget(64 << 20);
    final JobGate gate;
    final Promise<Done> repaired = new Promise<>();
    int begun;

    Jobs(World world) {
      this.world = world;
      gate = new JobGate(world.lane(), heap, WIDTH, WAITING_MAX);
    }

    Promise<Done> stuck(Object subject) {
      return world.start(
          () ->
              gate.pass(
                  subject,
                  () -> {
                    begun++;
                    return repaired.await();
                  }));
    }

    Promise<Done> quick(long timeoutMillis) {
      return world.start(
          () -> gate.pass("healthy", world.lane().deadline(timeoutMillis), () -> Done.DONE));
    }
  }

  @Test
  void oneSubjectTakesNeitherAllPlacesNorAllOfTheQueue() {
    Seeds.run(
        1,
        world -> {
          Jobs jobs = new Jobs(world);
          List<Promise<Done>> stuck =
              IntStream.range(0, 2 * WAITING_MAX).mapToObj(_ -> jobs.stuck("lost")).toList();
          assertThat(jobs.quick(600).settle()).isNull();
          world.sleep(10_000);
          assertThat(jobs.begun).isEqualTo(WIDTH);
          jobs.repaired.complete(Done.DONE);
          assertThat(stuck)
              .filteredOn(job -> job.settle() == null)
              .hasSize(WIDTH + WAITING_MAX - 1);
          assertThat(jobs.heap.heldBytes()).isZero();
        });
  }

  @Test
  void jobsWithoutAPlaceArePaidForAndLeaveMostOfTheHeapAlone() {
    Seeds.run(
        1,
        world -> {
          Jobs jobs = new Jobs(world);
          List<Promise<Done>> stuck =
              IntStream.range(0, WAITING_MAX).mapToObj(jobs::stuck).toList();
          world.sleep(60_000);
          assertThat(jobs.begun).isBetween(16, 40);
          assertThat(jobs.heap.heldBytes())
              .isEqualTo((jobs.begun - WIDTH) * jobs.heap.heapBytes() / 128);
          jobs.repaired.complete(Done.DONE);
          Promise.awaitAll(stuck);
          assertThat(jobs.heap.heldBytes()).isZero();
        });
  }

  @Test
  void withoutMemoryNoJobIsDisplacedAndAWaiterLeavesAtItsDeadline() {
    Seeds.run(
        1,
        world -> {
          Jobs jobs = new Jobs(world);
          Account others = jobs.heap.open();
          others.add(jobs.heap.heapBytes() / 2);
          IntStream.range(0, WIDTH).mapToObj(jobs::stuck).forEach(_ -> {});
          Promise<Done> patient = jobs.quick(60_000);
          Promise<Done> hurried = jobs.quick(2000);
          world.sleep(2100);
          assertThat(hurried.failure()).hasMessageContaining("timed out behind other long jobs");
          assertThat(patient.isDone()).isFalse();
          others.close();
          assertThat(patient.settle()).isNull();
        });
  }
}
