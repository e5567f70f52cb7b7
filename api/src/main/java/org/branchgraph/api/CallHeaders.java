package org.branchgraph.api;

import io.grpc.Metadata;

/** The metadata that calls carry beside their messages. */
public final class CallHeaders {
  /** {@code Bearer} and a token. */
  public static final Metadata.Key<String> AUTHORIZATION = key("authorization");

  /** The lane that is to serve a session, counted from 1. */
  public static final Metadata.Key<String> LANE = key("branchgraph-lane");

  /**
   * With any value: the client pings its connection for as long as it lives, so whatever arrives
   * there renews the session's transactions.
   */
  public static final Metadata.Key<String> PINGS = key("branchgraph-pings");

  /** In the trailers: the name of an {@link ErrorCode}. */
  public static final Metadata.Key<String> ERROR = key("branchgraph-error");

  private CallHeaders() {}

  private static Metadata.Key<String> key(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }
}
