package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.Entity;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.QuarantinedBranch;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.api.TokenInfo;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;

/** Makes random changes to a cluster, and remembers those that were acknowledged. */
final class Ledger {
  /** What a branch should have. */
  private static final class Expected {
    final String parent;
    final Set<String> ids = new TreeSet<>();
    final Map<String, Long> ownStamps = new TreeMap<>();
    final List<String> tags = new ArrayList<>();

    Expected(String parent) {
      this.parent = parent;
    }
  }

  private final SimCluster cluster;
  private final World world;
  private final SimClient client;
  private final Map<String, Expected> branches = new TreeMap<>();
  private final List<TokenInfo> tokens = new ArrayList<>();
  private final List<TokenInfo> revoked = new ArrayList<>();
  private int serial;

  Ledger(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    client = cluster.client();
    branches.put("main", new Expected(""));
    expected("main").ids.add("root");
    for (int i = 0; i < 3; i++) {
      tokens.add(Rollbacks.createToken(client, "user" + i));
    }
  }

  void change() {
    String name = world.pick(List.copyOf(branches.keySet()));
    switch (world.random().nextInt(10)) {
      case 0, 1 -> fork(name);
      case 2 -> rebase(name);
      case 3 -> tag(name);
      case 4 -> split();
      case 5, 6 -> move();
      case 7 -> revoke();
      default -> commit(name);
    }
  }

  private void commit(String name) {
    List<String> ids = Stream.generate(() -> "e" + ++serial).limit(3).toList();
    long stamp = client.branch(name).write(tx -> ids.forEach(id -> tx.create(id, "T", Map.of())));
    expected(name).ids.addAll(ids);
    ids.forEach(id -> expected(name).ownStamps.put(id, stamp));
  }

  private void fork(String parent) {
    String name = client.branch(parent).fork("fork" + ++serial).name();
    branches.put(name, new Expected(parent));
    expected(name).ids.addAll(expected(parent).ids);
    commit(name);
  }

  private void rebase(String name) {
    Expected branch = expected(name);
    if (!branch.parent.isEmpty()) {
      commit(branch.parent);
      Rollbacks.rebase(client, name);
      branch.ids.addAll(expected(branch.parent).ids);
    }
  }

  private void tag(String name) {
    Rollbacks.tag(client, name, "tag" + ++serial);
    expected(name).tags.add("tag" + serial);
  }

  private void split() {
    ShardStatus shard = world.pick(cluster.status().getShardsList());
    if (shard.getId() != 0 && shard.getChange().isEmpty()) {
      Rollbacks.split(cluster, shard.getId());
    }
  }

  private void move() {
    ShardStatus shard = world.pick(cluster.status().getShardsList());
    List<String> free =
        cluster.nodes().stream()
            .filter(node -> node.isUp() && !shard.getReplicasList().contains(node.name()))
            .map(SimNode::name)
            .toList();
    if (shard.getChange().isEmpty()) {
      Rollbacks.move(cluster, shard.getId(), world.pick(shard.getReplicasList()), world.pick(free));
    }
  }

  private void revoke() {
    if (!tokens.isEmpty()) {
      revoked.add(tokens.removeLast());
      Rollbacks.revoke(client, revoked.getLast());
    }
  }

  /** Each change is there, or its branch is quarantined at a stamp before it. */
  void assertThereOrReported(List<QuarantinedBranch> quarantined) {
    Map<String, Long> kept =
        quarantined.stream()
            .collect(Collectors.toMap(QuarantinedBranch::getName, QuarantinedBranch::getKeptStamp));
    branches.forEach(
        (name, branch) -> {
          Long stamp = kept.get(name);
          if (stamp == null) {
            assertThat(idsOf(client.branch(name))).as(name).isEqualTo(branch.ids);
            assertThat(Rollbacks.tags(client, name)).as(name).hasSameElementsAs(branch.tags);
          } else if (stamp != 0) {
            assertThat(idsIn(client.branch(name).at(stamp)))
                .as("%s at its kept stamp", name)
                .containsAll(Maps.filterValues(branch.ownStamps, own -> own <= stamp).keySet())
                .isSubsetOf(branch.ids);
          }
        });
  }

  /** For branches that are in use again. */
  void assertAllNodesAnswerAlike() {
    List<SimNode> nodes = cluster.nodes().stream().filter(SimNode::isUp).toList();
    for (String name : branches.keySet()) {
      SimBranch branch = client.branch(name);
      Set<String> ids = idsOf(branch);
      assertThat(ids).as(name).isSubsetOf(expected(name).ids);
      branch.fork(name + "-anew");
      for (SimNode node : nodes) {
        assertThat(idsOf(cluster.client(node).branch(name))).as(name).isEqualTo(ids);
        assertThat(idsOf(cluster.client(node).branch(name + "-anew"))).as(name).isEqualTo(ids);
      }
      Checks.create(branch, "last", 5);
    }
    for (TokenInfo token : revoked) {
      for (SimNode node : nodes) {
        assertThat(codeOf(new SimClient(world, List.of(node), token.getSecret())::branches))
            .as("a revoked token on %s", node)
            .isEqualTo(ErrorCode.DENIED);
      }
    }
  }

  private Expected expected(String name) {
    return Objects.requireNonNull(branches.get(name));
  }

  private static Set<String> idsOf(SimBranch branch) {
    return branch.read(Ledger::idsIn);
  }

  private static Set<String> idsIn(SimTransaction tx) {
    return tx.scan().stream().map(Entity::getId).collect(Collectors.toCollection(TreeSet::new));
  }
}
