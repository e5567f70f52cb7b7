package org.branchgraph.core.shard;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.store.KeyRange;

/** The keys of a shard's own state: {@code shard(4) kind(1) rest}. */
record MetaKeys(int shard) {
  static final char JOURNAL = 'j';
  static final char LAYER = 'l';
  static final char PREPARED = 'p';
  static final char REFUSAL = 'r';
  private static final char PROGRESS = 's';

  byte[] progress() {
    return start(PROGRESS, 0).array();
  }

  byte[] journal(long closed) {
    return start(JOURNAL, 8).putLong(closed).array();
  }

  /** The stamp in a key of the journal. */
  static long closedOf(byte[] journalKey) {
    return ByteBuffer.wrap(journalKey).getLong(journalKey.length - Long.BYTES);
  }

  byte[] layer(int layer) {
    return start(LAYER, 4).putInt(layer).array();
  }

  byte[] prepared(Attempt attempt) {
    return withId(PREPARED, attempt.id(), 4).putInt(attempt.number()).array();
  }

  byte[] refusal(CommitId id) {
    return withId(REFUSAL, id, 0).array();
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
