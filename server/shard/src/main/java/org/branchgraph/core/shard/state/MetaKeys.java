package org.branchgraph.core.shard.state;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.shard.CommitAttempt;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;

/** The keys of a shard's own state: {@code shard(4) kind(1) rest}. */
public record MetaKeys(int shard) {
  static final char ACTIVITY = 'a';
  static final char COMMITS = 'i';
  static final char JOURNAL = 'j';
  static final char LAYER = 'l';
  static final char NAMED_RUN = 'n';
  static final char PREPARED = 'p';
  static final char REFUSAL = 'r';
  static final char SHARED = 'w';
  static final char STAGE = 't';
  private static final char STORED_RUN = 'o';
  private static final char PROGRESS = 's';
  private static final char STAGED = 'u';
  private static final byte STAGED_GUARD = 0;
  private static final byte STAGED_RECORD = 1;
  private static final byte STAGED_CONTENT = 2;

  public byte[] progress() {
    return start(PROGRESS, 0).array();
  }

  byte[] journal(long closed) {
    return start(JOURNAL, 8).putLong(closed).array();
  }

  /** The stamp in a key of the journal. */
  static long closedOf(byte[] journalKey) {
    return ByteBuffer.wrap(journalKey).getLong(journalKey.length - Long.BYTES);
  }

  /** A row of the {@link CommitIndex}. */
  byte[] commitsIn(int layer, int stampedIn, int journaledIn) {
    return start(COMMITS, 16)
        .putInt(stampedIn / CommitIndex.PERIODS_PER_BLOCK)
        .putInt(layer)
        .putInt(stampedIn)
        .putInt(journaledIn)
        .array();
  }

  /** Sorts before all such rows of the period's block. */
  byte[] commitsIn(int period) {
    return start(COMMITS, 4).putInt(period / CommitIndex.PERIODS_PER_BLOCK).array();
  }

  static int stampedIn(byte[] commitsKey) {
    return ByteBuffer.wrap(commitsKey).getInt(commitsKey.length - 2 * Integer.BYTES);
  }

  static int journaledIn(byte[] commitsKey) {
    return ByteBuffer.wrap(commitsKey).getInt(commitsKey.length - Integer.BYTES);
  }

  byte[] layer(int layer) {
    return start(LAYER, 4).putInt(layer).array();
  }

  /** A run of a load that the log has named. */
  byte[] namedRun(int layer, long run) {
    return start(NAMED_RUN, 12).putInt(layer).putLong(run).array();
  }

  /** One whose rows the store has. Replicas differ in these, and a snapshot copies them. */
  public byte[] storedRun(int layer, long run) {
    return start(STORED_RUN, 12).putInt(layer).putLong(run).array();
  }

  KeyRange namedRuns(int layer) {
    return new KeyRange(Column.META, namedRun(layer, 0), namedRun(layer + 1, 0));
  }

  KeyRange storedRuns(int layer) {
    return new KeyRange(Column.META, storedRun(layer, 0), storedRun(layer + 1, 0));
  }

  byte[] sharedWith(int other) {
    return start(SHARED, 4).putInt(other).array();
  }

  byte[] activity(int layer) {
    return start(ACTIVITY, 4).putInt(layer).array();
  }

  byte[] prepared(CommitAttempt attempt) {
    return withId(PREPARED, attempt.id(), 4).putInt(attempt.number()).array();
  }

  byte[] refusal(CommitId id) {
    return withId(REFUSAL, id, 0).array();
  }

  byte[] stage(long stage) {
    return start(STAGE, 8).putLong(stage).array();
  }

  /** A stage's guard on the entity of this record key. */
  byte[] guard(long stage, ByteString key) {
    return staged(stage, STAGED_GUARD, key.substring(0, Keys.partOffset(key)));
  }

  byte[] stagedRecord(long stage, ByteString key) {
    return staged(stage, STAGED_RECORD, key);
  }

  byte[] stagedContent(long stage, ByteString key) {
    return staged(stage, STAGED_CONTENT, key);
  }

  /** A stage's records, from this key up to that one. */
  KeyRange stagedRecords(long stage, ByteString from, ByteString to) {
    return new KeyRange(Column.META, stagedRecord(stage, from), stagedRecord(stage, to));
  }

  KeyRange guards(long stage) {
    return new KeyRange(
        Column.META,
        staged(stage, STAGED_GUARD, ByteString.EMPTY),
        stagedRecord(stage, ByteString.EMPTY));
  }

  /** A stage's guards, records and contents. */
  KeyRange allStaged(long stage) {
    return new KeyRange(
        Column.META,
        staged(stage, STAGED_GUARD, ByteString.EMPTY),
        stagedContent(stage, Spans.all().getTo()));
  }

  private byte[] staged(long stage, byte kind, ByteString rest) {
    ByteBuffer key = start(STAGED, 9 + rest.size()).putLong(stage).put(kind);
    rest.copyTo(key);
    return key.array();
  }

  KeyRange all(char kind) {
    return KeyRange.ofKind(shard, kind);
  }

  private ByteBuffer withId(char kind, CommitId id, int more) {
    return start(kind, 16 + more).putLong(id.getClient()).putLong(id.getSequence());
  }

  private ByteBuffer start(int kind, int more) {
    byte[] prefix = KeyRange.metaKey(shard, kind);
    return ByteBuffer.wrap(Arrays.copyOf(prefix, prefix.length + more)).position(prefix.length);
  }
}
