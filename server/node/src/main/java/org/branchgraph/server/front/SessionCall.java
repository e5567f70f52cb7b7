package org.branchgraph.server.front;

import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.io.InputStream;
import org.branchgraph.api.CallHeaders;
import org.branchgraph.api.TransactionsGrpc;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.transaction.read.ReplyBatch;

/** Carries a session on a gRPC stream, for clients in other languages. */
final class SessionCall extends LaneCall<byte[], ByteString> implements ClientSession.Carrier {
  /** {@code Transactions.Session}, with its messages left encoded. */
  static final MethodDescriptor<byte[], ByteString> METHOD =
      TransactionsGrpc.getSessionMethod().toBuilder(
              new WeighingMarshaller<>(ClientSession.OBJECTS, frame -> frame), new Encoded())
          .build();

  private static final int FRAMES_AHEAD = 8;

  private final Outflow.Queue unsent = Outflow.currentQueue();
  private final ClientSession session;
  private int framesOwed = FRAMES_AHEAD;

  SessionCall(
      ServerCall<byte[], ByteString> call,
      Metadata headers,
      Connections.Connection connection,
      Frontend frontend,
      Metrics metrics) {
    super(call, headers, connection, frontend);
    call.setOnReadyThreshold(Outflow.SLACK_BYTES);
    session = new ClientSession(frontend, metrics, this);
    session.open(
        token, connection, headers.containsKey(CallHeaders.PINGS) ? connection::reads : null);
  }

  @Override
  public void onMessage(byte[] frame) {
    if (share.isClosed()) {
      return;
    }
    long weight = share.endMessage();
    lane.execute(
        () -> {
          framesOwed++;
          session.receive(frame, weight);
        });
  }

  @Override
  public void onReady() {
    lane.execute(
        () -> {
          checkUnsent();
          readOn();
        });
  }

  @Override
  public void onHalfClose() {
    lane.execute(this::succeed);
  }

  @Override
  public void reply(ReplyBatch replies) {
    send(replies.encode());
    checkUnsent();
  }

  private void checkUnsent() {
    if (call.isReady()) {
      unsent.add(-unsent.bytes());
    }
  }

  /** Asks for several at once, since each asking may wake the lane that has the socket. */
  @Override
  public void readOn() {
    if (session.wantsFrames()
        && framesOwed >= FRAMES_AHEAD / 2
        && unsent.bytes() < ClientSession.UNSENT_BYTES_MAX) {
      call.request(framesOwed);
      framesOwed = 0;
    }
  }

  @Override
  public void release(long bytes) {
    share.release(bytes);
  }

  @Override
  public void holdAgain(long bytes) {
    share.holdAgain(bytes);
  }

  @Override
  void ended(Status status) {
    session.close();
  }

  private static final class Encoded implements MethodDescriptor.Marshaller<ByteString> {
    @Override
    public InputStream stream(ByteString replies) {
      return replies.newInput();
    }

    @Override
    public ByteString parse(InputStream stream) {
      throw new UnsupportedOperationException("a server parses no replies");
    }
  }
}
