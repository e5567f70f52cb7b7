package org.branchgraph.server;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.MessageLite;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import org.branchgraph.api.Replies;
import org.branchgraph.api.SessionFrames;
import org.jspecify.annotations.Nullable;

/**
 * A client's end of a session's socket, whose calls block. One thread may read while others write.
 */
final class FramedSocket implements Closeable {
  private final Socket socket;
  private final DataInputStream in;
  private final OutputStream out;

  /** Connects, and sends the preface. It uses TLS if it is given an authority's certificate. */
  FramedSocket(InetSocketAddress node, @Nullable Path authority) throws IOException {
    socket = new Socket(node.getAddress(), node.getPort());
    socket.setTcpNoDelay(true);
    SessionFrames.PREFACE.writeTo(socket.getOutputStream());
    Socket stream = authority == null ? socket : secured(socket, authority);
    in = new DataInputStream(new BufferedInputStream(stream.getInputStream()));
    out = stream.getOutputStream();
  }

  private static Socket secured(Socket socket, Path authority) throws IOException {
    var builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    var tls = (JdkSslContext) builder.trustManager(authority.toFile()).build();
    String host = socket.getInetAddress().getHostAddress();
    return tls.context().getSocketFactory().createSocket(socket, host, socket.getPort(), true);
  }

  static byte[] framed(byte[] message) {
    return Bytes.concat(Ints.toByteArray(message.length), message);
  }

  void send(MessageLite message) throws IOException {
    write(framed(message.toByteArray()));
  }

  synchronized void write(byte[] bytes) throws IOException {
    out.write(bytes);
  }

  Replies receive() throws IOException {
    byte[] frame = new byte[in.readInt()];
    in.readFully(frame);
    return Replies.parseFrom(frame);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
