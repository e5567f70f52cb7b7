package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * A shard is lost that holds none of a branch's records, but some of the log of its commits: the
 * branch's shard was split off from it, or the branch has merged a fork that lies there. It also
 * has room for the layers of large merges, and for new forks.
 */
class LostNeighbourTest {
  private static final int SEEDS = 2;
  private static final long PROMPT_MILLIS = 3000;

  /** The fork {@code far} lies before {@code near}, on the parent of its shard. */
  private static final class Scene {
    final World world;
    final Site site;
    final Colleagues team;
    final String far;
    final String near;
    final long beforeSplit;
    final long afterSplit;

    Scene(World world) {
      this.world = world;
      SimSpec spec = SimSpec.of(3).withShards(1, 1).withRules(rules -> rules.setBalance(false));
      site = new Site(world, spec);
      team = new Colleagues(site);
      site.branch("main").forkMany(List.of("a", "b"), 0);
      boolean inOrder = site.branch("a").id() < site.branch("b").id();
      far = inOrder ? "a" : "b";
      near = inOrder ? "b" : "a";
      beforeSplit = set("ruth", near, "area");
      site.cluster.splitAt(Keys.firstPosition(site.branch(near).id()));
      site.cluster.awaitHealthy();
      afterSplit = set("pete", near, "depth");
    }

    long set(String user, String branch, String prop) {
      return team.branch(user, branch).write(tx -> tx.set("root", Map.of(prop, 1)));
    }

    int shardOf(String branch) {
      return site.cluster.shardAt(Keys.firstPosition(site.branch(branch).id())).getId();
    }

    /** Moves so many replicas of the shard of {@code far} to new nodes, which then die. */
    void lose(int replicas) {
      long position = Keys.firstPosition(site.branch(far).id());
      for (int i = 0; i < replicas; i++) {
        SimNode doomed = site.cluster.addNode();
        site.cluster.awaitHealthy();
        String from = site.cluster.node(i).name();
        MoveRequest.Builder move = MoveRequest.newBuilder().setFrom(from).setTo(doomed.name());
        move.setShard(site.cluster.shardAt(position).getId());
        site.client.call(ClusterGrpc.getMoveReplicaMethod(), move.build());
        world.await(
            "the move",
            60_000,
            () -> !site.cluster.shardAt(position).getReplicasList().contains(from));
      }
      world.sleep(2000);
      site.cluster.nodes().stream().skip(3).forEach(SimNode::crash);
      world.sleep(3000);
    }

    CommitInfo mergeNear(int pieceRecords, long millisMax) {
      MergeRequest.Builder request = team.request(near, "main").setPieceRecords(pieceRecords);
      long began = world.millis();
      long stamp = team.merge("olga", request).getStamp();
      assertThat(world.millis() - began).as("the merge's time").isLessThan(millisMax);
      assertThat(site.graph("main")).isEqualTo(site.graph(near));
      return new Commits(site).get("main", stamp);
    }
  }

  @Test
  void aMergeNamesAllAuthorsWithoutTheShardsMajority() {
    Seeds.run(
        SEEDS,
        world -> {
          Scene scene = new Scene(world);
          scene.lose(2);
          CommitInfo merge = scene.mergeNear(0, PROMPT_MILLIS);
          assertThat(merge.getMergedAuthorsList()).containsExactly("pete", "ruth");
          assertThat(merge.getMergedAuthorsPartial()).isFalse();
        });
  }

  @Test
  void aLargeMergeSpoolsElsewhere() {
    Seeds.run(
        2 * SEEDS,
        world -> {
          Scene scene = new Scene(world);
          scene.lose(2);
          scene.mergeNear(1, PROMPT_MILLIS);
        });
  }

  /** More forks than the lanes have quotas for, so that the last are dealt out. */
  @Test
  void newForksArePlacedElsewhere() {
    Seeds.run(
        SEEDS,
        world -> {
          Scene scene = new Scene(world);
          scene.lose(2);
          int lost = scene.shardOf(scene.far);
          List<String> names = IntStream.range(0, 200).mapToObj(i -> "many" + i).toList();
          scene.site.branch("main").fork("before");
          scene.site.branch("main").forkMany(names, 0);
          scene.site.branch("main").fork("after");
          assertThat(Stream.concat(names.stream(), Stream.of("before", "after")))
              .as("the new forks")
              .noneMatch(name -> scene.shardOf(name) == lost);
          scene.set("olga", "after", "width");
        });
  }

  @Test
  void logsAndPicksNeedNoMajorityEither() {
    Seeds.run(
        SEEDS,
        world -> {
          Scene scene = new Scene(world);
          scene.lose(2);
          Commits commits = new Commits(scene.site);
          List<Long> both = List.of(scene.afterSplit, scene.beforeSplit);
          assertThat(commits.stamps(Commits.of(scene.near))).isEqualTo(both);
          assertThat(commits.stamps(Commits.of(scene.near).setId("root"))).isEqualTo(both);
          commits.pick(scene.near, scene.beforeSplit, "main", MergeRequest.Side.NEITHER);
          assertThat(scene.site.graph("main").entities().get("root").number("area")).isOne();
        });
  }

  @Test
  void norDoesTheLogOfAForkThatTheSourceHasMerged() {
    Seeds.run(
        SEEDS,
        world -> {
          Scene scene = new Scene(world);
          scene.set("olga", scene.far, "width");
          scene.team.merge("pete", scene.team.request(scene.far, scene.near));
          scene.lose(2);
          CommitInfo merge = scene.mergeNear(0, PROMPT_MILLIS);
          assertThat(merge.getMergedAuthorsList()).containsExactly("olga", "pete", "ruth");
          assertThat(merge.getMergedAuthorsPartial()).isFalse();
        });
  }

  @Test
  void withoutAnyReplicaAMergeSaysThatItLacksAuthors() {
    Seeds.run(
        SEEDS,
        world -> {
          Scene scene = new Scene(world);
          scene.lose(3);
          assertThat(scene.mergeNear(0, 10_000 + PROMPT_MILLIS).getMergedAuthorsPartial()).isTrue();
        });
  }
}
