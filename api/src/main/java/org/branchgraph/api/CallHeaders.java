package org.branchgraph.api;

import io.grpc.Metadata;

/** The metadata that calls carry beside their messages. */
public final class CallHeaders {
  /** {@code Bearer} and a token. */
  public static final Metadata.Key<String> AUTHORIZATION = key("authorization");

  /** The lane that is to serve a session, counted from 1. */
  public static final Metadata.Key<String> LANE = key("branchgraph-lane");

  /**
   * The client pings this connection for as long as it lives. Whatever arrives there renews the
   * session that has this header, and those that give its value as {@code OpenSession.pinger}.
   */
  public static final Metadata.Key<String> PINGS = key("branchgraph-pings");

  /** In the trailers: the name of an {@link ErrorCode}. */
  public static final Metadata.Key<String> ERROR = key("branchgraph-error");

  private CallHeaders() {}

  private static Metadata.Key<String> key(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }
}
