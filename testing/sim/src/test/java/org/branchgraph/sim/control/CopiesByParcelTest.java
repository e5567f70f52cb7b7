package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.control.Checks.awaitSettled;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.shard.StoredShards;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Shards with content move between real stores, and something fails at some step of each copy. */
class CopiesByParcelTest {
  private static final SimSpec SPEC =
      SimSpec.of(4).withShards(1, 1).withRules(rules -> rules.setBalance(false));

  @Test
  void allReplicasEndWithTheSameContent() {
    Seeds.run(
        8,
        world -> {
          world.useRealStores();
          SimCluster cluster = SimCluster.start(world, SPEC);
          SimBranch main = cluster.client().branch("main");
          Map<String, ByteString> inMain = new TreeMap<>();
          write(world, main, inMain);
          SimBranch fork = main.fork("wet");
          Map<String, ByteString> inFork = new TreeMap<>(inMain);
          for (int round = 0; round < 4; round++) {
            write(world, main, inMain);
            write(world, fork, inFork);
            moveWithFault(cluster, cluster.shardOf(world.chance(0.7) ? main : fork, "e0"));
            write(world, main, inMain);
            awaitSettled(cluster, status -> true);
            world.await("equal replicas", 30_000, () -> replicasAgree(cluster));
          }
          assertHolds(main, inMain);
          assertHolds(fork, inFork);
          world.await(
              "no parcel to be left",
              60_000,
              () -> cluster.nodes().stream().allMatch(node -> !hasParcel(node)));
        });
  }

  private static void write(World world, SimBranch branch, Map<String, ByteString> model) {
    Map<String, ByteString> changes = new TreeMap<>();
    for (int i = 0; i < 12; i++) {
      byte[] noise = new byte[world.pick(List.of(100, 600, 3000))];
      world.random().nextBytes(noise);
      byte[] content = Arrays.copyOf(noise, noise.length * world.pick(List.of(1, 2, 30)));
      changes.put("e" + world.random().nextInt(40), ByteString.copyFrom(content));
    }
    branch.write(tx -> changes.forEach((id, content) -> tx.put(id, "T", Map.of(), content)));
    model.putAll(changes);
  }

  private static void moveWithFault(SimCluster cluster, ShardStatus shard) {
    World world = cluster.world();
    SimNode to =
        cluster.nodes().stream()
            .filter(node -> !shard.getReplicasList().contains(node.name()))
            .findFirst()
            .orElseThrow();
    SimNode sender = cluster.leaderOf(shard.getId());
    to.host().setDiskMillis(20);
    MoveRequest move =
        MoveRequest.newBuilder()
            .setShard(shard.getId())
            .setFrom(world.pick(shard.getReplicasList()))
            .setTo(to.name())
            .build();
    world.start(
        () ->
            ClientError.codeOf(
                () -> cluster.client().callOnce(ClusterGrpc.getMoveReplicaMethod(), move)));
    awaitSomeStep(world, to);
    switch (world.random().nextInt(5)) {
      case 0 -> restart(to, to::crash);
      case 1 -> restart(to, to::cutPower);
      case 2 -> restart(to, () -> to.rot(range -> range.column() == Column.CONTENT));
      case 3 -> restart(sender, sender::cutPower);
      default -> {
        awaitSettled(cluster, status -> true);
        cluster.splitAt(shard.getFrom() + (1L << 31) + world.random().nextInt(1000));
      }
    }
    to.host().setDiskMillis(0);
  }

  /** While the rows arrive, or from the parcel's end until after its adoption. */
  private static void awaitSomeStep(World world, SimNode receiver) {
    if (world.chance(0.7)) {
      world.await("the parcel", 5000, () -> hasParcel(receiver));
    }
    world.sleep(world.random().nextInt(100));
  }

  private static boolean hasParcel(SimNode node) {
    return !node.host().store().parcels().names().isEmpty();
  }

  private static void restart(SimNode node, Runnable fault) {
    fault.run();
    node.start();
  }

  private static boolean replicasAgree(SimCluster cluster) {
    Map<Integer, HashCode> digests = new HashMap<>();
    for (SimNode node : cluster.nodes()) {
      for (Shard shard : StoredShards.all(node.host().store())) {
        HashCode digest = digest(node.host().store(), shard);
        if (!digests.computeIfAbsent(shard.getId(), _ -> digest).equals(digest)) {
          return false;
        }
      }
    }
    return true;
  }

  private static HashCode digest(Store store, Shard shard) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    for (KeyRange range : KeyRange.ofRecords(shard.getFrom(), shard.getTo())) {
      try (Cursor rows = store.scan(range)) {
        for (; rows.valid(); rows.next()) {
          hasher.putBytes(rows.key()).putBytes(rows.value());
        }
      }
    }
    return hasher.hash();
  }

  private static void assertHolds(SimBranch branch, Map<String, ByteString> model) {
    model.forEach(
        (id, content) -> {
          ByteString found = branch.read(tx -> Objects.requireNonNull(tx.get(id)).getContent());
          assertThat(found.equals(content)).as(id).isTrue();
        });
  }
}
