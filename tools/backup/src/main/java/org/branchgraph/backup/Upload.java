package org.branchgraph.backup;

import com.google.common.base.Suppliers;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.branchgraph.api.Run;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.StoredChunk;

/** Stores one backup's chunks as the workers bring them. */
final class Upload implements Pump.Sink {
  private final ObjectStore store;
  private final List<Long> earlierClusters;
  private final Supplier<Instant> time;
  private final String id = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
  private final AtomicLong numbers = new AtomicLong();
  private final Queue<StoredChunk> chunks = new ConcurrentLinkedQueue<>();

  Upload(ObjectStore store, InstantSource clock, List<BackupIndex> lastChain) {
    this.store = store;
    time = Suppliers.memoize(clock::instant);
    earlierClusters =
        lastChain.stream()
            .map(each -> each.manifest().getHistories(0).getCluster())
            .distinct()
            .toList();
  }

  @Override
  public void accept(int wave, Pump.Chunk chunk) {
    // The first chunk shows that the stamp has been drawn.
    Instant _ = time.get();
    earlierClusters.forEach(cluster -> requireHeirOf(cluster, chunk.run()));
    String key = Backup.chunksOf(id) + numbers.incrementAndGet() + ".chunk";
    store.put(key, chunk.bytes().toByteArray());
    chunks.add(
        BackupIndex.chunk(store, key, chunk.bytes().size(), StoredChunk.of(chunk.bytes()).head()));
  }

  /** The timer of a cluster that was founded anew must not bury the backups of the lost one. */
  private void requireHeirOf(long cluster, Run run) {
    if (run.getBranch().getCluster() != cluster && !run.getPredecessorsList().contains(cluster)) {
      throw new IllegalStateException(
          store + " holds another cluster's backups; restore from it first, or use another path");
    }
  }

  List<StoredChunk> chunks() {
    return List.copyOf(chunks);
  }

  Backup describe(Pump.Backup made) {
    long bytes = made.written().moved().bytes();
    return new Backup(
        made.manifest().getStamp(), made.manifest().getSince(), time.get(), bytes, id);
  }
}
