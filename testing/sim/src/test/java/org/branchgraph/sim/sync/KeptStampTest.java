package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.control.Admin;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;

/** The stamp that a revival names for a branch can be read, and the branch has all up to it. */
class KeptStampTest {
  private static final int RETENTION_MILLIS = 60_000;

  @Test
  void aSurvivorThatMissedRebasesStillHasTheBranchsCommits() {
    play(
        3,
        site -> {
          Names names = new Names(site);
          Graph work = site.graph("wet");
          site.tag("wet", "work", 0);
          site.populate("main", "news", 1);
          reviveWithout(
              site,
              shard -> true,
              () -> {
                names.rebase("wet");
                names.rebase("wet");
                site.client.protect("wet", "admin");
                site.branch("wet").fork("wetter");
              });
          site.age();

          assertThat(
                  ClientError.codeOf(
                      () -> site.branch("wet").forkAt("whole", keptStamp(site, "wet"))))
              .as("the fork's refusal")
              .isNull();
          assertThat(site.graph("whole")).isEqualTo(work);
          assertThat(keptStamp(site, "wetter")).isZero();
          Admin.at(site.cluster).accept("*");
          assertThat(site.graph("wet")).isEqualTo(work);
          assertThat(site.branch("wet").info().getWritersList()).containsExactly("admin");
          names.setFlow("wet", "dam0", 1);
          names.rebase("wet");
          assertThat(site.restoredAs("heir").graph("wet")).isEqualTo(site.graph("wet"));
        });
  }

  @Test
  void aRebaseOntoALostRebaseIsTakenBackToo() {
    play(
        3,
        site -> {
          Names names = new Names(site);
          site.branch("wet").fork("study");
          site.populate("study", "weir", 1);
          Graph work = site.graph("study");
          loseRebaseOfWet(
              site,
              () -> {
                names.rebase("study");
                site.populate("study", "result", 1);
                site.tag("study", "done", 0);
              });
          site.age();

          assertThat(keptStamp(site, "study")).as("the fork's kept stamp").isPositive();
          assertThat(names.graphAt("study", keptStamp(site, "study"))).isEqualTo(work);
          Admin.at(site.cluster).accept("*");
          assertThat(site.graph("study")).isEqualTo(work);
          assertThat(site.graph("study.taken-back-1").entities()).containsKeys("weir0", "result0");
          BranchName kept = BranchName.newBuilder().setName("study.taken-back-1").build();
          assertThat(site.client.call(BranchesGrpc.getListTagsMethod(), kept).getTagsCount())
              .isOne();
          assertThat(site.restoredAs("heir").graph(kept.getName()))
              .isEqualTo(site.graph(kept.getName()));
          names.rebase("wet");
          names.rebase("study");
          assertThat(site.graph("study").entities()).containsKeys("news0", "dam0", "weir0");
        });
  }

  @Test
  void aForkOfALostRebaseKeepsItsCommitsAndItsParent() {
    play(
        3,
        site -> {
          Names names = new Names(site);
          loseRebaseOfWet(
              site,
              () -> {
                site.branch("wet").fork("study");
                names.rebase("study");
                site.populate("study", "weir", 1);
              });
          Admin.at(site.cluster).accept("*");

          assertThat(site.branch("study").info().getParent())
              .as("the fork's parent")
              .isEqualTo("wet");
          names.rebase("study");
          assertThat(site.graph("study").entities()).containsKeys("news0", "dam0", "weir0");
        });
  }

  /** The forks and rebases of the later work land on shards that miss nothing. */
  private static void loseRebaseOfWet(Site site, Runnable later) {
    ToIntFunction<String> shardOf = name -> site.cluster.shardOf(site.branch(name), "root").getId();
    int behind = shardOf.applyAsInt("wet");
    site.populate("main", "news", 1);
    reviveWithout(
        site,
        shard -> shard.getId() == behind,
        () -> {
          new Names(site).rebase("wet");
          assertThat(shardOf.applyAsInt("wet")).isEqualTo(behind);
          int fillers = 0;
          do {
            site.branch("main").fork("filler" + ++fillers);
          } while (shardOf.applyAsInt("filler" + fillers) == behind);
          later.run();
          assertThat(shardOf.applyAsInt("study")).isNotEqualTo(behind);
          site.world.sleep(3000);
        });
  }

  @Test
  void aBranchThatWasRebasedOntoLostCommitsKeepsItsStateOfBefore() {
    play(
        3,
        site -> {
          Names names = new Names(site);
          Graph work = site.graph("wet");
          reviveWithout(
              site,
              shard -> !PlacedGroups.holdsForks(shard),
              () -> {
                site.populate("main", "news", 1);
                names.rebase("wet");
                site.populate("wet", "weir", 1);
              });
          site.age();

          assertThat(names.graphAt("wet", keptStamp(site, "wet"))).isEqualTo(work);
          site.branch("wet").forkAt("whole", keptStamp(site, "wet"));
          assertThat(site.graph("whole")).isEqualTo(work);
          Admin.at(site.cluster).accept("*");
          assertThat(site.graph("wet").entities()).containsKeys("dam0", "weir0");
        });
  }

  @Test
  void aBranchThatIsUndeletedAfterwardsKeepsIt() {
    play(
        3,
        site -> {
          Graph work = site.graph("wet");
          site.client.deleteBranch("wet");
          reviveWithout(site, shard -> false, () -> {});
          assertThat(new Names(site).undelete("wet")).isNull();
          site.age();

          site.branch("wet").forkAt("whole", keptStamp(site, "wet"));
          assertThat(site.graph("whole")).isEqualTo(work);
        });
  }

  @Test
  void itIsThereHoweverLateTheRevivalComes() {
    play(
        6,
        site -> {
          Graph work = site.graph("main");
          List<String> catalog = site.cluster.status().getShards(0).getReplicasList();
          List<String> hosts =
              IntStream.range(0, 50)
                  .mapToObj(
                      i -> site.cluster.shardOf(site.branch("main"), "e" + i).getReplicasList())
                  .filter(replicas -> Collections.disjoint(catalog, replicas))
                  .findFirst()
                  .orElseThrow();
          List<SimNode> lost =
              site.cluster.nodes().stream()
                  .filter(node -> hosts.contains(node.name()))
                  .limit(2)
                  .toList();
          site.world.sleep(3000);
          lost.forEach(SimNode::crash);
          lost.forEach(SimNode::wipe);
          lost.forEach(SimNode::start);
          site.world.sleep(3 * RETENTION_MILLIS);
          Admin.at(site.cluster).revive(lost);
          site.world.sleep(15_000);

          site.branch("main").forkAt("whole", keptStamp(site, "main"));
          assertThat(site.graph("whole")).isEqualTo(work);
        });
  }

  @Test
  void aSurvivorThatHasRestartedKeepsWhatAllReplicasHadForTwoSeconds() {
    for (int quietMillis : List.of(0, 20_000)) {
      play(
          3,
          site -> {
            site.world.sleep(quietMillis);
            Map<String, Long> commits = new TreeMap<>();
            for (int i = 0; i < 20; i++) {
              site.branch("main").fork("run" + i);
              commits.put("run" + i, site.populate("run" + i, "weir", 1));
            }
            site.world.sleep(2000);
            List<SimNode> lost = new ArrayList<>(site.cluster.nodes());
            lost.forEach(SimNode::crash);
            SimNode survivor = lost.remove(site.world.random().nextInt(3));
            survivor.start();
            site.world.sleep(10_000);
            Admin.at(site.cluster, survivor).revive(lost);
            lost.forEach(SimNode::wipe);
            lost.forEach(SimNode::start);
            site.world.sleep(15_000);

            commits.forEach(
                (fork, stamp) ->
                    assertThat(keptStamp(site, fork)).as(fork).isGreaterThanOrEqualTo(stamp));
          });
    }
  }

  @Test
  void anAcceptedForkOfDeletedBranchesCanBeBackedUp() {
    play(
        3,
        site -> {
          reviveWithout(
              site,
              shard -> true,
              () -> {
                site.branch("wet").fork("wetter");
                site.populate("wetter", "weir", 1);
                site.branch("wetter").fork("wettest");
                site.client.deleteBranch("wet");
                site.client.deleteBranch("wetter");
              });
          Admin.at(site.cluster).accept("*");

          assertThat(site.restoredAs("heir").graph("wettest")).isEqualTo(site.graph("wettest"));
        });
  }

  private static void play(int nodes, Consumer<Site> script) {
    Seeds.run(
        2,
        world -> {
          Site site =
              new Site(
                  world,
                  SimSpec.of(nodes)
                      .withShards(4, 4)
                      .withRetention(RETENTION_MILLIS)
                      .withRules(rules -> rules.setBalance(false)));
          site.populate("main", "r", 1);
          site.branch("main").fork("wet");
          site.populate("wet", "dam", 1);
          script.accept(site);
        });
  }

  /** Two of three nodes are lost, and the third has missed the work on some shards. */
  static void reviveWithout(Site site, Predicate<Shard> behind, Runnable work) {
    SimCluster cluster = site.cluster;
    // A crash sets the survivor's kept stamp back by up to a second.
    site.world.sleep(5000);
    List<SimNode> lost = new ArrayList<>(cluster.nodes());
    SimNode survivor = lost.removeFirst();
    List<Shard> shards =
        survivor.gateway().catalog().view().shards().stream().filter(behind).toList();
    // The restart leaves it leading nothing.
    survivor.crash();
    shards.forEach(shard -> cluster.replication().hold(shard.getId(), survivor.address()));
    site.world.sleep(4000);
    survivor.start();
    site.world.sleep(4000);
    work.run();
    site.world.sleep(2000);
    lost.forEach(SimNode::crash);
    cluster.replication().releaseAll();
    site.world.sleep(10_000);
    Admin.at(cluster, survivor).revive(lost);
    lost.forEach(SimNode::wipe);
    lost.forEach(SimNode::start);
    site.world.sleep(15_000);
  }

  static long keptStamp(Site site, String branch) {
    return Admin.at(site.cluster).plan(List.of()).getQuarantinedList().stream()
        .filter(each -> each.getName().equals(branch))
        .findFirst()
        .orElseThrow()
        .getKeptStamp();
  }
}
