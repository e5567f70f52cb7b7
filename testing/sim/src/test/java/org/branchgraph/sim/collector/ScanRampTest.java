package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.branchgraph.core.collector.mark.ScanRamp;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pacer;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Two dozen workers want pages from one lane, each of which takes 10 ms. */
class ScanRampTest {
  private static final long PAGE_NANOS = 10_000_000;
  private static final int PAGES_EACH = 10;

  private static final class Scans {
    long threadNanos;

    Scans(World world, boolean withClients) {
      Lane lane = world.newHost("node:1").boot().newLane();
      Pacer pacer = new Pacer(List.of(lane), () -> threadNanos);
      if (withClients) {
        pacer.noteRequest();
        lane.every(100, pacer::noteRequest);
      }
      ScanRamp ramp = new ScanRamp(lane, pacer);
      for (int worker = 0; worker < 24; worker++) {
        lane.execute(() -> lane.start(() -> fetchPages(ramp)));
      }
    }

    private void fetchPages(ScanRamp ramp) {
      for (int pages = 0; pages < PAGES_EACH; ) {
        pages += ramp.run(() -> threadNanos += PAGE_NANOS).isPresent() ? 1 : 0;
      }
    }
  }

  @Test
  void besideClientsTheScansBeginGentlyAndAllEnd() {
    Seeds.run(
        2,
        world -> {
          Scans scans = new Scans(world, true);
          world.sleep(1000);
          assertThat(scans.threadNanos).isBetween(5 * PAGE_NANOS, 10 * PAGE_NANOS);
          world.sleep(12_000);
          assertThat(scans.threadNanos).isEqualTo(24 * PAGES_EACH * PAGE_NANOS);
        });
  }

  @Test
  void withoutClientsNothingWaits() {
    Seeds.run(
        2,
        world -> {
          Scans scans = new Scans(world, false);
          world.sleep(1000);
          assertThat(scans.threadNanos).isEqualTo(24 * PAGES_EACH * PAGE_NANOS);
        });
  }
}
