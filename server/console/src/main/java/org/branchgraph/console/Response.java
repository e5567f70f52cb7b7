package org.branchgraph.console;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.Map;

/** An HTTP response. Its type is not among the headers. */
public record Response(int status, String type, ByteString body, Map<String, String> headers) {
  public Response(int status, String type, ByteString body) {
    this(status, type, body, Map.of());
  }

  public static Response text(int status, String line) {
    return new Response(status, "text/plain; charset=utf-8", ByteString.copyFromUtf8(line + "\n"));
  }

  Response with(Map<String, String> more) {
    return new Response(
        status,
        type,
        body,
        ImmutableMap.<String, String>builder().putAll(headers).putAll(more).buildOrThrow());
  }
}
