package org.branchgraph.core.shard.route;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What one node knows of the others, and of who leads. All its lanes share it. Thread-safe. */
public final class Peers {
  private final String self;
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private final Map<Integer, Leadership> leaderships = new ConcurrentHashMap<>();

  public Peers(String self) {
    this.self = self;
  }

  Peer peer(String node) {
    Peer known = peers.get(node);
    return known != null
        ? known
        : peers.computeIfAbsent(node, unused -> new Peer(node, node.equals(self)));
  }

  Leadership leadership(int shard, Members members) {
    return leaderships.computeIfAbsent(
        shard, unused -> new Leadership(members.of(shard).stream().findFirst().orElse(null)));
  }
}
