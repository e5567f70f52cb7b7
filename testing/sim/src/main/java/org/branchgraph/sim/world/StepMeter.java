package org.branchgraph.sim.world;

import org.branchgraph.core.runtime.Fiber;

/**
 * Fails the run when one task of a node's lane handles too many records. Work takes no virtual
 * time, so a task that would stall a real lane for seconds shows in no other way.
 *
 * <p>The simulated stores count their own moves, so a loop over a store is seen whatever the core
 * counts. For what is served from memory, it goes by {@link Fiber#recordsCounted}.
 */
public final class StepMeter {
  /** Several milliseconds of a real lane. */
  private static final long READS_MAX = Long.getLong("sim.stepReads", 32_768);

  private boolean metering;
  private long countedBefore;
  private long reads;
  private long writes;

  void run(Runnable task, boolean metered) {
    metering = metered;
    countedBefore = Fiber.recordsCounted();
    reads = 0;
    writes = 0;
    task.run();
    check();
    metering = false;
  }

  /** For a task that stands for a worker thread's. */
  void exemptStep() {
    metering = false;
  }

  void countRead() {
    reads++;
    check();
  }

  void countWrites(int records) {
    writes += records;
    check();
  }

  /** Called in the midst of a task where possible, so that the stack shows the loop. */
  private void check() {
    if (!metering) {
      return;
    }
    long read = Math.max(reads, Fiber.recordsCounted() - countedBefore - writes);
    if (read > READS_MAX) {
      metering = false;
      throw new AssertionError(
          "one step of a lane has read %s records and written %s".formatted(read, writes));
    }
  }
}
