package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/** What the catalog says of the cluster and its nodes. */
public final class NodeRoster {
  static final CatalogTable<Rules> RULES = new CatalogTable<>("rules", Rules.parser());

  private NodeRoster() {}

  public static String clusterId(CatalogView view) {
    return HexFormat.of().toHexDigits(CatalogScalar.CLUSTER_ID.in(view));
  }

  public static Rules rules(CatalogView view) {
    return Invariants.present(view.get(RULES, ""), "the cluster's rules");
  }

  /** The peer addresses of the nodes that have not been passed over for their long silence. */
  public static List<String> present(CatalogView view) {
    return all(view).stream().filter(node -> !node.getAbsent()).map(NodeRow::getAddress).toList();
  }

  public static Collection<NodeRow> all(CatalogView view) {
    return view.rows(CatalogTable.NODES, "").values();
  }

  /** The nodes that are not being retired, up or down. */
  public static List<NodeRow> staying(CatalogView view) {
    return all(view).stream().filter(node -> !node.getRetiring()).toList();
  }

  /** The nodes of the group's members, but for one. */
  public static List<NodeRow> nodesOf(CatalogView view, Shard group, @Nullable Member except) {
    return group.getMembersList().stream()
        .filter(member -> !Objects.equals(member, except))
        .map(member -> row(view, member.getNode()))
        .toList();
  }

  public static NodeRow row(CatalogView view, String address) {
    return Invariants.present(view.get(CatalogTable.NODES, address), "a row for node " + address);
  }

  /** False also for a node that a revived catalog has never heard of. */
  public static boolean hasDisk(CatalogView view, String address, long disk) {
    return view.get(CatalogTable.NODES, address) instanceof NodeRow node && node.getDisk() == disk;
  }

  public static void put(Catalog.Update update, NodeRow.Builder node) {
    update.put(CatalogTable.NODES, node.getAddress(), node.build());
  }

  /** Whether the member lived on a disk that its node no longer has. */
  public static boolean isLost(CatalogView view, Member member) {
    NodeRow node = row(view, member.getNode());
    return member.getIncarnation() < node.getFirstIncarnation()
        && !node.getReturnedList().contains(member.getIncarnation());
  }

  /** As in a cluster of one replica, or after a revival. */
  public static boolean holdsOnlyCopy(CatalogView view, String address) {
    return rules(view).getReplicas() == 1
        || Stream.concat(
                view.rows(CatalogTable.CATALOG_GROUP, "").values().stream(),
                view.shardsOn(address).stream())
            .anyMatch(
                group ->
                    group.getMembersCount() == 1 && group.getMembers(0).getNode().equals(address));
  }

  /** The node that an operator means by a name or an address. */
  public static NodeRow find(CatalogView view, String text) {
    List<NodeRow> found =
        all(view).stream()
            .filter(
                node ->
                    List.of(node.getName(), node.getAddress(), node.getClientAddress())
                        .contains(text))
            .toList();
    if (found.isEmpty()) {
      throw NOT_FOUND.because("there is no node '" + text + "'; `branchgraph status` lists them");
    } else if (found.size() > 1) {
      throw INVALID_ARGUMENT.because("several nodes are called '" + text + "'; give an address");
    }
    return found.getFirst();
  }
}
