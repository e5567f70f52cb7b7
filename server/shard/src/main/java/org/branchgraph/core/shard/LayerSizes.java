package org.branchgraph.core.shard;

import static java.util.Comparator.comparingLong;

import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.ContentRef;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;

/**
 * How much a shard stores of each layer. The store mixes all content in the same files, and counts
 * pruned records until it compacts them. So a layer's own records are added up, and remembered.
 */
final class LayerSizes {
  /** Records lie in the order of a hash, so the first of a larger layer stand for the rest. */
  private static final long SCANNED_BYTES_MAX = 64 << 20;

  /** A layer that keeps changing is scanned no faster than this. */
  private static final long SCANNED_BYTES_PER_SECOND = 8 << 20;

  private static final int REMEMBERED_MAX = 20_000;

  private record Positions(long from, long to) {
    static Positions of(int layer, Shard shard) {
      return new Positions(
          Math.max(shard.getFrom(), Keys.firstPosition(layer)),
          Math.min(shard.getTo(), Keys.firstPosition(layer + 1)));
    }

    KeyRange in(Column column) {
      return KeyRange.ofPositions(column, from, to);
    }
  }

  /** What a scan has found, without compression. */
  private record Found(long recordBytes, long contentBytes) {}

  /**
   * @param recordBytes what the store counted at that time
   */
  private record Sum(Found found, long recordBytes, long lastWrite, long takenAt) {
    long bytes(long recordBytesNow) {
      long grown = Math.max(0, recordBytesNow - recordBytes);
      return Math.min(recordBytesNow, found.recordBytes() + grown) + found.contentBytes();
    }

    boolean stands(long recordBytesNow, long lastWriteNow, long now) {
      long rest = Math.min(recordBytes, SCANNED_BYTES_MAX) / SCANNED_BYTES_PER_SECOND;
      return (recordBytes == recordBytesNow && lastWrite == lastWriteNow)
          || now < takenAt + rest * Stamps.SECOND;
    }
  }

  private final Map<Positions, Sum> sums =
      CacheBuilder.newBuilder().maximumSize(REMEMBERED_MAX).<Positions, Sum>build().asMap();

  /** For a worker. One call scans the oldest sums again, and all content that has none. */
  void fillIn(List<LayerUsage.Builder> usages, Shard shard, Store store, long now) {
    Map<Integer, Long> takenAt = new HashMap<>();
    for (LayerUsage.Builder usage : usages) {
      if (sums.get(Positions.of(usage.getLayer(), shard)) instanceof Sum sum) {
        takenAt.put(usage.getLayer(), sum.takenAt());
      }
    }
    long scanned = 0;
    for (LayerUsage.Builder usage :
        usages.stream()
            .sorted(comparingLong(each -> takenAt.getOrDefault(each.getLayer(), 0L)))
            .toList()) {
      Positions held = Positions.of(usage.getLayer(), shard);
      if (held.from() >= held.to()) {
        continue;
      }
      long recordBytes = store.approximateBytes(held.in(Column.GRAPH));
      Sum sum = sums.get(held);
      boolean isDue = sum == null || !sum.stands(recordBytes, usage.getLastWrite(), now);
      // The store's figure will do for a busy layer, unless a scan has shown it to be off.
      boolean isWorthIt =
          usage.getCommitsPerSecond() == 0
              || (sum != null && sum.bytes(recordBytes) != recordBytes);
      if (isDue
          && (scanned < SCANNED_BYTES_MAX
              ? isWorthIt || hasContent(held, store)
              : sum == null && hasContent(held, store))) {
        scanned += recordBytes;
        sum = new Sum(scan(held, recordBytes, store), recordBytes, usage.getLastWrite(), now);
        sums.put(held, sum);
      }
      usage.setBytes(sum == null ? recordBytes : sum.bytes(recordBytes));
    }
  }

  private static boolean hasContent(Positions held, Store store) {
    try (Cursor first = store.scanOnce(held.in(Column.CONTENT))) {
      return first.valid();
    }
  }

  private static Found scan(Positions held, long recordBytes, Store store) {
    long width = held.to() - held.from();
    long sampled = Math.ceilDiv(width, 1 + recordBytes / SCANNED_BYTES_MAX);
    long records = 0;
    long content = 0;
    try (Cursor stored =
        store.scanOnce(new Positions(held.from(), held.from() + sampled).in(Column.GRAPH))) {
      for (; stored.valid(); stored.next()) {
        byte[] key = stored.key();
        records += key.length + stored.valueBytes();
        if (Keys.storedPart(key) == Part.CONTENT) {
          ByteString value =
              Remains.uncollected(StoredValues.version(0, stored.value())).getValue();
          content += Protos.parse(ContentRef.parser(), value).getSize();
        }
      }
    }
    double scale = (double) width / sampled;
    return new Found(Math.round(records * scale), Math.round(content * scale));
  }
}
