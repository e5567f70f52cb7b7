package org.branchgraph.console;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The pages, scripts and styles. They hold no data, so they need no token. */
final class Assets {
  /** No dot but the last, so a path cannot leave the folder. */
  private static final Pattern PATH = Pattern.compile("(?:/[a-z]+){1,2}\\.([a-z]+)");

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  private static final Response MISSING = Response.text(404, "no such page; the console is at /");

  private Assets() {}

  static Response get(String path) throws IOException {
    Matcher file = PATH.matcher(path.equals("/") ? "/index.html" : path);
    String type = file.matches() ? TYPES.get(file.group(1)) : null;
    if (type == null) {
      return MISSING;
    }
    try (InputStream in = Assets.class.getResourceAsStream("web" + file.group())) {
      return in == null
          ? MISSING
          : new Response(200, type + "; charset=utf-8", ByteString.readFrom(in));
    }
  }
}
