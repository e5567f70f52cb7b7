package org.branchgraph.cli;

import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Loads the classes that a typical command needs, so that bin/speed-up can list them. It runs a few
 * commands against a server of its own, which refuses every call.
 */
final class Rehearsal {
  private Rehearsal() {}

  /** The one argument is a folder for scratch files. */
  public static void main(String[] args) throws IOException {
    var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    Server server = NettyServerBuilder.forAddress(address).build().start();
    Path config = Path.of(args[0], "client.json");
    Files.writeString(
        config, "{\"nodes\": [\"127.0.0.1:%s\"], \"token\": \"none\"}".formatted(server.getPort()));
    var nowhere = new PrintWriter(Writer.nullWriter());
    Main.run(nowhere, nowhere, "--help");
    for (String command : List.of("status", "digest")) {
      Main.run(nowhere, nowhere, command, "--json", "--config=" + config);
    }
    System.exit(0);
  }
}
