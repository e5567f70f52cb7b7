package org.branchgraph.core.shard.read;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.TimeLimits;
import org.branchgraph.core.shard.Replica;
import org.jspecify.annotations.Nullable;

/**
 * The lists that the {@linkplain TypeIndex type indexes} of one lane's replicas keep. They share
 * one bound on their memory, and one on the scans that are under way for them.
 */
public final class TypeLists {
  /** A type with more entities than this in one layer of a shard is left to scans. */
  static final int POSITIONS_PER_TYPE_MAX = 16_384;

  private static final int SCANS_MAX = 2;

  /** In a hash set and in a sorted array. */
  private static final int POSITION_BYTES = 32;

  private static final int LIST_BYTES = 1024;
  private static final long BYTES_MIN = 4L * POSITIONS_PER_TYPE_MAX * POSITION_BYTES;

  /**
   * @param owner stands for one replica, which a list must not keep in memory
   */
  record Key(Object owner, int layer, String type) {}

  /** The least recently read first. */
  private final SequencedMap<Key, Positions> lists = new LinkedHashMap<>();

  private long bytesMax = BYTES_MIN;
  private long bytes;
  private int scans;

  public void allow(long heapBytes) {
    bytesMax = Math.max(BYTES_MIN, heapBytes);
  }

  @Nullable Positions get(Key key) {
    return lists.get(key);
  }

  void noteRead(Key key, Positions list) {
    lists.putLast(key, list);
  }

  /**
   * Starts a list, which takes in writes from before its scan begins. Null if enough are being made
   * already.
   *
   * @param scan runs on a worker
   */
  @Nullable Positions begin(Key key, Replica replica, Lane lane, Supplier<LongSet> scan) {
    if (scans == SCANS_MAX) {
      return null;
    }
    Positions list = new Positions(replica, lane);
    Positions old = lists.putLast(key, list);
    if (old != null) {
      old.drop();
    }
    grow(LIST_BYTES);
    scans++;
    list.built.follow(lane.start(() -> list.addAll(lane.offload(scan).await())));
    list.built.onDone(unused -> scans--);
    return list;
  }

  private void grow(long more) {
    bytes += more;
    while (bytes > bytesMax) {
      lists.pollFirstEntry().getValue().drop();
    }
  }

  /** One type in one layer of one replica. */
  final class Positions {
    private static final long BUILD_WAIT_MILLIS = TimeLimits.MILLIS.workWait();

    /** A type may have become rare by then. */
    private static final long COMMON_FOR_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final Promise<Done> built = new Promise<>();
    private final Deadline patience;
    private final Lane lane;
    private final long madeNanos;
    private final int restores;
    private final long end;

    /** Null once the type has turned out to be common, or the list has been dropped. */
    private @Nullable LongSet all = new LongOpenHashSet();

    private long @Nullable [] sorted;

    private Positions(Replica replica, Lane lane) {
      this.lane = lane;
      patience = lane.deadline(BUILD_WAIT_MILLIS);
      madeNanos = lane.nanos();
      restores = replica.restores();
      end = replica.shard().getTo();
    }

    void awaitBriefly() {
      built.endsBy(patience);
    }

    boolean isOutdated(Replica replica) {
      return restores != replica.restores()
          || end != replica.shard().getTo()
          || built.failure() != null
          || (all == null && lane.nanos() - madeNanos > COMMON_FOR_NANOS);
    }

    void add(long position) {
      if (all == null || all.contains(position)) {
        return;
      } else if (all.size() == POSITIONS_PER_TYPE_MAX) {
        clear();
        return;
      }
      all.add(position);
      sorted = null;
      grow(POSITION_BYTES);
    }

    /** Null if the list cannot tell. */
    long @Nullable [] sorted() {
      if (sorted == null && all != null && built.isDone()) {
        sorted = all.toLongArray();
        Arrays.sort(sorted);
      }
      return sorted;
    }

    private void addAll(LongSet found) {
      if (found.size() > POSITIONS_PER_TYPE_MAX) {
        clear();
      } else {
        found.forEach(this::add);
      }
    }

    private void clear() {
      bytes -= all == null ? 0 : (long) all.size() * POSITION_BYTES;
      all = null;
      sorted = null;
    }

    private void drop() {
      clear();
      bytes -= LIST_BYTES;
    }
  }
}
