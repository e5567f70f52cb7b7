package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.UInt32Value;
import java.util.List;
import org.branchgraph.api.FinishUpgradeRequest;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.api.UpgradeResult;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Revoked;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.route.Router;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Raises the {@link ClusterVersion}: first in the catalog, and then in every shard's log. */
public record Upgrades(Catalog catalog, Clock clock, Router router, Membership membership) {
  private static final Logger LOG = LoggerFactory.getLogger(Upgrades.class);
  private static final long RETRY_MILLIS = 30_000;

  public void register(Api api) {
    api.serve(SettingsGrpc.getFinishUpgradeMethod(), Caller.Role.ADMIN, this::finish);
  }

  /** For shards that the call could not reach. */
  public void register(Duties duties) {
    duties.every(RETRY_MILLIS, () -> tellShards(router.lane().deadline(RETRY_MILLIS)));
  }

  /** A new cluster's shards begin with its version, unless that is the first, which none stores. */
  static void found(Catalog.Update update, List<NodeRow> founders) {
    int version = founders.stream().mapToInt(Upgrades::newestOf).min().orElseThrow();
    setVersion(update, version);
    if (version > 1) {
      CatalogScalar.VERSION_LOGGED.set(update, version);
    }
  }

  /** A node that has not started since there are versions is taken to have the first. */
  public static int newestOf(NodeRow node) {
    return Math.max(1, node.getNewestVersion());
  }

  /** One that last ran this release may have gone back unheard, unless the version forbids that. */
  public static boolean mayRunRelease041(CatalogView catalog, String address) {
    if (ClusterVersion.isInForce(ClusterVersion.SINCE_0_5_0, catalog)) {
      return false;
    }
    NodeRow node = catalog.get(CatalogTable.NODES, address);
    int newest = node == null ? 1 : newestOf(node);
    return newest < ClusterVersion.SINCE_0_5_0 || newest >= ClusterVersion.SINCE_0_7_0;
  }

  private static void setVersion(Catalog.Update update, int version) {
    update.put(ClusterVersion.TABLE, "", UInt32Value.of(version));
  }

  private UpgradeResult finish(Caller caller, FinishUpgradeRequest request, Deadline deadline) {
    List<NodeStatus> nodes = membership.status(router.lane()).getNodesList();
    int version =
        catalog.update(deadline, update -> raise(update, caller, request.getVersion(), nodes));
    LOG.info("User '{}' has finished the upgrade to version {}", caller.user(), version);
    tellShards(deadline);
    return UpgradeResult.newBuilder().setVersion(version).build();
  }

  private int raise(Catalog.Update update, Caller caller, int version, List<NodeStatus> nodes) {
    if (version <= ClusterVersion.of(update)) {
      return ClusterVersion.of(update);
    }
    Census census = new Census(update.unguarded(), List.of());
    List<String> behind =
        NodeRoster.all(update).stream()
            .filter(node -> !census.isRetired(node) && newestOf(node) < version)
            .map(NodeRow::getName)
            .toList();
    if (!behind.isEmpty()) {
      throw INVALID_ARGUMENT.because(
          "%s of the nodes last ran a release without version %s, among them %s; upgrade or retire them first"
              .formatted(behind.size(), version, behind.getFirst()));
    }
    requireAllSpeak(version, nodes);
    Revoked.guardAgainst(update, caller.token());
    if (version >= ClusterVersion.SINCE_0_5_0) {
      long known = ClusterVersion.marksSince(update);
      CatalogScalar.MARKS_SINCE.set(update, known == 0 ? clock.now() : known);
    }
    setVersion(update, version);
    return version;
  }

  /** A node can go back to the earlier release without the catalog hearing of it. */
  private static void requireAllSpeak(int version, List<NodeStatus> nodes) {
    for (NodeStatus node : nodes) {
      if (node.getState() == NodeStatus.State.DOWN
          || (node.getState() != NodeStatus.State.RETIRED && node.getNewestVersion() < version)) {
        throw UNAVAILABLE.because(
            "%s has not confirmed that it still runs a release with version %s; start it on one, or retire it"
                .formatted(node.getName(), version));
      }
    }
  }

  private void tellShards(Deadline deadline) {
    int version = ClusterVersion.of(catalog.view());
    AdminCommand entry = AdminCommand.newBuilder().setVersion(version).build();
    if (version > Math.max(1, CatalogScalar.VERSION_LOGGED.in(catalog.view()))) {
      new AllShards(catalog, router).tell(entry, deadline);
      catalog.change(deadline, update -> CatalogScalar.VERSION_LOGGED.set(update, version));
    }
  }
}
