package org.branchgraph.core.node;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.branchgraph.core.cluster.NodeSettings;

/** One node. Any thread may call its methods. */
public final class Node {
  public Node(Host host, NodeSettings settings) {}

  /** Listens to the network, and founds, joins or resumes. Ends when the node {@link #isReady}. */
  public CompletableFuture<Void> start() {
    return new CompletableFuture<>();
  }

  /** Whether it belongs to a cluster, and is not draining. */
  public boolean isReady() {
    return false;
  }

  /** The lanes on which clients are served: all but the control lane, unless that is all. */
  public List<Frontend> frontends() {
    return List.of();
  }

  /** Sends clients elsewhere and hands over leadership. Ends within a few seconds. */
  public CompletableFuture<Void> drain() {
    return new CompletableFuture<>();
  }
}
