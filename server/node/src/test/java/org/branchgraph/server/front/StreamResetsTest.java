package org.branchgraph.server.front;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.transaction.read.ReplyBatch;
import org.branchgraph.server.lane.Lanes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class StreamResetsTest {
  private static final String HOST = "127.0.0.1";

  /**
   * A call in HPACK: POST, http, a path and the content type. The node would itself reset a
   * malformed one, which counts too.
   */
  private static final byte[] HEADERS =
      "\203\206\4\4/a/b\17\20\20application/grpc".getBytes(ISO_8859_1);

  private static final int RESETS_MAX = 2048;

  private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();
  private int resets;

  @Test
  void aConnectionThatResetsStreamsWithoutEndIsSentAway() throws IOException {
    try (Lanes lanes = new Lanes(1, 1)) {
      lanes.start();
      List<Frontend> frontends = List.of(new Unused(lanes.all().getFirst()));
      var server =
          new GrpcServer(
              new InetSocketAddress(HOST, 0),
              null,
              frontends,
              new Metrics(),
              new HeapBudget(1 << 30));
      try (Socket socket = new Socket(HOST, server.port())) {
        assertThat(reasonForEnd(socket)).contains("too_many_rststreams");
        assertThat(resets).isGreaterThan(RESETS_MAX);
      } finally {
        server.disconnect();
      }
    }
  }

  /**
   * A close with bytes unread would reset the connection, and lose the reason. So each lot fits in
   * one read, and the next waits for the node to have got that far.
   */
  private String reasonForEnd(Socket socket) throws IOException {
    unsent.write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(ISO_8859_1));
    Optional<String> reason = sendLot(socket);
    for (int stream = 1; reason.isEmpty() && stream < 1_000_000; reason = sendLot(socket)) {
      for (int i = 0; i < 16; i++, stream += 2) {
        add(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, stream, HEADERS);
        add(Http2FrameTypes.RST_STREAM, 0, stream, new byte[Integer.BYTES]);
        resets++;
      }
    }
    return reason.orElse("none");
  }

  /** Ends the lot with settings, and reads until the node acknowledges them or goes away. */
  private Optional<String> sendLot(Socket socket) throws IOException {
    add(Http2FrameTypes.SETTINGS, 0, 0, new byte[0]);
    unsent.writeTo(socket.getOutputStream());
    unsent.reset();
    DataInputStream in = new DataInputStream(socket.getInputStream());
    while (true) {
      int lengthAndType = in.readInt();
      byte type = (byte) lengthAndType;
      byte flags = in.readByte();
      byte[] rest = in.readNBytes(Integer.BYTES + (lengthAndType >>> Byte.SIZE));
      if (type == Http2FrameTypes.GO_AWAY) {
        return Optional.of(new String(rest, ISO_8859_1));
      }
      if (type == Http2FrameTypes.SETTINGS && flags == Http2Flags.ACK) {
        return Optional.empty();
      }
    }
  }

  private void add(byte type, int flags, int stream, byte[] payload) throws IOException {
    DataOutputStream frame = new DataOutputStream(unsent);
    frame.writeInt(payload.length << Byte.SIZE | type);
    frame.writeByte(flags);
    frame.writeInt(stream);
    frame.write(payload);
  }

  private record Unused(Lane lane) implements Frontend {
    @Override
    public Collection<MethodDescriptor<?, ?>> methods() {
      return List.of();
    }

    @Override
    public Caller authenticate(String token, Deadline deadline) {
      throw new UnsupportedOperationException();
    }

    @Override
    public <Q, R> R call(MethodDescriptor<Q, R> method, String token, Q request, Deadline limit) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Stream open(String token, Consumer<ReplyBatch> replies, Consumer<Failure> ended) {
      throw new UnsupportedOperationException();
    }
  }
}
