package org.branchgraph.core.cluster.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.UInt32Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.log.Member;

/**
 * Divides the nodes into small sets, each with all the replicas of its shards. So a node has few
 * peers, and two failures seldom meet in one shard.
 *
 * <p>A set has as many nodes as a shard has replicas, on hosts and in zones that may share a shard.
 * Nodes that are left over join a set, which is divided once it is enough for two. A set that loses
 * a node takes a new one, or else merges with another.
 *
 * <p>The sets of one machine's nodes lie on as many other machines as they can. When it fails or
 * slows down, its work is then shared among all of those, and does not fall on the same two.
 */
public final class Copysets {
  /** The number of each node's set, by peer address. */
  private static final CatalogTable<UInt32Value> TABLE =
      new CatalogTable<>("copyset", UInt32Value.parser());

  private final int replicas;
  private final Spread spread;
  private final List<List<NodeRow>> sets = new ArrayList<>();

  /** The nodes that hold a shard together, the most frequent first. */
  private final List<Set<String>> companies;

  /** How many sets each two hosts have in common. */
  private final Multiset<List<String>> neighbours = HashMultiset.create();

  private Copysets(Collection<NodeRow> staying, int replicas, Collection<Shard> shards) {
    this.replicas = replicas;
    spread = Spread.of(staying, replicas);
    Map<Set<String>, Integer> counts = new LinkedHashMap<>();
    for (Shard shard : shards) {
      Stream<String> nodes = shard.getMembersList().stream().map(Member::getNode);
      counts.merge(nodes.collect(Collectors.toSet()), 1, Integer::sum);
    }
    companies =
        counts.keySet().stream()
            .sorted(Comparator.comparingInt(each -> -counts.getOrDefault(each, 0)))
            .toList();
  }

  public static List<List<NodeRow>> ofFounders(List<NodeRow> founders, int replicas) {
    return new Copysets(founders, replicas, List.of()).arrange(new ArrayList<>(founders));
  }

  /** The recorded sets, mended for the nodes that have come and gone. */
  public static List<List<NodeRow>> of(CatalogView view) {
    List<NodeRow> staying = NodeRoster.staying(view);
    Map<Integer, List<NodeRow>> recorded = new TreeMap<>();
    List<NodeRow> loose = new ArrayList<>();
    for (NodeRow node : staying.stream().filter(each -> !each.getAbsent()).toList()) {
      UInt32Value number = view.get(TABLE, node.getAddress());
      (number == null
              ? loose
              : recorded.computeIfAbsent(number.getValue(), unused -> new ArrayList<>()))
          .add(node);
    }
    Copysets copysets = new Copysets(staying, NodeRoster.rules(view).getReplicas(), view.shards());
    copysets.sets.addAll(recorded.values());
    return copysets.arrange(loose);
  }

  static boolean areRecorded(CatalogView view, List<List<NodeRow>> sets) {
    return view.rows(TABLE, "").equals(rows(sets));
  }

  public static void record(Catalog.Update update, List<List<NodeRow>> sets) {
    Map<String, UInt32Value> before = update.rows(TABLE, "");
    Map<String, UInt32Value> after = rows(sets);
    before.keySet().stream()
        .filter(node -> !after.containsKey(node))
        .forEach(node -> update.remove(TABLE, node));
    after.entrySet().stream()
        .filter(row -> !row.getValue().equals(before.get(row.getKey())))
        .forEach(row -> update.put(TABLE, row.getKey(), row.getValue()));
  }

  private static Map<String, UInt32Value> rows(List<List<NodeRow>> sets) {
    Map<String, UInt32Value> rows = new TreeMap<>();
    for (int i = 0; i < sets.size(); i++) {
      for (NodeRow node : sets.get(i)) {
        rows.put(node.getAddress(), UInt32Value.of(i + 1));
      }
    }
    return rows;
  }

  private List<List<NodeRow>> arrange(List<NodeRow> loose) {
    sets.forEach(this::noteNeighbours);
    List<List<NodeRow>> broken = new ArrayList<>();
    for (List<NodeRow> set : sets) {
      List<NodeRow> chosen = fill(new ArrayList<>(), set);
      if (fill(chosen, loose).size() == replicas) {
        chosen.stream().filter(loose::remove).forEach(set::add);
      } else {
        broken.add(set);
      }
    }
    sets.removeAll(broken);
    sets.addAll(draw(loose));
    if (sets.isEmpty()) {
      sets.add(new ArrayList<>());
    }
    broken.forEach(set -> Collections.min(sets, Comparator.comparingInt(List::size)).addAll(set));
    loose.forEach(node -> join(node, sets));
    return sets.stream().flatMap(set -> divide(set).stream()).toList();
  }

  /** The set that has least of the node's zone and host, or else is nearest to being divided. */
  private void join(NodeRow node, List<List<NodeRow>> candidates) {
    Comparator<List<NodeRow>> order =
        Comparator.<List<NodeRow>>comparingDouble(set -> shareLike(node, set, NodeRow::getZone))
            .thenComparingDouble(set -> shareLike(node, set, NodeRow::getHost))
            .thenComparingInt(set -> set.size() < 2 * replicas ? -set.size() : set.size());
    Collections.min(candidates, order).add(node);
  }

  private static double shareLike(
      NodeRow node, List<NodeRow> set, Function<NodeRow, String> label) {
    return (double) count(set, label).getOrDefault(label.apply(node), 0L) / Math.max(1, set.size());
  }

  private List<List<NodeRow>> divide(List<NodeRow> set) {
    List<NodeRow> rest = new ArrayList<>(set);
    List<List<NodeRow>> parts = set.size() < 2 * replicas ? List.of() : draw(rest);
    if (parts.size() < 2) {
      return List.of(set);
    }
    rest.forEach(node -> join(node, parts));
    return parts;
  }

  /** Takes as many sets as it can out of the nodes: first those that share shards already. */
  private List<List<NodeRow>> draw(List<NodeRow> nodes) {
    List<List<NodeRow>> drawn = new ArrayList<>();
    for (Set<String> company : companies) {
      takeSet(
          nodes.stream().filter(node -> company.contains(node.getAddress())).toList(),
          nodes,
          drawn);
    }
    for (int before = -1; before < drawn.size(); ) {
      before = drawn.size();
      takeSet(nodes, nodes, drawn);
    }
    return drawn;
  }

  private void takeSet(List<NodeRow> candidates, List<NodeRow> nodes, List<List<NodeRow>> drawn) {
    List<NodeRow> set = fill(new ArrayList<>(), candidates);
    if (set.size() == replicas) {
      nodes.removeAll(set);
      drawn.add(set);
      noteNeighbours(set);
    }
  }

  private void noteNeighbours(List<NodeRow> set) {
    List<String> hosts = set.stream().map(NodeRow::getHost).distinct().toList();
    neighbours.addAll(Lists.cartesianProduct(hosts, hosts));
  }

  private int setsInCommon(NodeRow node, List<NodeRow> others) {
    return others.stream()
        .mapToInt(other -> neighbours.count(List.of(node.getHost(), other.getHost())))
        .sum();
  }

  /**
   * Adds candidates until a shard would have its replicas. The largest zones and hosts give first,
   * so that few nodes are left over. Of equals it takes the hosts that share the fewest sets with
   * those chosen, and then those far apart in the list, since hosts with neighbouring names are
   * often cut off together.
   */
  private List<NodeRow> fill(List<NodeRow> chosen, List<NodeRow> candidates) {
    Map<String, Long> zones = count(candidates, NodeRow::getZone);
    Map<String, Long> hosts = count(candidates, NodeRow::getHost);
    Comparator<NodeRow> bySupply =
        Comparator.<NodeRow>comparingLong(node -> zones.getOrDefault(node.getZone(), 0L))
            .thenComparingLong(node -> hosts.getOrDefault(node.getHost(), 0L))
            .thenComparingInt(node -> -setsInCommon(node, chosen));
    for (int place = chosen.size(); place < replicas; place++) {
      int from = place * candidates.size() / replicas;
      IntStream.range(from, from + candidates.size())
          .mapToObj(i -> candidates.get(i % candidates.size()))
          .filter(node -> spread.allows(node, chosen))
          .max(bySupply)
          .ifPresent(chosen::add);
    }
    return chosen;
  }

  private static Map<String, Long> count(List<NodeRow> nodes, Function<NodeRow, String> label) {
    return nodes.stream().collect(Collectors.groupingBy(label, Collectors.counting()));
  }
}
