package org.branchgraph.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.api.RepositoryAccess;
import org.junit.jupiter.api.Test;

/** An S3 reply that ends within its headers looks like a whole one without a body. */
class CutRepliesTest {
  @Test
  void aListingIsAskedForAgain() throws IOException {
    String listing =
        "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>a/b</Key><Size>1</Size>"
            + "<LastModified>2020-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>";
    afterACut(listing, store -> assertThat(store.list("a/")).as("reply").hasSize(1));
  }

  @Test
  void anObjectIsAskedForAgain() throws IOException {
    afterACut("four", store -> assertThat(store.get("a/b")).as("reply").hasSize(4));
  }

  private static void afterACut(String body, Consumer<ObjectStore> check) throws IOException {
    String status = "HTTP/1.1 200 OK\r\n";
    String whole = status + "Content-Length: " + body.length() + "\r\n\r\n" + body;
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        ObjectStore store =
            ObjectStore.with(
                RepositoryAccess.newBuilder()
                    .setLocation("s3://lab")
                    .setEndpoint("http://127.0.0.1:" + server.getLocalPort())
                    .setRegion("us-east-1")
                    .setAccessKey("key")
                    .setSecretKey("secret")
                    .build())) {
      Thread.startVirtualThread(() -> serve(server, List.of(status, whole)));
      check.accept(store);
    }
  }

  private static void serve(ServerSocket server, List<String> replies) {
    for (String reply : replies) {
      try (Socket client = server.accept()) {
        var request = new BufferedReader(new InputStreamReader(client.getInputStream(), UTF_8));
        if (request.lines().anyMatch(String::isEmpty)) {
          client.getOutputStream().write(reply.getBytes(UTF_8));
        }
      } catch (IOException closed) {
        return;
      }
    }
  }
}
