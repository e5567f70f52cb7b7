package org.branchgraph.core.cluster;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.OldImports;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.placement.Copysets;
import org.branchgraph.core.cluster.placement.Spread;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Stamps;

/** Draws up a new cluster's catalog: its nodes, its shards and {@code main}. */
public final class Charter {
  public static final String MAIN = "main";
  public static final int MAIN_ID = 1;

  private static final int FIRST_INCARNATION = 1;

  /** A fork calls every shard of its parent, so main gets more only as its size or load demands. */
  private static final int MAIN_SHARDS_MAX = 256;

  private final List<NodeRow> founders;
  private final List<List<NodeRow>> copysets;
  private final Rules rules;
  private final long stamp;

  /** The founders, set by set. */
  private final List<NodeRow> nodes = new ArrayList<>();

  private final Map<NodeRow, List<NodeRow>> setOf = new HashMap<>();
  private final Multiset<NodeRow> replicas = HashMultiset.create();
  private int shards;

  Charter(List<NodeRow> founders, Rules rules, long stamp) {
    this.founders = founders;
    this.rules = rules;
    this.stamp = stamp;
    copysets = Copysets.ofFounders(founders, rules.getReplicas());
    for (int i = 0; i < copysets.size(); i++) {
      List<NodeRow> set = new ArrayList<>(copysets.get(i));
      set.sort(Comparator.comparingInt(founders::indexOf));
      // Or the nodes that get the first forks of their sets would share a few hosts.
      Collections.rotate(set, i);
      nodes.addAll(set);
      set.forEach(node -> setOf.put(node, set));
    }
  }

  void write(Catalog.Update update, long clusterId) {
    CatalogScalar.CLUSTER_ID.set(update, clusterId);
    Upgrades.found(update, nodes);
    CatalogScalar.RETENTION.set(update, rules.getRetentionMillis() * Stamps.MILLISECOND);
    OldImports.setSurvey(update, OldImports.Survey.DONE);

    CatalogScalar.REMAINS_SINCE.set(update, 1);
    update.put(NodeRoster.RULES, "", rules);
    for (NodeRow node : nodes) {
      NodeRoster.put(
          update,
          node.toBuilder()
              .setFirstIncarnation(FIRST_INCARNATION)
              .setLastIncarnation(FIRST_INCARNATION));
    }
    Copysets.record(update, copysets);
    Ages.beat(update, stamp);
    update.put(Branch.newBuilder().setId(MAIN_ID).setName(MAIN));

    int mainShards = orElse(rules.getMainShards(), Math.min(nodes.size(), MAIN_SHARDS_MAX));
    int forkShards = orElse(rules.getForkShards(), nodes.size());
    cut(update, MAIN_ID, MAIN_ID + 1, mainShards, 1, nodes);
    // Forks fill the first shards first, and the first node leads the catalog.
    cut(
        update,
        MAIN_ID + 1,
        Integer.MAX_VALUE,
        forkShards,
        Keys.firstPosition(1),
        nodes.reversed());
    CatalogScalar.LAST_SHARD_ID.set(update, shards);
    int size = PlacedGroups.wantedMembers(CatalogMachine.GROUP, rules, nodes.size());
    // Far apart, since hosts with neighbouring names are often cut off together.
    List<Member> catalog =
        place(founders.getFirst(), founders, size, Spread.of(nodes, size), nodes.size() / size);
    PlacedGroups.put(update, Shard.newBuilder().addAllMembers(catalog));
  }

  private static int orElse(int rule, int fallback) {
    return rule == 0 ? fallback : rule;
  }

  /** Cuts the layers into equal shards, at multiples of the grain, whose leaders take turns. */
  private void cut(
      Catalog.Update update,
      int fromLayer,
      int toLayer,
      int count,
      long grain,
      List<NodeRow> order) {
    long from = Keys.firstPosition(fromLayer);
    long to = Keys.firstPosition(toLayer);
    long width = (to - from) / count / grain * grain;
    Spread spread = Spread.of(nodes, rules.getReplicas());
    // A node that leads several gets consecutive ids, and so leads them on different lanes.
    List<NodeRow> leaders =
        IntStream.range(0, count).mapToObj(i -> order.get(i * order.size() / count)).toList();
    replicas.addAll(leaders);
    for (int i = 0; i < count; i++) {
      List<NodeRow> set = Invariants.present(setOf.get(leaders.get(i)), "a founder's set");
      List<Member> members = place(leaders.get(i), set, rules.getReplicas(), spread, 0);
      PlacedGroups.put(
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
  private List<Member> place(
      NodeRow leader, List<NodeRow> among, int size, Spread spread, int stride) {
    List<NodeRow> chosen = new ArrayList<>(List.of(leader));
    while (chosen.size() < size) {
      int from = among.indexOf(leader) + chosen.size() * stride;
      NodeRow follower =
          IntStream.range(from, from + among.size())
              .mapToObj(i -> among.get(i % among.size()))
              .filter(node -> !chosen.contains(node))
              .min(
                  Comparator.<NodeRow, Boolean>comparing(node -> !spread.allows(node, chosen))
                      .thenComparingInt(replicas::count))
              .orElseThrow();
      replicas.add(follower);
      chosen.add(follower);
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
}
