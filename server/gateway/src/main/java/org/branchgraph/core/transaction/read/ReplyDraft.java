package org.branchgraph.core.transaction.read;

import static com.google.protobuf.CodedOutputStream.computeInt64Size;
import static com.google.protobuf.CodedOutputStream.computeUInt32Size;
import static com.google.protobuf.CodedOutputStream.computeUInt64Size;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import org.branchgraph.api.Committed;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Reply;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Reply} that is written straight to its stream. What most replies have is kept in plain
 * fields, and a read's result stays as it was encoded from its records.
 */
public final class ReplyDraft {
  private final long id;
  private long snapshot;
  private int snapshotAgeMillis;
  private boolean committed;
  private long committedAt;
  private int resultField;
  private ByteString result = ByteString.EMPTY;
  private Reply.@Nullable Builder more;
  private Reply rest = Reply.getDefaultInstance();
  private int size;

  public ReplyDraft(long id) {
    this.id = id;
  }

  public static ReplyDraft of(long id, Problem problem) {
    ReplyDraft reply = new ReplyDraft(id);
    reply.more().setProblem(problem);
    return reply;
  }

  public long id() {
    return id;
  }

  public boolean hasCommitted() {
    return committed || rest.hasCommitted();
  }

  public @Nullable Problem problem() {
    return rest.hasProblem() ? rest.getProblem() : null;
  }

  public void setSnapshot(long stamp, int ageMillis) {
    snapshot = stamp;
    snapshotAgeMillis = ageMillis;
  }

  public void setCommitted(long stamp) {
    committed = true;
    committedAt = stamp;
  }

  /** The encoded message of the field with this number. */
  void setResult(int field, ByteString message) {
    resultField = field;
    result = message;
  }

  /** For the fields that have no setter here. */
  public Reply.Builder more() {
    more = more == null ? Reply.newBuilder() : more;
    return more;
  }

  /** Ends the drafting, and returns the size of the encoding. */
  int finish() {
    size = computeUInt64Size(Reply.ID_FIELD_NUMBER, id);
    if (snapshot != 0 || snapshotAgeMillis != 0) {
      size += computeInt64Size(Reply.SNAPSHOT_FIELD_NUMBER, snapshot);
      size += computeUInt32Size(Reply.SNAPSHOT_AGE_MILLIS_FIELD_NUMBER, snapshotAgeMillis);
    }
    if (committed) {
      size += ReplyBatch.sizeOf(Reply.COMMITTED_FIELD_NUMBER, committedSize());
    } else if (resultField != 0) {
      size += ReplyBatch.sizeOf(resultField, result.size());
    }
    if (more != null) {
      rest = more.build();
      size += rest.getSerializedSize();
    }
    return size;
  }

  /** Writes it as a field with this number. */
  void writeTo(int field, CodedOutputStream out) throws IOException {
    start(field, size, out);
    out.writeUInt64(Reply.ID_FIELD_NUMBER, id);
    if (snapshot != 0 || snapshotAgeMillis != 0) {
      out.writeInt64(Reply.SNAPSHOT_FIELD_NUMBER, snapshot);
      out.writeUInt32(Reply.SNAPSHOT_AGE_MILLIS_FIELD_NUMBER, snapshotAgeMillis);
    }
    if (committed) {
      start(Reply.COMMITTED_FIELD_NUMBER, committedSize(), out);
      out.writeInt64(Committed.STAMP_FIELD_NUMBER, committedAt);
    } else if (resultField != 0) {
      out.writeBytes(resultField, result);
    }
    if (more != null) {
      rest.writeTo(out);
    }
  }

  private int committedSize() {
    return computeInt64Size(Committed.STAMP_FIELD_NUMBER, committedAt);
  }

  private static void start(int field, int length, CodedOutputStream out) throws IOException {
    out.writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    out.writeUInt32NoTag(length);
  }
}
