package org.branchgraph.server.front;

import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.Marshaller;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.branchgraph.api.Replies;
import org.branchgraph.core.transaction.read.ReplyBatch;

/** Lets a batch of replies write itself into gRPC's buffers. */
final class ReplyMarshaller implements Marshaller<ReplyBatch> {
  private ReplyMarshaller() {}

  static <Q> MethodDescriptor<Q, ReplyBatch> forRepliesOf(MethodDescriptor<Q, Replies> method) {
    return method.toBuilder(method.getRequestMarshaller(), new ReplyMarshaller()).build();
  }

  @Override
  public InputStream stream(ReplyBatch batch) {
    return new Encoding(batch);
  }

  @Override
  public ReplyBatch parse(InputStream stream) {
    throw new UnsupportedOperationException("a server parses no replies");
  }

  /** gRPC only ever drains a stream that offers it. */
  private static final class Encoding extends InputStream implements KnownLength, Drainable {
    private final ReplyBatch batch;

    Encoding(ReplyBatch batch) {
      this.batch = batch;
    }

    @Override
    public int available() {
      return batch.size();
    }

    @Override
    public int drainTo(OutputStream target) throws IOException {
      batch.writeTo(target);
      return batch.size();
    }

    @Override
    public int read() {
      throw new UnsupportedOperationException("a batch is drained");
    }

    @Override
    public int read(byte[] into, int offset, int length) {
      return read();
    }
  }
}
