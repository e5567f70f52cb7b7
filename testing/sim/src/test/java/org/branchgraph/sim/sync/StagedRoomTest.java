package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.sim.SimNode;
import org.junit.jupiter.api.Test;

class StagedRoomTest {
  @Test
  void everyReplicaFreesTheSpaceOfADrainedStageOnce() {
    Site.play(
        3,
        site -> {
          site.branch("main").fork("study");
          site.populate("study", "r", 100);
          Merges merges = new Merges(site);
          assertThat(freedStages(site)).isEmpty();

          merges.run(merges.request("study", "main").setPieceRecords(10));
          site.world.sleep(15_000);

          assertThat(site.cluster.nodes()).noneMatch(node -> freedStages(node).isEmpty());
          int freed = freedStages(site).size();
          site.world.sleep(15_000);
          assertThat(freedStages(site)).hasSize(freed);
        });
  }

  private static List<KeyRange> freedStages(Site site) {
    return site.cluster.nodes().stream().flatMap(node -> freedStages(node).stream()).toList();
  }

  private static List<KeyRange> freedStages(SimNode node) {
    return node.host().store().reclaimed().stream()
        .filter(range -> range.column() == Column.META)
        .toList();
  }
}
