package org.branchgraph.console;

import com.google.protobuf.ByteString;

/** An HTTP response. */
record Response(int status, String type, ByteString body) {
  static Response text(int status, String line) {
    return new Response(status, "text/plain; charset=utf-8", ByteString.copyFromUtf8(line + "\n"));
  }
}
