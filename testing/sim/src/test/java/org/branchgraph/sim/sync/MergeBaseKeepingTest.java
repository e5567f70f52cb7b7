package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Tag;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.sync.Copy;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.Markers;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.pump.Partner;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void branchesThatMergedAThirdBeforeTheyWereSyncedHaveABase(boolean byFiles) {
    History.play(
        1,
        home -> {
          History lab = home.another("lab");
          mergeFixIntoBoth(home);
          for (String branch : List.of("a", "b")) {
            if (byFiles) {
              home.syncByFiles(branch, 0, lab, "home");
            } else {
              home.sync(branch, lab, "home");
            }
          }
          lab.fork("home/b", "study");
          lab.merge("home/a", "study");
        });
  }

  @Test
  void baseThatASyncCarriedIsKeptAndPassedOn() {
    History.play(
        1,
        home -> {
          History lab = home.another("lab");
          mergeFixIntoBoth(home);
          home.delete("fix");
          List.of("a", "b").forEach(branch -> home.sync(branch, lab, "home"));
          makeCopiesStale(lab.site);
          lab.age();
          History third = home.another("third");
          List.of("home/a", "home/b").forEach(branch -> lab.sync(branch, third, "lab"));
          third.fork("lab/home/b", "study");
          third.merge("lab/home/a", "study");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mirrorKeepsTheSnapshotThatAScenarioMergedPastRetention(boolean byFiles) {
    History.play(
        1,
        home -> {
          History lab = home.another("lab");
          home.fork("main", "wet");
          home.set("main", "r0", 5);
          home.merge("main", "wet");
          long since = 0;
          for (int night = 6; night < 9; night++) {
            home.set("main", "r0", night);
            if (byFiles) {
              since = home.syncByFiles("main", since, lab, "home");
            } else {
              home.sync("main", lab, "home");
            }
            lab.age();
          }
          home.sync("wet", lab, "home");
          lab.fork("home/wet", "study");
          lab.merge("home/main", "study");
        });
  }

  @Test
  void baseThatAMirrorHasPassedTravelsByItself() {
    History.play(
        1,
        home -> {
          History lab = home.another("lab");
          home.fork("main", "wet");
          home.set("main", "r0", 5);
          home.fork("main", "dry");
          home.set("main", "r0", 6);
          home.syncByFiles("main", 0, lab, "home");
          home.merge("dry", "wet");
          home.delete("dry");
          home.sync("wet", lab, "home");
          lab.fork("home/wet", "study");
          lab.merge("home/main", "study");
        });
  }

  @Test
  @KnownIssue(
      cause = "the fork travels as a difference from a later stamp, without its fork point",
      failsWith = "EXPIRED: the base of this merge")
  void forkThatTheMirrorOfItsParentHasPassedMergesWithThatMirror() {
    History.play(
        1,
        home -> {
          History lab = home.another("lab");
          home.fork("main", "wet");
          home.set("main", "r0", 5);
          home.syncByFiles("main", 0, lab, "home");
          home.sync("wet", lab, "home");
          lab.fork("home/wet", "study");
          lab.merge("home/main", "study");
        });
  }

  @Test
  void whatOnlyOneSyncedBranchHasMergedStaysAtHome() {
    History.play(
        1,
        home -> {
          History lab = home.another("lab");
          mergeFixIntoBoth(home);
          home.sync("a", lab, "home");
          int fix = home.site.branch("fix").id();

          assertThat(new Partner(lab.site.client.remote(), "home").holdings().getBranchesList())
              .hasSize(2)
              .noneMatch(held -> held.getBranch().getId() == fix);
        });
  }

  /** As if no sync had touched them for years. */
  private static void makeCopiesStale(Site site) {
    CatalogTable<Copy> copies = new CatalogTable<>("copy", Copy.parser());
    site.changeCatalog(
        update ->
            update
                .rows(copies, "")
                .forEach(
                    (key, copy) ->
                        update.put(copies, key, copy.toBuilder().setTouchedAt(1).build())));
    site.world.sleep(120_000);
  }

  private static void mergeFixIntoBoth(History home) {
    List.of("fix", "a", "b").forEach(name -> home.fork("main", name));
    home.set("fix", "r0", 5);
    home.merge("fix", "a");
    home.merge("fix", "b");
    home.set("a", "r0", 0);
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
