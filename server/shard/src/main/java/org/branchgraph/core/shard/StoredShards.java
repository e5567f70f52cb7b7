package org.branchgraph.core.shard;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.shard.state.MetaKeys;
import org.branchgraph.core.shard.state.ShardState;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;

/** Shards as a node's store has them, apart from any open replica. */
public final class StoredShards {
  private StoredShards() {}

  /** Writes the state from which a new cluster's shard starts. Flush before opening it. */
  public static void found(Store store, Shard shard, int layer, Version first, int clusterVersion) {
    long stamp = shard.getBornAt();
    Batch batch = new Batch();
    ShardState.found(
        batch,
        Progress.newBuilder()
            .setShard(shard)
            .setClosed(stamp)
            .setCeiling(stamp)
            .setVersion(clusterVersion));
    long position = Keys.position(layer, first.getKey());
    if (ShardState.holds(shard, position)) {
      StoredValues.put(batch, layer, first, stamp);
    }
    store.write(batch);
  }

  /** The shards that the store has state of, as they are now. */
  public static List<Shard> all(Store store) {
    List<Shard> shards = new ArrayList<>();
    byte[] end = KeyRange.ofGroup(KeyRange.NODE_GROUP).from();
    try (Cursor cursor = store.scan(new KeyRange(Column.META, KeyRange.ofGroup(1).from(), end))) {
      while (cursor.valid()) {
        int id = Ints.fromByteArray(cursor.key());
        byte[] progress = store.get(Column.META, new MetaKeys(id).progress());
        if (progress != null) {
          shards.add(Protos.parse(Progress.parser(), progress).getShard());
        }
        cursor.seek(KeyRange.ofGroup(id).to());
      }
    }
    return shards;
  }
}
