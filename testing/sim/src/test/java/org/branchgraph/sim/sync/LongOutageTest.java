package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.pump.Mirroring;
import org.branchgraph.pump.Moved;
import org.branchgraph.sim.SimNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that crash faster than they start leave a cluster without a majority for minutes. */
class LongOutageTest {
  @Test
  void filesAndTheComparisonOfDigestsWaitForIt() {
    Pair.play(
        1,
        pair -> {
          pair.source.populate("main", "r", 3);
          var sent = pair.pump.sync(pair.partner, List.of("main"), 0, moved -> {}).branches();
          List<SimNode> nodes = pair.target.cluster.nodes();
          nodes.forEach(SimNode::crash);
          var _ =
              pair.world.start(
                  () -> {
                    pair.world.sleep(180_000);
                    nodes.forEach(SimNode::start);
                  });
          var applying = pair.world.start(() -> pair.apply(pair.export(0, 0, "main").chunks()));

          var mirroring = new Mirroring(pair.source.client.remote(), pair.source.workers);
          assertThat(mirroring.differing(sent, pair.partner)).isEmpty();
          applying.await();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSyncThatHasBegunWaitsForIt(boolean ofPartner) {
    Pair.play(
        1,
        pair -> {
          pair.source.populate("main", "r", 300);
          List<SimNode> nodes = (ofPartner ? pair.target : pair.source).cluster.nodes();
          Consumer<Moved> outage =
              moved -> {
                if (moved.chunks() == 2) {
                  assertNoMonitorIsHeld();
                  nodes.forEach(SimNode::crash);
                  var _ =
                      pair.world
                          .lane()
                          .start(
                              () -> {
                                pair.world.sleep(180_000);
                                nodes.forEach(SimNode::start);
                              });
                }
              };
          pair.pump.sync(pair.partner, List.of("main"), 1, outage);
          pair.assertMirrored("main");
        });
  }

  /** A fiber's first wait takes its starter's monitors along, and their release crashes the JVM. */
  private static void assertNoMonitorIsHeld() {
    long[] thread = {Thread.currentThread().threadId()};
    var info = ManagementFactory.getThreadMXBean().getThreadInfo(thread, true, false)[0];
    assertThat(info.getLockedMonitors()).isEmpty();
  }
}
