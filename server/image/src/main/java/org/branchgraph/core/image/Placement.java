package org.branchgraph.core.image;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.RevivalLog;
import org.branchgraph.core.catalog.Table;

/** Which nodes keep and hold an image. Every node works that out from its copy of the catalog. */
final class Placement {
  private Placement() {}

  static ImageSubject subjectOf(CatalogView catalog, Branch base, boolean incoming) {
    return ImageSubject.newBuilder()
        .setLayer(base.getId())
        .setCreatedIn(base.getCreatedIn())
        .addAllRevivals(RevivalLog.ids(catalog))
        .setIncoming(incoming)
        .build();
  }

  /** Nodes that disagree for a while only have a second image built. */
  static Optional<String> keeperOf(CatalogView catalog, ImageSubject subject) {
    return nodes(catalog).max(rendezvous(subject));
  }

  /** The best first. */
  static List<String> holdersFor(CatalogView catalog, ImageSubject subject, Set<String> leaders) {
    return nodes(catalog)
        .sorted(
            Comparator.<String, Boolean>comparing(leaders::contains)
                .thenComparing(rendezvous(subject)))
        .toList();
  }

  static Set<String> leadersOfForks(CatalogView catalog) {
    return catalog
        .branches()
        .filter(branch -> branch.getParent() != 0 && branch.getDeletedAt() == 0)
        .flatMap(fork -> catalog.shardsOf(fork.getId()).stream())
        .map(shard -> shard.getMembers(0).getNode())
        .collect(Collectors.toSet());
  }

  private static Stream<String> nodes(CatalogView catalog) {
    return catalog.rows(Table.NODES, "").values().stream()
        .filter(node -> !node.getAbsent() && !node.getRetiring())
        .map(NodeRow::getAddress);
  }

  private static Comparator<String> rendezvous(ImageSubject subject) {
    return Comparator.comparingInt(
        node -> HashCommon.murmurHash3(HashCommon.mix(node.hashCode()) + subject.getLayer()));
  }
}
