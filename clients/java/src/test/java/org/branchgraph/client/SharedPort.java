package org.branchgraph.client;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.branchgraph.api.SessionFrames;

/** A port that takes sessions, as a node's does, and relays all else to a gRPC server. */
final class SharedPort implements AutoCloseable {
  interface Sessions {
    /** The preface has been read. The socket is closed afterwards. */
    void serve(DataInputStream in, OutputStream out) throws IOException;
  }

  private final ServerSocket listener = new ServerSocket(0, 64, InetAddress.getByName("127.0.0.1"));
  private final List<Closeable> open = new CopyOnWriteArrayList<>(List.of(listener));
  private final int grpcPort;
  private final Sessions sessions;

  SharedPort(int grpcPort, Sessions sessions) throws IOException {
    this.grpcPort = grpcPort;
    this.sessions = sessions;
    inThread(listener, this::accept);
  }

  int port() {
    return listener.getLocalPort();
  }

  private void accept() throws IOException {
    while (true) {
      Socket client = listener.accept();
      client.setTcpNoDelay(true);
      open.add(client);
      // A listener that is closed during the call can still accept one.
      if (listener.isClosed()) {
        client.close();
      }
      inThread(client, () -> sort(client));
    }
  }

  private void sort(Socket client) throws IOException {
    var in = new DataInputStream(client.getInputStream());
    byte[] first = in.readNBytes(SessionFrames.PREFACE.size());
    if (ByteString.copyFrom(first).equals(SessionFrames.PREFACE)) {
      sessions.serve(in, client.getOutputStream());
      return;
    }
    try (var grpc = new Socket(listener.getInetAddress(), grpcPort)) {
      grpc.setTcpNoDelay(true);
      inThread(client, () -> grpc.getInputStream().transferTo(client.getOutputStream()));
      grpc.getOutputStream().write(first);
      in.transferTo(grpc.getOutputStream());
    }
  }

  private interface Work {
    void run() throws IOException;
  }

  private static void inThread(Closeable socket, Work work) {
    Thread thread = new Thread(() -> runAndClose(socket, work));
    thread.setDaemon(true);
    thread.start();
  }

  private static void runAndClose(Closeable socket, Work work) {
    try (socket) {
      work.run();
    } catch (IOException e) {
      // One of its ends has closed.
    }
  }

  @Override
  public void close() {
    open.forEach(socket -> runAndClose(socket, () -> {}));
  }
}
