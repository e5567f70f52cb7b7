package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;

/** What is undone under a collected id has no bearing on later merges. */
class UndoneEditsOverRemainsTest {
  private static final List<Consumer<SimTransaction>> SLIPS =
      List.of(
          tx -> tx.set("dam", Map.of("height", 99)),
          tx -> tx.setContent("dam", ByteString.copyFromUtf8("oops")),
          tx -> tx.link("dam", "to", "turbine"));

  @Test
  void undoneEditErasesNothingInTheTarget() {
    play(site -> assertSlipsLeaveNoTrace(site, false));
  }

  @Test
  void norDoesOneThatWasMergedInBetween() {
    play(site -> assertSlipsLeaveNoTrace(site, true));
  }

  @Test
  void norDoesItEraseAnOldLinkThatWasWrittenAgainSinceTheSweep() {
    play(
        site -> {
          Merges merges = new Merges(site);
          merges.draw("study", "root>dam");
          undo(
              site,
              "main",
              site.branch("main")
                  .write(
                      tx -> {
                        tx.put("dam", "Weir", Map.of(), ByteString.EMPTY);
                        tx.link("dam", "to", "turbine", "k", Map.of("km", 1));
                      }));
          merges.merge("main", "study");
          undo(site, "study", site.branch("study").write(SLIPS.getLast()));

          merges.merge("study", "main");

          assertThat(site.graph("main").arcsAt("dam", false, "to")).hasSize(1);
        });
  }

  @Test
  void namesakeThatIsUndoneAndRedoneStillConflictsWithAnother() {
    play(
        site -> {
          site.branch("study")
              .fork("other")
              .write(tx -> tx.create("dam", "", Map.of("height", 10)));
          long made = site.branch("study").write(tx -> tx.create("dam", "", Map.of("height", 20)));
          undo(site, "study", undo(site, "study", made));

          assertThat(new Merges(site).merge("study", "other").getConflictsList())
              .extracting(MergeConflict::getName)
              .as("the conflicts")
              .containsExactly("height");
        });
  }

  @Test
  void undoneCreationIsADeletionOfTheNewEntity() {
    play(
        site -> {
          for (String how : List.of("merge", "pick", "rebase")) {
            assertUndoneCreationDeletes(site, how, true);
            assertUndoneCreationDeletes(site, how, false);
          }
        });
  }

  @Test
  void soIsTheSecondOneAfterARestore() {
    play(
        site -> {
          Consumer<SimTransaction> make = tx -> tx.create("dam", "New", Map.of());
          undo(site, "study", site.branch("study").write(make));
          long made = site.branch("study").write(make);
          new Merges(site).merge("study", "main", Side.SOURCE);
          undo(site, "study", made);

          assertThat(new Merges(site.restoredAs("heir")).merge("study", "main").getConflictsList())
              .extracting(MergeConflict::getKind)
              .containsExactly("entity");
        });
  }

  private static void assertUndoneCreationDeletes(Site site, String how, boolean adopted) {
    Merges merges = new Merges(site);
    String target = how + adopted;
    String source = target + "-fork";
    long made =
        site.branch("study")
            .fork(target)
            .fork(source)
            .write(tx -> tx.create("dam", "New", Map.of()));
    merges.merge(source, target);
    if (adopted) {
      site.branch(target).write(tx -> tx.link("root", "to", "dam", "adopted", Map.of()));
    }
    Graph wanted = site.graph(adopted ? target : "study");
    long undone = undo(site, source, made);

    MergeResult result =
        switch (how) {
          case "merge" -> merges.merge(source, target);
          case "pick" -> new Commits(site).pick(source, undone, target, Side.NEITHER);
          default -> new Commits(site).rebase(source, Side.NEITHER);
        };

    assertThat(result.getConflictsList())
        .extracting(MergeConflict::getKind)
        .as("the conflicts of a " + how)
        .isEqualTo(adopted ? List.of("entity") : List.of());
    assertThat(site.graph(how.equals("rebase") && !adopted ? source : target)).isEqualTo(wanted);
  }

  private static void assertSlipsLeaveNoTrace(Site site, boolean mergesSlip) {
    Merges merges = new Merges(site);
    merges.draw("study", "root>dam");
    Graph wanted = site.graph("main");
    for (int i = 0; i < SLIPS.size(); i++) {
      site.branch("main").fork("target" + i);
      long slip = site.branch("study").fork("source" + i).write(SLIPS.get(i));
      if (mergesSlip) {
        merges.merge("source" + i, "target" + i);
      }
      undo(site, "source" + i, slip);

      assertThat(site.graph("source" + i)).isEqualTo(site.graph("study"));
      assertThat(merges.merge("source" + i, "target" + i).getConflictsList()).isEmpty();
      assertThat(site.graph("target" + i)).as("the target").isEqualTo(wanted);
    }
  }

  private static long undo(Site site, String branch, long commit) {
    Commits commits = new Commits(site);
    return (site.world.seed() % 4 < 2
            ? commits.revert(branch, commit, Side.NEITHER)
            : commits.reset(branch, commit - 1))
        .getStamp();
  }

  /** The study has collected a dam that main has adopted. */
  private static void play(Consumer<Site> script) {
    Seeds.run(
        4,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(3000));
          Merges merges = new Merges(site);
          site.branch("main").fork("study");
          merges.draw("study", "root>dam>turbine", "root>turbine");
          site.branch("study")
              .write(
                  tx -> tx.put("dam", "", Map.of("height", 10), ByteString.copyFromUtf8("plan")));
          merges.merge("study", "main");
          site.branch("main").write(tx -> tx.keep("dam"));
          merges.cut("study", "root", "dam");
          site.age();
          assertThat(site.hasRemainsOf("study", "dam")).isTrue();
          script.accept(site);
          site.assertSound();
        });
  }
}
