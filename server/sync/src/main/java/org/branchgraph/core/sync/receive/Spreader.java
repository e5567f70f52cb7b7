package org.branchgraph.core.sync.receive;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.Comparator;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.Changes;
import org.branchgraph.core.cluster.Roster;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.sync.Chunk;
import org.branchgraph.core.transaction.Gateway;

/**
 * Splits a layer that a large run is filling, so that several logs and lanes share the work. Left
 * to itself, a shard splits only once it has grown large.
 */
final class Spreader {
  private static final long RECORDS_PER_SHARD = 100_000;
  private static final int SHARDS_PER_NODE = 2;
  private static final int TELLING_RECORDS_MIN = 1000;
  private static final long PATIENCE_MILLIS = 2000;

  private Spreader() {}

  /** Begins to halve the shard that the chunk goes to, if that is due. Does not wait. */
  static void consider(Gateway gateway, Arrival arrival, Chunk chunk) {
    CatalogView catalog = arrival.catalog();
    ByteString from = chunk.getSpan().getFrom();
    long hashes = Spans.lastHash(Span.of(chunk.getSpan())) - Keys.hash(from);
    // A chunk of one hub's links says nothing about the run's size.
    if (!arrival.isWritable() || chunk.getRecords() < TELLING_RECORDS_MIN || hashes == 0) {
      return;
    }
    int layer = arrival.delivery().getLayer();
    Shard shard = catalog.shardAt(Keys.position(layer, from));
    long start = Math.max(shard.getFrom(), Keys.firstPosition(layer));
    long half = (Math.min(shard.getTo(), Keys.firstPosition(layer + 1)) - start) / 2;
    if (half * chunk.getRecords() / hashes >= RECORDS_PER_SHARD
        && Roster.rules(catalog).getBalance()
        && half * SHARDS_PER_NODE * Roster.present(catalog).size() > Spans.HASHES / 2) {
      Deadline deadline = gateway.lane().deadline(PATIENCE_MILLIS);
      // It fails while the shard is busy with another change; a later chunk tries again.
      gateway
          .lane()
          .start(
              () ->
                  gateway.catalog().change(deadline, update -> split(update, layer, start + half)));
    }
  }

  /** A leader reads back all that is written to its shard, so the members take turns to lead. */
  private static void split(Catalog.Update update, int layer, long position) {
    Multiset<String> leaders = HashMultiset.create();
    update.unguarded().shardsOf(layer).forEach(shard -> leaders.add(shard.getMembers(0).getNode()));
    Member idlest =
        Collections.min(
            update.shardAt(position).getMembersList(),
            Comparator.comparingInt(member -> leaders.count(member.getNode())));
    Changes.split(update, position, idlest);
  }
}
