package org.branchgraph.core.shard.index;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Skips;
import org.branchgraph.core.shard.StoredValues;
import org.branchgraph.core.shard.read.Watches;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;

/** The entries of one prop in one layer of one replica. */
final class PropList implements Watches.Watcher {
  private static final byte PAST_ALL_PARTS = Byte.MAX_VALUE;

  /** A list is given up once writes have added this much and its own first size. */
  private static final long GROWTH_BYTES = 64 << 10;

  final Promise<Done> built = new Promise<>();

  private final Replica replica;
  private final int layer;
  private final String prop;
  private final int restores;
  private final long shardEnd;
  private final IndexMemory.Share memory;

  /** While it is being built, only the writes since it was begun. Null once it is given up. */
  private @Nullable Entries entries = new Entries();

  private long bytesMax = Long.MAX_VALUE;
  private boolean lackedRoom;
  private long usedNanos;

  PropList(Replica replica, int layer, String prop, IndexMemory.Share memory) {
    this.replica = replica;
    this.layer = layer;
    this.prop = prop;
    this.memory = memory;
    restores = replica.restores();
    shardEnd = replica.shard().getTo();
    usedNanos = replica.lane().nanos();
    replica.watches().add(layer, this);
  }

  /**
   * Adds what the store has. Waits.
   *
   * @param scanning pays for the scan's entries until they are the list's
   */
  void build(IndexMemory.Share scanning) {
    if (entries == null || isOutdated()) {
      return;
    }
    KeyRange range =
        KeyRange.ofPositions(
            Column.GRAPH,
            Math.max(replica.shard().getFrom(), Keys.firstPosition(layer)),
            Math.min(shardEnd, Keys.firstPosition(layer + 1)));
    Optional<Entries> stored = replica.lane().offload(() -> scan(range, scanning)).await();
    scanning.close();
    if (stored.isEmpty()) {
      giveUpForRoom();
    } else if (entries != null) {
      stored.get().addAll(entries);
      entries = stored.get();
      bytesMax = 2 * entries.bytes() + GROWTH_BYTES;
      payFor(entries);
    }
  }

  /** Runs on a worker. Empty if memory runs out. */
  private Optional<Entries> scan(KeyRange range, IndexMemory.Share scanning) {
    Entries found = new Entries();
    try (Cursor cursor = replica.store().scanOnce(range)) {
      while (cursor.valid()) {
        byte[] key = cursor.key();
        if (!Keys.storedPart(key).isBody()) {
          Skips.to(cursor, Keys.storedBoundOfPart(key, PAST_ALL_PARTS), Skips.STEPS_PER_SEEK);
          continue;
        }
        add(found, key, cursor.value());
        if (!scanning.tryGrowTo(found.bytes())) {
          return Optional.empty();
        }
        cursor.next();
      }
    }
    return Optional.of(found);
  }

  private void add(Entries to, byte[] stored, byte[] value) {
    if (StoredValues.isLive(value)) {
      to.addRecord(prop, Keys.recordKey(stored), StoredValues.value(value));
    }
  }

  @Override
  public void written(byte[] stored, byte[] value) {
    if (entries != null) {
      add(entries, stored, value);
      payFor(entries);
    }
  }

  /** Only making the list anew rids it of the values whose versions have been pruned. */
  private void payFor(Entries all) {
    if (all.bytes() > bytesMax) {
      giveUp();
    } else if (!memory.tryGrowTo(all.bytes())) {
      giveUpForRoom();
    }
  }

  /** Call it once the list is built. */
  SearchReply search(List<KeyInterval> intervals, int room) {
    SearchReply.Builder reply = SearchReply.newBuilder();
    if (entries == null) {
      return reply.setOutcome(SearchReply.Outcome.NO_LIST).build();
    }
    usedNanos = replica.lane().nanos();
    ByteString found = entries.within(intervals, room);
    return (found == null
            ? reply.setOutcome(SearchReply.Outcome.TOO_MANY)
            : reply.setEntries(found))
        .build();
  }

  /** A snapshot brings records that no watcher hears of, and a split takes many away. */
  boolean isOutdated() {
    return restores != replica.restores() || shardEnd != replica.shard().getTo();
  }

  boolean isGivenUp() {
    return entries == null;
  }

  boolean lackedRoom() {
    return lackedRoom;
  }

  /** Since it was begun, last answered, or ran out of room. */
  long idleNanos() {
    return replica.lane().nanos() - usedNanos;
  }

  void giveUpForRoom() {
    if (entries != null) {
      lackedRoom = true;
      usedNanos = replica.lane().nanos();
      giveUp();
    }
  }

  void giveUp() {
    entries = null;
    memory.close();
    // The replica may be going through its watchers just now.
    replica.lane().execute(() -> replica.watches().remove(layer, this));
  }
}
