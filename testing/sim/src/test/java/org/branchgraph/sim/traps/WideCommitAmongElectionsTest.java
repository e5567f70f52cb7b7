package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StatusRequest;
import org.branchgraph.core.shard.route.Bundles;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.Views;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Among thousands of shards, some leader changes while any commit on all of them is on its way. */
class WideCommitAmongElectionsTest {
  private static final int SHARDS = 64;
  private static final long ON_THE_WAY_MILLIS = 200;
  private static final long ELECTION_EVERY_MILLIS = 70;

  @Test
  void itCommitsWholeThoughLeadersChangeDuringEveryAttempt() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(6).withShards(SHARDS, 1));
          SimBranch main = cluster.client().branch("main");
          List<String> ids = IntStream.range(0, 8 * SHARDS).mapToObj(i -> "e" + i).toList();
          main.write(tx -> ids.forEach(id -> tx.put(id, "T", Map.of("n", 0L), ByteString.EMPTY)));
          String prepares = Bundles.nameFor(ShardCalls.COMMIT.name());
          world
              .network()
              .tap((from, to, frame) -> Frames.calls(frame, prepares) ? ON_THE_WAY_MILLIS : 0);
          world.lane().every(ELECTION_EVERY_MILLIS, () -> changeOneLeader(world, cluster));

          for (long n = 1; n <= 3; n++) {
            Map<String, Long> props = Map.of("n", n);
            main.write(tx -> ids.forEach(id -> tx.set(id, props)));
            List<Long> read = main.read(tx -> ids.stream().map(id -> tx.number(id, "n")).toList());
            assertThat(read).containsOnly(n);
          }
        });
  }

  /** By the time that the late one has answered, the others' answers are too old to go by. */
  @Test
  void oneLateLeaderDoesNotHaveTheOthersAskedInTurn() {
    Seeds.run(
        2,
        world -> {
          int nodes = 32;
          long oneWayMillis = 25;
          long lateMillis = 650;
          SimCluster cluster =
              SimCluster.start(world, SimSpec.of(nodes).withLanes(1).withShards(SHARDS, 1));
          List<String> late = cluster.node(0).gateway().router().members(1);
          SimNode gateway =
              cluster.nodes().stream()
                  .filter(node -> !late.contains(node.address()))
                  .findFirst()
                  .orElseThrow();
          SimBranch main = cluster.client(gateway).branch("main");
          List<String> ids = IntStream.range(0, 8 * SHARDS).mapToObj(i -> "e" + i).toList();
          main.write(tx -> ids.forEach(id -> tx.put(id, "T", Map.of("n", 0L), ByteString.EMPTY)));
          world.sleep(3000);
          AtomicLong sent = new AtomicLong();
          world
              .network()
              .tap(
                  (from, to, frame) -> {
                    if (!from.equals(gateway.address()) || !Frames.isRequest(frame)) {
                      return 0;
                    } else if (Frames.calls(frame, ShardCalls.COMMIT)) {
                      sent.compareAndSet(0, world.millis());
                    }
                    return late.contains(to) ? lateMillis : 2 * oneWayMillis;
                  });
          long began = world.millis();
          List<Version> flags =
              ids.stream().map(id -> Records.tombstone(Keys.sourcesCondemned(id))).toList();
          Gateway lane = gateway.gateway();
          world
              .lane()
              .on(
                  lane.lane(),
                  () ->
                      lane.transactions()
                          .commitIfUnchanged(
                              main.id(),
                              lane.clock().now(),
                              List.of(),
                              flags,
                              lane.lane().deadline(10_000),
                              tries -> {}))
              .await();
          assertThat(sent.get() - began).isBetween(0L, lateMillis + nodes * oneWayMillis / 2);
        });
  }

  @Test
  void aBarrierEndsThoughLeadersChangeDuringEveryTry() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(6).withShards(SHARDS, 1));
          SimBranch main = cluster.client().branch("main");
          world
              .network()
              .tap(
                  (from, to, frame) ->
                      Frames.calls(frame, ShardCalls.ADMIN_COMMAND) ? ON_THE_WAY_MILLIS : 0);
          world.lane().every(ELECTION_EVERY_MILLIS, () -> changeOneLeader(world, cluster));

          for (int n = 0; n < 3; n++) {
            long acknowledged = put(main, "before" + n);
            long barrier = latest(world, cluster.node(n).gateway(), main);
            assertThat(barrier).isGreaterThanOrEqualTo(acknowledged);
            for (Shard shard : cluster.node(0).gateway().router().map().shardsOf(Charter.MAIN_ID)) {
              assertThat(closedOn(world, cluster.node(0).gateway(), shard))
                  .isGreaterThanOrEqualTo(barrier);
            }
            assertThat(put(main, "after" + n)).isGreaterThan(barrier);
          }
        });
  }

  private static long put(SimBranch branch, String id) {
    return branch.write(tx -> tx.put(id, "T", Map.of(), ByteString.EMPTY));
  }

  private static long latest(World world, Gateway gateway, SimBranch branch) {
    Supplier<Long> barrier =
        () -> {
          Deadline deadline = gateway.lane().deadline(10_000);
          Views views = gateway.views();
          return views.latest(views.branch(branch.id(), deadline), deadline).stamp();
        };
    return world.lane().on(gateway.lane(), barrier::get).await();
  }

  private static long closedOn(World world, Gateway gateway, Shard shard) {
    StatusRequest proof = StatusRequest.newBuilder().setConfirm(true).build();
    Supplier<ReplicaStatus> status =
        () ->
            gateway
                .router()
                .leaderCall(
                    shard.getId(),
                    ShardCalls.LEADER_STATUS,
                    proof,
                    gateway.lane().deadline(10_000));
    return world.lane().on(gateway.lane(), status::get).await().getAcknowledged();
  }

  private static void changeOneLeader(World world, SimCluster cluster) {
    Shard shard = world.pick(cluster.node(0).gateway().router().map().shardsOf(Charter.MAIN_ID));
    String leader = cluster.replication().leaderOf(shard.getId());
    shard.getMembersList().stream()
        .filter(member -> !member.getNode().equals(leader))
        .forEach(member -> cluster.replication().usurp(shard.getId(), member.getNode()));
  }
}
