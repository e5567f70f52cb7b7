package org.branchgraph.core.transaction;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Reads;

/** Divides what a transaction read and wrote among the shards that hold it. */
final class Participants {
  private Participants() {}

  static Map<Integer, CommitRequest> split(CatalogView map, CommitRequest whole) {
    int layer = whole.getLayer();
    Shard only = map.onlyShardOf(layer);
    if (only != null) {
      return Map.of(only.getId(), whole);
    }
    CommitRequest shell =
        whole.toBuilder().clearChecks().clearReads().clearWrites().clearOperations().build();
    SortedMap<Integer, CommitRequest.Builder> parts = new TreeMap<>();
    Function<Integer, CommitRequest.Builder> partOf =
        shard -> parts.computeIfAbsent(shard, unused -> shell.toBuilder());
    Function<ByteString, CommitRequest.Builder> holderOf =
        key -> partOf.apply(map.shardAt(Keys.position(layer, key)).getId());
    if (whole.getStage() != 0) {
      map.shardsOf(layer).forEach(shard -> partOf.apply(shard.getId()).setStage(whole.getStage()));
    }
    whole.getChecksList().forEach(check -> holderOf.apply(check.getKey()).addChecks(check));
    whole.getWritesList().forEach(write -> holderOf.apply(write.getKey()).addWrites(write));
    whole.getOperationsList().forEach(each -> holderOf.apply(each.getKey()).addOperations(each));
    for (Reads reads : whole.getReadsList()) {
      split(map, layer, reads).forEach((shard, part) -> partOf.apply(shard).addReads(part));
    }
    Map<Integer, CommitRequest> requests = new TreeMap<>();
    parts.forEach(
        (shard, part) ->
            requests.put(
                shard,
                (parts.size() > 1 ? part.addAllParticipants(parts.keySet()) : part).build()));
    return requests;
  }

  static Map<Integer, Reads> split(CatalogView map, int layer, Reads whole) {
    Reads shell = whole.toBuilder().clearSpans().build();
    Map<Integer, Reads.Builder> parts = new TreeMap<>();
    for (Span span : whole.getSpansList()) {
      for (Span rest = span; !rest.getFrom().equals(rest.getTo()); ) {
        Shard shard = map.shardAt(Keys.position(layer, rest.getFrom()));
        Span held = Spans.before(rest, layer, shard.getTo());
        parts.computeIfAbsent(shard.getId(), unused -> shell.toBuilder()).addSpans(held);
        rest = Spans.between(held.getTo(), rest.getTo());
      }
    }
    Map<Integer, Reads> reads = new TreeMap<>();
    parts.forEach((shard, part) -> reads.put(shard, part.build()));
    return reads;
  }
}
