package org.branchgraph.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.RepositoryAccess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An S3 reply that is cut short, in its headers or its pages, can look like a whole one. */
class CutRepliesTest {
  private static final String LAST = "<IsTruncated>false</IsTruncated>";

  @Test
  void aListingIsAskedForAgain() throws IOException {
    afterACut(page(LAST, "a/b"), store -> assertThat(store.list("a/")).as("reply").hasSize(1));
  }

  @Test
  void anObjectIsAskedForAgain() throws IOException {
    afterACut(
        reply("200 OK", "four"), store -> assertThat(store.get("a/b")).as("reply").hasSize(4));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<IsTruncated>true</IsTruncated><NextMarker>a/b</NextMarker>",
        "<IsTruncated>true</IsTruncated><NextContinuationToken/>",
        "<IsTruncated>false</IsTruncated><KeyCount>2</KeyCount>",
        "<IsTruncated>false</IsTruncated><CommonPrefixes><Prefix>a/c/</Prefix></CommonPrefixes>"
      })
  void aListingThatLeavesOutKeysIsNeverTaken(String end) throws IOException {
    answering(
        List.of(page(end, "a/b"), page(LAST, "a/b", "a/c/d")),
        store -> assertThat(store.list("a/")).hasSize(2));
  }

  @Test
  void aListingGoesOnPastAnEmptyPageAndOneThatDoesNotAdvance() throws IOException {
    answering(
        List.of(page(more("1"), "a/b"), page(more("1")), page(more("2")), page(LAST, "a/c")),
        store -> assertThat(store.list("a/")).hasSize(2));
  }

  @Test
  void aServerThatIgnoresTheTokenIsRefused() throws IOException {
    answering(
        List.of(page(more("1"), "a/b"), page(more("2"), "a/b"), page(LAST)),
        store -> assertThatThrownBy(() -> store.list("a/")).hasMessageContaining("a/b twice"));
  }

  @Test
  void onlyAMissingObjectIsReportedAsMissing() throws IOException {
    answering(
        List.of(
            reply("404 Not Found", "<Error><Code>NoSuchKey</Code></Error>"),
            reply("400 Bad Request", "<Error><Code>ExpiredToken</Code></Error>")),
        store -> {
          assertThatThrownBy(() -> store.get("a/b")).hasCauseInstanceOf(NoSuchFileException.class);
          assertThatThrownBy(() -> store.get("a/b")).hasCauseExactlyInstanceOf(IOException.class);
        });
  }

  private static String more(String token) {
    return "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>"
        .formatted(token);
  }

  private static String page(String end, String... keys) {
    String object =
        "<Contents><Key>%s</Key><Size>1</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>";
    String contents = Stream.of(keys).map(object::formatted).collect(Collectors.joining());
    return reply("200 OK", "<ListBucketResult>" + end + contents + "</ListBucketResult>");
  }

  private static String reply(String status, String body) {
    return "HTTP/1.1 %s\r\nConnection: close\r\nContent-Length: %s\r\n\r\n%s"
        .formatted(status, body.length(), body);
  }

  private static void afterACut(String whole, Consumer<ObjectStore> check) throws IOException {
    answering(List.of("HTTP/1.1 200 OK\r\n", whole), check);
  }

  private static void answering(List<String> replies, Consumer<ObjectStore> check)
      throws IOException {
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
      Thread.startVirtualThread(() -> serve(server, replies));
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
