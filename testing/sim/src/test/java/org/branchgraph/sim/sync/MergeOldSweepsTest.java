package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

/** Merges across sweeps of data formats 1 and 2, which left no remains. */
class MergeOldSweepsTest {
  private static final SimSpec SPEC = SimSpec.of(3).withRetention(3000);

  @Test
  void sweepThatIsStillOnRecordIsNoChangeOnEitherSide() {
    Seeds.run(
        4,
        world -> {
          Site site = new Site(world, SPEC);
          Merges merges = sweepDamFromWet(site, true);

          boolean intoMain = world.seed() % 4 < 2;
          MergeResult result = intoMain ? merges.merge("wet", "main") : merges.merge("main", "wet");
          assertThat(result.getConflictsList()).isEmpty();
          assertThat(site.graph(intoMain ? "main" : "wet").live()).contains("dam", "turbine");
          site.assertSound();
        });
  }

  @Test
  void removalWithoutACauseIsAConflictAndALaterDeletionIsNot() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SPEC);
          Merges merges = sweepDamFromWet(site, false);
          merges.cut("wet", "root", "pond");
          site.branch("wet").write(tx -> tx.delete("pond"));

          MergeResult result = merges.merge("wet", "main", Side.TARGET);
          assertThat(result.getConflictsList())
              .extracting(MergeConflict::getId)
              .containsExactlyInAnyOrder("dam", "turbine");
          assertThat(site.graph("main").live()).containsExactly("dam", "root", "turbine", "valley");
          assertThat(site.graph("main").entities()).doesNotContainKey("pond");
        });
  }

  /** Writes what such a sweep did, after which the cluster is upgraded. */
  private static Merges sweepDamFromWet(Site site, boolean onRecord) {
    Merges merges = new Merges(site);
    Gateway gateway = site.cluster.node(0).gateway();
    merges.draw("main", "root>dam>turbine", "root>pond");
    int wet = site.branch("main").fork("wet").id();
    merges.draw("main", "root>valley>dam");
    merges.cut("wet", "root", "dam");
    ByteString link = Keys.of("dam", Part.OUT, "to", "turbine", "k");
    List<Version> sweep =
        new ArrayList<>(List.of(Records.tombstone(link), Records.tombstone(Keys.mirrorOf(link))));
    for (String id : List.of("dam", "turbine")) {
      sweep.add(Records.tombstone(Keys.header(id)));
      if (onRecord) {
        sweep.add(Records.of(Keys.condemned(id), Condemned.SWEPT));
      }
    }
    gateway
        .lane()
        .start(
            () -> {
              gateway
                  .transactions()
                  .run(
                      wet,
                      false,
                      gateway.lane().deadline(5000),
                      tx -> {
                        sweep.forEach(tx::write);
                        return tx.commit();
                      });
              gateway
                  .catalog()
                  .change(
                      gateway.lane().deadline(5000),
                      update -> CatalogScalar.REMAINS_SINCE.set(update, 0));
            })
        .await();
    site.age();
    return merges;
  }
}
