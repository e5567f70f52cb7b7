package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.BranchUsage;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.HistoryRequest;
import org.branchgraph.api.ListBranchesRequest;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.api.Revision;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.api.TokenRole;
import org.branchgraph.api.TokensGrpc;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.world.World;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** What an operator learns of who wrote to a branch, how much, and when. */
class ActivityTest {
  private static final SimSpec SPEC = SimSpec.of(3).withRules(rules -> rules.setBalance(false));

  @Test
  void historyNamesEachAuthorThroughSplitsAndRestarts() {
    Seeds.run(
        10,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          SimBranch main = cluster.client().branch("main");
          Checks.create(main, "e", 20);
          List<String> authors = new ArrayList<>(List.of("admin"));
          for (int i = 0; i < 12; i++) {
            String user = world.pick(List.of("ann", "bo", "cy"));
            Map<String, Object> props = Map.of("n", (long) i);
            String other = "e" + world.random().nextInt(20);
            client(cluster, user)
                .branch("main")
                .write(tx -> List.of("e0", other).forEach(id -> tx.set(id, props)));
            authors.addFirst(user);
            if (i % 5 == 0) {
              split(cluster, main);
            }
          }
          restart(cluster);
          assertThat(history(cluster)).extracting(Revision::getAuthor).isEqualTo(authors);
          assertThat(history(cluster)).noneMatch(Revision::getFolded);
        });
  }

  @Test
  void historyNamesWhoMergedInPieces() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          Checks.create(cluster.client().branch("main").fork("plan"), "e", 20);
          var merge =
              MergeRequest.newBuilder().setSource("plan").setTarget("main").setPieceRecords(2);
          client(cluster, "ann").call(MergesGrpc.getMergeMethod(), merge.build());
          restart(cluster);
          assertThat(history(cluster)).extracting(Revision::getAuthor).containsExactly("ann");
        });
  }

  @Test
  void historyMarksWhatRetentionMayHaveFolded() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC.withRetention(60_000));
          SimBranch main = cluster.client().branch("main");
          Checks.create(main, "e", 1);
          main.write(tx -> tx.link("root", "has", "e0"));
          main.write(tx -> tx.set("e0", Map.of("n", 1L)));
          world.sleep(300_000);
          cluster.client().collect(false);
          main.write(tx -> tx.set("e0", Map.of("n", 2L)));
          List<Revision> revisions = history(cluster);
          assertThat(revisions.getFirst().getFolded()).isFalse();
          assertThat(revisions.subList(1, revisions.size()))
              .isNotEmpty()
              .allMatch(Revision::getFolded);
        });
  }

  @Test
  void historyNamesNoAuthorForWhatRetentionMayHaveFolded() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC.withRetention(60_000));
          SimBranch main = cluster.client().branch("main");
          Checks.create(main, "e", 1);
          main.write(tx -> tx.link("root", "has", "e0"));
          client(cluster, "ann").branch("main").write(tx -> tx.set("e0", Map.of("depth", 1L)));
          client(cluster, "bo").branch("main").write(tx -> tx.set("e0", Map.of("depth", 2L)));
          world.sleep(300_000);
          cluster.client().collect(false);
          client(cluster, "cy").branch("main").write(tx -> tx.set("e0", Map.of("depth", 3L)));
          assertThat(history(cluster)).extracting(Revision::getAuthor).containsOnly("cy", "");
        });
  }

  @Test
  void aBranchShowsItsOwnSizeRateAndLastWrite() {
    // The last commit is the first of its period, so a flushed store has the whole count.
    Seeds.run(5, world -> writeSplitAndCrash(world, true));
  }

  @Test
  @KnownIssue(
      cause = "a count is stored once in 10 s, and replay may begin within such a period",
      failsWith = "the count after the crash")
  void soItDoesAfterACrashThatLosesTheStoresTail() {
    Seeds.runUntilOneFails(90, world -> writeSplitAndCrash(world, false));
  }

  @Test
  void aRestartForgetsNoMoreThanTheLaterCommitsOfOnePeriod() {
    Seeds.run(
        10,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC.withShards(1, 1));
          SimBranch fork = cluster.client().branch("main").fork("plan");
          Map<Long, Integer> byPeriod = new HashMap<>();
          int flushAfter = world.random().nextInt(60);
          for (int i = 0; i < 60; i++) {
            Map<String, Object> props = Map.of("n", (long) i);
            long stamp = fork.write(tx -> tx.set("root", props));
            byPeriod.merge(stamp / (10 * Stamps.SECOND), 1, Integer::sum);
            if (i == flushAfter) {
              cluster.nodes().forEach(node -> node.host().store().flush());
            }
            world.sleep(500);
          }
          assertThat(usage(cluster, "plan").getCommits()).isEqualTo(60);
          restart(cluster);
          long lostMax = Collections.max(byPeriod.values()) - 1;
          assertThat(usage(cluster, "plan").getCommits()).isBetween(60 - lostMax, 60L);
        });
  }

  private static void writeSplitAndCrash(World world, boolean flushed) {
    SimCluster cluster = SimCluster.start(world, SPEC);
    SimBranch main = cluster.client().branch("main");
    SimBranch large = main.fork("large");
    Checks.create(large, "e", 3000);
    long written = Stamps.toUnixMillis(large.write(tx -> tx.set("e0", Map.of("n", 1L))));
    large.fork("unused");
    for (int i = 0; i < 120; i++) {
      String prefix = i + "-";
      world.start(() -> Checks.create(main, prefix, 4));
      world.sleep(200);
    }
    assertThat(usage(cluster, "main").getCommitsPerSecond()).isBetween(4.5, 5.5);
    assertThat(usage(cluster, "large").getCommitsPerSecond()).isZero();
    assertThat(usage(cluster, "main").getCommits()).isBetween(120L, 121L);
    assertThat(usage(cluster, "large").getLastWriteUnixMillis()).isEqualTo(written);
    assertThat(usage(cluster, "large").getBytes()).isGreaterThan(usage(cluster, "main").getBytes());
    assertThat(usage(cluster, "unused"))
        .isEqualTo(BranchUsage.newBuilder().setName("unused").setOwner("admin").build());

    long commits = usage(cluster, "main").getCommits();
    world.sleep(10_000);
    Checks.create(main, "last", 100);
    split(cluster, main);
    assertThat(usage(cluster, "main").getCommits()).isEqualTo(commits + 1);

    split(cluster, large);
    if (flushed) {
      cluster.nodes().forEach(node -> node.host().store().flush());
    }
    restart(cluster);
    long afterCrash = usage(cluster, "main").getCommits();
    assertThat(usage(cluster, "large").getLastWriteUnixMillis())
        .isBetween(written - 10_000, written);

    cluster.node(1).crash();
    cluster.node(2).crash();
    world.sleep(5000);
    assertThat(usage(cluster, "large").getPartial()).isTrue();
    assertThat(afterCrash).as("the count after the crash").isEqualTo(commits + 1);
  }

  private static SimClient client(SimCluster cluster, String user) {
    var request = CreateTokenRequest.newBuilder().setUser(user).setRole(TokenRole.WRITER).build();
    String secret = cluster.client().call(TokensGrpc.getCreateTokenMethod(), request).getSecret();
    return new SimClient(cluster.world(), cluster.nodes(), secret);
  }

  private static void split(SimCluster cluster, SimBranch branch) {
    var request = SplitRequest.newBuilder().setShard(cluster.shardOf(branch, "e0").getId());
    cluster.client().call(ClusterGrpc.getSplitShardMethod(), request.build());
    Checks.awaitSettled(cluster, status -> true);
  }

  private static void restart(SimCluster cluster) {
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitHealthy();
  }

  private static List<Revision> history(SimCluster cluster) {
    var request = HistoryRequest.newBuilder().setBranch("main").setId("e0").build();
    return cluster.client().call(CompareGrpc.getHistoryMethod(), request).getRevisionsList();
  }

  private static BranchUsage usage(SimCluster cluster, String name) {
    return cluster
        .client()
        .call(BranchesGrpc.getListUsageMethod(), ListBranchesRequest.getDefaultInstance())
        .getBranchesList()
        .stream()
        .filter(usage -> usage.getName().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
