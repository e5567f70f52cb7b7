package org.branchgraph.sim.sync;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.Timeline;
import org.branchgraph.api.TokenRole;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.OwnTimelines;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimUser;
import org.branchgraph.sim.control.Admin;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source is put back from snapshots of its running machines, with or without their memory. */
class RunningCopiesTest {
  static final SimSpec SPREAD =
      SimSpec.of(2).withShards(4, 1).withRules(rules -> rules.setReplicas(1).setBalance(false));

  private static final CatalogTable<OwnTimelines> TIMELINES =
      new CatalogTable<>("timelines", OwnTimelines.parser());

  @Test
  void aCommitBetweenTheSnapshotsOfTwoNodesIsNotUndone() {
    Pair.play(
        2,
        SPREAD,
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 40);
          pair.world.sleep(5000);
          Runnable first = home.cluster.node(0).host().backUp();
          setFlow(home, idOn(home, 0), 100);
          setFlow(home, idOn(home, 1), 101);
          Runnable second = home.cluster.node(1).host().backUp();
          List<Runnable> newer = snapshots(home);
          putBack(home, List.of(first, second));
          pair.sync(0, "main");
          pair.target.branch("origin/main").fork("study");
          putBack(home, newer);

          assertRefused(pair.target, home);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 40})
  void lostCommitsAreRescuedOntoSuchSnapshots(int restarts) {
    Pair.play(
        1,
        SPREAD,
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 40);
          pair.world.sleep(5000);
          Runnable first = home.cluster.node(0).host().backUp();
          setFlow(home, idOn(home, 0), 100);
          setFlow(home, idOn(home, 1), 101);
          Runnable second = home.cluster.node(1).host().backUp();
          restart(home, restarts);
          home.populate("main", "lost", 1);
          pair.sync(0, "main");
          pair.target.branch("origin/main").fork("study");
          putBack(home, List.of(first, second));
          restart(home, restarts);

          assertRescued(pair.target, home);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"take-over", "backup, take-over", "backup", "nothing"})
  void aCommitAfterARollbackWithMemoryIsNotUndone(String then) {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          loseASyncWithMemory(pair);
          // The usual client has seen later stamps.
          home.cluster.client().branch("main").write(tx -> tx.set("r0", Map.of("flow", 100)));
          if (then.contains("backup")) {
            pair.world.sleep(180_000);
            new Pump(home.client.remote(), home.workers)
                .backup(List.of("*"), 0, m -> {}, (w, c) -> {});
          }
          if (then.contains("take-over")) {
            takeOver(home, pair.target);
            pair.assertMirrored("main");
            Graph study = pair.target.graph("study");
            assertThatThrownBy(() -> new Merges(pair.target).merge("origin/main", "study"))
                .hasMessageContaining("two histories");
            assertThat(pair.target.graph("study")).isEqualTo(study);
          }
          pair.world.sleep(180_000);

          assertRefused(pair.target, home);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterTheTakeOverTheLostCommitsAreRescuedAndLaterStudiesMerge(boolean backsUpFirst) {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          Site lab = pair.target;
          loseASyncWithMemory(pair);
          if (backsUpFirst) {
            pair.world.sleep(180_000);
            new Pump(home.client.remote(), home.workers)
                .backup(List.of("*"), 0, m -> {}, (w, c) -> {});
          }
          takeOver(home, lab);
          assertRescued(lab, home);

          pair.sync(0, "main");
          new Merges(lab).merge("origin/main", "study");
          lab.populate("study", "own", 1);
          assertRescued(lab, home);
        });
  }

  @Test
  void aPartnerThatWasSyncedJustBeforeTheSnapshotGoesOn() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          Site other = new Site(pair.world, SimSpec.of(1).named("other"));
          loseASyncWithMemory(
              pair,
              () -> {
                home.populate("main", "late", 1);
                send(home, other, "main");
                other.branch("origin/main").fork("plan");
                other.populate("plan", "own", 1);
              });
          takeOver(home, pair.target);
          home.populate("main", "new", 1);

          send(home, other, "main");
          send(other, home, "plan");
          new Merges(home).merge("origin/plan", "main");

          assertThat(home.graph("main").entities()).containsKeys("late0", "new0", "own0");
        });
  }

  @Test
  void onlyAnAdminRecordsARollback() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          loseASyncWithMemory(pair);
          pair.world.sleep(180_000);
          var writer =
              SimUser.create(home.client, "bob", TokenRole.WRITER).via(home.cluster.nodes());
          Pump pump = new Pump(writer.remote(), home.workers, true);

          assertThatThrownBy(
                  () -> pump.sync(pair.target.client.remote(), "", List.of("main"), 0, moved -> {}))
              .hasMessageContaining("was rolled back");
          assertThat(pair.target.graph("origin/main").entities()).containsKey("lost0");
        });
  }

  @Test
  void aRevivalOnANodeThatMissedARestartIsRescued() {
    Pair.play(
        2,
        SimSpec.of(3).withRules(rules -> rules.setBalance(false)),
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 10);
          pair.world.sleep(5000);
          SimNode survivor = home.cluster.node(2);
          List<SimNode> lost = home.cluster.nodes().subList(0, 2);
          home.cluster.nodes().forEach(SimNode::crash);
          lost.forEach(SimNode::start);
          pair.world.sleep(15_000);
          home.populate("main", "lost", 1);
          pair.sync(0, "main");
          pair.target.branch("origin/main").fork("study");
          lost.forEach(SimNode::crash);
          survivor.start();
          pair.world.sleep(15_000);
          Admin.at(home.cluster, survivor).reviveAndAccept(lost);
          pair.world.sleep(15_000);

          assertRescued(pair.target, home);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"change", "creation", "same id", "deletion", "pruned deletion", "backup"})
  void aCommitAfterARollbackWithMemoryIsNotUndoneAfterARestart(String kind) {
    Pair.play(
        2,
        kind.equals("pruned deletion") ? SimSpec.of(1).withRetention(60_000) : SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          loseASyncWithMemory(pair);
          home.cluster
              .client()
              .branch("main")
              .write(
                  tx -> {
                    switch (kind) {
                      case "creation" -> tx.create("new", "Reach", Map.of());
                      case "same id" -> tx.create("lost0", "Reach", Map.of("flow", 100));
                      case "deletion", "pruned deletion" -> {
                        tx.unlink("root", "contains", "r0");
                        tx.delete("r0");
                      }
                      default -> tx.set("r0", Map.of("flow", 100));
                    }
                  });
          if (kind.equals("backup")) {
            new Pump(home.cluster.client().remote(), home.workers)
                .backup(List.of("*"), 0, m -> {}, (w, c) -> {});
          }
          restart(home, 1);
          if (kind.equals("pruned deletion")) {
            takeOver(home, pair.target);
            home.age();
          }

          assertRefused(pair.target, home);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRescueOfAnOverwrittenValueNeedsALaterCommitThatBothHave(boolean witnessed) {
    Pair.play(
        2,
        SimSpec.of(1).withShards(1, 1),
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 2);
          pair.world.sleep(5000);
          setFlow(home, "r0", 100);
          if (witnessed) {
            setFlow(home, "r1", 101);
          }
          List<Runnable> copy = snapshots(home);
          setFlow(home, "r0", 102);
          pair.sync(0, "main");
          pair.target.branch("origin/main").fork("study");
          putBack(home, copy);

          if (!witnessed) {
            assertRefused(pair.target, home);
            Merges merges = new Merges(home);
            Supplier<MergeRequest.Builder> unrelated =
                () -> merges.request("origin/study", "main").setAllowUnrelated(true);
            assertThat(merges.run(unrelated.get()).getConflictsList()).hasSize(1);
            merges.run(unrelated.get().setPrefer(MergeRequest.Side.SOURCE));
            assertThat(home.graph("main")).isEqualTo(pair.target.graph("study"));
          }
          pair.target.remove("study", "r1");
          assertRescued(pair.target, home);
        });
  }

  @Test
  @KnownIssue(cause = "no version shows that both had the last commit", failsWith = "two histories")
  void aLostCommitThatOverwroteTheLastSurvivingOneIsRescued() {
    Pair.play(
        1,
        SimSpec.of(1).withShards(1, 1),
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 1);
          pair.world.sleep(5000);
          setFlow(home, "r0", 1);
          List<Runnable> copy = snapshots(home);
          setFlow(home, "r0", 2);
          pair.sync(0, "main");
          pair.target.branch("origin/main").fork("study");
          putBack(home, copy);

          assertRescued(pair.target, home);
        });
  }

  @Test
  void aStudyIsRescuedAfterALaterOneHasComeHome() {
    Pair.play(
        2,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          Site lab = pair.target;
          home.populate("main", "r", 2);
          pair.world.sleep(5000);
          List<Runnable> copy = snapshots(home);
          home.populate("main", "lost", 1);
          pair.sync(0, "main");
          lab.branch("origin/main").fork("study").write(tx -> tx.set("r0", Map.of("flow", 100)));
          putBack(home, copy);
          takeOver(home, lab);
          lab.branch("origin/main").fork("later");
          send(lab, home, "later");

          assertRescued(lab, home);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSyncBetweenTheSnapshotsOfTwoNodesLeavesNoLostCommitInTheMirror(boolean goesOnFirst) {
    Pair.play(
        2,
        SPREAD,
        pair -> {
          Site home = pair.source;
          loseACommitThatWasSent(home, () -> pair.sync(0, "main"));
          if (goesOnFirst) {
            home.populate("main", "new", 40);
            restart(home, 1);
          }
          Graph mirror = pair.target.graph("origin/main");

          assertThatThrownBy(() -> pair.sync(0, "main")).hasMessageContaining("--take-over");
          assertThat(pair.target.graph("origin/main")).isEqualTo(mirror);
          acceptOnceRefused(home, () -> takeOver(home, pair.target));
          takeOver(home, pair.target);

          pair.assertMirrored("main");
          home.populate("main", "next", 1);
          pair.sync(0, "main");
          pair.assertMirrored("main");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitThatOnlyTheOlderSnapshotLacksIsRescued(boolean takesOver) {
    Pair.play(
        2,
        SPREAD,
        pair -> {
          loseACommitThatWasSent(pair.source, () -> pair.sync(0, "main"));
          pair.target.branch("origin/main").fork("study");
          if (takesOver) {
            acceptOnceRefused(pair.source, () -> takeOver(pair.source, pair.target));
            takeOver(pair.source, pair.target);
          } else {
            acceptOnceRefused(pair.source, () -> assertRescued(pair.target, pair.source));
          }

          assertRescued(pair.target, pair.source);
        });
  }

  @Test
  void anExportDoesNotGoOnFromOneBetweenTheSnapshots() {
    Pair.play(
        1,
        SPREAD,
        pair -> {
          long since = loseACommitThatWasSent(pair.source, () -> pair.export(0, 0, "main")).stamp();

          assertThatThrownBy(() -> pair.export(since, 0, "main"))
              .hasMessageContaining("export without --since");
        });
  }

  @Test
  void aBackupDoesNotGoOnFromOneBetweenTheSnapshots() {
    Pair.play(
        1,
        SPREAD,
        pair -> {
          LongFunction<Manifest> backUp =
              since -> pair.pump.backup(List.of("*"), since, m -> {}, (w, c) -> {}).manifest();
          Manifest lost = loseACommitThatWasSent(pair.source, () -> backUp.apply(0));

          acceptOnceRefused(pair.source, () -> backUp.apply(lost.getStamp()));
          assertThat(backUp.apply(lost.getStamp()).getSince()).isZero();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100_000})
  void aPartnerThatIsPutBackWithASyncBetweenItsSnapshotsGetsAWholeMirror(int waits) {
    Pair.play(
        2,
        SPREAD,
        pair -> {
          Site lab = pair.target;
          pair.source.populate("main", "r", 40);
          pair.sync(0, "main");
          pair.world.sleep(5000);
          int catalog = lab.cluster.nodes().indexOf(lab.cluster.leaderOf(CatalogMachine.GROUP));
          Runnable first = lab.cluster.node(1 - catalog).host().backUp();
          pair.source.populate("main", "late", 40);
          pair.sync(0, "main");
          Runnable second = lab.cluster.node(catalog).host().backUp();
          lab.cluster.nodes().forEach(SimNode::crash);
          first.run();
          second.run();
          lab.cluster.replication().forgetHistory();
          lab.cluster.nodes().forEach(SimNode::start);
          if (waits > 0) {
            lab.cluster.awaitHealthy();
            pair.world.sleep(waits);
            assertThatThrownBy(() -> lab.graph("origin/main")).hasMessageContaining("revival");
          }

          pair.sync(0, "main");

          assertThat(lab.graph("origin/main"))
              .as("the mirror")
              .isEqualTo(pair.source.graph("main"));
        });
  }

  @Test
  void chunksThatCameBetweenAPartnersSnapshotsAreNotTakenForStored() {
    Pair.play(
        2,
        SPREAD,
        pair -> {
          Site lab = pair.target;
          pair.source.populate("main", "r", 40);
          var chunks = pair.export(0, 10, "main").chunks();
          pair.apply(chunks.subList(0, 1));
          pair.world.sleep(5000);
          int catalog = lab.cluster.nodes().indexOf(lab.cluster.leaderOf(CatalogMachine.GROUP));
          Runnable first = lab.cluster.node(1 - catalog).host().backUp();
          pair.apply(chunks.subList(1, chunks.size() - 1));
          putBack(lab, List.of(first, lab.cluster.node(catalog).host().backUp()));
          pair.world.sleep(100_000);

          assertThat(pair.apply(chunks)).isEmpty();

          pair.assertMirrored("main");
        });
  }

  /** One node's snapshot is from before the commit, and the catalog's from after it was sent. */
  private static <T> T loseACommitThatWasSent(Site home, Supplier<T> send) {
    home.populate("main", "r", 40);
    home.world.sleep(5000);
    int catalog = home.cluster.nodes().indexOf(home.cluster.leaderOf(CatalogMachine.GROUP));
    Runnable first = home.cluster.node(1 - catalog).host().backUp();
    setFlow(home, idOn(home, 1 - catalog), 100);
    T sent = send.get();
    putBack(home, List.of(first, home.cluster.node(catalog).host().backUp()));
    return sent;
  }

  private static void acceptOnceRefused(Site home, ThrowingCallable firstUse) {
    assertThatThrownBy(firstUse).hasMessageContaining("'main' is quarantined");
    Admin.at(home.cluster).accept("main");
  }

  private static void loseASyncWithMemory(Pair pair) {
    loseASyncWithMemory(pair, () -> {});
  }

  /**
   * The simulation cannot copy a process. So the source starts from its disk, with its clock at the
   * time of the snapshot, and the timeline that it draws is taken out again.
   */
  private static void loseASyncWithMemory(Pair pair, Runnable beforeTheSnapshot) {
    Site home = pair.source;
    restart(home, 1);
    home.populate("main", "r", 1);
    pair.sync(0, "main");
    beforeTheSnapshot.run();
    SimNode node = home.cluster.node(0);
    Runnable snapshot = node.host().backUp();
    pair.world.sleep(120_000);
    home.populate("main", "lost", 1);
    pair.sync(0, "main");
    pair.target.branch("origin/main").fork("study");
    snapshot.run();
    home.cluster.replication().forgetHistory();
    home.restartWithClockError(-120_000);
    home.changeCatalog(
        update -> {
          OwnTimelines.Builder row = requireNonNull(update.get(TIMELINES, "")).toBuilder();
          Timeline drawn = row.getTimelinesList().getLast();
          row.removeTimelines(row.getTimelinesCount() - 1);
          row.getTimelinesBuilderList().getLast().setEra(drawn.getEra());
          update.put(TIMELINES, "", row.build());
        });
  }

  private static void assertRefused(Site lab, Site home) {
    send(lab, home, "study");
    Graph before = home.graph("main");

    var refusal = catchThrowable(() -> new Merges(home).merge("origin/study", "main"));

    assertThat(home.graph("main")).as("main after the merge").isEqualTo(before);
    assertThat(refusal).hasMessageContaining("two histories");
  }

  private static void assertRescued(Site lab, Site home) {
    send(lab, home, "study");
    new Merges(home).merge("origin/study", "main");
    assertThat(home.graph("main")).isEqualTo(lab.graph("study"));
  }

  private static void takeOver(Site from, Site to) {
    new Pump(from.client.remote(), from.workers, true)
        .sync(to.client.remote(), "", List.of("main"), 0, moved -> {});
  }

  private static void send(Site from, Site to, String branch) {
    new Pump(from.client.remote(), from.workers)
        .sync(to.client.remote(), "", List.of(branch), 0, moved -> {});
  }

  private static void restart(Site site, int times) {
    for (int i = 0; i < times; i++) {
      site.restartWithClockError(0);
    }
  }

  private static List<Runnable> snapshots(Site site) {
    return site.cluster.nodes().stream().map(node -> node.host().backUp()).toList();
  }

  private static void putBack(Site site, List<Runnable> snapshots) {
    site.cluster.nodes().forEach(SimNode::crash);
    snapshots.forEach(Runnable::run);
    site.cluster.replication().forgetHistory();
    restart(site, 1);
  }

  private static String idOn(Site site, int node) {
    return IntStream.range(0, 40)
        .mapToObj(i -> "r" + i)
        .filter(
            id ->
                site.cluster.leaderOf(site.cluster.shardOf(site.branch("main"), id).getId())
                    == site.cluster.node(node))
        .findFirst()
        .orElseThrow();
  }

  private static void setFlow(Site site, String id, long flow) {
    site.branch("main").write(tx -> tx.set(id, Map.of("flow", flow)));
  }
}
