package org.branchgraph.client;

import java.util.Set;
import org.branchgraph.api.ShutOutNodes;

/**
 * The retired nodes that the cluster has told the client of. Their certificates still pass TLS's
 * checks, so only this keeps the token from whoever has their keys now.
 */
final class ShutOutList {
  private volatile Set<String> addresses = Set.of();
  private long catalogVersion;

  synchronized void hear(ShutOutNodes list) {
    if (list.getCatalogVersion() > catalogVersion) {
      catalogVersion = list.getCatalogVersion();
      addresses = Set.copyOf(list.getClientAddressesList());
    }
  }

  boolean contains(String address) {
    return addresses.contains(address);
  }
}
