package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.Begin;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Mirrors;
import org.junit.jupiter.api.Test;

class ReusedNameTest {
  @Test
  void theMirrorFollowsTheNextBranchOfANameThoughTheLastOnesShardWasAhead() {
    Seeds.run(
        8,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(1, 3));
          Mirrors mirrors = Mirrors.of(cluster);
          SimBranch main = cluster.client().branch("main");
          for (long level : List.of(1L, 2L)) {
            SimBranch study = main.fork("study");
            long ahead = level == 1 ? cluster.status().getNow() + 2 * Stamps.SECOND : 0;
            SimTransaction edit = study.begin(Begin.newBuilder().setOwnLast(ahead));
            edit.set("root", Map.of("level", level));
            edit.commit();
            mirrors.sync(study);

            assertThat(mirrors.of(study).strong().number("root", "level")).isEqualTo(level);
            cluster.client().deleteBranch("study");
          }
        });
  }
}
