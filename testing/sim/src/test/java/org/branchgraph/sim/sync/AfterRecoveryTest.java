package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.Glob;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Tag;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a partner has of a source that was restored or put back, and what it made of that. */
class AfterRecoveryTest {
  private static final SimSpec SPEC = SimSpec.of(1).withRetention(60_000);

  @ParameterizedTest
  @ValueSource(strings = {"main", "wet"})
  void tagsOfAMirrorOutlastTheTakeOverByARestoredSource(String branch) {
    Pair.play(
        2,
        SPEC,
        pair -> {
          String mirror = "origin/" + branch;
          pair.source.populate("main", "r", 3);
          pair.source.branch("main").fork("wet");
          pair.sync(0, branch);
          pair.target.tag(mirror, "paper", 0);
          pair.target.branch(mirror).fork("study");
          String tagged = pair.target.digest(mirror);
          pair.source.remove(branch, "r0");
          pair.sync(0, branch);
          pair.source.populate(branch, "s", 20);
          Site heir = pair.source.restoredAs("heir");
          pair.syncAndDie(2, 1, branch);

          for (String id : List.of("r1", "r2")) {
            heir.remove(branch, id);
            sync(heir, pair.target, branch, false);
            assertThat(pair.target.graph(mirror)).isEqualTo(heir.graph(branch));
          }
          pair.target.age();
          assertThat(digestAtTag(pair.target, mirror)).isEqualTo(tagged);
          assertThatThrownBy(() -> pair.sync(0, branch)).hasMessageContaining("another cluster");
          new Merges(pair.target).merge(mirror, "study");
          assertThat(pair.target.graph("study")).isEqualTo(heir.graph(branch));
          pair.target.assertSound();
        });
  }

  @Test
  void taggedMirrorStaysUnderAnotherNameWhenANewBranchTakesItsOwn() {
    Pair.play(
        2,
        SPEC,
        pair -> {
          pair.source.branch("main").fork("wet");
          pair.source.populate("wet", "r", 3);
          pair.sync(0, "wet");
          pair.target.tag("origin/wet", "paper", 0);
          String tagged = pair.target.digest("origin/wet");
          String other = "origin/wet~" + pair.target.branch("origin/wet").id();

          for (int night = 0; night < 2; night++) {
            pair.source.client.deleteBranch("wet");
            pair.source.branch("main").fork("wet");
            pair.sync(0, "wet");
            pair.assertMirrored("wet");
          }
          pair.target.age();
          assertThat(pair.target.branchNames()).containsOnly("main", "origin/wet", other);
          assertThat(digestAtTag(pair.target, other)).isEqualTo(tagged);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", Glob.ALL})
  void mirrorOfAScenarioThatNoBackupHasIsAhead(String all) {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.branch("main").fork("dry");
          pair.sync(0, "dry");
          pair.source.client.deleteBranch("dry");
          List<ByteString> chunks = new ArrayList<>();
          Manifest full = backUp(pair.source, all, 0, chunks);
          pair.source.branch("main").fork("wet");
          pair.source.populate("wet", "only", 1);
          pair.sync(0, "wet");
          Manifest ofMain = backUp(pair.source, "main", full.getStamp(), chunks);
          Site heir = new Site(pair.world, SPEC.named("heir"));
          heir.restore(chunks, List.of(full, ofMain));
          heir.branch("main").forkMany(List.of("wet", "dry"), 0);

          sync(heir, pair.target, "dry", false);
          assertThatThrownBy(() -> sync(heir, pair.target, "wet", false))
              .hasMessageContaining("--take-over");
        });
  }

  @Test
  void clusterThatRestoredABranchFromItsOwnBackupGoesOnSyncing() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          Site home = pair.source;
          home.branch("main").forkMany(List.of("study", "other"), 0);
          List<ByteString> chunks = new ArrayList<>();
          Manifest backup = backUp(home, "study", 0, chunks);
          home.populate("study", "later", 1);
          pair.sync(0, "study", "other");
          home.client.deleteBranch("study");
          home.restore(chunks, List.of(backup));

          assertThatThrownBy(() -> pair.sync(0, "study")).hasMessageContaining("--take-over");
          sync(home, pair.target, "study", true);
          for (int night = 0; night < 2; night++) {
            home.populate("study", night + "-", 1);
            home.populate("other", night + "-", 1);
            pair.sync(0, "study", "other");
            pair.assertMirrored("study", "other");
          }
          List<ByteString> later = new ArrayList<>();
          Manifest full = backUp(home, "*", 0, later);
          home.populate("study", "last", 1);
          Manifest since = backUp(home, "*", full.getStamp(), later);
          Site heir = new Site(pair.world, SPEC.named("heir"));
          heir.restore(later, List.of(full, since));
          assertThat(heir.graph("study")).isEqualTo(home.graph("study"));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsThatAColdCopyLacksComeHomeInAForkOfTheMirror(boolean takesOverFirst) {
    Pair.play(
        2,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          Site lab = pair.target;
          home.populate("main", "r", 3);
          pair.sync(0, "main");
          home.populate("main", "shared", 1);
          Runnable putBack = TwoHistoriesTest.coldCopy(home);
          home.populate("main", "lost", 1);
          pair.sync(0, "main");
          putBack.run();
          home.remove("main", "shared0");
          home.branch("main").write(tx -> tx.set("r0", Map.of("flow", 7)));
          lab.branch("origin/main").forkMany(List.of("rescue", "twin"), 0);
          lab.remove("twin", "r2");
          if (takesOverFirst) {
            sync(home, lab, "main", true);
            assertThatThrownBy(() -> new Merges(lab).merge("origin/main", "rescue"))
                .hasMessageContaining("own cluster first");
          }
          new Merges(lab).merge("twin", "rescue");

          sync(lab, home, "rescue", false);
          new Merges(home).merge("origin/rescue", "main");
          assertThat(home.graph("main").entities()).containsOnlyKeys("root", "r0", "r1", "lost0");
          sync(home, lab, "main", !takesOverFirst);
          new Merges(lab).merge("origin/main", "rescue");
          assertThat(lab.graph("rescue")).isEqualTo(home.graph("main"));
          assertThat(home.branch("main").strong().number("r0", "flow")).isEqualTo(7);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondStudyOfALostHistoryDoesNotBringItsCommitsAgain(boolean forkedLater) {
    Pair.play(
        2,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          Site lab = pair.target;
          home.populate("main", "r", 1);
          pair.sync(0, "main");
          Runnable putBack = TwoHistoriesTest.coldCopy(home);
          home.populate("main", "lost", 1);
          pair.sync(0, "main");
          lab.branch("origin/main").fork("first");
          if (forkedLater) {
            home.populate("main", "later", 1);
            pair.sync(0, "main");
          }
          lab.branch("origin/main").fork("second");
          lab.populate("second", "own", 1);
          putBack.run();
          sync(home, lab, "main", true);
          sync(lab, home, "first", false);
          new Merges(home).merge("origin/first", "main");
          home.remove("main", "lost0");

          sync(lab, home, "second", false);
          assertThat(new Merges(home).merge("origin/second", "main").getConflictsList()).isEmpty();
          assertThat(home.graph("main").entities())
              .containsKey("own0")
              .doesNotContainKey("lost0")
              .hasSize(forkedLater ? 4 : 3);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"main", "wet"})
  void lostCommitsInADeletedMirrorOrAHiddenCopyAreNotMergedAway(String synced) {
    Pair.play(
        2,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          Site lab = pair.target;
          pair.sync(0, "main");
          Runnable putBack = TwoHistoriesTest.coldCopy(home);
          home.populate("main", "lost", 1);
          home.branch("main").fork("wet");
          pair.sync(0, synced);
          lab.branch("origin/" + synced).fork("rescue");
          lab.client.deleteBranch("origin/" + synced);
          putBack.run();
          home.populate("main", "new", 1);
          pair.sync(0, "main");

          assertThatThrownBy(() -> new Merges(lab).merge("origin/main", "rescue"))
              .hasMessageContaining("own cluster first");
          sync(lab, home, "rescue", false);
          new Merges(home).merge("origin/rescue", "main");
          pair.sync(0, "main");
          new Merges(lab).merge("origin/main", "rescue");
          assertThat(lab.graph("rescue").entities()).containsOnlyKeys("root", "lost0", "new0");
          assertThat(lab.graph("rescue")).isEqualTo(home.graph("main"));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsThatACopyFromBeforeTheUpgradeLacksComeHome(boolean takesOverFirst) {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 3);
          Runnable putBack = TwoHistoriesTest.coldCopy(home);
          home.populate("main", "lost", 1);
          pair.sync(0, "main");
          putBack.run();
          upgrade(home);
          pair.target.branch("origin/main").fork("rescue");
          if (takesOverFirst) {
            sync(home, pair.target, "main", true);
          }

          sync(pair.target, home, "rescue", false);
          new Merges(home).merge("origin/rescue", "main");
          assertThat(home.graph("main")).isEqualTo(pair.target.graph("rescue"));
        });
  }

  @Test
  void commitsThatACopyFromBeforeTheUpgradeLacksAreNotMergedAwayOnThePartner() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 3);
          Runnable putBack = TwoHistoriesTest.coldCopy(home);
          home.branch("main").write(tx -> tx.set("r0", Map.of("flow", 77)));
          pair.sync(0, "main");
          putBack.run();
          upgrade(home);
          pair.target.branch("origin/main").fork("rescue");
          home.populate("main", "new", 1);
          sync(home, pair.target, "main", true);

          var refusal =
              catchThrowable(() -> new Merges(pair.target).merge("origin/main", "rescue"));

          assertThat(pair.target.branch("rescue").strong().number("r0", "flow")).isEqualTo(77);
          assertThat(refusal).hasMessageContaining("own cluster first");
        });
  }

  @ParameterizedTest
  @CsvSource({"main, main, true", "main, dry, false", "wet, main, false", "wet, dry, true"})
  void partnerLearnsOfALossFromBeforeTheUpgradeByAnyRunOfTheBranch(
      String lost, String later, boolean byFiles) {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          Site lab = pair.target;
          home.populate("main", "r", 3);
          Runnable putBack = TwoHistoriesTest.coldCopy(home);
          home.branch("main").write(tx -> tx.set("r0", Map.of("flow", 77)));
          home.branch("main").fork("wet");
          pair.sync(0, lost);
          lab.branch("origin/" + lost).fork("rescue");
          putBack.run();
          upgrade(home);
          home.populate("main", "new", 1);
          home.branch("main").fork("dry");
          if (byFiles) {
            Pump pump = new Pump(home.client.remote(), home.workers, lost.equals(later));
            assertThat(pair.apply(Pair.export(pump, 0, 0, later).chunks())).isEmpty();
          } else {
            pair.sync(0, later);
          }

          assertThatThrownBy(() -> new Merges(lab).merge("origin/" + later, "rescue"))
              .hasMessageContaining("own cluster first");
          sync(lab, home, "rescue", false);
          new Merges(home).merge("origin/rescue", "main");
          sync(home, lab, "main", true);
          new Merges(lab).merge("origin/main", "rescue");
          assertThat(lab.branch("rescue").strong().number("r0", "flow")).isEqualTo(77);
          assertThat(lab.graph("rescue")).isEqualTo(home.graph("main"));
        });
  }

  @Test
  void upgradeLosesNeitherADeletedScenarioNorAForkPointThatIsSentLater() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          Site lab = pair.target;
          home.populate("main", "r", 3);
          home.branch("main").fork("wet");
          pair.sync(0, "main", "wet");
          // The copy is as a release without a record would be once it has erased the scenario.
          Runnable putBack = TwoHistoriesTest.coldCopy(home);
          home.populate("wet", "w", 1);
          pair.sync(0, "wet");
          putBack.run();
          home.client.deleteBranch("wet");
          home.populate("main", "s", 1);
          home.branch("main").fork("dry");
          upgrade(home);
          pair.sync(0, "dry");
          home.populate("main", "new", 1);
          pair.sync(0, "main");

          for (String scenario : List.of("wet", "dry")) {
            lab.branch("origin/" + scenario).fork(scenario);
            new Merges(lab).merge("origin/main", scenario);
            assertThat(lab.graph(scenario).entities()).containsKeys("s0", "new0");
          }
        });
  }

  @Test
  void commitsThatARevivalGaveUpComeHomeInAForkOfTheMirror() {
    Pair.play(
        2,
        SimSpec.of(3).withRules(rules -> rules.setBalance(false)),
        pair -> {
          pair.source.populate("main", "r", 3);
          Runnable revive = TwoHistoriesTest.commitThatARevivalLoses(pair);
          pair.sync(0, "main");
          revive.run();
          pair.target.branch("origin/main").fork("rescue");
          assertThat(pair.source.graph("main")).isNotEqualTo(pair.target.graph("rescue"));

          sync(pair.target, pair.source, "rescue", false);
          new Merges(pair.source).merge("origin/rescue", "main");
          assertThat(pair.source.graph("main")).isEqualTo(pair.target.graph("rescue"));
        });
  }

  /** From now on the cluster has a record of what it sends. */
  private static void upgrade(Site site) {
    long upgradedAt = site.branch("main").latestStamp();
    site.changeCatalog(update -> CatalogScalar.REMAINS_SINCE.set(update, upgradedAt));
  }

  private static String digestAtTag(Site site, String branch) {
    BranchName name = BranchName.newBuilder().setName(branch).build();
    List<Tag> tags = site.client.call(BranchesGrpc.getListTagsMethod(), name).getTagsList();
    assertThat(tags).hasSize(1);
    return site.digest(branch, tags.getFirst().getStamp());
  }

  private static Manifest backUp(Site site, String branch, long since, List<ByteString> chunks) {
    return new Pump(site.client.remote(), site.workers)
        .backup(List.of(branch), since, moved -> {}, (wave, chunk) -> chunks.add(chunk.bytes()))
        .manifest();
  }

  private static void sync(Site from, Site to, String branch, boolean takeOver) {
    new Pump(from.client.remote(), from.workers, takeOver)
        .sync(to.client.remote(), "", List.of(branch), 0, moved -> {});
  }
}
