package org.branchgraph.core.shard.state;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.CommitAttempt;
import org.branchgraph.core.shard.Decision;
import org.branchgraph.core.shard.Entry;
import org.branchgraph.core.shard.JournalRecord;
import org.branchgraph.core.shard.Moment;
import org.branchgraph.core.shard.MomentRequest;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Reads a shard's record of what it committed. One stored record for each log entry serves as both
 * the table of outcomes and the index of changes, so neither costs a write for each commit; the
 * price is a scan on the rare look-up. Safe on worker threads.
 */
public final class Journal {
  /** More than stamps ever run ahead of the clock. */
  public static final long AHEAD_MAX = 5 * Stamps.SECOND;

  /** The nodes' clocks agree only to within a round trip. */
  private static final long CLOCK_ERROR = 50 * Stamps.MILLISECOND;

  /** A commit is in the first record from its stamp on, unless it had to wait for a decision. */
  private static final int AUTHOR_RECORDS_MAX = 1000;

  /** Which commits have this id, of those from that stamp on. */
  public record Search(CommitId id, long since) {}

  private record Name(long client, long sequence) {}

  private final Store store;
  private final MetaKeys keys;

  public Journal(Store store, MetaKeys keys) {
    this.store = store;
    this.keys = keys;
  }

  /** The decisions of those that committed, found in one scan. */
  public ListMultimap<Search, Decision> outcomes(List<Search> asked) {
    SetMultimap<Name, Search> wanted = HashMultimap.create();
    asked.forEach(each -> wanted.put(new Name(each.id.getClient(), each.id.getSequence()), each));
    ListMultimap<Search, Decision> found = ArrayListMultimap.create();
    scan(
        asked.stream().mapToLong(Search::since).min().orElseThrow(),
        record -> {
          for (int i = 0; i < record.getClientsCount(); i++) {
            for (Search each : wanted.get(new Name(record.getClients(i), record.getSequences(i)))) {
              long stamp = record.getStamps(i);
              if (stamp >= each.since) {
                found.put(each, new CommitAttempt(each.id, record.getAttempts(i)).decided(stamp));
              }
            }
          }
        });
    return found;
  }

  /** Who made the commit with this stamp; null if that is no longer known. */
  public @Nullable Integer author(long stamp) {
    byte[] end = keys.all(MetaKeys.JOURNAL).to();
    try (Cursor cursor = store.scan(new KeyRange(Column.META, keys.journal(stamp), end))) {
      for (int seen = 0; cursor.valid() && seen < AUTHOR_RECORDS_MAX; cursor.next(), seen++) {
        JournalRecord record = Protos.parse(JournalRecord.parser(), cursor.value());
        int place = record.getStampsList().indexOf(stamp);
        if (place >= 0) {
          return place < record.getAuthorsCount() ? record.getAuthors(place) : null;
        }
      }
    }
    return null;
  }

  /** The sorted hashes of the layer's entities that changed above the stamp, if at most so many. */
  public Optional<long[]> changedHashes(int layer, long since, int most) {
    LongSet hashes = new LongOpenHashSet();
    try (Cursor cursor = store.scanOnce(from(since + 1))) {
      for (; cursor.valid(); cursor.next()) {
        JournalRecord record = Protos.parse(JournalRecord.parser(), cursor.value());
        for (int i = 0; i < record.getPositionsCount(); i++) {
          long position = record.getPositions(i);
          if (Keys.layerAt(position) == layer
              && hashes.add(position - Keys.firstPosition(layer))
              && hashes.size() > most) {
            return Optional.empty();
          }
        }
      }
    }
    long[] sorted = hashes.toLongArray();
    Arrays.sort(sorted);
    return Optional.of(sorted);
  }

  /** About what {@link #changedHashes} has to read, whatever the layer. */
  public long bytesAbove(long since) {
    return store.approximateBytes(from(since + 1));
  }

  public ChangedPositions changes(long after, long until, int positionsMax) {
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
    return new ChangedPositions(sorted, reached);
  }

  public static boolean isAhead(Entry entry) {
    return entry.getAhead() > Stamps.MILLISECOND;
  }

  public Moment.Builder moment(MomentRequest request) {
    long time = request.getTime();
    long lastBefore = time;
    long firstAfter = Long.MAX_VALUE;
    KeyRange range = new KeyRange(Column.META, keys.journal(time), keys.journal(time + AHEAD_MAX));
    try (Cursor cursor = store.scan(range)) {
      for (; cursor.valid(); cursor.next()) {
        JournalRecord record = Protos.parse(JournalRecord.parser(), cursor.value());
        long made = MetaKeys.closedOf(cursor.key()) - record.getAhead();
        if (made <= time) {
          lastBefore = Math.max(lastBefore, record.getHighestOrDefault(request.getLayer(), 0));
        } else if (made > time + CLOCK_ERROR
            && record.getPositionsList().stream()
                .anyMatch(position -> Keys.layerAt(position) == request.getLayer())) {
          firstAfter =
              record.getStampsList().stream()
                  .filter(stamp -> stamp > time && stamp <= request.getUntil())
                  .reduce(firstAfter, Math::min);
        }
      }
    }
    return Moment.newBuilder()
        .setLastBefore(Math.min(lastBefore, request.getUntil()))
        .setFirstAfter(firstAfter);
  }

  private void scan(long from, Consumer<JournalRecord> visitor) {
    store.forEachValue(
        from(from), value -> visitor.accept(Protos.parse(JournalRecord.parser(), value)));
  }

  private KeyRange from(long stamp) {
    return new KeyRange(Column.META, keys.journal(stamp), keys.all(MetaKeys.JOURNAL).to());
  }
}
