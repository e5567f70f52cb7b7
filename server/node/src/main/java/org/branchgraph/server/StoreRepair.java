package org.branchgraph.server;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.core.cluster.recovery.Salvage;
import org.branchgraph.core.store.Column;
import org.branchgraph.storage.RocksStore;
import org.branchgraph.transport.Descriptors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rids a store of its damage before the node opens it. The replicas that are hit give up their
 * state, and the store as it was is set aside until they have it back. A crash repeats it all.
 */
record StoreRepair(DataFolder folder, long memoryBytes) {
  private static final Logger LOG = LoggerFactory.getLogger(StoreRepair.class);

  /** Throws if the damage reaches what the store says of the node itself. */
  void run() throws IOException {
    LOG.info("Reading the whole store, to find which replicas are damaged");
    Salvage salvage;
    boolean inPlace;
    try (RocksStore store = open(folder.store())) {
      // A table with a bad block can never be compacted, and cannot be removed by itself.
      inPlace = store.areTablesWhole();
      salvage = inPlace ? Salvage.of(store, store::isWhole) : rebuild(store);
      if (inPlace && !salvage.damaged().isEmpty()) {
        store.linkTo(folder.nextDamagedStore());
        salvage.applyTo(store);
      }
    }
    if (!inPlace) {
      folder.adoptRebuiltStore();
    }
    folder.clearStoreSuspicion();
    LOG.warn("These groups will fetch their state from peers: {}", salvage.damaged().keySet());
  }

  /** A replica for whose copy there is no room is fetched again too. */
  private Salvage rebuild(RocksStore store) throws IOException {
    AtomicLong room = new AtomicLong(store.room().freeBytes() - store.room().reserveBytes() / 2);
    Salvage salvage =
        Salvage.of(
            store,
            range ->
                store.isWhole(range)
                    && (range.column() == Column.META
                        || room.addAndGet(-store.approximateBytes(range)) > 0));
    try (RocksStore rebuilt = open(folder.emptyRebuiltStore())) {
      if (store.usesPacks()) {
        rebuilt.usePacks();
      }
      salvage.whole().forEach(range -> store.copy(range, rebuilt));
      salvage.applyTo(rebuilt);
    }
    return salvage;
  }

  /** Two are open at a time. */
  private RocksStore open(Path dir) {
    int cores = Runtime.getRuntime().availableProcessors();
    return RocksStore.openToRepair(dir, memoryBytes / 2, cores, Descriptors.FOR_STORE);
  }
}
