package org.branchgraph.server.front;

import org.jspecify.annotations.Nullable;

/** Reads an {@code authorization} header. */
final class Bearer {
  private static final String SCHEME = "Bearer ";

  private Bearer() {}

  /** Returns the token, or the empty one, which nobody has. */
  static String token(@Nullable String header) {
    return header != null && header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        ? header.substring(SCHEME.length())
        : "";
  }
}
