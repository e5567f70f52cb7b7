package org.branchgraph.core.shard.route;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import org.branchgraph.core.catalog.Shard;

/** The nodes that the catalog lists for each shard, or else those that founded it. One lane's. */
final class Members {
  private record Listing(Shard row, List<Peer> peers) {}

  private final UnlistedShards unlisted;
  private final Peers peers;
  private final Int2ObjectMap<Listing> listings = new Int2ObjectOpenHashMap<>();

  Members(UnlistedShards unlisted, Peers peers) {
    this.unlisted = unlisted;
    this.peers = peers;
  }

  /** The preferred leader is first. */
  List<Peer> of(int shard) {
    Shard row = unlisted.withId(shard);
    if (row == null) {
      return List.of();
    }
    Listing listing = listings.get(shard);
    if (listing == null || !listing.row().equals(row)) {
      List<Peer> nodes =
          row.getMembersList().stream().map(each -> peers.peer(each.getNode())).distinct().toList();
      listing = new Listing(row, nodes);
      listings.put(shard, listing);
    }
    return listing.peers();
  }
}
