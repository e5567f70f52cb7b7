package org.branchgraph.core.transaction.commit;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Reads;
import org.branchgraph.core.shard.RecoveryParticipants;
import org.branchgraph.core.shard.Writes;

/** Divides what a transaction read and wrote among the shards that hold it. */
public final class Participants {
  /** What one shard is asked to commit. */
  record Share(int shard, CommitRequest request) {}

  private Participants() {}

  /** In the order of their shards. */
  static List<Share> split(CatalogView map, CommitRequest whole, PrepareWithdrawals coordinator) {
    int layer = whole.getLayer();
    Shard only = map.onlyShardOf(layer);
    if (only != null) {
      return List.of(new Share(only.getId(), whole));
    }
    CommitRequest shell = Writes.cleared(whole).build();
    SortedMap<Integer, CommitRequest.Builder> parts = new TreeMap<>();
    Function<Integer, CommitRequest.Builder> partOf =
        shard -> parts.computeIfAbsent(shard, unused -> shell.toBuilder());
    Function<ByteString, CommitRequest.Builder> holderOf =
        key -> partOf.apply(map.shardAt(Keys.position(layer, key)).getId());
    if (whole.getStage() != 0) {
      map.shardsOf(layer).forEach(shard -> partOf.apply(shard.getId()).setStage(whole.getStage()));
    }
    if (whole.hasIdPosition()) {
      partOf.apply(map.shardAt(whole.getIdPosition()).getId()).setIdPosition(whole.getIdPosition());
    }
    whole.getChecksList().forEach(check -> holderOf.apply(check.getKey()).addChecks(check));
    splitRecords(map, whole, partOf);
    whole.getContentsList().forEach(each -> holderOf.apply(each.getKey()).addContents(each));
    whole.getOperationsList().forEach(each -> holderOf.apply(each.getKey()).addOperations(each));
    for (Reads reads : whole.getReadsList()) {
      split(map, layer, reads).forEach((shard, part) -> partOf.apply(shard).addReads(part));
    }
    if (parts.size() > 1) {
      parts.values().forEach(coordinator::sign);
      listParticipants(parts);
    }
    List<Share> requests = new ArrayList<>(parts.size());
    parts.forEach((shard, part) -> requests.add(new Share(shard, part.build())));
    return requests;
  }

  private static void listParticipants(SortedMap<Integer, CommitRequest.Builder> parts) {
    List<Integer> all = List.copyOf(parts.keySet());
    List<Integer> keepers = RecoveryParticipants.among(all);
    parts.forEach(
        (shard, part) -> {
          boolean keeps = keepers.contains(shard);
          part.addAllParticipants(keeps ? all : keepers).setOnlyKeepers(!keeps);
        });
  }

  /** Sorted records lie together on each shard, so the parts share their bytes. */
  private static void splitRecords(
      CatalogView map, CommitRequest whole, Function<Integer, CommitRequest.Builder> partOf) {
    long layer = Keys.firstPosition(whole.getLayer());
    PageCursor record = PageCursor.of(whole.getRecords());
    for (int start = record.offset(); record.valid(); ) {
      Shard shard = map.shardAt(layer | record.hash());
      CommitRequest.Builder part = partOf.apply(shard.getId());
      int from = record.offset() - start;
      int count = part.getRecordCount();
      do {
        count++;
        record.next();
      } while (record.valid()
          && (layer | record.hash()) >= shard.getFrom()
          && (layer | record.hash()) < shard.getTo());
      ByteString run = whole.getRecords().substring(from, record.offset() - start);
      part.setRecords(part.getRecords().concat(run)).setRecordCount(count);
    }
  }

  public static Map<Integer, Reads> split(CatalogView map, int layer, Reads whole) {
    Reads shell = whole.toBuilder().clearSpans().build();
    Map<Integer, Reads.Builder> parts = new TreeMap<>();
    for (Span span : Span.of(whole.getSpansList())) {
      for (Span rest = span; !rest.getFrom().equals(rest.getTo()); ) {
        Shard shard = map.shardAt(rest.position(layer));
        Span held = Spans.before(rest, layer, shard.getTo());
        parts
            .computeIfAbsent(shard.getId(), unused -> shell.toBuilder())
            .addSpans(held.toMessage());
        rest = Spans.between(held.getTo(), rest.getTo());
      }
    }
    Map<Integer, Reads> reads = new TreeMap<>();
    parts.forEach((shard, part) -> reads.put(shard, part.build()));
    return reads;
  }
}
