package org.branchgraph.server.front;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.branchgraph.console.Backend;
import org.branchgraph.console.Console;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Failure;
import org.jspecify.annotations.Nullable;

/** Serves {@code /health} to anyone, and {@code /metrics} and the console to readers. */
public final class WebServer implements AutoCloseable {
  private static final String PLAIN_TEXT = "text/plain; charset=utf-8";

  static {
    // The JDK's server takes its limits from nowhere else.
    System.setProperty("jdk.httpserver.maxConnections", "256");
    System.setProperty("sun.net.httpserver.maxReqTime", "30");
    System.setProperty("sun.net.httpserver.maxRspTime", "60");
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "32768");
  }

  private final Backend scrapers;
  private final Metrics metrics;
  private final BooleanSupplier ready;
  private final HttpServer server;

  /** Starts to listen, in the clear if there is no identity. */
  public WebServer(
      InetSocketAddress address,
      @Nullable TlsIdentity identity,
      Frontend frontend,
      Frontend tokenChecks,
      Metrics metrics,
      BooleanSupplier ready)
      throws IOException {
    this.scrapers = new LaneBackend(tokenChecks);
    this.metrics = metrics;
    this.ready = ready;
    server = bind(address, identity);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/health", this::health);
    server.createContext("/metrics", this::metrics);
    server.createContext("/", new Console(new LaneBackend(frontend), WebServer::tokenIn));
    server.start();
  }

  private static HttpServer bind(InetSocketAddress address, @Nullable TlsIdentity identity)
      throws IOException {
    try {
      if (identity == null) {
        return HttpServer.create(address, 0);
      }
      HttpsServer secure = HttpsServer.create(address, 0);
      secure.setHttpsConfigurator(new HttpsConfigurator(identity.jdkContext()));
      return secure;
    } catch (BindException e) {
      throw new IOException("cannot listen for HTTP on " + address + ": " + e.getMessage(), e);
    }
  }

  private void health(HttpExchange exchange) throws IOException {
    if (ready.getAsBoolean()) {
      respond(exchange, 200, "serving");
    } else {
      respond(exchange, 503, "not serving");
    }
  }

  private void metrics(HttpExchange exchange) throws IOException {
    try {
      scrapers.requireReader(tokenIn(exchange.getRequestHeaders()));
    } catch (Failure failure) {
      boolean later = failure.isTransient();
      respond(exchange, later ? 503 : 403, later ? "not serving" : "send a reader's bearer token");
      return;
    }
    respond(exchange, 200, Metrics.CONTENT_TYPE, metrics.scrape());
  }

  private static String tokenIn(Headers headers) {
    return Bearer.token(headers.getFirst("Authorization"));
  }

  private static void respond(HttpExchange exchange, int status, String line) throws IOException {
    respond(exchange, status, PLAIN_TEXT, (line + "\n").getBytes(UTF_8));
  }

  private static void respond(HttpExchange exchange, int status, String type, byte[] body)
      throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Type", type);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
