package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import com.google.protobuf.Int64Value;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.runtime.Lane;

/**
 * Which certificates no longer make their holders members. The catalog records each for good, so
 * any copy of it, however old, is right to refuse those that it has.
 */
public final class RetiredKeys {
  private static final long PERIOD_MILLIS = 1000;
  private static final long UPDATE_MILLIS = 5000;

  private RetiredKeys() {}

  static void register(Duties duties, Lane lane, Catalog catalog) {
    duties.every(
        PERIOD_MILLIS,
        () -> {
          if (areFinal(catalog.view())
              && !recorded(catalog.view()).containsAll(due(catalog.view()))) {
            catalog.change(lane.deadline(UPDATE_MILLIS), RetiredKeys::record);
          }
        });
  }

  private static void record(Catalog.Update update) {
    Sets.difference(due(update), recorded(update))
        .forEach(
            number ->
                update.put(
                    CatalogTable.RETIRED_KEYS, Long.toHexString(number), Int64Value.of(number)));
  }

  /** Before that, a node of an earlier release may take a key back into service. */
  public static boolean areFinal(CatalogView view) {
    return ClusterVersion.isInForce(ClusterVersion.SINCE_0_5_0, view);
  }

  public static Set<Long> in(CatalogView view) {
    return areFinal(view) ? recorded(view) : due(view);
  }

  private static Set<Long> recorded(CatalogView view) {
    return view.rows(CatalogTable.RETIRED_KEYS, "").values().stream()
        .map(Int64Value::getValue)
        .collect(Collectors.toSet());
  }

  static void requireGood(CatalogView view, NodeRow node) {
    if (recorded(view).contains(node.getCertificate())) {
      throw INVALID_ARGUMENT.because(
          "the key of '%s' is shut out for good; give its host a new certificate, start it, and cancel again"
              .formatted(node.getName()));
    }
  }

  /**
   * Those of the nodes that have retired, and have stopped or long been silent. The nodes of one
   * host share a key, and one that is down may have got it without having said so.
   */
  private static Set<Long> due(CatalogView view) {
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
    if (row.getCertificate() != certificate
        && Sets.union(due(view), recorded(view)).contains(row.getCertificate())) {
      // While it counts as absent, the new key would be retired too.
      row.addRetiredCertificates(row.getCertificate()).setAbsent(false);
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
