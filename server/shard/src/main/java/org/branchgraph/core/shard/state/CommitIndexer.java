package org.branchgraph.core.shard.state;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.shard.Commit;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Scratch;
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

  private static final int USUAL_KEY_BYTES = 64;
  private static final byte[] EMPTY = {};

  private final MetaKeys keys;

  /** The layers that have their row for the present period. Writing one again does no harm. */
  private final IntSet marked = new IntOpenHashSet();

  private int period;

  CommitIndexer(MetaKeys keys) {
    this.keys = keys;
  }

  /** Call it once for each commit of the record, in their order. */
  void add(Commit commit, JournalWriter record, long closed, Batch batch) {
    Scratch written = commit.getStage() == 0 ? keysOf(commit) : tooManyKeys();
    if (written == null) {
      record.addUnlisted(commit);
      return;
    }
    record.addListed(commit, written);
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
  private static @Nullable Scratch keysOf(Commit commit) {
    boolean counts = commit.getRecords().isEmpty() && commit.getAuthor() != 0;
    Scratch packed = new Scratch(USUAL_KEY_BYTES);
    int lastBody = -1;
    for (PageCursor write = PageCursor.of(commit.getRecords()); write.valid(); write.next()) {
      Part part = write.part();
      counts |= part.isMerged();
      if (!part.isOwned() || (part.isBody() && lastBody >= 0 && write.hasEntityOf(lastBody))) {
        continue;
      }
      if (packed.size() > KEY_BYTES_MAX) {
        return tooManyKeys();
      } else if (part.isBody()) {
        write.appendHeaderKey(packed);
        lastBody = write.offset();
      } else {
        write.appendKey(packed);
      }
    }
    return counts ? packed : null;
  }

  private static Scratch tooManyKeys() {
    Scratch mark = new Scratch();
    mark.append(TOO_MANY_KEYS.toByteArray(), 0, TOO_MANY_KEYS.size());
    return mark;
  }
}
