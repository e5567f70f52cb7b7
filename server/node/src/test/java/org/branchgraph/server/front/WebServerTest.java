package org.branchgraph.server.front;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.core.runtime.Failure.Kind.DENIED;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.console.Backend;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WebServerTest {
  private static final String HOST = "127.0.0.1";
  private static final String HEALTH = "GET /health HTTP/1.1\r\nConnection: close\r\n\r\n";

  private final Closer closer = Closer.create();
  private final WebServer server =
      new WebServer(
          new InetSocketAddress(HOST, 0),
          null,
          new Echo(),
          new Echo(),
          () -> new byte[0],
          () -> true);

  WebServerTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    closer.close();
    server.close();
  }

  @Test
  void silentAndStalledConnectionsMakeWayForAHealthCheck() throws IOException {
    List<Socket> idle = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      idle.add(send(i % 2 == 0 ? "" : "POST /api/Read HTTP/1.1\r\nContent-Length: 9\r\n\r\n"));
    }
    assertThat(ask(HEALTH)).startsWith("HTTP/1.1 200").endsWith("serving\n");
    assertThat(idle.getFirst().getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void answersRequestsOfOneConnectionInOrderWhetherOrNotItReadsTheirBodies() throws IOException {
    String body = " ".repeat(100_000) + "{\"id\": 7, \"begin\": {}, \"get\": {}}";
    String call =
        "POST /api/Read HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %s\r\n\r\n%s";
    String answers =
        ask(
            call.formatted("guess", body.length(), body)
                + call.formatted("secret", body.length(), body)
                + HEALTH);
    assertThat(answers)
        .containsSubsequence(
            "HTTP/1.1 403", "HTTP/1.1 200", "\"id\":\"7\"", "HTTP/1.1 200", "serving");
  }

  @Test
  void answersAClientThatHasShutItsSide() throws IOException {
    for (int i = 0; i < 500; i++) {
      Socket socket = send("GET /health HTTP/1.1\r\n\r\n");
      socket.shutdownOutput();
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).endsWith("serving\n");
    }
  }

  @Test
  void answersAWholeUrlAndLinesWithoutCarriageReturns() throws IOException {
    assertThat(ask(HEALTH.replace("/health", "http://node-0:7402/health"))).endsWith("serving\n");
    assertThat(ask(HEALTH.replace("\r", ""))).endsWith("serving\n");
  }

  @Test
  void answersEveryRequestOfALongPipeline() throws IOException {
    String answers = ask("GET /health HTTP/1.1\r\n\r\n".repeat(500) + HEALTH);
    assertThat(answers.lines().filter("serving"::equals)).hasSize(501);
  }

  @Test
  void closesAConnectionThatSendsNoHttp() throws IOException {
    assertThat(ask("hello there\r\n\r\n")).isEmpty();
    assertThat(ask(HEALTH)).startsWith("HTTP/1.1 200");
  }

  private String ask(String requests) throws IOException {
    return new String(send(requests).getInputStream().readAllBytes(), UTF_8);
  }

  private Socket send(String text) throws IOException {
    Socket socket = closer.register(new Socket(HOST, server.port()));
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static final class Echo implements Backend {
    @Override
    public void requireReader(String token) {
      if (!token.equals("secret")) {
        throw DENIED.because("unknown token");
      }
    }

    @Override
    public <Q, R> R call(MethodDescriptor<Q, R> method, String token, Q request) {
      throw new UnsupportedOperationException();
    }

    @Override
    public ByteString ask(String token, Request request) {
      return Replies.newBuilder()
          .addReplies(Reply.newBuilder().setId(request.getId()))
          .build()
          .toByteString();
    }
  }
}
