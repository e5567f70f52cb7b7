package org.branchgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Makes strings of types and prop names, which nearly always are those of a moment ago. */
final class Names {
  private static final int SLOTS = 256;
  private static final int KEPT_BYTES_MAX = 64;

  private final byte[][] encoded = new byte[SLOTS][];
  private final String[] decoded = new String[SLOTS];

  String of(byte[] utf8, int from, int to) {
    if (to - from > KEPT_BYTES_MAX) {
      return new String(utf8, from, to - from, UTF_8);
    }
    int hash = 0;
    for (int i = from; i < to; i++) {
      hash = 31 * hash + utf8[i];
    }
    int slot = hash & (SLOTS - 1);
    byte[] known = encoded[slot];
    if (known == null || !Arrays.equals(known, 0, known.length, utf8, from, to)) {
      encoded[slot] = Arrays.copyOfRange(utf8, from, to);
      decoded[slot] = new String(utf8, from, to - from, UTF_8);
    }
    return decoded[slot];
  }
}
