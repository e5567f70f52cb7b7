package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.branchgraph.api.BranchInfo;
import org.junit.jupiter.api.Test;

class OldNodeTest {
  @Test
  void aNodeThatHangsUpUnaskedMayBeOfAnOldRelease() throws IOException {
    try (var node = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      new Thread(() -> hangUpOnAll(node)).start();
      Config config = Config.of(List.of("127.0.0.1:" + node.getLocalPort()), "t");
      try (var db = Database.connect(config)) {
        Branch main = db.branch(BranchInfo.newBuilder().setId(1).build());
        assertThatThrownBy(() -> main.transaction(Isolation.STRONG).get("root"))
            .hasMessageContaining("before release 0.4.0");
      }
    }
  }

  private static void hangUpOnAll(ServerSocket node) {
    while (!node.isClosed()) {
      try (Socket client = node.accept()) {
        client.shutdownOutput();
        client.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (IOException closed) {
        // By the client, or at the end of the test.
      }
    }
  }
}
