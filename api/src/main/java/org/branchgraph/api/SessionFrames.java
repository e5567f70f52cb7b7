package org.branchgraph.api;

import com.google.protobuf.ByteString;

/** What both ends of a session's socket agree on: see docs/reference/sessions.md. */
public final class SessionFrames {
  /** A client's first bytes, ahead of TLS. Neither TLS nor HTTP/2 can begin like this. */
  public static final ByteString PREFACE = ByteString.copyFromUtf8("BGS1");

  public static final int OPENING_BYTES_MAX = 8 << 10;

  /** A transaction's 64 MiB may come in one request. */
  public static final int REQUESTS_BYTES_MAX = 96 << 20;

  public static final int REPLIES_BYTES_MAX = 128 << 20;

  private SessionFrames() {}
}
