package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.branchgraph.api.MergeResult;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** A snapshot that a later merge needs as its base stays stored. */
class MergeBaseKeepingTest {
  @Test
  void mirrorThatARestoredClusterTookOverKeepsItsBases() {
    History.play(
        2,
        home -> {
          History lab = home.another("lab");
          home.sync("main", lab, "home");
          lab.fork("home/main", "study");
          home.set("main", "r0", 5);
          home.sync("main", lab, "home");
          lab.merge("home/main", "study");
          home.set("main", "r0", 0);
          home.backUp();
          home.restored("again").sync("main", lab, "home");
          lab.age();
          lab.merge("home/main", "study");
        });
  }

  @Test
  void mergeFromTheForkPointStopsAtWhatMayHaveBeenPutBack() {
    Site.play(
        2,
        site -> {
          Merges merges = new Merges(site);
          site.populate("main", "r", 2);
          SimBranch study = site.branch("main").fork("study");
          study.write(tx -> tx.set("r0", Map.of("flow", 9)));
          merges.draw("study", "r0>r1");
          merges.merge("study", "main");
          study.write(tx -> tx.set("r0", Map.of("flow", 0)));
          merges.cut("study", "r0", "r1");
          site.populate("study", "ours", 1);
          site.populate("main", "theirs", 1);

          MergeResult result = merges.run(merges.request("study", "main").setFromForkPoint(true));
          assertThat(result.getStamp()).isZero();
          assertThat(result.getConflictsList())
              .map(each -> each.getKind() + " " + each.getId() + " " + each.getName())
              .containsExactlyInAnyOrder("unsure r0 ", "unsure r0 to -> r1 (k)");
        });
  }
}
