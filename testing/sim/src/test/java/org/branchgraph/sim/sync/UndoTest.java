package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.branchgraph.api.CommitRange;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;

/** Reverting, resetting and picking commits. */
class UndoTest {
  private static final List<Side> SIDES = List.of(Side.NEITHER, Side.SOURCE, Side.TARGET);

  @Test
  void revertingRandomCommitsFromTheLastGivesEachEarlierGraphAndPickingThemEachLater() {
    Site.play(
        20,
        site -> {
          var commits = new Commits(site);
          site.scramble("main", 15, true);
          site.branch("main").fork("wet");
          List<Graph> graphs = new ArrayList<>(List.of(site.graph("wet")));
          List<Long> stamps = new ArrayList<>();
          for (int i = 0; i < 6; i++) {
            stamps.add(site.scramble("wet", 6));
            graphs.add(site.graph("wet"));
          }
          for (int i = 0; i < stamps.size(); i++) {
            assertThat(
                    commits
                        .revert("wet", stamps.reversed().get(i), Side.NEITHER)
                        .getConflictsList())
                .isEmpty();
            assertThat(site.graph("wet")).isEqualTo(graphs.reversed().get(i + 1));
            assertThat(commits.pick("wet", stamps.get(i), "main", Side.NEITHER).getConflictsList())
                .isEmpty();
            assertThat(site.graph("main")).isEqualTo(graphs.get(i + 1));
          }
          site.assertSound();
        });
  }

  @Test
  void aRevertEqualsTheMergeOfAForkThatUndidTheCommit() {
    Site.play(
        30,
        site -> {
          var commits = new Commits(site);
          long before = site.scramble("main", 20, true);
          long bad = site.scramble("main", 5);
          site.branch("main").fork("undone");
          commits.reset("undone", before);
          site.scramble("main", 5);
          site.branch("main").fork("twin");
          Side prefer = site.world.pick(SIDES);

          assertThat(commits.revert("main", bad, prefer).getConflictsList())
              .containsExactlyInAnyOrderElementsOf(
                  new Merges(site).merge("undone", "twin", prefer).getConflictsList());
          assertThat(site.graph("main")).isEqualTo(site.graph("twin"));
          site.assertSound();
        });
  }

  @Test
  void aResetGivesTheTaggedGraphBesideCollectionAndSync() {
    Pair.play(
        6,
        SimSpec.of(3).withRetention(5000),
        pair -> {
          Site site = pair.source;
          site.scramble("main", 20);
          String name =
              site.world.seed() % 2 == 0 ? "main" : site.branch("main").fork("wet").name();
          NavigableMap<Long, Graph> tagged = new TreeMap<>();
          for (int round = 0; round < 5; round++) {
            long stamp = site.scramble(name, 12);
            site.tag(name, "round " + round, stamp);
            SimTransaction past = site.branch(name).at(stamp);
            tagged.put(stamp, Site.graph(past));
            past.rollback();
            site.scramble(name, 12);
            site.age();
            long to = site.world.pick(List.copyOf(tagged.keySet()));
            SimTransaction after =
                site.branch(name).at(new Commits(site).reset(name, to).getStamp());
            assertThat(Site.graph(after)).isEqualTo(tagged.get(to));
            after.rollback();
            pair.sync(0, name);
            long synced = pair.target.branch("origin/" + name).latestStamp();
            assertThat(pair.target.digest("origin/" + name)).isEqualTo(site.digest(name, synced));
          }
          site.assertSound();
          pair.target.assertSound();
        });
  }

  @Test
  void aResetAlsoUndoesWhatIsCommittedWhileItRuns() {
    Site.play(
        4,
        site -> {
          long to = site.populate("main", "r", 3);
          SimBranch main = site.branch("main");
          Promise<MergeResult> reset =
              site.world.lane().spawn(() -> new Commits(site).reset("main", to));
          while (!reset.isDone()) {
            main.write(tx -> tx.create("late " + site.world.random().nextLong(), "", Map.of()));
          }
          assertThat(site.digest("main", reset.await().getStamp()))
              .isEqualTo(site.digest("main", to));
        });
  }

  @Test
  void aRevertBringsBackWhatWasCollectedAfterItsLinkWasCut() {
    Seeds.run(
        4,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withRetention(10_000));
          new Merges(site).draw("main", "root>a>b>c");
          Graph whole = site.graph("main");
          var range = CommitRange.newBuilder().setAfter(site.branch("main").latestStamp());
          new Merges(site).cut("main", "a", "b");
          range.setLast(site.branch("main").latestStamp());
          site.tag("main", "before", range.getAfter());
          site.tag("main", "after", range.getLast());
          site.age();
          assertThat(site.graph("main").entities()).doesNotContainKey("c");

          assertThat(
                  new Commits(site)
                      .run("main", "main", request -> request.setRevert(range))
                      .getConflictsList())
              .isEmpty();
          assertThat(site.graph("main")).isEqualTo(whole);
          site.assertSound();
        });
  }

  @Test
  void aResetAlsoUndoesWhatHasBeenCollectedSince() {
    playWithCollection(
        site -> {
          var merges = new Merges(site);
          site.branch("main").fork("wet");
          merges.draw("wet", "root>dam", "root>lake");
          long planned = tag(site, "wet");
          merges.draw("wet", "dam>lake", "root>weir");
          merges.merge("wet", "main");
          merges.cut("wet", "root", "dam");
          merges.cut("wet", "root", "weir");
          site.age();
          assertThat(site.graph("wet").entities()).containsOnlyKeys("root", "lake");

          assertThat(new Commits(site).reset("wet", planned))
              .returns(1L, MergeResult::getEntities)
              .returns(1L, MergeResult::getLinks);
          merges.merge("wet", "main");
          assertThat(site.digest("main")).isEqualTo(site.digest("wet", planned));
        });
  }

  @Test
  void aResetDoesNotDeleteWhatWasOnlyCollectedThen() {
    playWithCollection(
        site -> {
          var merges = new Merges(site);
          site.branch("main")
              .write(tx -> tx.put("dam", "Dam", Map.of(), ByteString.copyFromUtf8("plans")));
          site.branch("main").write(tx -> tx.link("root", "to", "dam"));
          merges.cut("main", "root", "dam");
          site.branch("main").fork("wet");
          site.age();
          assertThat(site.graph("main").entities()).containsOnlyKeys("root");
          long collected = tag(site, "main");
          merges.draw("main", "root>dam");
          new Commits(site).reset("main", collected);
          site.age();

          site.branch("wet").write(tx -> tx.link("root", "owns", "dam"));
          assertThat(merges.merge("wet", "main").getConflictsList()).isEmpty();
          assertThat(site.graph("main")).isEqualTo(site.graph("wet"));
        });
  }

  @Test
  void aMergePassesOnThatAResetUndidTheDeletionOfGarbage() {
    undoTheDeletionOfGarbage((request, range) -> request.setResetTo(range.getAfter()));
  }

  @Test
  void soDoesItAfterARevert() {
    undoTheDeletionOfGarbage(MergeRequest.Builder::setRevert);
  }

  private static void undoTheDeletionOfGarbage(
      BiFunction<MergeRequest.Builder, CommitRange, MergeRequest.Builder> undo) {
    playWithCollection(
        site -> {
          var merges = new Merges(site);
          site.branch("main").fork("wet");
          merges.draw("wet", "root>dam");
          merges.cut("wet", "root", "dam");
          site.branch("wet").fork("keeps-the-remains");
          site.age();
          assertThat(site.hasRemainsOf("wet", "dam")).isTrue();
          var deletion = CommitRange.newBuilder().setAfter(tag(site, "wet"));
          merges.draw("wet", "dam");
          deletion.setLast(site.branch("wet").write(tx -> tx.delete("dam")));
          merges.merge("wet", "main");
          merges.draw("main", "root>lake");
          merges.merge("main", "wet");

          new Commits(site).run("wet", "wet", request -> undo.apply(request, deletion.build()));
          merges.merge("wet", "main");

          merges.draw("wet", "root>dam");
          assertThat(merges.merge("wet", "main").getConflictsList()).isEmpty();
          assertThat(site.graph("main")).isEqualTo(site.graph("wet"));
        });
  }

  @Test
  void twoResetsBringBackTheSameEntity() {
    playWithCollection(
        site -> {
          site.populate("main", "dam", 1);
          long whole = tag(site, "main");
          site.branch("main").write(tx -> tx.unlink("root", "contains", "dam0"));
          site.age();
          assertThat(site.graph("main").entities()).containsOnlyKeys("root");
          site.branch("main").forkAt("wet", whole);
          site.tag("wet", "whole", whole);
          new Commits(site).rebase("wet", Side.NEITHER);
          for (String branch : List.of("main", "wet", "main", "wet")) {
            new Commits(site).reset(branch, whole);
          }
          site.branch("wet").write(tx -> tx.set("dam0", Map.of("flow", 7)));

          assertThat(new Merges(site).merge("wet", "main").getConflictsList()).isEmpty();
          assertThat(site.graph("main")).isEqualTo(site.graph("wet"));
        });
  }

  private static void playWithCollection(Consumer<Site> script) {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withRetention(10_000));
          script.accept(site);
          site.assertSound();
        });
  }

  private static long tag(Site site, String branch) {
    long stamp = site.branch(branch).latestStamp();
    site.tag(branch, "then", stamp);
    return stamp;
  }

  @Test
  void aLaterMergeBringsWhatWasNotPickedAndNotWhatWasReverted() {
    Site.play(
        2,
        site -> {
          var commits = new Commits(site);
          long bad = site.populate("main", "bad", 2);
          site.branch("main").fork("wet");
          site.populate("wet", "gauge", 1);
          long dam = site.populate("wet", "dam", 1);
          commits.pick("wet", dam, "main", Side.NEITHER);
          commits.revert("main", bad, Side.NEITHER);
          assertThat(site.graph("main").entities()).containsOnlyKeys("root", "dam0");

          assertThat(new Merges(site).merge("wet", "main").getConflictsList()).isEmpty();
          assertThat(site.graph("main").entities()).containsOnlyKeys("root", "dam0", "gauge0");
          new Merges(site).merge("main", "wet");
          assertThat(site.graph("wet")).isEqualTo(site.graph("main"));
        });
  }

  @Test
  void aRequestThatIsSentAgainActsOnce() {
    Site.play(
        2,
        site -> {
          long bad = site.populate("main", "r", 2);
          var request =
              new Merges(site)
                  .request("main", "main")
                  .setRevert(CommitRange.newBuilder().setFirst(bad).setLast(bad));
          MergeResult first = new Merges(site).run(request);
          site.populate("main", "r", 2);

          assertThat(new Merges(site).run(request)).isEqualTo(first);
          assertThat(site.graph("main").entities()).containsKey("r1");
        });
  }
}
