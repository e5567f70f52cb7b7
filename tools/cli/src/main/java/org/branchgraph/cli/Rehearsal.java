package org.branchgraph.cli;

import com.google.protobuf.ByteString;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;
import org.branchgraph.api.SessionFrames;

/**
 * Loads the classes that a typical command needs, so that bin/speed-up can list them. It runs a few
 * commands against a node of its own, which greets sessions and refuses every request and call.
 */
final class Rehearsal {
  private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");
  private static final ExecutorService THREADS = Executors.newCachedThreadPool();

  private Rehearsal() {}

  /** The one argument is a folder for scratch files. */
  public static void main(String[] args) throws IOException {
    Server grpc = NettyServerBuilder.forAddress(new InetSocketAddress(HOST, 0)).build().start();
    var listener = new ServerSocket(0, 0, HOST);
    var unused = THREADS.submit(() -> accept(listener, grpc.getPort()));
    Path config = Path.of(args[0], "client.json");
    Files.writeString(
        config,
        "{\"nodes\": [\"127.0.0.1:%s\"], \"token\": \"none\"}".formatted(listener.getLocalPort()));
    var nowhere = new PrintWriter(Writer.nullWriter());
    Main.run(nowhere, nowhere, "--help");
    for (String command : List.of("status", "digest")) {
      Main.run(nowhere, nowhere, command, "--json", "--config=" + config);
    }
    System.exit(0);
  }

  /** Serves one connection, and leaves the next to another thread. */
  private static long accept(ServerSocket listener, int grpcPort) throws IOException {
    Socket client = listener.accept();
    var unused = THREADS.submit(() -> accept(listener, grpcPort));
    byte[] first = client.getInputStream().readNBytes(SessionFrames.PREFACE.size());
    if (ByteString.copyFrom(first).equals(SessionFrames.PREFACE)) {
      refuseRequests(
          new DataInputStream(client.getInputStream()),
          new DataOutputStream(client.getOutputStream()));
    }
    var grpc = new Socket(HOST, grpcPort);
    unused = THREADS.submit(() -> grpc.getInputStream().transferTo(client.getOutputStream()));
    grpc.getOutputStream().write(first);
    return client.getInputStream().transferTo(grpc.getOutputStream());
  }

  /** Throws once the client has left. */
  private static void refuseRequests(DataInputStream in, DataOutputStream out) throws IOException {
    in.skipNBytes(in.readInt());
    for (var asked = Requests.getDefaultInstance();
        ;
        asked = Requests.parseFrom(in.readNBytes(in.readInt()))) {
      Replies.Builder replies = Replies.newBuilder();
      for (Request request : asked.getRequestsList()) {
        replies
            .addRepliesBuilder()
            .setId(request.getId())
            .getProblemBuilder()
            .setCode(ErrorCode.DENIED);
      }
      out.writeInt(replies.build().getSerializedSize());
      replies.build().writeTo(out);
    }
  }
}
