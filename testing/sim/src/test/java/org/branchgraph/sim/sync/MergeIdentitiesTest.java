package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;

/**
 * Results that are known without a model of a merge, in histories that collect a few ids and use
 * them again. Entities that nothing reaches are compared too.
 */
class MergeIdentitiesTest {
  private static final int ROUNDS = 8;

  @Test
  void commitThatIsRevertedAtOnceLeavesTheStateBeforeIt() {
    play(
        (churn, _) -> {
          Site site = churn.site();
          Graph before = site.graph("main");
          long stamp = churn.commit("main");
          Graph after = site.graph("main");
          churn.note("revert");
          MergeResult undone = new Commits(site).revert("main", stamp, Side.NEITHER);
          assertGives(undone, site.graph("main"), before);
          if (churn.choices().chance(0.5)) {
            churn.note("revert the revert");
            MergeResult redone = new Commits(site).revert("main", undone.getStamp(), Side.NEITHER);
            assertGives(redone, site.graph("main"), after);
          }
        });
  }

  @Test
  void commitThatIsPickedOntoTheStateBeforeItGivesTheStateAfterIt() {
    play(
        (churn, fork) -> {
          Site site = churn.site();
          site.branch("main").fork(fork);
          long stamp = churn.commit("main");
          assertPickGivesMain(churn, stamp, fork);
          if (churn.choices().chance(0.5)) {
            churn.note("revert");
            stamp = new Commits(site).revert("main", stamp, Side.NEITHER).getStamp();
            assertPickGivesMain(churn, stamp, fork);
          }
        });
  }

  @Test
  void rebaseOntoAnUnchangedParentChangesNothing() {
    play(
        (churn, fork) -> {
          Site site = churn.site();
          site.branch("main").fork(fork);
          Graph parent = site.graph("main");
          churn.work(fork);
          Graph before = site.graph(fork);
          churn.note("rebase");
          MergeResult result = new Commits(site).rebase(fork, Side.NEITHER);
          if (site.graph("main").equals(parent)) {
            assertGives(result, site.graph(fork), before);
          } else {
            // The parent has collected garbage, which the fork then no longer inherits.
            assertGives(result, reached(site.graph(fork)), reached(before));
          }
        });
  }

  /** A put under a collected id is left out, since a merge takes it for an update. */
  @Test
  void mergeIntoAnUnchangedParentGivesTheFork() {
    play(
        false,
        (churn, fork) -> {
          Site site = churn.site();
          site.branch("main").fork(fork);
          churn.commit(fork);
          churn.commit(fork);
          Graph wanted = site.graph(fork);
          churn.note("merge");
          MergeResult result = new Merges(site).merge(fork, "main");
          assertGives(result, site.graph("main"), wanted);
        });
  }

  @Test
  void preferenceChangesOnlyWhatAConflictLists() {
    play(
        (churn, fork) -> {
          Site site = churn.site();
          site.branch("main").fork(fork);
          churn.work(fork);
          churn.work("main");
          site.branch("main").fork("other");
          churn.note("merge");
          List<MergeConflict> conflicts =
              new ArrayList<>(new Merges(site).merge(fork, "main", Side.SOURCE).getConflictsList());
          conflicts.addAll(new Merges(site).merge(fork, "other", Side.TARGET).getConflictsList());
          new ListedConflicts(conflicts).assertCover(site.graph("main"), site.graph("other"));
          site.client.deleteBranch("other");
        });
  }

  private static void assertPickGivesMain(Churn churn, long stamp, String fork) {
    churn.note("pick");
    MergeResult result = new Commits(churn.site()).pick("main", stamp, fork, Side.NEITHER);
    assertGives(result, churn.site().graph(fork), churn.site().graph("main"));
  }

  private static Graph reached(Graph graph) {
    return graph.only(graph.live()::contains);
  }

  private static void assertGives(MergeResult result, Graph found, Graph wanted) {
    assertThat(result.getConflictsList()).isEmpty();
    assertThat(found).isEqualTo(wanted);
  }

  private static void play(BiConsumer<Churn, String> round) {
    play(true, round);
  }

  /** Each round is given a name for a fork. */
  private static void play(boolean puts, BiConsumer<Churn, String> round) {
    Seeds.run(
        24,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(3000));
          Churn churn = new Churn(site, new Choices(world.seed()), puts, new ArrayList<>());
          if (world.seed() % 12 == 1) {
            churn.makeHub("main");
          }
          try {
            for (int i = 0; i < ROUNDS; i++) {
              churn.work("main");
              round.accept(churn, "fork" + i);
            }
            site.assertSound();
          } catch (AssertionError | RuntimeException failure) {
            throw new AssertionError(
                failure + "\nafter\n" + String.join("\n", churn.steps()), failure);
          }
        });
  }
}
