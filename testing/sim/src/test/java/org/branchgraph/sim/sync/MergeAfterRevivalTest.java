package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Link;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.control.Admin;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A revival has left a commit on {@code main} in part, and an admin has accepted the branch. */
class MergeAfterRevivalTest {
  private static final int REACHES = 30;

  @Test
  void mergingAgainBringsWhatWasLost() {
    play(
        site -> {
          mergeInPart(site);
          assertThat(new Merges(site).merge("study", "main").getConflictsList()).isEmpty();
          assertThat(site.graph("main")).isEqualTo(site.graph("study"));
        });
  }

  @Test
  void studyKeepsItsWorkThroughAMergeOfMainAndARebase() {
    play(
        site -> {
          Graph work = mergeInPart(site);
          new Merges(site).merge("main", "study");
          assertThat(site.graph("study")).isEqualTo(work);
          new Commits(site).rebase("study", Side.NEITHER);
          assertThat(site.graph("study")).isEqualTo(work);
        });
  }

  @Test
  void clusterWithoutTheKeptStampNeedsTheForkPoint() {
    play(
        site -> {
          Graph work = mergeInPart(site);
          Site heir = site.restoredAs("heir");
          Merges merges = new Merges(heir);
          assertThat(ClientError.codeOf(() -> merges.merge("main", "study")))
              .isEqualTo(ErrorCode.EXPIRED);
          merges.run(merges.request("study", "main").setFromForkPoint(true).setPrefer(Side.SOURCE));
          merges.merge("main", "study");
          assertThat(heir.graph("main")).isEqualTo(work).isEqualTo(heir.graph("study"));
        });
  }

  /** From the base before that merge, the value would look untouched where it was put back. */
  @ParameterizedTest
  @CsvSource({"study, main", "main, study"})
  void valuePutBackAfterADoubtfulMergeIsNotPassedOver(String undoer, String other) {
    play(
        site -> {
          Merges merges = new Merges(site);
          setLevel(site, "main", 1);
          site.branch("main").fork("study");
          setLevel(site, "study", 2);
          loseAPartOf(site, () -> merges.merge("study", "main"));
          assertThat(level(site, "main")).isEqualTo(2);
          setLevel(site, undoer, 1);

          assertThat(ClientError.codeOf(() -> merges.merge(undoer, other)))
              .isEqualTo(ErrorCode.EXPIRED);
          assertThat(ClientError.codeOf(() -> merges.merge(other, undoer)))
              .isEqualTo(ErrorCode.EXPIRED);
          var wayOut = merges.request(other, undoer).setFromForkPoint(true).setPrefer(Side.SOURCE);
          assertThat(merges.run(wayOut).getConflictsList())
              .extracting(MergeConflict::getId)
              .containsExactly("root");

          setLevel(site, other, 3);
          merges.merge(other, undoer, Side.SOURCE);
          assertThat(level(site, undoer)).isEqualTo(3);
        });
  }

  @Test
  void norIsOneThatBothSidesHadMergedFromAThirdBranch() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withShards(4, 1).withRetention(90_000));
          Merges merges = new Merges(site);
          setLevel(site, "main", 1);
          loseAPartOf(
              site,
              () -> {
                site.branch("main").forkMany(List.of("fix", "east", "west"), 0);
                setLevel(site, "fix", 2);
                merges.merge("fix", "east");
                merges.merge("fix", "west");
              });
          assertThat(List.of(level(site, "east"), level(site, "west"))).containsOnly(2L);
          setLevel(site, "east", 1);

          assertThat(ClientError.codeOf(() -> merges.merge("east", "west")))
              .isEqualTo(ErrorCode.EXPIRED);
          var wayOut = merges.request("east", "west").setFromForkPoint(true).setPrefer(Side.SOURCE);
          assertThat(merges.run(wayOut).getConflictsList())
              .extracting(MergeConflict::getId)
              .containsExactly("root");
        });
  }

  private static void setLevel(Site site, String branch, long level) {
    site.branch(branch).write(tx -> tx.set("root", Map.of("level", level)));
  }

  private static long level(Site site, String branch) {
    return site.branch(branch).read(tx -> tx.number("root", "level"));
  }

  @Test
  void resetMendsTheIncomingLinks() {
    play(
        site -> {
          site.populate("main", "r", REACHES);
          long before = site.branch("main").latestStamp();
          loseAPartOf(
              site,
              () ->
                  site.branch("main")
                      .write(
                          tx -> {
                            for (int i = 0; i < REACHES; i++) {
                              tx.link("r" + i, "to", "root");
                            }
                          }));
          new Commits(site).reset("main", before);
          List<Link> incoming = site.branch("main").read(tx -> tx.linksTo("root"));
          assertThat(incoming).isEqualTo(List.of());
        });
  }

  /** Returns the study's graph. */
  private static Graph mergeInPart(Site site) {
    site.branch("main")
        .fork("study")
        .write(
            tx -> {
              for (int i = 0; i < REACHES; i++) {
                tx.create("r" + i, "Reach", Map.of());
                tx.keep("r" + i);
              }
            });
    Graph work = site.graph("study");
    loseAPartOf(site, () -> new Merges(site).merge("study", "main"));
    assertThat(site.graph("main").entities().size()).isBetween(2, REACHES);
    return work;
  }

  /** A shard of {@code main} misses the commit, and the root's, which has the markers, does not. */
  private static void loseAPartOf(Site site, Runnable commit) {
    SimCluster cluster = site.cluster;
    SimBranch main = site.branch("main");
    int shard =
        IntStream.range(0, REACHES)
            .map(i -> cluster.shardOf(main, "r" + i).getId())
            .filter(id -> id != cluster.shardOf(main, "root").getId())
            .findFirst()
            .orElseThrow();
    site.world.sleep(3000);
    List<SimNode> lost = new ArrayList<>(cluster.nodes());
    SimNode survivor = lost.remove(cluster.leaderOf(shard) == cluster.node(0) ? 1 : 0);
    cluster.replication().hold(shard, survivor.address());
    commit.run();
    site.world.sleep(3000);
    lost.forEach(SimNode::crash);
    cluster.replication().releaseAll();
    site.world.sleep(10_000);
    Admin.at(cluster, survivor).reviveAndAccept(lost);
    site.world.sleep(15_000);
  }

  private static void play(Consumer<Site> script) {
    Seeds.run(
        2,
        world ->
            script.accept(new Site(world, SimSpec.of(3).withShards(4, 1).withRetention(90_000))));
  }
}
