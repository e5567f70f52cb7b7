package org.branchgraph.core.cluster.recovery;

import java.util.LinkedHashMap;
import java.util.Map;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;

/** Up to which stamps a survivor has every commit. A hold lowers only its own layer's. */
final class WholeRanges {
  private WholeRanges() {}

  /** The shard, and its part of each held layer. Where they overlap, the lower stamp counts. */
  static Map<Shard, Long> of(Shard shard, ReplicaInventory survivor) {
    Map<Shard, Long> stamps = new LinkedHashMap<>();
    // Release 0.6.0 tells only the least stamp of all.
    stamps.put(shard, Math.max(survivor.getClosed(), survivor.getSafe()));
    survivor
        .getHeldAtMap()
        .forEach(
            (layer, stamp) -> {
              long from = Math.max(shard.getFrom(), Keys.firstPosition(layer));
              long to = Math.min(shard.getTo(), Keys.firstPosition(layer + 1));
              if (from < to) {
                stamps.put(shard.toBuilder().setFrom(from).setTo(to).build(), stamp);
              }
            });
    return stamps;
  }
}
