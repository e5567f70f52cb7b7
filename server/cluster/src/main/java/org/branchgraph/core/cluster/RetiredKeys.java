package org.branchgraph.core.cluster;

import com.google.common.base.Suppliers;
import com.google.common.net.HostAndPort;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.status.Census;

/** Which certificates no longer make their holders members. */
public final class RetiredKeys {
  private RetiredKeys() {}

  /**
   * Those of the nodes that have retired, and have stopped or long been silent. The nodes of one
   * host share a key, and one that is down may have got it without having said so.
   */
  public static Set<Long> in(CatalogView view) {
    Set<Long> certificates = new HashSet<>();
    Collection<NodeRow> nodes = NodeRoster.all(view);
    Set<NodeRow> gone = gone(view);
    Set<String> hostsInUse =
        nodes.stream()
            .filter(node -> !gone.contains(node))
            .map(RetiredKeys::hostOf)
            .collect(Collectors.toSet());
    nodes.forEach(node -> certificates.addAll(node.getRetiredCertificatesList()));
    gone.stream()
        .filter(node -> node.getCertificate() != 0 && !hostsInUse.contains(hostOf(node)))
        .forEach(node -> certificates.add(node.getCertificate()));
    nodes.stream()
        .filter(node -> !gone.contains(node))
        .forEach(node -> certificates.remove(node.getCertificate()));
    return certificates;
  }

  /** A node that takes over a retired one's address must not make the former key good again. */
  static void setCertificate(CatalogView view, NodeRow.Builder row, long certificate) {
    if (row.getCertificate() != certificate && in(view).contains(row.getCertificate())) {
      row.addRetiredCertificates(row.getCertificate());
    }
    row.setCertificate(certificate);
  }

  private static Set<NodeRow> gone(CatalogView view) {
    Supplier<Census> census = Suppliers.memoize(() -> new Census(view, List.of()));
    return NodeRoster.all(view).stream()
        .filter(node -> node.getRetiring() && (node.getStopped() || node.getAbsent()))
        .filter(node -> census.get().isRetired(node))
        .collect(Collectors.toSet());
  }

  private static String hostOf(NodeRow node) {
    return HostAndPort.fromString(node.getAddress()).getHost();
  }
}
