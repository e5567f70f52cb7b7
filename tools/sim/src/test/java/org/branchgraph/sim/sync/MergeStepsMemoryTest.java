package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

/** What a merge holds besides the pages of its source's changes is counted too. */
class MergeStepsMemoryTest {
  private static final int MEGABYTE = 1 << 20;

  @Test
  void theTargetsChangesCountWhileTheyAreSearchedForCuts() {
    play(
        site -> {
          site.branch("wet").write(tx -> IntStream.range(0, 200).forEach(i -> tx.unlink("root", "contains", "r" + i)));
          addOutlines(site, "main");
        },
        MEGABYTE);
  }

  @Test
  void recordsCountManyTimesOnTheirWayToTheSpool() {
    play(site -> addOutlines(site, "wet"), 32 * MEGABYTE);
  }

  private static void addOutlines(Site site, String branch) {
    site.branch(branch)
        .write(
            tx ->
                IntStream.range(0, 64)
                    .forEach(
                        i ->
                            tx.create(
                                "basin" + i,
                                "",
                                Map.of("outline", ByteString.copyFrom(new byte[MEGABYTE / 16])))));
  }

  /** The peak is that of the comparison, since the copy of the outcome has always been counted. */
  private static void play(Consumer<Site> edits, long peakMin) {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(3));
          site.populate("main", "r", 200);
          site.branch("main").fork("wet");
          edits.accept(site);
          world.sleep(1000);
          world.network().setDelay(1, 5);
          Merges merges = new Merges(site);

          var merge =
              world.start(
                  () ->
                      merges.run(
                          merges.request("wet", "main").setPieceRecords(60).setDryRun(true)));
          long peak = 0;
          while (!merge.isDone()) {
            peak = Math.max(peak, heldBytes(site));
            world.sleep(1);
          }

          merge.await();
          assertThat(peak).as("the most that was counted").isGreaterThan(peakMin);
          assertThat(heldBytes(site)).isZero();
        });
  }

  private static long heldBytes(Site site) {
    return site.cluster.nodes().stream().mapToLong(node -> node.gateway().heap().heldBytes()).sum();
  }
}
