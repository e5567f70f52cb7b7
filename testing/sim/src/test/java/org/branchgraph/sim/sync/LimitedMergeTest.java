package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Selection;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;

/** Merges of some types or props. */
class LimitedMergeTest {
  @Test
  void takesADamWithoutTheFlowsAndTheRestLater() {
    Site.play(
        2,
        site -> {
          Merges merges = new Merges(site);
          site.populate("main", "r", 2);
          site.branch("main")
              .fork("wet")
              .write(
                  tx -> {
                    tx.set("r0", Map.of("flow", 70, "roughness", 3));
                    tx.create("dam", "Dam", Map.of("height", 9));
                    tx.create("gauge", "Gauge", Map.of());
                    tx.link("r0", "feeds", "dam");
                    tx.link("dam", "has", "gauge");
                  });

          MergeResult dam = merge(merges, Selection.newBuilder().addTypes("Dam"), Side.NEITHER);
          assertThat(List.of(dam.getEntities(), dam.getLinks())).containsExactly(1L, 1L);
          assertThat(site.graph("main").live()).containsExactly("dam", "r0", "r1", "root");
          merge(merges, Selection.newBuilder().addProps("roughness"), Side.NEITHER);
          assertThat(site.graph("main").entities().get("r0").props())
              .isEqualTo(Map.of("flow", 0L, "roughness", 3L));

          assertThat(merges.merge("wet", "main").getConflictsList()).isEmpty();
          assertThat(site.graph("main")).isEqualTo(site.graph("wet"));
        });
  }

  @Test
  void aRouteThatIsNotSelectedIsInNoDispute() {
    Site.play(
        6,
        site -> {
          Merges merges = new Merges(site);
          merges.draw("main", "root>a", "root>b", "root>c", "root>d");
          site.branch("main").write(tx -> lead(tx, "b"));
          site.branch("main")
              .fork("wet")
              .write(
                  tx -> {
                    lead(tx, "c");
                    tx.create("dam", "Dam", Map.of());
                    tx.link("a", "feeds", "dam");
                  });
          site.branch("main").write(tx -> lead(tx, "d"));
          Side prefer =
              List.of(Side.NEITHER, Side.SOURCE, Side.TARGET).get((int) (site.world.seed() % 3));

          MergeResult result = merge(merges, Selection.newBuilder().addTypes("Dam"), prefer);

          assertThat(result.getConflictsList()).isEmpty();
          assertThat(site.graph("main").arcsAt("a", false, null))
              .map(Graph.Arc::target)
              .containsExactlyInAnyOrder("d", "dam");
        });
  }

  private static void lead(SimTransaction tx, String end) {
    tx.unlink("a", "flows", "b", "0");
    tx.link("a", "flows", end, "0", Map.of());
    tx.set("a", Map.of("to", end));
  }

  @Test
  void randomChangesLeaveAWholeGraphAndAFullMergeBringsTheRest() {
    Site.play(
        40,
        site -> {
          Merges merges = new Merges(site);
          site.scramble("main", 50);
          site.branch("main").fork("wet");
          site.scramble("wet", 20);
          boolean bothChange = site.world.random().nextBoolean();
          if (bothChange) {
            site.scramble("main", 20);
          }
          Graph before = site.graph("main");
          Graph.Thing sample = site.world.pick(List.copyOf(site.graph("wet").entities().values()));
          boolean byProp = site.world.chance(0.3);
          Selection.Builder only = Selection.newBuilder();
          Side prefer = site.world.pick(List.of(Side.SOURCE, Side.TARGET));

          MergeResult result =
              mergeOrGiveWay(
                  merges, byProp ? only.addProps("a") : only.addTypes(sample.type()), prefer);

          site.assertSound();
          if (byProp && result.getConflictCount() == 0) {
            assertThat(site.graph("main").links()).isEqualTo(before.links());
            assertThat(site.graph("main").entities().keySet())
                .isEqualTo(before.entities().keySet());
          }
          if (!bothChange && result.getConflictCount() == 0) {
            assertThat(merges.merge("wet", "main").getConflictsList()).isEmpty();
            assertThat(site.graph("main")).isEqualTo(site.graph("wet"));
          }
        });
  }

  /** The source cannot be preferred where that takes an entity which is not selected. */
  private static MergeResult mergeOrGiveWay(Merges merges, Selection.Builder only, Side prefer) {
    try {
      return merge(merges, only, prefer);
    } catch (RuntimeException refusal) {
      assertThat(refusal).hasMessageContaining("select its type too");
      return merge(merges, only, Side.TARGET);
    }
  }

  private static MergeResult merge(Merges merges, Selection.Builder only, Side prefer) {
    return merges.run(merges.request("wet", "main").setOnly(only).setPrefer(prefer));
  }
}
