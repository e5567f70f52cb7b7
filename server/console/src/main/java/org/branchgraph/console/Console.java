package org.branchgraph.console;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.util.function.Function;

/** Serves the pages with {@code GET /...}, and their data with {@code POST /api/CALL}. */
public final class Console implements HttpHandler {
  private static final String API = "/api/";

  /** Nothing from elsewhere, nothing inline, and no way for a script to turn text into markup. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
          + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private final Bridge bridge;
  private final Function<Headers, String> tokenIn;

  public Console(Backend backend, Function<Headers, String> tokenIn) {
    this.bridge = new Bridge(backend);
    this.tokenIn = tokenIn;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response = route(exchange);
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", response.type());
      headers.set("Content-Security-Policy", POLICY);
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Referrer-Policy", "no-referrer");
      headers.set("Cache-Control", "no-store");
      exchange.sendResponseHeaders(response.status(), response.body().size());
      response.body().writeTo(exchange.getResponseBody());
    }
  }

  private Response route(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getRawPath();
    boolean call = path.startsWith(API);
    String allowed = call ? "POST" : "GET";
    if (!exchange.getRequestMethod().equals(allowed)) {
      exchange.getResponseHeaders().set("Allow", allowed);
      return Response.text(405, "use " + allowed);
    } else if (!call) {
      return Assets.get(path);
    }
    String token = tokenIn.apply(exchange.getRequestHeaders());
    return bridge.answer(path.substring(API.length()), token, exchange.getRequestBody());
  }
}
