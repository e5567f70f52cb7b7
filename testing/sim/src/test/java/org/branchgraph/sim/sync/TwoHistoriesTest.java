package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.Glob;
import org.branchgraph.api.Manifest;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Revivals;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.control.Admin;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source that was put back in time, and a mirror that has what the source lost. */
class TwoHistoriesTest {
  private static final long HOUR_MILLIS = 3_600_000;

  @ParameterizedTest
  @ValueSource(longs = {0, HOUR_MILLIS})
  void sourceFromAColdCopyReplacesItsMirrorOnlyWhenTold(long lostClockError) {
    Pair.play(
        2,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 3);
          pair.sync(0, "main");
          Runnable putBack = coldCopy(home);
          home.restartWithClockError(lostClockError);
          home.remove("main", "r1");
          home.populate("main", "junk", 1);
          pair.sync(0, "main");
          Graph lost = pair.target.graph("origin/main");
          long lostStamp = pair.partner.holdings().getBranches(0).getPublishedList().getLast();
          putBack.run();
          // The usual client has seen later stamps.
          home.cluster.client().branch("main").write(tx -> tx.set("r0", Map.of("flow", 7)));

          assertThatThrownBy(() -> pair.sync(0, "main")).hasMessageContaining("--take-over");
          assertThat(pair.target.graph("origin/main")).isEqualTo(lost);
          send(home, pair, false, true);
          pair.assertMirrored("main");
          home.branch("main").forkAt("wet", lostStamp);
          home.remove("main", "r2");
          pair.sync(0, "main", "wet");
          pair.assertMirrored("main", "wet");
        });
  }

  @Test
  void sourceFromAColdCopyExportsNothingSinceAStampThatItNeverSent() {
    Pair.play(
        2,
        SimSpec.of(1),
        pair -> {
          pair.source.populate("main", "r", 3);
          Runnable putBack = coldCopy(pair.source);
          pair.source.remove("main", "r1");
          Pair.Export lost = pair.export(0, 0, "main");
          pair.apply(lost.chunks());
          putBack.run();

          assertThatThrownBy(() -> pair.export(lost.stamp(), 0, "main"))
              .hasMessageContaining("without --since");
          assertThat(pair.apply(exportToTakeOver(pair, "main").chunks())).isEmpty();
          pair.assertMirrored("main");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesFromAColdCopyReplaceAMirrorThatIsAheadOnlyWhenTold(boolean whole) {
    Pair.play(
        2,
        SimSpec.of(1),
        pair -> {
          Pair.Export shared = pair.export(0, 0, "main");
          pair.apply(shared.chunks());
          Runnable putBack = coldCopy(pair.source);
          pair.source.populate("main", "lost", 1);
          pair.apply(pair.export(shared.stamp(), 0, "main").chunks());
          Graph lost = pair.target.graph("origin/main");
          putBack.run();
          outrunTheRecordOfPlans(pair);
          Pair.Export later = pair.export(0, 0, "main");

          assertThatThrownBy(() -> pair.apply(later.chunks())).hasMessageContaining("--take-over");
          assertThat(pair.target.graph("origin/main")).isEqualTo(lost);
          Pair.Export told = exportToTakeOver(pair, "main");
          assertThat(pair.apply(told.chunks())).isEmpty();
          pair.source.populate("main", "new", 1);
          assertThat(pair.apply(pair.export(whole ? 0 : told.stamp(), 0, "main").chunks()))
              .isEmpty();
          pair.assertMirrored("main");
        });
  }

  @Test
  void filesSinceAStampThatBothHistoriesSentLeaveAMirrorThatIsAhead() {
    Pair.play(
        2,
        SimSpec.of(1),
        pair -> {
          Pair.Export shared = pair.export(0, 0, "main");
          pair.apply(shared.chunks());
          Runnable putBack = coldCopy(pair.source);
          pair.source.populate("main", "lost", 1);
          pair.sync(0, "main");
          putBack.run();
          Pair.Export later = pair.export(shared.stamp(), 0, "main");

          assertThatThrownBy(() -> pair.apply(later.chunks())).hasMessageContaining("--take-over");
        });
  }

  @Test
  void sourceThatOnlyRestartsIsNeverRefused() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          pair.source.branch("main").fork("wet");
          pair.sync(0, "main", "wet");
          pair.source.client.deleteBranch("wet");
          for (int night = 0; night < 40; night++) {
            pair.source.restartWithClockError(0);
            pair.source.populate("main", night + "-", 1);
            Pair.Export whole = pair.export(0, 0, "main");
            if (night % 10 == 9) {
              assertThat(pair.apply(whole.chunks())).isEmpty();
            }
          }
          outrunTheRecordOfPlans(pair);
          pair.source.branch("main").fork("wet");
          pair.source.populate("wet", "new", 1);
          pair.sync(0, "wet");
          pair.assertMirrored("main", "wet");
        });
  }

  @Test
  void backupsFromBothSidesOfAColdCopyAreNeverMixed() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          List<ByteString> all = new ArrayList<>();
          Manifest shared = backUp(pair, "main", all);
          Runnable putBack = coldCopy(pair.source);
          pair.source.populate("main", "lost", 1);
          pair.source.branch("main").fork("wet");
          List<ByteString> ofLost = new ArrayList<>();
          Manifest lost = backUp(pair, "wet", ofLost);
          putBack.run();
          Manifest later = backUp(pair, "main", all);
          ofLost.addAll(all);

          assertThatThrownBy(() -> pair.target.restore(ofLost, List.of(shared, lost, later)))
              .hasMessageContaining("stamp " + lost.getStamp());
          pair.target.restore(all, List.of(shared, later));
          assertThat(pair.target.graph("main")).isEqualTo(pair.source.graph("main"));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredClusterReplacesAMirrorThatIsAheadOnlyWhenTold(boolean byFiles) {
    Pair.play(
        2,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 3);
          Site heir = home.restoredAs("heir");
          home.restartWithClockError(HOUR_MILLIS);
          home.populate("main", "later", 1);
          pair.sync(0, "main");
          heir.remove("main", "r0");

          assertThatThrownBy(() -> send(heir, pair, byFiles, false))
              .hasMessageContaining("--take-over");
          home.populate("main", "still", 1);
          pair.sync(0, "main");
          pair.assertMirrored("main");
          send(heir, pair, byFiles, true);
          assertThat(pair.target.graph("origin/main")).isEqualTo(heir.graph("main"));
        });
  }

  @Test
  void restoredClusterTakesOverAMirrorThatHasNothingItLacks() {
    Pair.play(
        2,
        SimSpec.of(1),
        pair -> {
          pair.source.populate("main", "r", 3);
          pair.sync(0, "main");
          Site heir = pair.source.restoredAs("heir").restoredAs("second");
          heir.remove("main", "r0");

          send(heir, pair, false, false);
          assertThat(pair.target.graph("origin/main")).isEqualTo(heir.graph("main"));
        });
  }

  @Test
  void commitsThatARevivalGaveUpStayInNoLaterBackupOrSync() {
    Pair.play(
        2,
        SimSpec.of(3).withRules(rules -> rules.setBalance(false)),
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 3);
          Runnable revive = commitThatARevivalLoses(pair);
          pair.sync(0, "main");
          long since =
              pair.pump.backup(List.of("*"), 0, m -> {}, (w, c) -> {}).manifest().getStamp();
          revive.run();
          assertThat(home.digest("main")).isNotEqualTo(pair.target.digest("origin/main"));

          Pump.Backup next = pair.pump.backup(List.of("*"), since, m -> {}, (w, c) -> {});
          assertThat(next.manifest().getSince()).isZero();
          assertThatThrownBy(() -> pair.sync(0, "main")).hasMessageContaining("--take-over");
          send(home, pair, false, true);
          pair.assertMirrored("main");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wholeExportAfterARevivalLeavesNoLostCommitInAForksMirror(boolean withParent) {
    Pair.play(
        2,
        SimSpec.of(3).withRules(rules -> rules.setBalance(false)),
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 3);
          Runnable revive = commitThatARevivalLoses(pair);
          home.branch("main").fork("wet");
          pair.apply(pair.export(0, 0, "main", "wet").chunks());
          revive.run();
          assertThat(home.digest("wet")).isNotEqualTo(pair.target.digest("origin/wet"));

          String[] names = withParent ? new String[] {"main", "wet"} : new String[] {"wet"};
          Pair.Export unasked = pair.export(0, 0, names);
          assertThatThrownBy(() -> pair.apply(unasked.chunks()))
              .hasMessageContaining("--take-over");
          Pair.Export whole = exportToTakeOver(pair, names);
          assertThat(pair.apply(whole.chunks())).isEmpty();
          pair.assertMirrored(names);
          home.remove("wet", "r1");
          assertThat(pair.apply(pair.export(whole.stamp(), 0, names).chunks())).isEmpty();
          pair.assertMirrored(names);
        });
  }

  @Test
  void exportThatARevivedCatalogNeverHeardOfIsNotBuiltOn() {
    Pair.play(
        3,
        SimSpec.of(3).withRules(rules -> rules.setBalance(false)),
        pair -> {
          Site home = pair.source;
          Runnable revive = commitThatARevivalLoses(pair);
          home.branch("main").fork("wet");
          pair.world.sleep(3000);
          SimNode survivor = survivor(home);
          home.cluster.isolate(List.of(survivor));
          pair.world.sleep(5000);
          pair.apply(pair.export(0, 0, "main", "wet").chunks());
          revive.run();
          assertThat(home.digest("wet")).isNotEqualTo(pair.target.digest("origin/wet"));

          Pair.Export unasked = pair.export(0, 0, "main", "wet");
          assertThatThrownBy(() -> pair.apply(unasked.chunks()))
              .hasMessageContaining("--take-over");
          assertThat(pair.apply(exportToTakeOver(pair, "main", "wet").chunks())).isEmpty();
          pair.assertMirrored("main", "wet");
        });
  }

  @Test
  void backupsFromBothSidesOfARevivalAreNeverMixed() {
    Pair.play(
        2,
        SimSpec.of(3).withRules(rules -> rules.setBalance(false)),
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 3);
          Runnable revive = commitThatARevivalLoses(pair);
          home.branch("main").fork("wet");
          List<ByteString> all = new ArrayList<>();
          Manifest wet = backUp(pair, "wet", all);
          Manifest main = backUp(pair, "main", all);
          revive.run();
          List<ByteString> chunks = new ArrayList<>();
          Manifest later = backUp(pair, "wet", chunks);
          all.addAll(chunks);
          List<Manifest> given = List.of(wet, main, later);

          assertThatThrownBy(() -> pair.target.restore(all, given)).hasMessageContaining("revival");
          assertThat(given)
              .filteredOn(each -> Revivals.isSuperseded(each, given))
              .containsExactly(wet);
          pair.target.restore(chunks, List.of(later));
          assertThat(pair.target.graph("wet")).isEqualTo(home.graph("wet"));
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", Glob.ALL})
  void fullBackupAfterARevivalSupersedesOneOfAPattern(String all) {
    Pair.play(
        1,
        SimSpec.of(3).withRules(rules -> rules.setBalance(false)),
        pair -> {
          Runnable revive = commitThatARevivalLoses(pair);
          pair.source.branch("main").fork("wet-1");
          Manifest earlier = backUp(pair, "wet-*", new ArrayList<>());
          revive.run();
          Manifest later = backUp(pair, all, new ArrayList<>());

          assertThat(Revivals.isSuperseded(earlier, List.of(earlier, later))).isTrue();
        });
  }

  private static Manifest backUp(Pair pair, String branch, List<ByteString> chunks) {
    return pair.pump
        .backup(List.of(branch), 0, moved -> {}, (wave, chunk) -> chunks.add(chunk.bytes()))
        .manifest();
  }

  private static SimNode survivor(Site home) {
    SimNode leader =
        home.cluster.leaderOf(home.cluster.shardOf(home.branch("main"), "root").getId());
    return home.cluster.node(home.cluster.node(0) == leader ? 1 : 0);
  }

  /** Commits to `main` behind one replica's back; returns what revives its shard from that one. */
  static Runnable commitThatARevivalLoses(Pair pair) {
    Site home = pair.source;
    int shard = home.cluster.shardOf(home.branch("main"), "root").getId();
    List<SimNode> lost = new ArrayList<>(home.cluster.nodes());
    SimNode survivor = survivor(home);
    lost.remove(survivor);
    pair.world.sleep(3000);
    home.cluster.replication().hold(shard, survivor.address());
    home.branch("main").write(tx -> tx.set("root", Map.of("lost", true)));
    return () -> {
      pair.world.sleep(3000);
      lost.forEach(SimNode::crash);
      home.cluster.replication().releaseAll();
      pair.world.network().heal();
      pair.world.sleep(10_000);
      Admin.at(home.cluster, survivor).reviveAndAccept(lost);
      pair.world.sleep(15_000);
    };
  }

  @Test
  void mirrorOfAMirrorFollowsATakeOver() {
    relayAfterTakeOver(false);
  }

  @Test
  void mirrorOfAMirrorFollowsATakeOverByFiles() {
    relayAfterTakeOver(true);
  }

  private static void relayAfterTakeOver(boolean byFiles) {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Site third = new Site(pair.world, SimSpec.of(1).named("third"));
          Pump relay = new Pump(pair.target.client.remote(), pair.target.workers);
          Site heir = pair.source.restoredAs("heir");
          pair.source.restartWithClockError(HOUR_MILLIS);
          pair.source.populate("main", "lost", 1);
          pair.sync(0, "main");
          relay.sync(third.client.remote(), "relay", List.of("origin/main"), 0, moved -> {});
          heir.populate("main", "new", 1);

          send(heir, pair, byFiles, true);
          Consumer<Pump> onward =
              pump ->
                  pump.sync(third.client.remote(), "relay", List.of("origin/main"), 0, moved -> {});
          assertThatThrownBy(() -> onward.accept(relay)).hasMessageContaining("--take-over");
          onward.accept(new Pump(pair.target.client.remote(), pair.target.workers, true));
          assertThat(third.graph("relay/origin/main")).isEqualTo(heir.graph("main"));
        });
  }

  @Test
  void mirrorThatIsAheadIsStillRefusedAfterManyOtherPlans() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Runnable putBack = coldCopy(pair.source);
          pair.source.populate("main", "lost", 1);
          pair.sync(0, "main");
          putBack.run();
          outrunTheRecordOfPlans(pair);

          assertThatThrownBy(() -> pair.sync(0, "main")).hasMessageContaining("--take-over");
          send(pair.source, pair, false, true);
          pair.assertMirrored("main");
        });
  }

  @Test
  void mirrorThatIsOnlyOldIsSyncedAfterManyOtherPlans() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          pair.source.populate("main", "r", 3);
          pair.source.branch("main").fork("wet");
          pair.sync(0, "main", "wet");
          pair.source.client.deleteBranch("wet");
          pair.source.remove("main", "r1");
          outrunTheRecordOfPlans(pair);
          pair.source.branch("main").fork("wet");

          pair.sync(0, "main", "wet");
          pair.assertMirrored("main", "wet");
        });
  }

  @Test
  void mirrorOfALostBranchIsStillRefusedAfterManyOtherPlans() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Runnable putBack = coldCopy(pair.source);
          pair.source.branch("main").fork("wet");
          pair.source.populate("wet", "lost", 1);
          pair.sync(0, "wet");
          putBack.run();
          outrunTheRecordOfPlans(pair);
          pair.source.branch("main").fork("wet");

          assertThatThrownBy(() -> pair.sync(0, "wet")).hasMessageContaining("--take-over");
        });
  }

  private static void outrunTheRecordOfPlans(Pair pair) {
    for (int i = 0; i < 130; i++) {
      pair.export(0, 0, "main");
    }
  }

  private static Pair.Export exportToTakeOver(Pair pair, String... branches) {
    return Pair.export(
        new Pump(pair.source.client.remote(), pair.source.workers, true), 0, 0, branches);
  }

  private static void send(Site from, Pair pair, boolean byFiles, boolean takeOver) {
    Pump pump = new Pump(from.client.remote(), from.workers, takeOver);
    if (byFiles) {
      List<ByteString> chunks = new ArrayList<>();
      pump.export(List.of("main"), 0, 0, moved -> {}, (wave, chunk) -> chunks.add(chunk.bytes()));
      assertThat(pair.apply(chunks)).isEmpty();
    } else {
      pump.sync(pair.target.client.remote(), "", List.of("main"), 0, moved -> {});
    }
  }

  /** Returns what puts the copy back, and starts the cluster on a right clock. */
  static Runnable coldCopy(Site site) {
    SimNode node = site.cluster.node(0);
    node.crash();
    Runnable putBack = node.host().backUp();
    site.restartWithClockError(0);
    return () -> {
      node.crash();
      putBack.run();
      site.cluster.replication().forgetHistory();
      site.restartWithClockError(0);
    };
  }
}
