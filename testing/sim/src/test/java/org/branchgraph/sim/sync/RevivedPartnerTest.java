package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.control.Admin;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sync or merge builds on nothing that the partner may have lost in a revival. */
class RevivedPartnerTest {
  private static final SimSpec SPEC = SimSpec.of(3).withRules(rules -> rules.setBalance(false));

  @ParameterizedTest
  @ValueSource(strings = {"dry", "main"})
  void copyThatLostASyncIsSentAgain(String first) {
    Pair.play(
        2,
        SPEC,
        pair -> {
          pair.source.populate("main", "r", 3);
          pair.source.branch("main").fork("dry");
          pair.sync(0, first);
          pair.source.populate("main", "dam", 1);
          pair.source.branch("main").fork("wet");
          loseAtPartner(pair, false, () -> pair.sync(0, first, "wet"));

          pair.sync(0, "wet", "dry", "main");
          pair.assertMirrored("wet", "dry", "main");
        });
  }

  @Test
  void mirrorThatLostASyncIsReadOnlyAtEarlierStampsUntilTheNext() {
    Pair.play(
        2,
        SPEC,
        pair -> {
          pair.source.populate("main", "r", 3);
          pair.sync(0, "main");
          long whole = pair.target.branch("origin/main").latestStamp();
          pair.source.populate("main", "dam", 1);
          reviveWithout(pair, false, () -> pair.sync(0, "main"));

          assertThatThrownBy(() -> pair.target.graph("origin/main"))
              .hasMessageContaining("read or fork it at stamp " + whole);
          assertThat(pair.target.branch("origin/main").at(whole).get("r0")).isNotNull();

          Admin.at(pair.target.cluster).accept("main");
          pair.sync(0, "main");
          pair.assertMirrored("main");
        });
  }

  @Test
  void chunksOfAnUnfinishedRunAreSentAgain() {
    Pair.play(
        2,
        SPEC,
        pair -> {
          pair.source.populate("main", "r", 3);
          pair.sync(0, "main");
          int mirror = pair.target.branch("origin/main").id();
          pair.source.populate("main", "s", 30);
          loseAtPartner(pair, false, () -> pair.syncAndDie(2, 10, "main"));

          pair.sync(0, "main");
          pair.assertMirrored("main");
          assertThat(pair.target.branch("origin/main").id()).isEqualTo(mirror);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runThatTheCatalogHasLostLeavesNothingInTheMirror(boolean finished) {
    Pair.play(
        3,
        SPEC,
        pair -> {
          pair.source.populate("main", "r", 30);
          pair.sync(0, "main");
          Graph before = pair.source.graph("main");
          pair.source.populate("main", "s", 30);
          loseAtPartner(
              pair,
              true,
              finished ? () -> pair.sync(0, "main") : () -> pair.syncAndDie(2, 10, "main"));
          for (int i = 0; i < 30; i++) {
            pair.source.remove("main", "s" + i);
          }
          assertThat(pair.source.graph("main")).isEqualTo(before);

          pair.sync(0, "main");
          pair.assertMirrored("main");
        });
  }

  @Test
  void snapshotThatMayHaveLostRecordsIsNoBaseForAStudyThatMergedIt() {
    Pair.play(
        2,
        SPEC,
        pair -> {
          loseASyncThatOneStudyMerged(pair);

          assertThatThrownBy(() -> mergeMirrorInto(pair, "late"))
              .hasMessageContaining("no longer stored");
          mergeMirrorInto(pair, "early");
          assertThat(pair.target.graph("early")).isEqualTo(pair.source.graph("main"));
        });
  }

  @Test
  void snapshotThatMayHaveLostRecordsIsNotSentHomeAsABase() {
    Pair.play(
        2,
        SPEC,
        pair -> {
          loseASyncThatOneStudyMerged(pair);
          pair.target.populate("late", "gauge", 1);

          new Pump(pair.target.client.remote(), pair.target.workers)
              .sync(pair.source.client.remote(), "lab", List.of("late"), 0, moved -> {});
          History.send(pair.source, History.request("lab/late", "main"));

          assertThat(pair.source.graph("main").entities())
              .containsKeys("weir0", "gauge0")
              .doesNotContainKey("dam0");
        });
  }

  @Test
  void snapshotThatMayHaveLostRecordsIsNoBaseAfterARestore() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          loseASyncThatOneStudyMerged(pair);
          Site heir = pair.target.restoredAs("heir");
          sync(pair.source, heir, "", "main");

          assertThat(heir.graph("origin/main")).isEqualTo(pair.source.graph("main"));
          assertThatThrownBy(() -> History.send(heir, History.request("origin/main", "late")))
              .hasMessageContaining("no longer stored");
          History.send(heir, History.request("origin/main", "early"));
          assertThat(heir.graph("early")).isEqualTo(pair.source.graph("main"));
        });
  }

  @Test
  void restoredCopyThatMayHaveLostRecordsIsNotBuiltOn() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          Site heir = new Site(pair.world, SimSpec.of(1).named("heir"));
          loseASyncThatOneStudyMerged(pair, () -> pair.target.restoreInto(heir));

          sync(pair.source, heir, "", "main");

          assertThat(heir.graph("origin/main")).isEqualTo(pair.source.graph("main"));
        });
  }

  @Test
  void snapshotThatMayHaveLostRecordsIsNoBaseWhereAForkOfItWasSent() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          loseASyncThatOneStudyMerged(pair, () -> forkMirror(pair));
          Site third = new Site(pair.world, SimSpec.of(1).named("third"));
          sync(pair.target, third, "lab", "last", "late");
          sync(pair.source, third, "", "main");
          third.branch("lab/late").fork("review");

          assertThatThrownBy(() -> History.send(third, History.request("origin/main", "review")))
              .hasMessageContaining("no longer stored");
        });
  }

  @Test
  void snapshotThatMayHaveLostRecordsIsNoBaseAtHomeThoughAForkOfItCameToo() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          loseASyncThatOneStudyMerged(pair, () -> forkMirror(pair));
          pair.target.populate("late", "gauge", 1);
          sync(pair.target, pair.source, "lab", "last", "late");

          History.send(pair.source, History.request("lab/late", "main"));

          assertThat(pair.source.graph("main").entities())
              .containsKey("gauge0")
              .doesNotContainKey("dam0");
        });
  }

  @Test
  void recordsThatAForkLacksAreNotItsDeletions() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          Site home = pair.source;
          loseASyncThatOneStudyMerged(pair, () -> forkMirror(pair));
          assertThat(pair.target.graph("last").entities()).doesNotContainKey("lock0");
          pair.target.populate("last", "gauge", 1);
          sync(pair.target, home, "lab", "last");
          home.branch("lab/last").fork("review");

          History.send(home, History.request("main", "review"));
          History.send(home, History.request("review", "main"));

          assertThat(home.graph("main").entities()).containsKeys("lock0", "gauge0");
        });
  }

  @Test
  void forkThatLacksRecordsIsMergedIntoAnOlderStudyOnlyOnceItHasThem() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          Site lab = pair.target;
          loseASyncThatOneStudyMerged(pair, () -> forkMirror(pair));
          lab.populate("last", "gauge", 1);

          assertThatThrownBy(() -> History.send(lab, History.request("last", "early")))
              .hasMessageContaining("merge it into the source first");
          assertThatThrownBy(() -> History.send(lab, History.request("late", "last")))
              .hasMessageContaining("merge it into the target first");
          mergeMirrorInto(pair, "last");
          History.send(lab, History.request("last", "early"));

          assertThat(lab.graph("early").entities())
              .containsKeys("lock0", "gauge0")
              .doesNotContainKey("dam0");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsThatAForkLacksAreNotItsDeletionsThoughItHadMergedALaterSync(boolean restored) {
    Pair.play(
        1,
        SPEC,
        pair -> {
          Site home = pair.source;
          loseTheForkPointOfAStudyThatMergedALaterSync(pair);
          sync(restored ? pair.target.restoredAs("heir") : pair.target, home, "lab", "last");
          home.branch("lab/last").fork("review");

          ErrorCode refusal =
              ClientError.codeOf(() -> History.send(home, History.request("lab/last", "main")));

          assertThat(home.graph("main").entities()).containsKey("dam0");
          assertThat(refusal).isEqualTo(ErrorCode.EXPIRED);
          assertThatThrownBy(() -> History.send(home, History.request("main", "review")))
              .hasMessageContaining("--from-fork-point");
        });
  }

  @Test
  void forkThatHadMergedALaterSyncGetsItsRecordsFromTheForkPoint() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          loseTheForkPointOfAStudyThatMergedALaterSync(pair);
          pair.target.populate("last", "gauge", 1);
          pair.sync(0, "main");

          History.send(pair.target, History.request("origin/main", "last").setFromForkPoint(true));
          sync(pair.target, pair.source, "lab", "last");
          History.send(pair.source, History.request("lab/last", "main"));

          assertThat(pair.source.graph("main").entities()).containsKeys("dam0", "weir0", "gauge0");
        });
  }

  private static void loseTheForkPointOfAStudyThatMergedALaterSync(Pair pair) {
    mirrorOnAShardOfItsOwn(pair);
    pair.source.populate("main", "dam", 1);
    loseAtPartner(
        pair,
        false,
        () -> {
          pair.sync(0, "main");
          forkMirror(pair);
          pair.source.populate("main", "weir", 1);
          pair.sync(0, "main");
          mergeMirrorInto(pair, "last");
        });
  }

  /** Only that shard is to lose anything. */
  private static void mirrorOnAShardOfItsOwn(Pair pair) {
    pair.source.populate("main", "r", 3);
    pair.sync(0, "main");
    int mirror = pair.target.branch("origin/main").id();
    for (long edge : List.of(Keys.firstPosition(mirror), Keys.firstPosition(mirror + 1))) {
      if (pair.target.cluster.shardAt(edge).getFrom() != edge) {
        pair.target.cluster.splitAt(edge);
        pair.target.cluster.awaitHealthy();
      }
    }
  }

  private static void forkMirror(Pair pair) {
    pair.target.branch("origin/main").fork("last");
  }

  private static void sync(Site from, Site to, String origin, String... branches) {
    new Pump(from.client.remote(), from.workers)
        .sync(to.client.remote(), origin, List.of(branches), 0, moved -> {});
  }

  private static void loseASyncThatOneStudyMerged(Pair pair) {
    loseASyncThatOneStudyMerged(pair, () -> {});
  }

  /** Only the study `late` has the lost sync, whose entity the source has since deleted. */
  private static void loseASyncThatOneStudyMerged(Pair pair, Runnable whileDamaged) {
    mirrorOnAShardOfItsOwn(pair);
    List.of("early", "late").forEach(pair.target.branch("origin/main")::fork);
    pair.source.populate("main", "weir", 1);
    pair.sync(0, "main");
    mergeMirrorInto(pair, "early");
    pair.source.populate("main", "dam", 1);
    pair.source.populate("main", "lock", 1);
    loseAtPartner(
        pair,
        false,
        () -> {
          pair.sync(0, "main");
          mergeMirrorInto(pair, "late");
        });
    assertThat(pair.target.graph("late").entities()).containsKey("dam0");
    whileDamaged.run();
    pair.source.remove("main", "dam0");
    pair.sync(0, "main");
  }

  private static void mergeMirrorInto(Pair pair, String study) {
    History.send(pair.target, History.request("origin/main", study));
  }

  /** The survivor has the catalog's changes or those to the copy of main, but not both. */
  private static void loseAtPartner(Pair pair, boolean ofCatalog, Runnable sync) {
    reviveWithout(pair, ofCatalog, sync);
    Admin.at(pair.target.cluster).accept("*");
  }

  private static void reviveWithout(Pair pair, boolean ofCatalog, Runnable sync) {
    SimCluster cluster = pair.target.cluster;
    CatalogView catalog = cluster.node(0).gateway().catalog().view();
    Branch trunk =
        catalog.branches().filter(b -> b.getMirror() && b.getParent() == 0).findAny().orElseThrow();
    int copied = catalog.shardAt(Keys.firstPosition(trunk.getId())).getId();
    int shard = ofCatalog ? CatalogMachine.GROUP : copied;
    List<SimNode> lost = new ArrayList<>(cluster.nodes());
    SimNode survivor =
        lost.stream()
            .filter(n -> n != cluster.leaderOf(shard) && n != cluster.leaderOf(copied))
            .findFirst()
            .orElseThrow();
    lost.remove(survivor);
    pair.world.sleep(3000);
    cluster.replication().hold(shard, survivor.address());
    Runnable feed = ofCatalog ? cluster.starveOfCatalog(survivor) : () -> {};
    sync.run();
    pair.world.sleep(3000);
    lost.forEach(SimNode::crash);
    cluster.replication().releaseAll();
    pair.world.sleep(1000);
    feed.run();
    pair.world.sleep(10_000);
    Admin.at(cluster, survivor).revive(lost);
    pair.world.sleep(15_000);
  }
}
