package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.PlanPins;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.pump.Mirroring;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Remote;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

/** A sync that ends releases nothing that another, to the same partner, has yet to send. */
class OverlappingSyncsTest {
  private static final SimSpec SPEC = SimSpec.of(1).withRetention(3000);

  @Test
  void oneThatWasOvertakenIsVerifiedAtTheStampThatItsMirrorHasReached() {
    Pair.play(
        1,
        pair -> {
          pair.source.populate("main", "r", 3);
          var neverStored = pair.source.inspector.snapshots(List.of("main"), 0);
          pair.source.populate("main", "s", 3);
          pair.sync(0, "main");

          var mirroring = new Mirroring(pair.source.client.remote(), pair.source.workers);

          assertThat(mirroring.differing(neverStored, pair.partner)).isEmpty();
        });
  }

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

  @Test
  void aSyncThatDiedKeepsADeletedBranchForAnHourOnly() {
    Pair.play(
        2,
        SPEC,
        pair -> {
          Site site = pair.source;
          int study = site.branch("main").fork("study").id();
          site.populate("study", "s", 20);
          pair.syncAndDie(4, 2, "study");
          site.client.deleteBranch("study");
          site.age();
          assertThat(pins(site, study + "/")).as("the pins at first").isNotEmpty();

          site.changeCatalog(OverlappingSyncsTest::makePlansAnHourOlder);
          site.age();

          assertThat(pins(site, study + "/")).as("the pins after an hour").isEmpty();
        });
  }

  private static void makePlansAnHourOlder(Catalog.Update update) {
    for (String key : update.rows(CatalogTable.PINS, "").keySet()) {
      long plan = PlanPins.begunAt(key);
      if (plan != 0) {
        String earlier = HexFormat.of().toHexDigits(plan - 3600 * Stamps.SECOND);
        update.movePin(key, key.substring(0, key.lastIndexOf(PlanPins.MARK) + 1) + earlier);
      }
    }
  }

  private static Set<String> pins(Site site, String prefix) {
    return site.cluster.node(0).gateway().catalog().view().rows(CatalogTable.PINS, prefix).keySet();
  }

  private static void syncBesideAnother(Pair pair, String... branches) {
    pumpThatPauses(pair, () -> pair.sync(0, "main"))
        .sync(pair.target.client.remote(), "", List.of(branches), 0, _ -> {});
    pair.assertMirrored(branches);
    assertThat(pins(pair.source, ""))
        .as("pins of plans")
        .allMatch(key -> PlanPins.begunAt(key) == 0);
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
