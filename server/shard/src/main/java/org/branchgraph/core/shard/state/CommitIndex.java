package org.branchgraph.core.shard.state;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.shard.CommitsQuery;
import org.branchgraph.core.shard.IndexedCommit;
import org.branchgraph.core.shard.IndexedCommits;
import org.branchgraph.core.shard.JournalRecord;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;

/**
 * Reads one layer's commits from a shard's {@link Journal}, in the order of their stamps.
 *
 * <p>The journal has all layers together, in the order of the log. Beside it lies an empty row for
 * each <em>period</em> of about a second in which a layer has commits:
 *
 * <pre>
 * block(4) layer(4) period of the stamps(4) period of the journal's records(4)
 * </pre>
 *
 * The two periods differ for a commit whose decision came late. A block is 1,024 periods, and comes
 * first so that one range drops the old rows of all layers. So a quiet branch on a busy shard costs
 * two seeks for each block, and at most a second of the journal for each commit shown.
 *
 * <p>Safe on worker threads.
 */
public record CommitIndex(Store store, MetaKeys keys) {
  static final int PERIODS_PER_BLOCK = 1 << 10;

  private static final int PERIOD_BITS = 32;

  /** An answer ends with the period in which it has read so much, however little it has found. */
  private static final int JOURNAL_BYTES_MAX = 16 << 20;

  static int periodOf(long stamp) {
    return (int) (stamp >> PERIOD_BITS);
  }

  private static long startOf(int period) {
    return (long) period << PERIOD_BITS;
  }

  /** Adds another part of the same commit. */
  public static IndexedCommit joined(IndexedCommit one, IndexedCommit other) {
    IndexedCommit.Builder both = one.toBuilder().mergeFrom(other);
    return (both.getMoreKeys() ? both.clearKeys() : both).build();
  }

  public IndexedCommits.Builder read(CommitsQuery query) {
    Reading reading = new Reading(query);
    boolean forward = query.getOldestFirst();
    try (Cursor rows = store.scan(keys.all(MetaKeys.COMMITS))) {
      List<Integer> blocks = blocks(rows, query);
      for (int first : forward ? blocks : blocks.reversed()) {
        NavigableMap<Integer, List<Integer>> periods = periods(rows, first, query);
        for (var period : (forward ? periods : periods.descendingMap()).entrySet()) {
          reading.read(period.getKey(), period.getValue());
          if (reading.answer.getReached() != 0) {
            return reading.answer;
          }
        }
      }
    }
    return reading.answer.setReached(forward ? query.getUntil() : query.getSince());
  }

  /** The first period to look at in each block that has any rows. */
  private List<Integer> blocks(Cursor rows, CommitsQuery query) {
    List<Integer> blocks = new ArrayList<>();
    int from = periodOf(query.getSince());
    for (rows.seek(keys.commitsIn(from)); rows.valid(); ) {
      int first = MetaKeys.stampedIn(rows.key()) / PERIODS_PER_BLOCK * PERIODS_PER_BLOCK;
      if (first > periodOf(query.getUntil())) {
        break;
      }
      blocks.add(Math.max(first, from));
      rows.seek(keys.commitsIn(first + PERIODS_PER_BLOCK));
    }
    return blocks;
  }

  /** For the layer's periods in the rest of a block, the periods of the journal that have them. */
  private NavigableMap<Integer, List<Integer>> periods(Cursor rows, int first, CommitsQuery query) {
    NavigableMap<Integer, List<Integer>> periods = new TreeMap<>();
    int last = Math.min(first | (PERIODS_PER_BLOCK - 1), periodOf(query.getUntil()));
    byte[] end = keys.commitsIn(query.getLayer(), last, Integer.MAX_VALUE);
    for (rows.seek(keys.commitsIn(query.getLayer(), first, 0));
        rows.valid() && Arrays.compareUnsigned(rows.key(), end) <= 0;
        rows.next()) {
      periods
          .computeIfAbsent(MetaKeys.stampedIn(rows.key()), _ -> new ArrayList<>())
          .add(MetaKeys.journaledIn(rows.key()));
    }
    return periods;
  }

  /** Builds one answer, and sets its {@code reached} once it is full. */
  private final class Reading {
    final IndexedCommits.Builder answer = IndexedCommits.newBuilder();
    private final CommitsQuery query;
    private final NavigableSet<Long> stamps;
    private long journalBytes;
    private long answerBytes;

    Reading(CommitsQuery query) {
      this.query = query;
      stamps = new TreeSet<>(query.getStampsList());
    }

    void read(int period, List<Integer> journaledIn) {
      long first = Math.max(startOf(period), query.getSince() + 1);
      long last = Math.min(startOf(period + 1) - 1, query.getUntil());
      if (first > last || (!stamps.isEmpty() && stamps.subSet(first, last + 1).isEmpty())) {
        return;
      }
      NavigableMap<Long, IndexedCommit> found = new TreeMap<>();
      for (int each : journaledIn) {
        byte[] from = keys.journal(Math.max(first, startOf(each)));
        store.forEachValue(
            new KeyRange(Column.META, from, keys.journal(startOf(each + 1))),
            record -> collect(record, first, last, found));
      }
      boolean forward = query.getOldestFirst();
      for (IndexedCommit commit : (forward ? found : found.descendingMap()).values()) {
        answer.addCommits(commit);
        answerBytes += commit.getSerializedSize();
        if (answer.getCommitsCount() == query.getLimit() || answerBytes > query.getBytes()) {
          answer.setReached(forward ? commit.getStamp() : commit.getStamp() - 1);
          return;
        }
      }
      if (journalBytes > JOURNAL_BYTES_MAX) {
        answer.setReached(forward ? last : first - 1);
      }
    }

    private void collect(
        byte[] stored, long first, long last, NavigableMap<Long, IndexedCommit> found) {
      journalBytes += stored.length;
      JournalRecord record = Protos.parse(JournalRecord.parser(), stored);
      for (int i = 0; i < record.getLayersCount(); i++) {
        long stamp = record.getStamps(i);
        if (record.getLayers(i) == query.getLayer()
            && stamp >= first
            && stamp <= last
            && (stamps.isEmpty() || stamps.contains(stamp))
            && !isOfKnownAuthor(record, i)
            && (query.getAuthorsCount() == 0
                || query.getAuthorsList().contains(record.getAuthors(i)))) {
          // What comes in several pieces may be of any size.
          found.merge(
              stamp,
              commit(record, i),
              (one, other) -> joined(one, other.toBuilder().setMoreKeys(true).build()));
          if (found.size() > query.getLimit()) {
            found.remove(query.getOldestFirst() ? found.lastKey() : found.firstKey());
          }
        }
      }
    }

    private boolean isOfKnownAuthor(JournalRecord record, int place) {
      return query.getKnownAuthorsList().contains(record.getAuthors(place))
          && !record.getMessagesOrDefault(place, "").contains(Limits.MERGE_MARK);
    }

    private IndexedCommit commit(JournalRecord record, int place) {
      IndexedCommit.Builder commit =
          IndexedCommit.newBuilder()
              .setStamp(record.getStamps(place))
              .setAuthor(record.getAuthors(place))
              .setMessage(record.getMessagesOrDefault(place, ""));
      if (!query.getWithKeys() || record.getKeys(place).equals(CommitIndexer.TOO_MANY_KEYS)) {
        return commit.setMoreKeys(true).build();
      }
      for (ByteBuffer packed = record.getKeys(place).asReadOnlyByteBuffer();
          packed.hasRemaining(); ) {
        commit.addKeys(ByteString.copyFrom(packed, packed.getShort()));
      }
      return commit.build();
    }
  }
}
