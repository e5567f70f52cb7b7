package org.branchgraph.core.shard.load;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.shard.Headroom;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.LoadRun;
import org.branchgraph.core.shard.ShardLoad;
import org.branchgraph.core.shard.state.LoadRuns;
import org.branchgraph.core.shard.state.MetaKeys;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Parcels;
import org.branchgraph.core.store.Room;
import org.branchgraph.core.store.Store;

/**
 * Adds loads' rows to a node's store, but only to replicas that have the load open at that very
 * moment. Whatever ends that, be it an undoing, a split or a snapshot, so comes wholly before the
 * rows or wholly after them. Thread-safe.
 */
public final class Deposits {
  private static final String PREFIX = "load-";

  /** The epochs are by layer. */
  private record Opening(Shard shard, Map<Integer, Long> epochs) {}

  private final Store store;
  private final Map<Integer, Opening> openings = new ConcurrentHashMap<>();
  private final AtomicLong parcelsMade = new AtomicLong();
  private volatile Set<Integer> adopting = Set.of();

  public Deposits(Store store) {
    this.store = store;
    Parcels parcels = store.parcels();
    parcels.names().stream().filter(name -> name.startsWith(PREFIX)).forEach(parcels::discard);
  }

  void open(Shard shard, List<LayerState> loading) {
    Map<Integer, Long> epochs = new HashMap<>();
    for (LayerState layer : loading) {
      if (layer.getLoad().getPhase() == ShardLoad.Phase.OPEN) {
        epochs.put(layer.getLayer(), layer.getLoad().getEpoch());
      }
    }
    if (!epochs.isEmpty()) {
      openings.put(shard.getId(), new Opening(shard, epochs));
    }
  }

  /** Blocks while the store is adopting rows of this shard, which is seldom. */
  void close(int shard) {
    if (openings.remove(shard) != null && adopting.contains(shard)) {
      awaitAdoption();
    }
  }

  private synchronized void awaitAdoption() {}

  boolean admits(Deposit deposit, DepositPiece piece) {
    return openings.get(piece.getShard()) instanceof Opening(Shard shard, Map<Integer, Long> epochs)
        && epochs.getOrDefault(deposit.getLayer(), 0L) == deposit.getEpoch()
        && shard.getFrom() <= piece.getFrom()
        && piece.getTo() <= shard.getTo();
  }

  /** Stores the pieces that are admitted. Slow. */
  DepositReceipt store(Deposit deposit) {
    List<DepositPiece> pieces =
        deposit.getPiecesList().stream().filter(piece -> admits(deposit, piece)).toList();
    if (pieces.isEmpty() || !store.usesPacks()) {
      return DepositReceipt.getDefaultInstance();
    }
    Room room = store.room();
    if (deposit.getSerializedSize() > Headroom.bulkBytes(room.spareBytes(), room.reserveBytes())) {
      throw UNAVAILABLE.because("a disk is full; free or add space, see `branchgraph status`");
    }
    String name = PREFIX + parcelsMade.incrementAndGet();
    try {
      try (Parcels.Writer parcel = store.parcels().create(name)) {
        for (DepositPiece piece : pieces) {
          RowFrames.addTo(parcel, piece.getRows());
        }
        parcel.finish();
      }
      return adopt(name, deposit, pieces);
    } catch (IOException e) {
      throw UNAVAILABLE.because("the rows cannot be written: " + e.getMessage());
    } finally {
      store.parcels().discard(name);
    }
  }

  private synchronized DepositReceipt adopt(
      String name, Deposit deposit, List<DepositPiece> pieces) {
    adopting = pieces.stream().map(DepositPiece::getShard).collect(Collectors.toSet());
    try {
      DepositReceipt.Builder receipt = DepositReceipt.newBuilder();
      if (pieces.stream().allMatch(piece -> admits(deposit, piece))
          && store.parcels().adopt(name, new Batch())) {
        // After the rows, so that no snapshot has a mark without them.
        Batch marks = new Batch();
        for (DepositPiece piece : pieces) {
          MetaKeys keys = new MetaKeys(piece.getShard());
          for (long run : piece.getRunsList()) {
            marks.put(Column.META, keys.storedRun(deposit.getLayer(), run), new byte[0]);
          }
          receipt.addShards(piece.getShard());
        }
        store.write(marks);
        store.flush();
      }
      return receipt.build();
    } finally {
      adopting = Set.of();
    }
  }

  /** All others are durable. Slow. */
  synchronized List<LoadRun> lacking(Shard shard, List<LoadRun> runs) {
    MetaKeys keys = new MetaKeys(shard.getId());
    return runs.stream().filter(run -> LoadRuns.isLacking(store, keys, shard, run)).toList();
  }
}
