package org.branchgraph.core.shard;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;

/**
 * Reads a shard's record of what it committed. One stored record for each log entry serves as both
 * the table of outcomes and the index of changes, so neither costs a write for each commit; the
 * price is a scan on the rare look-up. Safe on worker threads.
 */
final class Journal {
  private record Name(long client, long sequence) {}

  private final Store store;
  private final MetaKeys keys;

  Journal(Store store, MetaKeys keys) {
    this.store = store;
    this.keys = keys;
  }

  /** The decisions of those that committed, found in one scan. */
  Map<CommitId, Decision> outcomes(List<Refusal> asked) {
    Map<Name, CommitId> wanted = new HashMap<>();
    asked.stream()
        .map(Refusal::getId)
        .forEach(id -> wanted.put(new Name(id.getClient(), id.getSequence()), id));
    Map<CommitId, Decision> found = new HashMap<>();
    scan(
        asked.stream().mapToLong(Refusal::getSince).min().orElseThrow(),
        record -> {
          for (int i = 0; i < record.getClientsCount(); i++) {
            CommitId id = wanted.get(new Name(record.getClients(i), record.getSequences(i)));
            if (id != null) {
              found.put(id, new Attempt(id, record.getAttempts(i)).decided(record.getStamps(i)));
            }
          }
        });
    return found;
  }

  long[] changedHashes(int layer, long since) {
    LongSet hashes = new LongOpenHashSet();
    scan(
        since + 1,
        record -> {
          for (int i = 0; i < record.getPositionsCount(); i++) {
            if (Keys.layerAt(record.getPositions(i)) == layer) {
              hashes.add(record.getPositions(i) - Keys.firstPosition(layer));
            }
          }
        });
    long[] sorted = hashes.toLongArray();
    Arrays.sort(sorted);
    return sorted;
  }

  Changes changes(long after, long until, int positionsMax) {
    LongSet positions = new LongOpenHashSet();
    long reached = until;
    KeyRange range = new KeyRange(Column.META, keys.journal(after + 1), keys.journal(until + 1));
    try (Cursor cursor = store.scan(range)) {
      for (; cursor.valid() && reached == until; cursor.next()) {
        positions.addAll(Protos.parse(JournalRecord.parser(), cursor.value()).getPositionsList());
        reached = positions.size() < positionsMax ? until : MetaKeys.closedOf(cursor.key());
      }
    }
    long[] sorted = positions.toLongArray();
    Arrays.sort(sorted);
    return new Changes(sorted, reached);
  }

  private void scan(long from, Consumer<JournalRecord> visitor) {
    byte[] end = keys.all(MetaKeys.JOURNAL).to();
    store.forEachValue(
        new KeyRange(Column.META, keys.journal(from), end),
        value -> visitor.accept(Protos.parse(JournalRecord.parser(), value)));
  }
}
