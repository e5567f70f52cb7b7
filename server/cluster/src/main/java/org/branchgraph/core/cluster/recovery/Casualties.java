package org.branchgraph.core.cluster.recovery;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Voters;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes answer, and which the operator has given up. A node that was named but answers is not
 * lost.
 *
 * @param answering peer addresses, in order
 */
record Casualties(CatalogView view, List<String> answering, Set<String> lost) {
  /**
   * @param unlisted the addresses of nodes that only a replica knows of
   */
  static Casualties of(CatalogView view, Census census, List<String> named, Set<String> unlisted) {
    List<String> answering =
        Inventories.reports(census).stream()
            .filter(report -> NodeRoster.hasDisk(view, report.getAddress(), report.getDisk()))
            .map(NodeReport::getAddress)
            .toList();
    Set<String> lost = new TreeSet<>();
    named.forEach(
        name ->
            lost.add(unlisted.contains(name) ? name : NodeRoster.find(view, name).getAddress()));
    answering.forEach(lost::remove);
    return new Casualties(view, answering, lost);
  }

  boolean isListed(Member member) {
    return view.get(CatalogTable.NODES, member.getNode()) != null;
  }

  boolean isGone(Member member) {
    return lost.contains(member.getNode()) || (isListed(member) && NodeRoster.isLost(view, member));
  }

  boolean takeMajorityOf(List<Member> members) {
    return takeQuorumOf(Voters.of(members));
  }

  /** In a move, the member that is off the row may vote. Only the replicas know. */
  boolean mayHaveStopped(Shard row) {
    return takeMajorityOf(row.getMembersList())
        || takeMajorityOf(GroupChanges.running(row, GroupChanges.of(view, row.getId())));
  }

  boolean takeQuorumOf(Voters voters) {
    return !voters.isQuorum(voter -> !isGone(voter));
  }

  /** Null if each of the nodes answers or is lost. */
  @Nullable String silenceAmong(Stream<String> nodes) {
    List<String> silent =
        nodes.distinct().filter(node -> !lost.contains(node) && !answering.contains(node)).toList();
    if (silent.isEmpty()) {
      return null;
    }
    return names(silent)
        + (silent.size() == 1
            ? " does not answer; start it, or name it as lost too"
            : " do not answer; start them, or name them as lost too");
  }

  String names(List<String> nodes) {
    return nodes.stream().map(this::name).collect(Collectors.joining(", "));
  }

  String name(String node) {
    return view.get(CatalogTable.NODES, node) instanceof NodeRow row ? row.getName() : node;
  }

  /** Clocks that start while these count as present would wait for them. */
  void markAbsent(Catalog.Update update) {
    boolean notesLoss = ClusterVersion.isInForce(ClusterVersion.SINCE_0_5_0, view);
    for (String node : lost) {
      if (update.get(CatalogTable.NODES, node) instanceof NodeRow row) {
        NodeRoster.put(update, row.toBuilder().setAbsent(true).setLost(notesLoss));
      }
    }
  }
}
