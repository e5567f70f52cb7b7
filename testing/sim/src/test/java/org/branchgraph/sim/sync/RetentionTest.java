package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.ListBranchesRequest;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.SetRetentionRequest;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;

/** Whatever retention is changed to, what lies within it stays, and what is past it goes. */
class RetentionTest {
  private static final long SHORT_MILLIS = 5000;
  private static final long LONG_MILLIS = 120_000;

  @Test
  void aLongerRetentionKeepsGarbageAndThePastAndAShorterLetsThemGo() {
    Seeds.run(
        4,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withRetention(SHORT_MILLIS));
          String subject = world.seed() % 2 == 0 ? "" : "main";
          set(site, subject, LONG_MILLIS);
          long first = site.branch("main").write(tx -> tx.create("stray", "", Map.of("flow", 1)));
          site.branch("main").write(tx -> tx.set("stray", Map.of("flow", 2)));
          pass(site, LONG_MILLIS / 2);
          assertThat(site.graph("main").entities()).containsKey("stray");
          assertThat(graphAt(site, "main", first)).isNotEqualTo(site.graph("main"));

          set(site, subject, subject.isEmpty() ? SHORT_MILLIS : 0);
          pass(site, SHORT_MILLIS);
          assertThat(site.graph("main").entities()).doesNotContainKey("stray");

          set(site, subject, LONG_MILLIS);
          assertThat(ClientError.codeOf(() -> graphAt(site, "main", first)))
              .isEqualTo(ErrorCode.EXPIRED);
          assertThat(site.client.collect(false).getProblem()).isEmpty();
        });
  }

  @Test
  void aBadCommitIsFoundAndRevertedLongAfterTheClustersRetention() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(600_000));
          Commits commits = new Commits(site);
          set(site, "main", 5 * 3_600_000);
          site.populate("main", "r", 3);
          Graph good = site.graph("main");
          long slip = site.remove("main", "r1");
          site.cluster.splitAt(Keys.firstPosition(site.branch("main").id()) + 1);
          long onFork =
              site.branch("main").fork("wet").write(tx -> tx.set("r0", Map.of("flow", 7)));
          world.sleep(3 * 3_600_000);

          assertThat(commits.stamps(Commits.of("main").setId("r1"))).contains(slip);
          commits.revert("main", slip, MergeRequest.Side.NEITHER);
          assertThat(site.graph("main")).isEqualTo(good);
          assertThat(ClientError.codeOf(() -> graphAt(site, "wet", onFork)))
              .isEqualTo(ErrorCode.EXPIRED);
        });
  }

  @Test
  void versionsPastABranchsOwnRetentionAreFreed() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withRetention(SHORT_MILLIS));
          set(site, "main", LONG_MILLIS);
          site.branch("main").write(tx -> tx.set("root", Map.of("notes", "x".repeat(50_000))));
          site.branch("main").write(tx -> tx.set("root", Map.of("notes", "")));

          pass(site, LONG_MILLIS / 2);
          assertThat(bytesOfMain(site)).isGreaterThan(50_000);
          pass(site, 2 * LONG_MILLIS);
          assertThat(bytesOfMain(site)).isLessThan(5000);
        });
  }

  @Test
  void itOutlivesARebaseAndARestore() {
    Site.play(
        1,
        site -> {
          site.branch("main").fork("wet");
          long month = Duration.ofDays(30).toMillis();
          set(site, "wet", month);
          new Commits(site).rebase("wet", MergeRequest.Side.NEITHER);

          assertThat(site.restoredAs("heir").branch("wet").info().getRetentionMillis())
              .isEqualTo(month);
        });
  }

  @Test
  void aForkOfAnOldStampMergesAndSyncsAsOneThatWasMadeThen() {
    Pair.play(
        10,
        pair -> {
          Site site = pair.source;
          set(site, "", SHORT_MILLIS);
          site.scramble("main", 30);
          set(site, "main", LONG_MILLIS);
          site.world.sleep(LONG_MILLIS / 2);
          long then = site.branch("main").fork("early").info().getForkedAt();
          Graph expected = site.graph("early");
          site.client.deleteBranch("early");
          site.scramble("main", 10);
          pass(site, LONG_MILLIS / 2 + SHORT_MILLIS);
          pass(site, 4 * SHORT_MILLIS);

          site.branch("main").forkAt("late", then);
          site.branch("late")
              .write(
                  tx -> expected.entities().keySet().forEach(id -> tx.link("root", "holds", id)));
          assertThat(site.graph("late").entities()).isEqualTo(expected.entities());
          pair.sync(0, "*");
          pair.assertMirrored("late");
          new Merges(site).merge("late", "main", MergeRequest.Side.SOURCE);
          assertThat(site.graph("main").live()).containsAll(expected.entities().keySet());
          site.assertSound();
        });
  }

  private record Past(String branch, long stamp, long millis, Graph graph) {}

  @Test
  void underRandomChangesAStampReadsRightOrWasOncePastRetention() {
    Seeds.run(
        10,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withRetention(SHORT_MILLIS));
          site.scramble("main", 20);
          site.branch("main").fork("wet");
          Map<String, Long> lengths =
              new HashMap<>(Map.of("", SHORT_MILLIS, "main", 0L, "wet", 0L));
          List<Past> pasts = new ArrayList<>();
          Set<Past> lapsed = new HashSet<>();
          Nemesis nemesis =
              Nemesis.start(site.cluster, Set.of(Nemesis.Fault.SPLIT, Nemesis.Fault.MOVE), 8000);
          for (int step = 0; step < 60; step++) {
            String branch = world.pick(List.of("main", "wet"));
            long began = world.millis();
            long stamp = site.scramble(branch, 4);
            pasts.add(new Past(branch, stamp, began, graphAt(site, branch, stamp)));
            pass(site, world.random().nextLong(3000));

            Past past = pasts.get(Math.max(0, step - world.random().nextInt(20)));
            ErrorCode error = ClientError.codeOf(() -> assertStillShows(site, past));
            pasts.stream()
                .filter(
                    each ->
                        world.millis() - each.millis() + 100
                            > Math.max(lengths.get(""), lengths.get(each.branch())))
                .forEach(lapsed::add);
            assertThat(error)
                .as("%s", past)
                .isIn(null, lapsed.contains(past) ? ErrorCode.EXPIRED : null);

            if (world.chance(0.25)) {
              String subject = world.pick(List.of("", "main", "wet"));
              lengths.put(
                  subject,
                  world.pick(
                      subject.isEmpty()
                          ? List.of(SHORT_MILLIS, 15_000L)
                          : List.of(0L, 20_000L, 60_000L)));
              set(site, subject, lengths.get(subject));
            }
          }
          nemesis.stop();
          site.assertSound();
        });
  }

  private static void assertStillShows(Site site, Past past) {
    assertThat(graphAt(site, past.branch(), past.stamp())).isEqualTo(past.graph());
    String digest = site.digest(past.branch(), past.stamp());
    site.branch(past.branch()).forkAt("copy", past.stamp());
    assertThat(site.graph("copy").live()).isEqualTo(past.graph().live());
    assertThat(site.digest("copy", past.stamp())).isEqualTo(digest);
    site.client.deleteBranch("copy");
  }

  private static Graph graphAt(Site site, String branch, long stamp) {
    SimTransaction tx = site.branch(branch).at(stamp);
    Graph graph = Site.graph(tx);
    tx.rollback();
    return graph;
  }

  private static long bytesOfMain(Site site) {
    return site.client
        .call(BranchesGrpc.getListUsageMethod(), ListBranchesRequest.getDefaultInstance())
        .getBranches(0)
        .getBytes();
  }

  private static void pass(Site site, long afterMillis) {
    site.world.sleep(afterMillis);
    site.client.collect(false);
  }

  private static void set(Site site, String branch, long millis) {
    site.client.call(
        SettingsGrpc.getSetRetentionMethod(),
        SetRetentionRequest.newBuilder().setBranch(branch).setMillis(millis).build());
  }
}
