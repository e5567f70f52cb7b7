package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.api.TokenRole;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimUser;
import org.junit.jupiter.api.Test;

/** Another cluster's clock, or a lost history's, is ahead. Only an admin moves this one there. */
class ForeignClockTest {
  private static final long HOUR_MILLIS = 3_600_000;

  @Test
  void aForkOfAMirrorLeavesThePartnersOwnStampsAlone() {
    withAMirrorAhead(
        HOUR_MILLIS,
        pair -> {
          long before = pair.target.populate("main", "before", 1);

          assertThatThrownBy(() -> pair.target.branch("origin/main").fork("study"))
              .hasMessageContaining("--allow-clock-leap");
          assertThatThrownBy(() -> writer(pair.target).branch("origin/main").forkWithLeap("study"))
              .hasMessageContaining("role ADMIN");

          assertClockStayed(pair.target, before);
          assertThat(pair.target.branchNames()).doesNotContain("study");
        });
  }

  @Test
  void onceAnAdminHasAllowedTheLeapAnyWriterForks() {
    withAMirrorAhead(
        HOUR_MILLIS,
        pair -> {
          long forkedAt =
              pair.target.branch("origin/main").forkWithLeap("study").info().getForkedAt();
          pair.world.sleep(5000);
          writer(pair.target).branch("origin/main").fork("second");

          assertThat(pair.target.populate("second", "own", 1)).isGreaterThan(forkedAt);
          assertThat(pair.target.graph("second").entities()).containsKeys("reach0", "own0");
        });
  }

  @Test
  void aFewSecondsAreWaitedOut() {
    withAMirrorAhead(
        4000,
        pair -> {
          long start = pair.target.populate("main", "before", 1);
          long startMillis = pair.world.lane().nanos() / 1_000_000;

          writer(pair.target).branch("origin/main").fork("study");

          long passed = (pair.target.populate("study", "own", 1) - start) / Stamps.MILLISECOND;
          assertThat(passed).isGreaterThan(2000);
          assertThat(pair.world.lane().nanos() / 1_000_000 - startMillis)
              .isCloseTo(passed, within(500L));
        });
  }

  @Test
  void aWritersTakeOverLeavesTheSourcesClockAlone() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Runnable putBack = TwoHistoriesTest.coldCopy(pair.source);
          pair.source.restartWithClockError(HOUR_MILLIS);
          pair.sync(0, "main");
          putBack.run();
          long before = pair.source.populate("main", "before", 1);
          Pump pump = new Pump(writer(pair.source).remote(), pair.source.workers, true);

          assertThatThrownBy(
                  () -> pump.sync(pair.target.client.remote(), "", List.of("main"), 0, moved -> {}))
              .hasMessageContaining("have an admin take it over");

          assertClockStayed(pair.source, before);
        });
  }

  private static void withAMirrorAhead(long millis, Consumer<Pair> script) {
    Pair.play(
        1,
        pair -> {
          pair.source.restartWithClockError(millis);
          pair.source.populate("main", "reach", 1);
          pair.sync(100, "main");
          script.accept(pair);
        });
  }

  private static SimClient writer(Site site) {
    return SimUser.create(site.client, "olga", TokenRole.WRITER).via(site.cluster.nodes());
  }

  private static void assertClockStayed(Site site, long before) {
    site.world.sleep(5000);
    assertThat(site.populate("main", "after", 1) - before).isLessThan(60 * Stamps.SECOND);
  }
}
