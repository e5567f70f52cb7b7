package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.branchgraph.api.ActivitiesGrpc;
import org.branchgraph.api.ActivityRequest;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Tag;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;

/** A fork moves onto its parent's present, and takes along all that is its own. */
class RebaseTest {
  @Test
  void itGivesWhatAMergeIntoTheParentWouldAndChangesNothingIfThatStops() {
    Site.play(
        20,
        site -> {
          site.scramble("main", 20, true);
          site.branch("main").fork("wet");
          for (int round = 0; round < 3; round++) {
            site.scramble("main", 4);
            site.scramble("wet", 4);
            Graph before = site.graph("wet");
            SimBranch old = site.branch("wet");
            String twin = site.branch("main").fork("twin" + round).name();
            Side prefer = site.world.pick(List.of(Side.NEITHER, Side.SOURCE, Side.TARGET));
            MergeResult merged = new Merges(site).merge("wet", twin, prefer);

            assertThat(new Commits(site).rebase("wet", prefer).getConflictsList())
                .containsExactlyInAnyOrderElementsOf(merged.getConflictsList());
            boolean stopped = merged.getStamp() == 0;
            assertThat(site.graph("wet")).isEqualTo(stopped ? before : site.graph(twin));
            assertThat(ClientError.codeOf(() -> old.write(tx -> tx.set("root", Map.of("old", 1)))))
                .isEqualTo(stopped ? null : ErrorCode.NOT_FOUND);
          }
          assertNoDraft(site);
          site.assertSound();
        });
  }

  @Test
  void noAcknowledgedCommitIsLeftBehindUnderFaults() {
    Site.play(
        10,
        site -> {
          site.branch("main").fork("wet");
          Nemesis nemesis = Nemesis.start(site.cluster, Nemesis.someFaults(site.world), 2500);
          long end = site.world.millis() + 15_000;
          Set<String> acknowledged = new TreeSet<>();
          var writers =
              Stream.generate(() -> site.world.start(() -> write(site, end, acknowledged)))
                  .limit(2)
                  .toList();
          var rebaser =
              site.world.start(
                  () -> {
                    while (site.world.millis() < end) {
                      ClientError.codeOf(
                          () ->
                              new Commits(site)
                                  .run(
                                      "wet",
                                      "wet",
                                      request -> request.setRebaseAt(0).setPieceRecords(100)));
                      site.world.sleep(500);
                    }
                  });
          site.world.sleep(15_000);
          nemesis.stop();
          Promise.awaitAll(writers);
          rebaser.await();

          assertThat(new Commits(site).rebase("wet", Side.NEITHER).getRebased()).isNotEmpty();
          assertThat(site.graph("wet").entities().keySet())
              .containsAll(acknowledged)
              .hasSizeGreaterThan(1);
          assertNoDraft(site);
        });
  }

  @Test
  void noWeakReadSeesTheNewForkWithoutItsChanges() {
    Site.play(
        10,
        site -> {
          site.branch("main").fork("wet");
          site.populate("wet", "dam", 1);
          // The deletion waits for the old branch's replicas, so the new one needs another shard.
          long position = Keys.firstPosition(site.branch("wet").id());
          site.cluster.splitAt(position);
          site.cluster.splitAt(position + Spans.HASHES);
          site.cluster.awaitHealthy();
          long onto = site.branch("main").latestStamp();
          site.world.sleep(3000);
          int old = site.cluster.shardAt(position).getId();
          SimNode behind = site.cluster.node((int) (site.world.seed() % 3));
          for (Shard shard : behind.gateway().catalog().view().shards()) {
            if (PlacedGroups.holdsForks(shard)
                && shard.getId() != old
                && !site.cluster.leaderOf(shard.getId()).equals(behind)) {
              site.cluster.replication().hold(shard.getId(), behind.address());
            }
          }
          new Commits(site).run("wet", "wet", request -> request.setRebaseAt(onto));

          assertThat(Site.graph(site.cluster.client(behind).branch("wet").weak()).entities())
              .containsKey("dam0");
        });
  }

  @Test
  void aForkThatIsRebasedAfterTwoRestoresStillReplacesItsMirror() {
    Pair.play(
        1,
        pair -> {
          pair.source.branch("main").fork("wet");
          pair.sync(0, "*");
          Site heir = pair.source.restoredAs("first").restoredAs("second");
          heir.populate("main", "r", 1);
          new Commits(heir).rebase("wet", Side.NEITHER);
          new Pump(heir.client.remote(), heir.workers)
              .sync(pair.target.client.remote(), "", List.of("*"), 0, moved -> {});

          assertThat(pair.target.graph("origin/wet").entities()).containsKey("r0");
        });
  }

  @Test
  void theNextSyncSendsOnlyTheForksOwnChanges() {
    Pair.play(
        2,
        pair -> {
          pair.source.branch("main").fork("wet");
          pair.source.populate("wet", "dam", 2);
          pair.sync(0, "*");
          pair.source.populate("main", "r", 300);
          pair.sync(0, "*");
          new Commits(pair.source).rebase("wet", Side.NEITHER);

          assertThat(pair.sync(0, "*").records()).isLessThan(20);
          pair.assertMirrored("main", "wet");
          assertThat(pair.target.graph("origin/wet").entities()).containsKeys("dam1", "r299");
        });
  }

  @Test
  void tagsOutliveRebasesRetentionAndARestore() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withRetention(5000));
          int first = site.branch("main").fork("wet").id();
          Map<String, Graph> tagged = new TreeMap<>();
          for (String tag : List.of("one", "two")) {
            site.populate("wet", tag, 2);
            site.populate("main", "main " + tag, 2);
            site.tag("wet", tag, 0);
            tagged.put(tag, site.graph("wet"));
            site.remove("wet", tag + 0);
            new Commits(site).rebase("wet", Side.NEITHER);
          }
          long untagged = site.branch("wet").latestStamp();
          tagged.put("two-later", site.graph("wet"));
          site.remove("wet", "two1");
          new Commits(site).rebase("wet", Side.NEITHER);
          site.tag("wet", "two-later", untagged);
          world.sleep(200_000);
          site.age();
          Site heir = site.restoredAs("heir");
          heir.age();

          for (Site each : List.of(site, heir)) {
            List<Tag> tags =
                each.client
                    .call(
                        BranchesGrpc.getListTagsMethod(),
                        BranchName.newBuilder().setName("wet").build())
                    .getTagsList();
            assertThat(tags).extracting(Tag::getName).containsExactly("one", "two", "two-later");
            for (Tag tag : tags) {
              SimTransaction past = each.branch("wet").at(tag.getStamp());
              assertThat(Site.graph(past)).isEqualTo(tagged.get(tag.getName()));
              past.rollback();
              each.branch("wet").forkAt("copy", tag.getStamp());
              assertThat(each.graph("copy")).isEqualTo(tagged.get(tag.getName()));
              assertThat(each.digest("wet", tag.getStamp())).isEqualTo(each.digest("copy"));
              new Commits(each).reset("wet", tag.getStamp());
              assertThat(each.digest("wet")).isEqualTo(each.digest("copy"));
              each.client.deleteBranch("copy");
              each.client.call(BranchesGrpc.getDeleteTagMethod(), tag);
            }
          }
          for (int i = 0; i < 2; i++) {
            site.age();
            world.sleep(330_000);
          }
          site.age();
          assertThat(site.cluster.node(0).gateway().catalog().view().branch(first)).isNull();
        });
  }

  @Test
  void itKeepsProtectionAndTimeToLiveAndAForkFollowsItsRebasedParent() {
    Site.play(
        2,
        site -> {
          site.client.call(
              BranchesGrpc.getForkMethod(),
              site.branch("main").forkRequest().addNames("wet").setTtlMillis(3_600_000).build());
          site.client.protect("wet", site.branch("wet").info().getOwner());
          site.populate("wet", "dam", 2);
          site.branch("wet").fork("wetter");
          site.remove("wetter", "dam0");
          BranchInfo old = site.branch("wet").info();
          for (String prefix : List.of("a", "b")) {
            site.populate("main", prefix, 1);
            new Commits(site).rebase("wet", Side.NEITHER);
          }
          new Commits(site).rebase("wetter", Side.NEITHER);

          assertThat(site.branch("wet").info())
              .returns(old.getWritersList(), BranchInfo::getWritersList)
              .returns(old.getOwner(), BranchInfo::getOwner)
              .returns(old.getExpiresUnixMillis(), BranchInfo::getExpiresUnixMillis);
          assertThat(site.graph("wetter").entities()).containsOnlyKeys("root", "a0", "b0", "dam1");
          site.client.deleteBranch("wet");
          site.branch("main").fork("wet");
          assertThat(ClientError.codeOf(() -> new Commits(site).rebase("wetter", Side.NEITHER)))
              .isEqualTo(ErrorCode.NOT_FOUND);
        });
  }

  @Test
  void aStampShowsWhatTheNameShowedThen() {
    Site.play(
        5,
        site -> {
          Commits commits = new Commits(site);
          site.branch("main").fork("wet");
          long dam = site.branch("wet").write(tx -> tx.create("dam", "Dam", Map.of()));
          long weir = site.branch("wet").write(tx -> tx.create("weir", "Dam", Map.of()));
          Graph then = site.graph("wet");
          site.populate("main", "a", 1);
          commits.run("wet", "wet", request -> request.setRebaseAt(weir));
          commits.rebase("wet", Side.NEITHER);

          commits.reset("wet", weir);
          assertThat(site.graph("wet")).isEqualTo(then);
          assertThat(Site.graph(site.branch("wet").at(weir))).isEqualTo(then);
          site.branch("wet").forkAt("copy", weir);
          assertThat(site.graph("copy")).isEqualTo(then);
          assertThat(site.digest("wet", weir)).isEqualTo(site.digest("copy"));
          commits.pick("wet", dam, "main", Side.NEITHER);
          assertThat(site.graph("main").entities()).containsOnlyKeys("root", "a0", "dam");
          commits.revert("wet", dam, Side.NEITHER);
          assertThat(site.graph("wet").entities()).containsOnlyKeys("root", "weir");
          site.assertSound();
        });
  }

  @Test
  void aSnapshotFromDuringARebaseReadsTheSameAfterwards() {
    Site.play(
        10,
        site -> {
          site.branch("main").fork("wet");
          site.populate("wet", "dam", 1);
          site.populate("main", "a", 1);
          Map<Long, Graph> seen = new TreeMap<>();
          var rebase = site.world.lane().spawn(() -> new Commits(site).rebase("wet", Side.NEITHER));
          while (!rebase.isDone()) {
            ClientError.codeOf(
                () -> {
                  SimBranch wet = site.branch("wet");
                  SimTransaction tx = site.world.random().nextBoolean() ? wet.weak() : wet.strong();
                  Graph graph = Site.graph(tx);
                  seen.put(tx.snapshot(), graph);
                  tx.rollback();
                });
          }

          assertThat(seen)
              .isNotEmpty()
              .allSatisfy(
                  (stamp, graph) ->
                      assertThat(Site.graph(site.branch("wet").at(stamp))).isEqualTo(graph));
        });
  }

  @Test
  void aRebaseOfAForkWithoutChangesIsACommitToo() {
    Site.play(
        2,
        site -> {
          Commits commits = new Commits(site);
          site.branch("main").fork("wet");
          site.populate("main", "a", 1);

          long rebase = commits.rebase("wet", Side.NEITHER).getStamp();

          assertThat(commits.stamps(Commits.of("wet"))).containsExactly(rebase);
          commits.revert("wet", rebase, Side.NEITHER);
          assertThat(site.graph("wet").entities()).containsOnlyKeys("root");
        });
  }

  @Test
  void aRebaseIsOneCommitAndRevertingItKeepsTheBranchsOwnChanges() {
    Site.play(
        3,
        site -> {
          Commits commits = new Commits(site);
          site.branch("main").fork("wet");
          site.populate("wet", "dam", 1);
          site.populate("main", "a", 1);
          Graph before = site.graph("wet");
          long rebase = commits.rebase("wet", Side.NEITHER).getStamp();

          long revert = commits.revert("wet", rebase, Side.NEITHER).getStamp();

          assertThat(site.graph("wet")).isEqualTo(before);
          assertThat(commits.stamps(Commits.of("wet"))).containsExactly(revert, rebase);
          var first =
              commits.page(
                  Commits.of("wet").setSince(rebase - 1).setFollow(true).setLimit(1).build());
          assertThat(first.getCommits(0).getMessage()).isEqualTo("Rebase wet");
          assertThat(commits.page(first.getRest()).getCommits(0).getStamp()).isEqualTo(revert);
        });
  }

  @Test
  void aStampFromBeforeARebaseIsRefusedWhereItsStateIsNotKept() {
    Pair.play(
        2,
        pair -> {
          Site site = pair.source;
          site.branch("main").fork("wet");
          site.populate("wet", "dam", 1);
          pair.sync(0, "*");
          long then = pair.target.branch("origin/wet").latestStamp();
          new Commits(site).run("wet", "wet", request -> request.setRebaseAt(then));
          pair.sync(0, "*");
          SimBranch restored = site.restoredAs("heir").branch("wet");
          SimBranch fork = site.branch("wet").fork("wetter");

          for (SimBranch branch : List.of(restored, fork, pair.target.branch("origin/wet"))) {
            assertThatThrownBy(() -> Site.graph(branch.at(then))).hasMessageContaining("rebased");
          }
        });
  }

  @Test
  void aRebaseOrALargeMergeThatIsCancelledChangesNothingAndFreesItsTarget() {
    LongAdder stopped = new LongAdder();
    Site.play(
        10,
        site -> {
          site.branch("main").fork("wet");
          site.populate("wet", "dam", 20);

          for (int round = 0; round < 8; round++) {
            boolean rebases = round % 2 == 0;
            site.populate("main", "r" + round, 20);
            Graph before = site.graph("wet");
            var job =
                site.world
                    .lane()
                    .spawn(
                        () ->
                            String.valueOf(
                                ClientError.codeOf(
                                    () ->
                                        new Commits(site)
                                            .run(
                                                rebases ? "wet" : "main",
                                                "wet",
                                                request ->
                                                    (rebases ? request.setRebaseAt(0) : request)
                                                        .setPieceRecords(10)))));
            site.world.sleep(site.world.random().nextInt(200));
            boolean cancelled =
                site
                    .cluster
                    .client()
                    .call(
                        ActivitiesGrpc.getCancelMethod(),
                        ActivityRequest.newBuilder().setUser("admin").build())
                    .getActivitiesList()
                    .stream()
                    .anyMatch(each -> each.getOperation().matches("merge|rebase"));

            assertThat(job.await()).isEqualTo(cancelled ? "EXPIRED" : "null");
            assertThat(site.graph("wet").equals(before)).isEqualTo(cancelled);
            site.populate("wet", "weir" + round, 1);
            stopped.add(cancelled ? 1 : 0);
          }
          assertNoDraft(site);
          site.assertSound();
        });
    assertThat(stopped.sum()).isPositive();
  }

  @Test
  void aDeletionMergesThoughThePartnerHasForkedATaggedBranchBeforeItsRebase() {
    Pair.play(
        2,
        SimSpec.of(3).withRetention(5000),
        pair -> mergeADeletionPastAPartnersOldFork(pair, true));
  }

  @Test
  void soDoesItIfThatHadNoTag() {
    Pair.play(
        2,
        SimSpec.of(3).withRetention(5000),
        pair -> mergeADeletionPastAPartnersOldFork(pair, false));
  }

  private static void mergeADeletionPastAPartnersOldFork(Pair pair, boolean tagged) {
    Site site = pair.source;
    site.populate("main", "r", 2);
    site.branch("main").fork("wet");
    site.populate("wet", "dam", 1);
    pair.sync(0, "*");
    pair.target.branch("origin/wet").fork("study");
    pair.target.populate("study", "weir", 1);
    if (tagged) {
      site.tag("wet", "before", 0);
    }
    site.populate("main", "later", 1);
    new Commits(site).rebase("wet", Side.NEITHER);
    pair.sync(0, "*");
    site.remove("wet", "r1");
    site.age();
    new Pump(pair.target.client.remote(), pair.target.workers)
        .sync(site.client.remote(), "peer", List.of("study"), 0, moved -> {});
    Merges merges = new Merges(site);
    merges.merge("peer/study", "wet", Side.TARGET);
    merges.merge("peer/study", "main", Side.TARGET);
    site.age();

    assertThat(merges.merge("wet", "main").getConflictsList()).isEmpty();
    assertThat(site.graph("main").entities()).containsKey("weir0").doesNotContainKey("r1");
  }

  /** Keeps each handle until it is refused, as a program would. */
  private static void write(Site site, long untilMillis, Set<String> acknowledged) {
    SimClient client = site.cluster.client();
    while (site.world.millis() < untilMillis) {
      ClientError.codeOf(
          () -> {
            SimBranch wet = client.branch("wet");
            while (site.world.millis() < untilMillis) {
              String id = "e" + site.world.random().nextLong();
              SimTransaction tx = wet.weak();
              tx.create(id, "", Map.of());
              tx.commit();
              acknowledged.add(id);
              site.world.sleep(site.world.random().nextInt(100));
            }
          });
    }
  }

  private static void assertNoDraft(Site site) {
    site.world.sleep(10_000);
    assertThat(site.cluster.leaderOf(CatalogMachine.GROUP).gateway().catalog().view().branches())
        .noneMatch(
            branch ->
                !branch.getMirror() && branch.getName().isEmpty() && branch.getDeletedAt() == 0);
  }
}
