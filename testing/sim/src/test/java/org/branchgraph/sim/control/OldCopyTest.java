package org.branchgraph.sim.control;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.NOT_FOUND;
import static org.branchgraph.api.ErrorCode.UNAVAILABLE;

import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.FindStampRequest;
import org.branchgraph.api.Get;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.api.Tag;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.SimNetwork;
import org.junit.jupiter.api.Test;

/** A node whose copy of the catalog is old does not pass it off as current. */
class OldCopyTest {
  private static final long HOUR_MILLIS = 3_600_000;

  @Test
  void aNodeThatIsCutOffListsNoBranches() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          cluster.isolate(List.of(cluster.node(0)));
          cluster.client(cluster.node(1)).withTimeout(30_000).branch("main").fork("study");
          Checks.assertRefused(UNAVAILABLE, cluster.client(cluster.node(0))::branches);
        });
  }

  @Test
  void aNodeThatIsCutOffSaysThatANameMayHavePassedOn() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimClient cutOff = cluster.client(cluster.node(0));
          SimClient owner = cluster.client(cluster.node(1)).withTimeout(30_000);
          cutOff.branch("main").fork("study");
          cluster.isolate(List.of(cluster.node(0)));
          owner.deleteBranch("study");
          owner.branch("main").fork("study");
          assertThat(cutOff.branch("study").info().getUnconfirmed()).isTrue();
          assertThat(owner.branch("study").info().getUnconfirmed()).isFalse();
        });
  }

  @Test
  void aDeletedBranchOnTwoShardsServesNoWideStrongRead() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimClient admin = cluster.client(cluster.leaderOf(0));
          SimBranch fork = admin.branch("main").fork("study");
          SplitRequest split =
              SplitRequest.newBuilder()
                  .setShard(cluster.shardOf(fork, "root").getId())
                  .setAt(Keys.firstPosition(fork.id()) + (1L << 31))
                  .build();
          admin.call(ClusterGrpc.getSplitShardMethod(), split);
          SimNode behind = cluster.bystander();
          world.await(
              "the split",
              20_000,
              () -> behind.gateway().catalog().view().onlyShardOf(fork.id()) == null);
          cluster.awaitHealthy();
          cluster.starveOfCatalog(behind);
          world.sleep(4000);
          admin.deleteBranch("study");

          SimTransaction tx = cluster.client(behind).branch(fork).strong();
          Get many =
              Get.newBuilder()
                  .addAllIds(IntStream.range(0, 100).mapToObj(i -> "e" + i).toList())
                  .build();
          Checks.assertRefused(NOT_FOUND, () -> tx.get(many));
        });
  }

  @Test
  void aTagNeverStandsForTheStampThatItHasLeft() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimNode behind = cluster.bystander();
          SimClient admin = cluster.client(cluster.leaderOf(0));
          Tag tag = Tag.newBuilder().setBranch("main").setName("best").build();
          admin.call(BranchesGrpc.getCreateTagMethod(), tag);
          world.sleep(1000);
          cluster.starveOfCatalog(behind);
          world.sleep(4000);
          admin.call(BranchesGrpc.getDeleteTagMethod(), tag);
          admin.call(BranchesGrpc.getCreateTagMethod(), tag);

          SimClient client = cluster.client(behind);
          var find = FindStampRequest.newBuilder().setBranch("main").setWhen("best").build();
          Checks.assertRefused(
              UNAVAILABLE, () -> client.call(BranchesGrpc.getFindStampMethod(), find));
          BranchName main = BranchName.newBuilder().setName("main").build();
          Checks.assertRefused(
              UNAVAILABLE, () -> client.call(BranchesGrpc.getListTagsMethod(), main));
        });
  }

  @Test
  void aTimeToLiveCountsFromWhenTheForkReachesTheCatalog() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimClient client = cluster.client(cluster.bystander()).withTimeout(120_000);
          var request =
              client
                  .branch("main")
                  .forkRequest()
                  .addNames("study")
                  .setTtlMillis(HOUR_MILLIS)
                  .build();
          Runnable mend =
              world
                  .network()
                  .tap(
                      (from, to, frame) ->
                          Frames.calls(frame, "catalog.settle")
                                  && new String(frame, ISO_8859_1).contains("study")
                              ? SimNetwork.Tap.DROP
                              : 0);
          Promise<Done> fork =
              world.start(() -> client.call(BranchesGrpc.getForkMethod(), request));
          world.sleep(30_000);
          long notBefore = world.unixMicros() / 1000;
          mend.run();
          fork.await();
          assertThat(client.branch("study").info().getExpiresUnixMillis())
              .isGreaterThan(notBefore + HOUR_MILLIS - 1000);
        });
  }

  @Test
  void missedHeartbeatsDoNotShortenATimeToLive() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimNode behind = cluster.bystander();
          SimClient client = cluster.client(behind).withTimeout(120_000);
          var request =
              client
                  .branch("main")
                  .forkRequest()
                  .addNames("study")
                  .setTtlMillis(HOUR_MILLIS)
                  .build();
          Runnable mend =
              world
                  .network()
                  .tap(
                      (from, to, frame) ->
                          Frames.calls(frame, ShardCalls.ADMIN_COMMAND) ? SimNetwork.Tap.DROP : 0);
          Promise<Done> fork =
              world.start(() -> client.call(BranchesGrpc.getForkMethod(), request));
          world.sleep(200);
          // Only its feed stays away, so that the fork is the first to reach the catalog.
          world
              .network()
              .tap(
                  (from, to, frame) ->
                      from.equals(behind.address()) && Frames.calls(frame, "catalog.poll")
                          ? SimNetwork.Tap.DROP
                          : 0);
          world.sleep(30_000);
          long notBefore = world.unixMicros() / 1000;
          mend.run();
          fork.await();
          assertThat(cluster.client().branch("study").info().getExpiresUnixMillis())
              .isGreaterThan(notBefore + HOUR_MILLIS - 1000);
        });
  }
}
