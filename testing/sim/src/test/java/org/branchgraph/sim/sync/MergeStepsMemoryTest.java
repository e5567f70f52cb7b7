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
  private static final Map<String, ByteString> OUTLINE =
      Map.of("outline", ByteString.copyFrom(new byte[MEGABYTE / 16]));

  @Test
  void linksCountWhileTheyAreSearchedForWhatIsCutOff() {
    play(
        site -> {
          site.branch("wet").write(tx -> tx.unlink("root", "contains", "r0"));
          site.branch("main")
              .write(
                  tx ->
                      IntStream.range(0, 64)
                          .forEach(i -> tx.link("r0", "feeds", "r1", "k" + i, OUTLINE)));
        },
        MEGABYTE);
  }

  @Test
  void recordsCountManyTimesOnTheirWayToTheSpool() {
    play(
        site ->
            site.branch("wet")
                .write(
                    tx -> IntStream.range(0, 64).forEach(i -> tx.create("basin" + i, "", OUTLINE))),
        32 * MEGABYTE);
  }

  /** A dry run, since the copy of an outcome would hide the peak of the comparison. */
  private static void play(Consumer<Site> edits, long peakMin) {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(3));
          site.populate("main", "r", 2);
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
