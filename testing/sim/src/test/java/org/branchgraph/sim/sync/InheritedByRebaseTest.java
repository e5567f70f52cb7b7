package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.CommitRange;
import org.branchgraph.api.CommitsGrpc;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.GetCommitRequest;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** The commits that a rebase brings are inherited, as those from before the fork are. */
class InheritedByRebaseTest {
  @Test
  void commitThatARebaseBroughtCanBeReverted() {
    Site.play(
        2,
        site -> {
          site.branch("main").fork("wet");
          long stamp = site.populate("main", "dam", 1);
          new Commits(site).rebase("wet", Side.NEITHER);

          new Commits(site).revert("wet", stamp, Side.NEITHER);

          assertThat(site.graph("wet").entities()).containsOnlyKeys("root");
        });
  }

  @Test
  void forksShowAndPickItTooThroughAnyRebases() {
    Site.play(
        2,
        site -> {
          Commits commits = new Commits(site);
          Names names = new Names(site);
          site.branch("main").fork("wet").fork("older");
          SimBranch empty = site.branch("main").fork("empty");
          long stamp = site.populate("main", "dam", 1);
          long ofWet = site.populate("wet", "weir", 1);
          List.of("wet", "wet", "older").forEach(names::rebase);
          site.branch("wet").fork("newer");

          for (String name : List.of("wet", "older", "newer")) {
            assertThat(commits.get(name, stamp).getChanges())
                .isEqualTo(commits.get("main", stamp).getChanges());
            empty.fork("from-" + name);
            commits.pick(name, stamp, "from-" + name, Side.NEITHER);
            assertThat(site.graph("from-" + name)).isEqualTo(site.graph("main"));
          }
          commits.revert("older", ofWet, Side.NEITHER);
          assertThat(site.graph("older")).isEqualTo(site.graph("main"));
          long later = site.populate("main", "lake", 1);
          assertThat(ClientError.codeOf(() -> commits.get("wet", later)))
              .isEqualTo(ErrorCode.NOT_FOUND);
        });
  }

  @Test
  void aLargeOneComesWithItsSnapshotsOrIsRefused() {
    Site.play(
        1,
        site -> {
          site.branch("main").fork("wet");
          long stamp =
              site.branch("main")
                  .write(tx -> tx.create("dam", "", Map.of("log", "x".repeat(600_000))));
          new Names(site).rebase("wet");

          CommitInfo commit =
              site.client.call(
                  CommitsGrpc.getGetCommitMethod(),
                  GetCommitRequest.newBuilder()
                      .setBranch("wet")
                      .setStamp(stamp)
                      .setTakesSnapshots(true)
                      .build());

          DiffPage.Builder changes = DiffPage.newBuilder();
          site.inspector.diff(commit.getBefore(), commit.getAfter(), changes::mergeFrom);
          assertThat(changes.getEntitiesList())
              .extracting(EntityChange::getId)
              .containsExactly("dam");
          assertThatThrownBy(() -> new Commits(site).get("wet", stamp))
              .hasMessageContaining("ask 'main'");
        });
  }

  @Test
  void aRangeTakesOnlyTheCommitsOfOneBranch() {
    Site.play(
        2,
        site -> {
          site.branch("main").fork("wet");
          long first = site.populate("main", "dam", 1);
          long own = site.populate("wet", "weir", 1);
          long last = site.populate("main", "lake", 1);
          new Names(site).rebase("wet");
          LongConsumer revertUntil =
              end ->
                  new Commits(site)
                      .run(
                          "wet",
                          "wet",
                          request ->
                              request.setRevert(
                                  CommitRange.newBuilder().setFirst(first).setLast(end)));

          assertThatThrownBy(() -> revertUntil.accept(own))
              .hasMessageContaining("but not the other");
          for (var range :
              List.of(
                  CommitRange.newBuilder().setFirst(own),
                  CommitRange.newBuilder().setAfter(first))) {
            assertThatThrownBy(
                    () ->
                        new Commits(site)
                            .run("wet", "wet", request -> request.setRevert(range.setLast(last))))
                .hasMessageContaining("but not the other");
          }
          revertUntil.accept(last);

          assertThat(site.graph("wet").entities()).containsOnlyKeys("root", "weir0");
        });
  }
}
