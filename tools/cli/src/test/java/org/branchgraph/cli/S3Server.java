package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** SeaweedFS on loopback with the bucket "lab", behind a relay that spoils some requests. */
final class S3Server implements AutoCloseable {
  private static final Set<String> SET_BY_HTTP =
      Set.of("host", "connection", "content-length", "expect", "transfer-encoding");

  private final int port = Ports.freeFor(1);
  private final Process weed;
  private final HttpServer relay;
  private final HttpClient onward;
  private final AtomicInteger requests = new AtomicInteger();

  static boolean isInstalled() {
    return Programs.isInstalled("weed");
  }

  S3Server(Path folder) throws IOException {
    System.setProperty("aws.accessKeyId", "key");
    System.setProperty("aws.secretAccessKey", "secret");
    System.setProperty("aws.disableEc2Metadata", "true");
    Path users =
        Files.writeString(
            folder.resolve("users.json"),
            """
            {"identities": [{"name": "lab", "actions": ["Admin", "Read", "Write", "List"],
              "credentials": [{"accessKey": "key", "secretKey": "secret"}]}]}
            """);
    var command =
        new ProcessBuilder(
            "weed",
            "server",
            "-ip=127.0.0.1",
            "-dir=" + folder,
            "-s3",
            "-s3.config=" + users,
            "-s3.port.iceberg=0",
            "-volume.max=32",
            "-master.volumeSizeLimitMB=64");
    int next = port;
    for (String part : new String[] {"s3", "master", "volume", "filer"}) {
      command.command().add("-" + part + ".port=" + next++);
      command.command().add("-" + part + ".port.grpc=" + next++);
    }
    weed = command.redirectErrorStream(true).redirectOutput(folder.resolve("log").toFile()).start();
    Runtime.getRuntime().addShutdownHook(new Thread(weed::destroyForcibly));
    assertThat(Poll.until(Duration.ofMinutes(3), this::createBucket)).isTrue();
    // As a proxy, the server gets the host that the request was signed for.
    onward =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(ProxySelector.of(new InetSocketAddress("127.0.0.1", port)))
            .build();
    relay = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    relay.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    relay.createContext("/", this::pass);
    relay.start();
  }

  URI endpoint() {
    return URI.create("http://127.0.0.1:" + port);
  }

  /** Of every nine requests, one is refused, one is slow, and one has its reply cut short. */
  URI faultyEndpoint() {
    return URI.create("http://127.0.0.1:" + relay.getAddress().getPort());
  }

  private boolean createBucket() {
    try (S3Client client =
        S3Client.builder()
            .endpointOverride(endpoint())
            .forcePathStyle(true)
            .region(Region.US_EAST_1)
            .build()) {
      if (client.listBuckets().buckets().isEmpty()) {
        client.createBucket(bucket -> bucket.bucket("lab"));
      }
      return true;
    } catch (SdkException starting) {
      return false;
    }
  }

  private void pass(HttpExchange exchange) throws IOException {
    int turn = requests.incrementAndGet() % 9;
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      if (turn == 2) {
        exchange.sendResponseHeaders(503, -1);
        return;
      }
      var request =
          HttpRequest.newBuilder(faultyEndpoint().resolve(exchange.getRequestURI()))
              .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
      exchange.getRequestHeaders().entrySet().stream()
          .filter(header -> isPassedOn(header.getKey()))
          .forEach(header -> request.header(header.getKey(), header.getValue().getFirst()));
      var reply = onward.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      reply.headers().map().entrySet().stream()
          .filter(header -> isPassedOn(header.getKey()))
          .forEach(header -> exchange.getResponseHeaders().put(header.getKey(), header.getValue()));
      Thread.sleep(turn == 5 ? 500 : 0);
      int length = reply.body().length;
      exchange.sendResponseHeaders(reply.statusCode(), length == 0 ? -1 : length);
      exchange.getResponseBody().write(reply.body(), 0, turn == 8 ? length / 2 : length);
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
  }

  private static boolean isPassedOn(String header) {
    return !SET_BY_HTTP.contains(header.toLowerCase(Locale.ROOT));
  }

  @Override
  public void close() {
    relay.stop(0);
    onward.close();
    weed.destroyForcibly().onExit().join();
  }
}
