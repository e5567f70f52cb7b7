package org.branchgraph.core.sync.receive;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.List;
import org.branchgraph.api.Origins;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.hosting.RoomCheck;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.sync.lineage.Copies;

/** Refuses a restore that cannot fit, before it takes any space. */
public final class RestoreRoom {
  private RestoreRoom() {}

  /**
   * Chunks are compressed, so their size is the least that each replica takes. A restore that goes
   * on from an earlier attempt may need next to nothing, and passes.
   */
  public static void require(Rpc rpc, CatalogView catalog, String origin, long chunkBytes) {
    if (catalog.rows(Copies.TABLE, "").entrySet().stream()
        .filter(row -> Origins.ofParents(row.getValue().getOrigin()).equals(origin))
        .anyMatch(row -> Copies.at(catalog, Integer.parseInt(row.getKey())) != null)) {
      return;
    }
    List<String> nodes = NodeRoster.present(catalog);
    int replicas = Math.min(nodes.size(), NodeRoster.rules(catalog).getReplicas());
    double needed = (double) replicas * chunkBytes;
    double spare = RoomCheck.spareBytes(rpc, nodes);
    if (spare < needed) {
      throw INVALID_ARGUMENT.because(
          ("nothing was loaded, since this restore needs at least %s MiB for all its replicas, and"
                  + " the disks have %s MiB to spare; free or add space, see `branchgraph status`")
              .formatted((long) Math.ceil(needed / (1 << 20)), (long) spare >> 20));
    }
  }
}
