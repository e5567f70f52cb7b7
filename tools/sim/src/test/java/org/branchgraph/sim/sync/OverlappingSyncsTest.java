package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.List;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.PlanPins;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Remote;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

/** A sync that ends releases nothing that another, to the same partner, has yet to send. */
class OverlappingSyncsTest {
  private static final SimSpec SPEC = SimSpec.of(1).withRetention(3000);

  @Test
  void theForkPointOfADeletedMergeBaseStays() {
    Pair.play(
        2,
        SPEC,
        pair -> {
          Site site = pair.source;
          site.branch("main").fork("wet");
          site.populate("wet", "w", 3);
          site.branch("wet").fork("study");
          site.populate("study", "s", 3);
          site.populate("wet", "x", 3);
          site.branch("wet").fork("wetter");
          new Merges(site).merge("study", "wet");
          new Merges(site).merge("study", "wetter");
          site.client.deleteBranch("study");
          site.age();
          syncBesideAnother(pair, "wet", "wetter");
        });
  }

  @Test
  void soDoesTheForkPointOfABranchThatIsDeletedMeanwhile() {
    Pair.play(
        2,
        SPEC,
        pair -> {
          Site site = pair.source;
          site.branch("main").fork("wet");
          site.populate("wet", "w", 3);
          site.branch("wet").fork("study");
          site.populate("wet", "x", 3);
          site.age();
          Pump pump =
              pumpThatPauses(
                  pair,
                  () -> {
                    site.client.deleteBranch("study");
                    pair.sync(0, "main");
                    site.age();
                  });
          pump.sync(pair.target.client.remote(), "", List.of("wet", "study"), 0, _ -> {});
          pair.assertMirrored("wet");
          assertThat(pair.target.graph("origin/study").entities()).hasSize(4);
        });
  }

  private static void syncBesideAnother(Pair pair, String... branches) {
    pumpThatPauses(pair, () -> pair.sync(0, "main"))
        .sync(pair.target.client.remote(), "", List.of(branches), 0, _ -> {});
    pair.assertMirrored(branches);
    var pins = pair.source.cluster.node(0).gateway().catalog().view().rows(CatalogTable.PINS, "");
    assertThat(pins.keySet()).as("pins of plans").allMatch(key -> PlanPins.begunAt(key) == 0);
  }

  /** It does something else between its first plan and its first chunk. */
  private static Pump pumpThatPauses(Pair pair, Runnable meanwhile) {
    Remote source =
        new Remote() {
          boolean paused;

          @Override
          public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
            R reply = pair.source.client.remote().call(method, request, timeout);
            if (method.equals(SyncSourceGrpc.getPlanMethod()) && !paused) {
              paused = true;
              meanwhile.run();
            }
            return reply;
          }
        };
    return new Pump(source, pair.source.workers);
  }
}
