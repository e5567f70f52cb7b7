package org.branchgraph.console;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;

/** Serves the pages with {@code GET /...}, and their data with {@code POST /api/CALL}. */
public final class Console {
  private static final String API = "/api/";

  /** Nothing from elsewhere, nothing inline, and no way for a script to turn text into markup. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
          + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private static final Map<String, String> HEADERS =
      Map.of(
          "Content-Security-Policy", POLICY,
          "X-Content-Type-Options", "nosniff",
          "Referrer-Policy", "no-referrer",
          "Cache-Control", "no-store");

  private final Bridge bridge;

  public Console(Backend backend) {
    this.bridge = new Bridge(backend);
  }

  /** The path is taken as it was sent. The body is read only if the token is good. */
  public Response answer(String method, String path, String token, InputStream body)
      throws IOException {
    return route(method, path, token, body).with(HEADERS);
  }

  private Response route(String method, String path, String token, InputStream body)
      throws IOException {
    boolean call = path.startsWith(API);
    String allowed = call ? "POST" : "GET";
    if (!method.equals(allowed)) {
      return Response.text(405, "use " + allowed).with(Map.of("Allow", allowed));
    }
    return call ? bridge.answer(path.substring(API.length()), token, body) : Assets.get(path);
  }
}
