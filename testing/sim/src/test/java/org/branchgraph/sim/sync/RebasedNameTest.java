package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.Revision;
import org.branchgraph.api.Tag;
import org.branchgraph.api.TokenRole;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.client.SimUser;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** To its users a rebased branch is one branch, though it is stored as several. */
class RebasedNameTest {
  @Test
  void nothingBringsBackAPurgedOne() {
    play(
        names -> {
          Site site = names.site();
          site.tag("wet", "before", 0);
          names.rebase("wet");
          names.rebase("wet");
          site.client.deleteBranch("wet");

          assertThat(names.purge("wet")).isNull();

          assertThat(names.undelete("wet")).isEqualTo(ErrorCode.NOT_FOUND);
        });
  }

  @Test
  void aLiveOneCannotBePurged() {
    play(
        names -> {
          long then = names.setFlow("wet", "dam0", 1);
          names.rebase("wet");

          assertThat(names.purge("wet")).isEqualTo(ErrorCode.NOT_FOUND);

          assertThat(names.graphAt("wet", then).entities()).containsKey("dam0");
        });
  }

  @Test
  void aWatchAndALogGoOnAcrossRebases() {
    play(
        names -> {
          long seen = names.setFlow("wet", "dam0", 1);
          List<Long> later =
              List.of(
                  names.setFlow("wet", "dam0", 2),
                  names.rebase("wet"),
                  names.setFlow("wet", "dam0", 3),
                  names.rebase("wet"),
                  names.setFlow("wet", "dam0", 4));
          Commits commits = new Commits(names.site());

          assertThat(names.watch("wet", seen))
              .extracting(CommitInfo::getStamp)
              .as("the watch")
              .isEqualTo(later);
          assertThat(commits.stamps(Commits.of("wet").setSince(seen))).isEqualTo(later.reversed());
          assertThat(commits.stamps(Commits.of("wet").setSince(seen).setUntil(later.get(0))))
              .containsExactly(later.get(0));
        });
  }

  @Test
  void aWatchFromBeforeARebaseIsRefusedOnceThatPastIsGone() {
    play(
        names -> {
          Site site = names.site();
          int wet = site.branch("wet").id();
          site.changeCatalog(update -> Retention.setOwn(update, wet, 3600 * Stamps.SECOND));
          long seen = names.setFlow("wet", "dam0", 1);
          names.setFlow("wet", "dam0", 2);
          names.rebase("wet");
          site.age();

          assertThat(ClientError.codeOf(() -> names.watch("wet", seen)))
              .isEqualTo(ErrorCode.EXPIRED);
        });
  }

  @Test
  void theLogOfAnEntityHasTheRebaseOnlyIfThatChangedIt() {
    play(
        names -> {
          names.setFlow("main", "r0", 1);
          names.site().populate("main", "a", 1);
          long rebase = names.rebase("wet");
          long later = names.setFlow("wet", "r0", 2);
          Commits commits = new Commits(names.site());

          assertThat(commits.stamps(Commits.of("wet").setId("r0")))
              .as("the log of r0")
              .containsExactly(later, rebase);
          assertThat(commits.stamps(Commits.of("wet").setId("root"))).containsExactly(rebase);
          assertThat(commits.stamps(Commits.of("wet").setId("dam0"))).isEmpty();
        });
  }

  @Test
  void historyKeepsItsRevisionsAndTheirAuthors() {
    play(
        names -> {
          Site site = names.site();
          SimBranch hers =
              SimUser.create(site.client, "olga", TokenRole.WRITER)
                  .via(site.cluster.nodes())
                  .branch("wet");
          hers.write(tx -> tx.set("r0", Map.of("km", 40)));
          hers.write(tx -> tx.set("r0", Map.of("km", 41)));
          List<Revision> before = names.history("wet", "r0");

          names.rebase("wet");
          assertThat(names.history("wet", "r0")).as("the history").isEqualTo(before);

          names.setFlow("main", "r0", 7);
          long rebase = names.rebase("wet");
          long later = names.setFlow("wet", "r0", 8);
          site.branch("wet").fork("wetter");
          for (String name : List.of("wet", "wetter")) {
            List<Revision> after = names.history(name, "r0");
            assertThat(after.subList(0, 2))
                .extracting(Revision::getStamp)
                .containsExactly(later, rebase);
            assertThat(after.get(1).getAuthor()).isEqualTo("admin");
            assertThat(after.get(1).getChange().getBefore())
                .isEqualTo(before.getFirst().getChange().getAfter());
            assertThat(after.subList(2, after.size())).isEqualTo(before);
          }
        });
  }

  @Test
  void historyFoldsTheRevisionsOfAReplacedBranchThatIsGone() {
    play(
        names -> {
          Site site = names.site();
          int wet = site.branch("wet").id();
          site.changeCatalog(update -> Retention.setOwn(update, wet, 3600 * Stamps.SECOND));
          long rebase = names.rebase("wet");
          site.age();

          assertThat(names.history("wet", "dam0"))
              .as("the history")
              .singleElement()
              .returns(true, Revision::getFolded)
              .returns(rebase, Revision::getStamp)
              .returns("", Revision::getAuthor);
        });
  }

  @Test
  void historyNamesAuthorsWithinABranchsOwnRetention() {
    play(
        names -> {
          Site site = names.site();
          int wet = site.branch("wet").id();
          site.changeCatalog(update -> Retention.setOwn(update, wet, 3600 * Stamps.SECOND));
          names.setFlow("wet", "dam0", 1);
          site.age();

          assertThat(names.history("wet", "dam0"))
              .extracting(Revision::getAuthor)
              .as("the authors")
              .containsExactly("admin", "admin");
        });
  }

  @Test
  void aForkShowsAndRevertsARebaseThatItInherits() {
    play(
        names -> {
          Site site = names.site();
          Graph before = site.graph("wet");
          names.setFlow("main", "r0", 1);
          long rebase = names.rebase("wet");
          site.branch("wet").fork("wetter");
          Commits commits = new Commits(site);

          assertThat(names.changes("wetter", commits.get("wetter", rebase)).getEntitiesList())
              .extracting(EntityChange::getId)
              .containsExactly("r0");
          commits.revert("wetter", rebase, MergeRequest.Side.NEITHER);
          assertThat(site.graph("wetter")).isEqualTo(before);
        });
  }

  @Test
  void itsForkPointShowsTheParentForAsLongAsItLives() {
    play(
        names -> {
          Site site = names.site();
          names.setFlow("main", "r0", 1);
          Graph parent = site.graph("main");
          names.rebase("wet");
          long point = site.branch("wet").info().getForkedAt();
          names.setFlow("main", "r0", 2);

          assertThat(names.graphAt("wet", point)).as("the fork point").isEqualTo(parent);
          CommitInfo first = names.watch("wet", point).getFirst();
          assertThat(names.changes("wet", first).getEntitiesList())
              .extracting(EntityChange::getId)
              .containsExactly("dam0");
          site.age();
          site.branch("wet").forkAt("again", point);
          assertThat(site.graph("again")).isEqualTo(parent);
          assertThat(names.graphAt("again", point)).isEqualTo(parent);
        });
  }

  @Test
  @KnownIssue(
      cause = "a stamp that the user chose as the fork point still means the replaced branch",
      failsWith = "from before 'wet' was rebased")
  void soDoesAForkPointThatTheUserChose() {
    play(
        names -> {
          Site site = names.site();
          long point = names.setFlow("main", "r0", 1);
          new Commits(site).run("wet", "wet", request -> request.setRebaseAt(point));
          site.age();

          site.branch("wet").forkAt("again", point);
          assertThat(site.graph("again")).isEqualTo(site.graph("main"));
        });
  }

  @Test
  void theParentShowsThatForkPointForAsLongAsTheBranchLives() {
    play(
        names -> {
          Site site = names.site();
          long point = names.setFlow("main", "r0", 1);
          Graph parent = site.graph("main");
          names.setFlow("main", "r0", 2);
          new Commits(site).run("wet", "wet", request -> request.setRebaseAt(point));
          site.age();

          for (Site each : List.of(site.restoredAs("heir-"), site)) {
            assertThat(new Names(each).graphAt("main", point)).isEqualTo(parent);
            each.branch("main").forkAt("again", point);
            each.client.deleteBranch("wet");
            each.age();
            assertThat(each.graph("again")).isEqualTo(parent);
            assertThat(ClientError.codeOf(() -> each.branch("main").forkAt("late", point)))
                .isEqualTo(ErrorCode.EXPIRED);
          }
        });
  }

  @Test
  void anOpenTransactionOutlastsTheLastTagFromBeforeTheRebase() {
    play(
        names -> {
          Site site = names.site();
          Graph tagged = site.graph("wet");
          long stamp = site.branch("wet").latestStamp();
          int replaced = site.branch("wet").id();
          site.tag("wet", "v1", stamp);
          names.rebase("wet");
          site.age();
          SimTransaction tx = site.branch("wet").at(stamp);
          tx.number("dam0", "flow");

          site.client.call(
              BranchesGrpc.getDeleteTagMethod(),
              Tag.newBuilder().setBranch("wet").setName("v1").build());
          var aging = site.world.start(site::age);
          while (!aging.isDone()) {
            assertThat(Site.graph(tx)).isEqualTo(tagged);
            site.world.sleep(2000);
          }

          tx.rollback();
          site.age();
          site.world.sleep(400_000);
          site.age();
          assertThat(site.cluster.node(0).gateway().catalog().view().branch(replaced)).isNull();
        });
  }

  @Test
  void itsForksNameItAsTheirParent() {
    play(
        names -> {
          Site site = names.site();
          site.branch("wet").fork("wetter");
          names.rebase("wet");

          assertThat(site.branch("wetter").info().getParentId())
              .as("the parent")
              .isEqualTo(site.branch("wet").id());
        });
  }

  private static void play(Consumer<Names> script) {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withRetention(20_000));
          site.populate("main", "r", 1);
          site.branch("main").fork("wet");
          site.populate("wet", "dam", 1);
          script.accept(new Names(site));
        });
  }
}
