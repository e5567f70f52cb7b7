package org.branchgraph.core.transaction.read;

import static com.google.protobuf.CodedOutputStream.computeInt64Size;
import static com.google.protobuf.CodedOutputStream.computeTagSize;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Replies;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Invariants;

/** A {@link Replies} that is written straight to its stream. */
public final class ReplyBatch {
  private static final int BUFFER_BYTES = 4096;

  private final List<ReplyDraft> replies = new ArrayList<>(4);
  private long now;
  private Replies rest = Replies.getDefaultInstance();
  private int size;

  public ReplyBatch() {}

  /** One that is encoded as this message is. */
  public static ReplyBatch of(Replies message) {
    ReplyBatch batch = new ReplyBatch();
    batch.finish(0, message);
    return batch;
  }

  static int sizeOf(int field, int length) {
    return computeTagSize(field) + computeUInt32SizeNoTag(length) + length;
  }

  public void add(ReplyDraft reply) {
    replies.add(reply);
    size += sizeOf(Replies.REPLIES_FIELD_NUMBER, reply.finish());
  }

  /**
   * @param more has the fields that most batches lack
   */
  public void finish(long clock, Replies more) {
    now = clock;
    rest = more;
    size += computeInt64Size(Replies.NOW_FIELD_NUMBER, now) + more.getSerializedSize();
  }

  public List<ReplyDraft> replies() {
    return replies;
  }

  public int size() {
    return size;
  }

  public void writeTo(OutputStream stream) throws IOException {
    writeTo(CodedOutputStream.newInstance(stream, Math.min(size, BUFFER_BYTES)));
  }

  /** The buffer must have room for {@link #size} bytes, and its position moves past them. */
  public void writeTo(ByteBuffer buffer) {
    try {
      writeTo(CodedOutputStream.newInstance(buffer));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeTo(CodedOutputStream out) throws IOException {
    for (int i = 0; i < replies.size(); i++) {
      replies.get(i).writeTo(Replies.REPLIES_FIELD_NUMBER, out);
    }
    out.writeInt64(Replies.NOW_FIELD_NUMBER, now);
    if (rest.getSerializedSize() > 0) {
      rest.writeTo(out);
    }
    out.flush();
  }

  public ByteString encode() {
    ByteString.Output bytes = ByteString.newOutput(size);
    try {
      writeTo(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Invariants.check(bytes.size() == size, "a batch has the size that it states");
    return bytes.toByteString();
  }

  /** What a client makes of it. */
  public Replies parse() {
    return Protos.parse(Replies.parser(), encode());
  }
}
