package org.branchgraph.core.shard.state;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.shard.Commit;
import org.branchgraph.core.shard.JournalRecord;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * Writes what {@link CommitIndex} reads. A commit adds its layer, keys and message to its entry's
 * record in the journal, and only a layer's first commit of each second adds a row.
 */
final class CommitIndexer {
  /** In place of keys that are too many. No list of keys has one byte. */
  static final ByteString TOO_MANY_KEYS = ByteString.fromHex("ff");

  /** Enough for a commit of an import. */
  private static final int KEY_BYTES_MAX = 128 << 10;

  private static final int USUAL_KEY_BYTES = 1 << 10;
  private static final byte[] EMPTY = {};

  private final MetaKeys keys;
  private final ByteBuffer usualKeys = ByteBuffer.allocate(USUAL_KEY_BYTES);

  /** The layers that have their row for the present period. Writing one again does no harm. */
  private final IntSet marked = new IntOpenHashSet();

  private int period;

  CommitIndexer(MetaKeys keys) {
    this.keys = keys;
  }

  /** Call it once for each commit of the record, in their order. */
  void add(Commit commit, JournalRecord.Builder record, long closed, Batch batch) {
    ByteString written = commit.getStage() == 0 ? keysOf(commit) : TOO_MANY_KEYS;
    if (written == null) {
      record.addLayers(0).addKeys(ByteString.EMPTY);
      return;
    }
    if (!commit.getMessage().isEmpty()) {
      record.putMessages(record.getLayersCount(), commit.getMessage());
    }
    record.addLayers(commit.getLayer()).addKeys(written);
    if (period != CommitIndex.periodOf(closed)) {
      period = CommitIndex.periodOf(closed);
      marked.clear();
    }
    int stamped = CommitIndex.periodOf(commit.getStamp());
    if (stamped != period || marked.add(commit.getLayer())) {
      batch.put(Column.META, keys.commitsIn(commit.getLayer(), stamped, period), EMPTY);
    }
  }

  /** Drops the rows that lead only to the part of the journal that is dropped. */
  void forget(long from, long to, Batch batch) {
    byte[] first = keys.commitsIn(CommitIndex.periodOf(from));
    byte[] end = keys.commitsIn(CommitIndex.periodOf(to));
    if (!Arrays.equals(first, end)) {
      batch.clear(new KeyRange(Column.META, first, end));
    }
  }

  /** Each after its length. Null for a commit that only keeps a job's books. */
  private @Nullable ByteString keysOf(Commit commit) {
    boolean counts = commit.getRecords().isEmpty() && commit.getAuthor() != 0;
    ByteBuffer packed = usualKeys.clear();
    ByteString lastBody = ByteString.EMPTY;
    for (PageCursor write = PageCursor.of(commit.getRecords()); write.valid(); write.next()) {
      Part part = write.part();
      counts |= part.isMerged();
      ByteString key = write.key();
      if (!part.isOwned() || (part.isBody() && Keys.sameEntity(key, lastBody))) {
        continue;
      }
      if (packed.remaining() < Short.BYTES + key.size()) {
        if (packed.position() > KEY_BYTES_MAX) {
          return TOO_MANY_KEYS;
        }
        packed = ByteBuffer.allocate(2 * packed.capacity() + key.size()).put(packed.flip());
      }
      int start = packed.position() + Short.BYTES;
      int length = part.isBody() ? Keys.partOffset(key) + 1 : key.size();
      key.copyTo(packed.putShort((short) length));
      if (part.isBody()) {
        packed.position(start + length - 1).put(Part.HEADER.code());
        lastBody = key;
      }
    }
    return counts ? ByteString.copyFrom(packed.flip()) : null;
  }
}
