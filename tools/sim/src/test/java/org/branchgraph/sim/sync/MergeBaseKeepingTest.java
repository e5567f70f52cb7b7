package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Tag;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.sync.Descents;
import org.branchgraph.core.sync.Markers;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  void forkOfATagMergesThoughAnErasedBranchHadItsId() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(3000));
          SimBranch main = site.branch("main");
          long tagged = site.populate("main", "r", 1);
          site.client.call(
              BranchesGrpc.getCreateTagMethod(),
              Tag.newBuilder().setBranch("main").setName("t").setStamp(tagged).build());
          long merged = site.populate("main", "m", 1);
          world.sleep(310_000);
          int id = main.forkAt("again", tagged).id();
          // Ids are drawn at random, so this writes what the merge of an earlier branch would have
          // left.
          Gateway gateway = site.cluster.node(0).gateway();
          Version marker = Markers.of(new Descents(gateway.catalog().view()).name(id, merged));
          world
              .lane()
              .on(
                  gateway.lane(),
                  () ->
                      gateway
                          .transactions()
                          .run(
                              main.id(),
                              false,
                              gateway.lane().deadline(5000),
                              tx -> {
                                tx.write(marker);
                                return tx.commit();
                              }))
              .await();

          site.populate("again", "a", 1);
          new Merges(site).merge("again", "main");
          new Merges(site).merge("main", "again");
          assertThat(site.graph("again").entities()).containsOnlyKeys("root", "r0", "m0", "a0");
        });
  }

  @Test
  @ExpectedToFail("a sync does not carry the snapshots that its branches have merged")
  void branchesThatMergedAThirdBeforeTheyWereSyncedHaveABase() {
    History.play(
        1,
        home -> {
          History lab = home.another("lab");
          home.fork("main", "fix");
          home.fork("main", "a");
          home.fork("main", "b");
          home.set("fix", "r0", 5);
          home.merge("fix", "a");
          home.merge("fix", "b");
          home.set("a", "r0", 0);
          home.sync("a", lab, "home");
          home.sync("b", lab, "home");
          lab.fork("home/b", "study");
          lab.merge("home/a", "study");
        });
  }

  @Test
  void copyThatStandsOnALaterParentHoldsWhatBothHaveMerged() {
    History.play(
        2,
        home -> {
          History lab = home.another("lab");
          home.fork("main", "plan");
          home.set("plan", "r1", 2);
          home.sync("main", lab, "home");
          home.sync("plan", lab, "home");
          lab.fork("home/plan", "study");
          lab.fork("home/main", "fix");
          lab.set("fix", "r0", 5);
          lab.sync("fix", home, "lab");
          home.merge("lab/fix", "main");
          home.merge("lab/fix", "plan");
          home.backUp();
          History again = home.restored("again");
          again.sync("main", lab, "home");
          lab.merge("home/main", "study");
          lab.set("study", "r0", 0);
          // The new mirror of main forgets the fork point, which nothing there stands on.
          for (int i = 0; i < 2; i++) {
            lab.age();
            again.set("main", "gauge", 1 - i);
            again.sync("main", lab, "home");
          }
          again.sync("plan", lab, "home");
          lab.merge("home/plan", "study");
        });
  }
}
