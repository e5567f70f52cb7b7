package org.branchgraph.core.shard.state;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import java.util.Arrays;
import org.branchgraph.core.graph.Slice;
import org.branchgraph.core.shard.Commit;
import org.branchgraph.core.shard.JournalRecord;
import org.branchgraph.core.store.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one entry's {@link JournalRecord} while the entry is applied. Protobuf lets the elements
 * of repeated fields come singly and interleaved, so no list needs to be built first.
 */
final class JournalWriter {
  private static final int USUAL_COMMIT_BYTES = 112;

  private final Scratch out;
  private int commits;

  /** The maps and {@code ahead}, which few records have. */
  private JournalRecord.@Nullable Builder rare;

  JournalWriter(int commands) {
    out = new Scratch(USUAL_COMMIT_BYTES * commands);
  }

  void setAhead(long ahead) {
    rare().setAhead(ahead);
  }

  /** Only a record that is ahead keeps each layer's highest stamp. */
  void noteStamp(int layer, long stamp) {
    if (rare != null && rare.getAhead() != 0) {
      rare.putHighest(layer, Math.max(stamp, rare.getHighestOrDefault(layer, 0)));
    }
  }

  /** Adds a commit that only keeps a job's books, and is in no layer's list of commits. */
  void addUnlisted(Commit commit) {
    add(commit, 0, new Scratch());
  }

  void addListed(Commit commit, Scratch keys) {
    if (!commit.getMessage().isEmpty()) {
      rare().putMessages(commits, commit.getMessage());
    }
    add(commit, commit.getLayer(), keys);
  }

  private void add(Commit commit, int layer, Scratch keys) {
    commits++;
    fixed64(JournalRecord.CLIENTS_FIELD_NUMBER, commit.getClient());
    varint(JournalRecord.SEQUENCES_FIELD_NUMBER, commit.getSequence());
    varint(JournalRecord.ATTEMPTS_FIELD_NUMBER, Integer.toUnsignedLong(commit.getAttempt()));
    fixed64(JournalRecord.STAMPS_FIELD_NUMBER, commit.getStamp());
    fixed32(JournalRecord.AUTHORS_FIELD_NUMBER, commit.getAuthor());
    varint(JournalRecord.LAYERS_FIELD_NUMBER, Integer.toUnsignedLong(layer));
    tag(JournalRecord.KEYS_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED);
    out.appendVarint(keys.size());
    out.append(keys.array(), 0, keys.size());
  }

  void addPosition(long position) {
    fixed64(JournalRecord.POSITIONS_FIELD_NUMBER, position);
  }

  boolean isEmpty() {
    return commits == 0 && (rare == null || rare.getHighestCount() == 0);
  }

  byte[] finish() {
    if (rare != null) {
      byte[] rest = rare.build().toByteArray();
      out.append(rest, 0, rest.length);
    }
    return Arrays.copyOf(out.array(), out.size());
  }

  private JournalRecord.Builder rare() {
    if (rare == null) {
      rare = JournalRecord.newBuilder();
    }
    return rare;
  }

  private void varint(int field, long value) {
    tag(field, WIRETYPE_VARINT);
    out.appendVarint(value);
  }

  private void fixed32(int field, int value) {
    tag(field, WIRETYPE_FIXED32);
    int at = out.extend(Integer.BYTES);
    Slice.INT.set(out.array(), at, Integer.reverseBytes(value));
  }

  private void fixed64(int field, long value) {
    tag(field, WIRETYPE_FIXED64);
    int at = out.extend(Long.BYTES);
    Slice.LONG.set(out.array(), at, Long.reverseBytes(value));
  }

  private void tag(int field, int wireType) {
    out.appendVarint(field << 3 | wireType);
  }
}
