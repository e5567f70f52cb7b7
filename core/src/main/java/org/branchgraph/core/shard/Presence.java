package org.branchgraph.core.shard;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;

/**
 * The entities known to exist in the layers that are being loaded in bulk. A load checks both ends
 * of every link, and soon has more entities than {@link Heads} has room for; a seek for each end
 * would then take most of the leader's lane. This keeps a keyed 64-bit hash of each instead.
 */
final class Presence {
  private static final int BULK_CHECKS_MIN = 256;
  private static final int BYTES_PER_ENTITY = 32;
  private static final long IDLE_MILLIS = 30_000;

  private final Lane lane;
  private final LongSupplier budgetBytes;
  private final IntSet layers = new IntOpenHashSet();
  private LongSet existing = new LongOpenHashSet();
  private Hasher64 hasher = Hashing.xxh3_64();
  private boolean used;

  Presence(Lane lane, LongSupplier budgetBytes) {
    this.lane = lane;
    this.budgetBytes = budgetBytes;
  }

  /** Whether the entity of one of the request's checks exists, asking only if that is not known. */
  boolean exists(CommitRequest request, Check check, BooleanSupplier lookUp) {
    if (request.getChecksCount() < BULK_CHECKS_MIN) {
      return lookUp.getAsBoolean();
    }
    watch(request.getLayer());
    byte[] header = check.getKey().toByteArray();
    long name = name(request.getLayer(), header, 0, header.length);
    if (check.getExists() && existing.contains(name)) {
      return true;
    }
    boolean exists = lookUp.getAsBoolean();
    if (exists) {
      existing.add(name);
    }
    return exists;
  }

  /** Whether the batch is probably a load's, whose entities nobody is about to read. */
  boolean isLoad(int layer, Batch batch) {
    return batch.changes().size() >= BULK_CHECKS_MIN && layers.contains(layer);
  }

  /** To be told of everything that the replica writes. */
  void written(Batch batch) {
    if (layers.isEmpty()) {
      return;
    }
    for (Batch.Change change : batch.changes()) {
      if (change instanceof Batch.Put(Column column, byte[] key, byte[] value)
          && column == Column.GRAPH
          && Keys.storedPart(key) == Part.HEADER
          && layers.contains(Keys.layer(key))) {
        long name = name(Keys.layer(key), key, Keys.LAYER_BYTES, key.length - Keys.STAMP_BYTES);
        if (StoredValues.isLive(value)) {
          existing.add(name);
        } else {
          existing.remove(name);
        }
      } else if (change instanceof Batch.Clear(KeyRange range) && range.column() == Column.GRAPH) {
        forget();
      }
    }
    if ((long) existing.size() * BYTES_PER_ENTITY > budgetBytes.getAsLong()) {
      forget();
    }
  }

  private void watch(int layer) {
    if (layers.isEmpty()) {
      hasher = Hashing.xxh3_64(lane.random().nextLong());
      lane.schedule(IDLE_MILLIS, this::forgetIfIdle);
    }
    used = true;
    layers.add(layer);
  }

  private void forgetIfIdle() {
    if (used) {
      used = false;
      lane.schedule(IDLE_MILLIS, this::forgetIfIdle);
    } else {
      forget();
      layers.clear();
    }
  }

  private void forget() {
    existing = new LongOpenHashSet();
  }

  private long name(int layer, byte[] bytes, int from, int to) {
    return hasher.hashBytesToLong(bytes, from, to - from) + layer;
  }
}
