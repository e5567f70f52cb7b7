package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.function.Consumer;
import org.branchgraph.api.Begin;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CommitRange;
import org.branchgraph.api.ImportMarks;
import org.branchgraph.api.Tag;
import org.branchgraph.api.TokenRole;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.client.SimUser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which ranges a node undoes only when it is told to undo all. */
class ImportRangeTest {
  @Test
  void anImportsRangeIsRefusedThoughItIsTagged() {
    revertTaggedImport(false);
  }

  @Test
  void soItIsOnceOnlyTagsKeepIt() {
    revertTaggedImport(true);
  }

  private static void revertTaggedImport(boolean beyondRetention) {
    play(
        site -> {
          SimBranch main = site.branch("main");
          long began = main.latestStamp();
          link(main, "first", ImportMarks.marked("", began));
          long other = link(main, "other", "");
          long last = link(main, "last", ImportMarks.marked("", began));
          site.tag("main", "before", began);
          site.tag("main", "after", last);
          if (beyondRetention) {
            site.age();
          }
          Throwable refusal = catchThrowable(() -> revert(site, began, last, false));
          assertThat(site.graph("main").links()).as("the links after the revert").hasSize(3);
          assertThat(refusal).hasMessageContaining(beyondRetention ? "--all" : other + " by ");

          revert(site, began, last, true);
          assertThat(site.graph("main").links()).isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItIsByATagThatNeverSawTheLog(boolean ofAnEarlierRelease) {
    play(
        site -> {
          SimBranch main = site.branch("main");
          long began = main.latestStamp();
          site.tag("main", "before", began);
          link(main, "other", "");
          link(main, "last", ImportMarks.marked("", began));
          if (!ofAnEarlierRelease) {
            site.age();
          }
          long last = main.latestStamp();
          site.tag("main", "after", last);
          if (ofAnEarlierRelease) {
            site.changeCatalog(ImportRangeTest::forgetWhatTagsSaw);
          }
          site.age();

          Throwable refusal = catchThrowable(() -> revert(site, began, last, false));

          assertThat(site.graph("main").links()).as("the links after the revert").hasSize(2);
          assertThat(refusal).hasMessageContaining("--all");
          revert(site, began, last, true);
          assertThat(site.graph("main").links()).isEmpty();
        });
  }

  private static void forgetWhatTagsSaw(Catalog.Update update) {
    update
        .rows(CatalogTable.PINS, "")
        .forEach(
            (key, pin) ->
                update.put(CatalogTable.PINS, key, pin.toBuilder().clearOtherCommit().build()));
  }

  @Test
  void soItIsByARenamedTagInARestoredCluster() {
    play(
        site -> {
          SimBranch main = site.branch("main");
          long began = main.latestStamp();
          link(main, "other", "");
          long last = link(main, "last", ImportMarks.marked("", began));
          site.tag("main", "before", began);
          site.tag("main", "after", last);
          site.age();
          site.tag("main", "renamed", last);
          site.client.call(
              BranchesGrpc.getDeleteTagMethod(),
              Tag.newBuilder().setBranch("main").setName("after").build());
          Site heir = site.restoredAs("heir");

          assertThatThrownBy(() -> revert(heir, began, last, false)).hasMessageContaining("--all");
          assertThat(heir.graph("main").links()).hasSize(2);
        });
  }

  @Test
  void oldTagsUndoAnImportThatWasAloneAndWhatCameBeforeIt() {
    play(
        site -> {
          SimBranch main = site.branch("main");
          long before = main.latestStamp();
          long began = link(main, "other", "");
          long last = link(main, "last", ImportMarks.marked("", began));
          site.tag("main", "before", before);
          site.tag("main", "after", last);
          site.age();

          revert(site, before, last, false);
          assertThat(site.graph("main").links()).isEmpty();
        });
  }

  @Test
  void anUnmarkedImportSparesOtherUsersUnlessTagsNameTheRange() {
    play(
        site -> {
          SimBranch main = site.branch("main");
          var olga =
              SimUser.create(site.client, "olga", TokenRole.WRITER).via(site.cluster.nodes());
          long before = main.latestStamp();
          link(main, "first", "");
          long other = link(olga.branch("main"), "other", "");
          link(main, "last", "");
          long after = main.latestStamp();
          assertThatThrownBy(() -> revert(site, before, after, false))
              .hasMessageContaining(other + " by olga");

          site.tag("main", "before", before);
          site.tag("main", "after", after);
          revert(site, before, after, false);
          assertThat(site.graph("main").links()).isEmpty();
        });
  }

  @Test
  void anUnmarkedImportAloneIsUndone() {
    play(
        site -> {
          SimBranch main = site.branch("main");
          long before = main.latestStamp();
          link(main, "first", "");
          link(main, "last", "");
          revert(site, before, main.latestStamp(), false);
          assertThat(site.graph("main").links()).isEmpty();
        });
  }

  @Test
  void anotherUsersCommitIsNotTheImportsThoughItHasItsMark() {
    play(
        site -> {
          SimBranch main = site.branch("main");
          var olga =
              SimUser.create(site.client, "olga", TokenRole.WRITER).via(site.cluster.nodes());
          long began = main.latestStamp();
          long other = link(olga.branch("main"), "other", ImportMarks.marked("", began));
          long last = link(main, "last", ImportMarks.marked("", began));
          assertThatThrownBy(() -> revert(site, began, last, false))
              .hasMessageContaining(other + " by olga");
        });
  }

  private static void play(Consumer<Site> script) {
    Seeds.run(2, world -> script.accept(new Site(world, SimSpec.of(3).withRetention(10_000))));
  }

  private static long link(SimBranch branch, String type, String message) {
    SimTransaction tx =
        branch.begin(Begin.newBuilder().setMessage(message).setAfter(branch.latestStamp()));
    tx.link("root", type, "root");
    return tx.commit();
  }

  private static void revert(Site site, long after, long last, boolean all) {
    var range = CommitRange.newBuilder().setAfter(after).setLast(last);
    new Commits(site).run("main", "main", request -> request.setRevert(range).setRevertAll(all));
  }
}
