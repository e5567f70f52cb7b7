package org.branchgraph.core.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.Figure;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Stamps;

/** Draws up a new cluster's catalog: its nodes, its shards and {@code main}. */
public final class Charter {
  public static final String MAIN = "main";
  public static final int MAIN_ID = 1;

  private static final int FIRST_INCARNATION = 1;

  /** A fork calls every shard of its parent, so main gets more only as its size or load demands. */
  private static final int MAIN_SHARDS_MAX = 256;

  private final List<NodeRow> nodes;
  private final Rules rules;
  private final long stamp;
  private final int[] replicas;
  private int shards;

  Charter(List<NodeRow> founders, Rules rules, long stamp) {
    nodes = founders;
    this.rules = rules;
    this.stamp = stamp;
    replicas = new int[nodes.size()];
  }

  void write(Catalog.Update update, long clusterId) {
    Figure.CLUSTER_ID.set(update, clusterId);
    Figure.RETENTION.set(update, rules.getRetentionMillis() * Stamps.MILLISECOND);
    Figure.IMPORTS_KEPT.set(update, 1);
    update.put(Roster.RULES, "", rules);
    for (NodeRow node : nodes) {
      Roster.put(
          update,
          node.toBuilder()
              .setFirstIncarnation(FIRST_INCARNATION)
              .setLastIncarnation(FIRST_INCARNATION));
    }
    Ages.beat(update, stamp);
    update.put(Branch.newBuilder().setId(MAIN_ID).setName(MAIN));

    int mainShards = orElse(rules.getMainShards(), Math.min(nodes.size(), MAIN_SHARDS_MAX));
    int forkShards = orElse(rules.getForkShards(), nodes.size());
    cut(update, MAIN_ID, MAIN_ID + 1, mainShards, 1);
    cut(update, MAIN_ID + 1, Integer.MAX_VALUE, forkShards, Keys.firstPosition(1));
    Figure.LAST_SHARD_ID.set(update, shards);
    int size = Groups.wantedMembers(CatalogMachine.GROUP, rules, nodes.size());
    // Far apart, since hosts with neighbouring names are often cut off together.
    List<Member> catalog = place(0, size, Spread.of(nodes, size), nodes.size() / size);
    Groups.put(update, Shard.newBuilder().addAllMembers(catalog));
  }

  private static int orElse(int rule, int fallback) {
    return rule == 0 ? fallback : rule;
  }

  /** Cuts the layers into equal shards, at multiples of the grain, whose leaders take turns. */
  private void cut(Catalog.Update update, int fromLayer, int toLayer, int count, long grain) {
    long from = Keys.firstPosition(fromLayer);
    long to = Keys.firstPosition(toLayer);
    long width = (to - from) / count / grain * grain;
    Spread spread = Spread.of(nodes, rules.getReplicas());
    // A node that leads several gets consecutive ids, and so leads them on different lanes.
    int[] leaders =
        IntStream.range(0, count)
            .map(i -> (shards + i * nodes.size() / count) % nodes.size())
            .toArray();
    Arrays.stream(leaders).forEach(leader -> replicas[leader]++);
    for (int i = 0; i < count; i++) {
      List<Member> members = place(leaders[i], rules.getReplicas(), spread, 0);
      Groups.put(
          update,
          Shard.newBuilder()
              .setId(++shards)
              .setFrom(from + i * width)
              .setTo(i == count - 1 ? to : from + (i + 1) * width)
              .setBornAt(stamp)
              .addAllMembers(members));
    }
  }

  /** The search for each follower starts a stride further from the leader. */
  private List<Member> place(int leader, int size, Spread spread, int stride) {
    List<NodeRow> chosen = new ArrayList<>(List.of(nodes.get(leader)));
    while (chosen.size() < size) {
      int from = leader + chosen.size() * stride;
      int follower = leastUsed(from, node -> spread.allows(node, chosen));
      if (follower < 0) {
        follower = leastUsed(from, node -> !chosen.contains(node));
      }
      replicas[follower]++;
      chosen.add(nodes.get(follower));
    }
    return chosen.stream()
        .map(
            node ->
                Member.newBuilder()
                    .setNode(node.getAddress())
                    .setIncarnation(FIRST_INCARNATION)
                    .build())
        .toList();
  }

  /** Of equals, the first from this place on; -1 if none is eligible. */
  private int leastUsed(int from, Predicate<NodeRow> eligible) {
    int best = -1;
    for (int step = 0; step < nodes.size(); step++) {
      int i = (from + step) % nodes.size();
      if ((best < 0 || replicas[i] < replicas[best]) && eligible.test(nodes.get(i))) {
        best = i;
      }
    }
    return best;
  }
}
